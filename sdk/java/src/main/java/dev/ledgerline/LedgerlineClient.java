package dev.ledgerline;

import dev.ledgerline.v1.Rejection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * All-or-nothing updates across independent data stores.
 *
 * <p>A {@link Kv}, a {@link Ledger} or a {@link Documents} describes operations and reads, and the
 * client sends them. A commit returns {@link Committed}, or throws a {@link LedgerlineException} if
 * it changed nothing, or throws an {@link OutcomeUnknownException} if it may have. An interrupt
 * ends a call as a timeout does, and leaves the thread's flag set.
 *
 * <p>A client is safe for concurrent use. Make one and share it: concurrent calls travel in
 * batches.
 */
public final class LedgerlineClient extends Reader implements AutoCloseable {
  /** How often a wait for the cluster's date looks whether it is in vain. */
  private static final Duration DATE_WAIT = Duration.ofSeconds(1);

  private static final Pattern TRACEPARENT =
      Pattern.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

  private final Dispatcher dispatcher;
  private final Duration timeout;
  private final Executor executor;
  private final String traceparent;

  private LedgerlineClient(
      Dispatcher dispatcher, Duration timeout, Executor executor, String traceparent) {
    this.dispatcher = dispatcher;
    this.timeout = timeout;
    this.executor = executor;
    this.traceparent = traceparent;
  }

  /** Returns a builder whose defaults come from the environment. */
  public static Builder builder() {
    return new Builder();
  }

  /** Returns a view with another timeout. It shares this client's connections. */
  public LedgerlineClient withTimeout(Duration timeout) {
    return new LedgerlineClient(dispatcher, checked(timeout), executor, traceparent);
  }

  /**
   * Returns a view whose commits carry that W3C {@code traceparent}. One that is null or malformed
   * is ignored, so that a caller's header cannot fail a sale.
   */
  public LedgerlineClient withTraceparent(String traceparent) {
    boolean isSound = traceparent != null && TRACEPARENT.matcher(traceparent).matches();
    return new LedgerlineClient(dispatcher, timeout, executor, isSound ? traceparent : "");
  }

  /**
   * Returns the feed of the transactions that commit after a timestamp, of which zero is the
   * cluster's beginning. Without stores it has all that the token may read.
   */
  public Feed changes(Timestamp after, String... stores) {
    return new Feed(dispatcher, timeout, Feed.request(after, stores));
  }

  /**
   * Does {@link #changes} with only the operations on partitions that begin with the prefix, and
   * the transfers from or to such accounts.
   */
  public Feed changesWithin(Timestamp after, String partitionPrefix, String... stores) {
    String prefix = Texts.whole(partitionPrefix);
    return new Feed(dispatcher, timeout, Feed.request(after, stores).setPartitionPrefix(prefix));
  }

  /**
   * Returns a fresh id, of a decision group that was up when this client last heard.
   *
   * <p>An id that is dated ahead can commit again in a restored cluster. So a new client first
   * waits for the cluster's date, up to its timeout, unless every connection has failed.
   */
  public UUID newId() {
    IdClock clock = dispatcher.clock;
    // No shorter time will do, since a busy machine takes seconds to load a connection's classes.
    for (Duration left = timeout; !clock.isChecked() && !clock.isHopeless; ) {
      Duration wait = left.compareTo(DATE_WAIT) < 0 ? left : DATE_WAIT;
      long began = System.nanoTime();
      try {
        var unused = withTimeout(wait).blocking().await(Requests::checkClock);
      } catch (LedgerlineException failure) {
        long tookNanos = System.nanoTime() - began;
        left = left.minusNanos(tookNanos);
        // As when the client is closed, the token is bad or the thread is interrupted.
        boolean wasCutShort = tookNanos < wait.toNanos() / 2;
        clock.isHopeless = wasCutShort || clock.hasEveryLinkFailed || left.toMillis() < 1;
      }
    }
    return Ids.uuid(dispatcher.newId());
  }

  /**
   * Carries out all of the operations, in order, or none. It resends under the same id if an answer
   * is lost, and tries again under a new id after a transient abort.
   */
  public Committed commit(List<Op> ops) throws OutcomeUnknownException {
    return blocking().awaitOutcome(requests -> requests.commitWithRetries(Op.request(ops)));
  }

  /**
   * Makes one try under an id that the caller has saved. It takes effect at most once, however
   * often it is called, so it is safe to call again after a crash or an unknown outcome.
   */
  public Committed commit(UUID id, List<Op> ops) throws OutcomeUnknownException {
    return blocking().awaitOutcome(requests -> requests.commit(Op.request(ops), Optional.of(id)));
  }

  /**
   * Does {@link #commit(List)} without blocking. A commit whose future is cancelled may still take
   * effect: give it an id to be able to ask.
   */
  public CompletableFuture<Committed> commitAsync(List<Op> ops) {
    return async(requests -> requests.commitWithRetries(Op.request(ops)));
  }

  /** Does {@link #commit(UUID, List)} without blocking. */
  public CompletableFuture<Committed> commitAsync(UUID id, List<Op> ops) {
    return async(requests -> requests.commit(Op.request(ops), Optional.of(id)));
  }

  /** Gives an id's final outcome. An id that had none is cancelled, and can never commit. */
  public Committed resolve(UUID id) throws OutcomeUnknownException {
    return blocking().awaitOutcome(requests -> requests.resolve(id));
  }

  /** Does {@link #resolve} without blocking. */
  public CompletableFuture<Committed> resolveAsync(UUID id) {
    return async(requests -> requests.resolve(id));
  }

  /** Does {@link #resolve} without the cancelling: an id that has no outcome stays unknown. */
  public Committed lookup(UUID id) throws OutcomeUnknownException {
    return blocking().awaitOutcome(requests -> requests.lookup(id));
  }

  /** Reads at an instant after every commit that has been acknowledged so far. */
  @Override
  public Results readAll(List<? extends Read<?>> reads) {
    return readAt(Optional.empty(), reads);
  }

  /** Does {@link #readAll} without blocking. */
  public CompletableFuture<Results> readAllAsync(List<? extends Read<?>> reads) {
    return async(requests -> requests.read(Optional.empty(), reads));
  }

  /** Returns a timestamp above every commit before that second, and below every other. */
  public Timestamp timestampAt(Instant date) {
    return blocking().await(requests -> requests.timestampAt(date)).snapshot();
  }

  /** Keeps a snapshot readable for so long, and returns it: this pin's, or else the present. */
  public Timestamp pin(String name, Duration ttl) {
    return pinning(name, checked(ttl), Optional.empty());
  }

  /** Keeps this snapshot readable for so long. It must be recent, or pinned already. */
  public Timestamp pin(String name, Duration ttl, Timestamp snapshot) {
    return pinning(name, checked(ttl), Optional.of(snapshot));
  }

  /** Releases a pin, if there is one of that name. */
  public void unpin(String name) {
    pinning(name, Duration.ZERO, Optional.empty());
  }

  /** Returns a reader at an earlier read's snapshot, or a commit's. It lasts for about a minute. */
  public Reader at(Timestamp snapshot) {
    return new Reader() {
      @Override
      public Results readAll(List<? extends Read<?>> reads) {
        return readAt(Optional.of(snapshot), reads);
      }
    };
  }

  /**
   * Runs the body, commits what it wrote, and returns its value. After a conflict, or another
   * transient abort, it runs the body again, until the timeout. If the body throws, nothing is
   * committed.
   */
  public <T, E extends Exception> T transact(Transaction.Body<T, E> body)
      throws E, OutcomeUnknownException {
    Retries retries = new Retries(System.nanoTime() + timeout.toNanos());
    while (true) {
      try {
        Transaction transaction = new Transaction(this);
        T value = transaction.run(body);
        transaction.commit(retries);
        return value;
      } catch (AbortedException abort) {
        retries.sleepAfter(abort);
      }
    }
  }

  /**
   * Runs the body once, under an id that the caller has saved, so it is safe to call again after a
   * crash. A conflict is thrown, and a run that fails or writes nothing uses up the id too.
   *
   * @return the body's value, or nothing if that is null or another call has committed under the id
   */
  public <T, E extends Exception> Optional<T> transact(UUID id, Transaction.Body<T, E> body)
      throws E, OutcomeUnknownException {
    Transaction transaction = new Transaction(this);
    T value;
    try {
      value = transaction.run(body);
      transaction.commit(Optional.of(id));
    } catch (Exception failure) {
      boolean isOutcome =
          (failure instanceof AbortedException abort && abort.id().equals(Optional.of(id)))
              || (failure instanceof OutcomeUnknownException unknown && unknown.id().equals(id));
      if (isOutcome
          || !wasCommittedEarlier(
              id, RejectedException.is(failure, Rejection.Kind.KIND_ID_REUSED))) {
        throw failure;
      }
      return Optional.empty();
    }
    return transaction.writes() || !wasCommittedEarlier(id, false)
        ? Optional.ofNullable(value)
        : Optional.empty();
  }

  /** Closes the connections. Calls and feeds that are under way end as if they had timed out. */
  @Override
  public void close() {
    dispatcher.close();
  }

  @Override
  Reader pinned(Timestamp snapshot) {
    return at(snapshot);
  }

  /** Returns the name of the cluster that answers now. */
  String cluster() {
    var unused = blocking().await(Requests::checkClock);
    if (dispatcher.cluster().isEmpty()) {
      throw new UnavailableException("no coordinator has named its cluster");
    }
    return dispatcher.cluster();
  }

  /** Returns a client with connections of its own. */
  LedgerlineClient boundTo(Endpoint.Binding binding) {
    return new LedgerlineClient(dispatcher.boundTo(binding), timeout, executor, traceparent);
  }

  Results readAt(Optional<Timestamp> snapshot, List<? extends Read<?>> reads) {
    return blocking().await(requests -> requests.read(snapshot, reads));
  }

  /** None of the caller's code follows these requests, so they need no other thread. */
  Requests blocking() {
    Requests requests = new Requests(dispatcher, timeout, Runnable::run, traceparent);
    if (Thread.currentThread().isInterrupted()) {
      requests.cancel();
    }
    return requests;
  }

  private Timestamp pinning(String name, Duration ttl, Optional<Timestamp> snapshot) {
    return blocking().await(requests -> requests.pin(name, ttl, snapshot)).snapshot();
  }

  private <T> CompletableFuture<T> async(Function<Requests, CompletableFuture<T>> start) {
    Requests requests = new Requests(dispatcher, timeout, executor, traceparent);
    return requests.cancellable(start.apply(requests));
  }

  /**
   * An earlier call may have committed, and be the very reason why this run found its seat taken.
   * Or it may still be on its way. Either way only the id can say.
   */
  private boolean wasCommittedEarlier(UUID id, boolean isReused) throws OutcomeUnknownException {
    try {
      resolve(id);
      return true;
    } catch (AbortedException abort) {
      if (isReused) {
        throw abort;
      }
      return false;
    }
  }

  private static Duration checked(Duration duration) {
    if (duration.toNanos() <= 0) {
      throw new IllegalArgumentException("the duration must be positive");
    }
    return duration;
  }

  /** Says how to reach a cluster. */
  public static final class Builder {
    private List<String> urls =
        variable("LEDGERLINE_URLS")
            .or(() -> variable("LEDGERLINE_URL"))
            .map(listed -> List.of(listed.split(",", -1)))
            .orElse(List.of());
    private Optional<String> token = variable("LEDGERLINE_TOKEN");
    private Optional<Path> caFile = variable("LEDGERLINE_CA").map(Path::of);
    private Duration timeout = Duration.ofSeconds(10);
    private Executor executor = ForkJoinPool.commonPool();

    private Builder() {}

    /**
     * Sets the coordinators. Give them all, and any one may be down. The default is {@code
     * LEDGERLINE_URLS}.
     */
    public Builder urls(List<String> urls) {
      this.urls = List.copyOf(urls);
      return this;
    }

    /** Sets the token, which is never sent without TLS. The default is {@code LEDGERLINE_TOKEN}. */
    public Builder token(String token) {
      this.token = Optional.of(token);
      return this;
    }

    /** Sets the certificate authority to trust. The default is {@code LEDGERLINE_CA}. */
    public Builder caFile(Path caFile) {
      this.caFile = Optional.of(caFile);
      return this;
    }

    /** Sets how long a call may take, resends included. The default is 10 seconds. */
    public Builder timeout(Duration timeout) {
      this.timeout = checked(timeout);
      return this;
    }

    /**
     * Sets where futures are completed. The default is the common pool, which also takes what this
     * one refuses or would run in the caller's thread.
     */
    public Builder executor(Executor executor) {
      this.executor = new Handover(Objects.requireNonNull(executor));
      return this;
    }

    /** Returns a client, which connects in the background. */
    public LedgerlineClient build() {
      return new LedgerlineClient(
          new Dispatcher(Endpoint.parse(urls, token, caFile)), timeout, executor, "");
    }

    private static Optional<String> variable(String name) {
      return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
  }
}
