package dev.ledgerline;

import com.google.protobuf.ByteString;
import dev.ledgerline.v1.Call;
import dev.ledgerline.v1.CommitRequest;
import dev.ledgerline.v1.Empty;
import dev.ledgerline.v1.IdRequest;
import dev.ledgerline.v1.Outcome;
import dev.ledgerline.v1.ReadRequest;
import dev.ledgerline.v1.ReadResponse;
import dev.ledgerline.v1.Rejection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Makes the requests of one call of the client, and says what their endings mean. */
final class Requests {
  /** The dispatcher ends each call at its deadline. A caller waits this much longer for it to. */
  private static final long GRACE = TimeUnit.SECONDS.toNanos(1);

  private final Dispatcher dispatcher;
  private final long deadline;
  private final Executor executor;
  private final String traceparent;
  private final AtomicBoolean isCancelled = new AtomicBoolean();

  /** That of the latest request. It is empty for a read. */
  private volatile ByteString lastId = ByteString.EMPTY;

  Requests(Dispatcher dispatcher, Duration timeout, Executor executor, String traceparent) {
    this.dispatcher = dispatcher;
    this.deadline = System.nanoTime() + timeout.toNanos();
    this.executor = executor;
    this.traceparent = traceparent;
  }

  CompletableFuture<Committed> commitWithRetries(CommitRequest content) {
    return commitWithRetries(content, new Retries(deadline), 0);
  }

  private CompletableFuture<Committed> commitWithRetries(
      CommitRequest content, Retries retries, long pauseNanos) {
    ByteString retryOf = retries.retryOf();
    CommitRequest linked =
        retryOf.isEmpty() ? content : content.toBuilder().setRetryOf(retryOf).build();
    return commit(linked, Optional.empty(), pauseNanos)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AbortedException abort
                    ? commitWithRetries(content, retries, retries.pauseNanosAfter(abort))
                    : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<Committed> commit(CommitRequest content, Optional<UUID> savedId) {
    return commit(content, savedId, 0);
  }

  private CompletableFuture<Committed> commit(
      CommitRequest content, Optional<UUID> savedId, long pauseNanos) {
    // One that is too large is refused at once, even if no coordinator answers.
    if (savedId.isEmpty()
        && !dispatcher.clock.isChecked()
        && content.getSerializedSize() <= Dispatcher.MOST_REQUEST_BYTES) {
      return checkClock().thenCompose(checked -> commit(content, savedId, pauseNanos));
    }
    ByteString id = savedId.map(Ids::bytes).orElseGet(dispatcher::newId);
    return sendCommit(
        content.toBuilder().setId(id).build(),
        pauseNanos,
        ending -> {
          if (ending.reply().hasRejected()) {
            // A rejection speaks only of the send that it answers. An earlier one, ours or the
            // caller's, may have committed before the id, the snapshot or the token expired. But
            // if other content has the id, none of them can.
            Rejection.Kind kind = ending.reply().getRejected().getKind();
            boolean hasExpired =
                kind == Rejection.Kind.KIND_ID_EXPIRED
                    || kind == Rejection.Kind.KIND_SNAPSHOT_EXPIRED;
            if (kind == Rejection.Kind.KIND_ID_REUSED
                || (ending.sends() <= 1 && !(savedId.isPresent() && hasExpired))) {
              throw new RejectedException(ending.reply().getRejected());
            }
          } else if (ending.sends() == 0 && savedId.isEmpty()) {
            throw new UnavailableException(ending.cause());
          }
          return outcomeOf(Ids.uuid(id), ending);
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed.
  private CompletableFuture<Committed> sendCommit(
      CommitRequest request, long pauseNanos, Function<PendingCall.Ending, Committed> interpret) {
    Call.Builder untraced = Call.newBuilder().setCommit(request);
    if (traceparent.isEmpty()) {
      return send(untraced, request.getId(), pauseNanos, interpret);
    }
    Function<PendingCall.Ending, CompletableFuture<Committed>> next =
        first -> {
          if (!first.reply().getRejected().getField().equals("request")) {
            return CompletableFuture.completedFuture(interpret.apply(first));
          }
          // A coordinator of 0.3 knows no traces, and took nothing of that send.
          return send(
              untraced, request.getId(), 0, it -> interpret.apply(it.after(first.sends() - 1)));
        };
    var traced = Call.newBuilder().setCommit(request.toBuilder().setTraceparent(traceparent));
    return send(traced, request.getId(), pauseNanos, next).thenCompose(Function.identity());
  }

  /** Fails as a commit does that could not be sent. */
  CompletableFuture<Boolean> checkClock() {
    return send(
        Call.newBuilder().setLeaders(Empty.getDefaultInstance()),
        ByteString.EMPTY,
        0,
        ending ->
            switch (ending.reply().getResponseCase()) {
              case LEADERS -> true;
              case REJECTED -> throw new RejectedException(ending.reply().getRejected());
              default -> throw new UnavailableException(ending.cause());
            });
  }

  CompletableFuture<Committed> resolve(UUID id) {
    return ask(id, Call.newBuilder()::setResolve);
  }

  CompletableFuture<Committed> lookup(UUID id) {
    return ask(id, Call.newBuilder()::setLookup);
  }

  CompletableFuture<Results> read(Optional<Timestamp> snapshot, List<? extends Read<?>> given) {
    List<Read<?>> reads = List.copyOf(given);
    ReadRequest.Builder request = ReadRequest.newBuilder();
    snapshot.ifPresent(at -> request.setSnapshot(at.bits()));
    reads.forEach(read -> request.addReads(read.message()));
    return sendRead(request)
        .thenCompose(response -> resume(reads, response))
        .thenApply(response -> new Results(reads, response));
  }

  /** Goes on with past balances until each has its answer. */
  private CompletableFuture<ReadResponse> resume(List<Read<?>> reads, ReadResponse response) {
    List<Integer> open = new ArrayList<>();
    ReadRequest.Builder again = ReadRequest.newBuilder();
    for (int index = 0; index < reads.size(); index++) {
      if (response.getResults(index).hasResume()) {
        var read = reads.get(index).message().toBuilder();
        read.getBalanceBeforeBuilder().setResume(response.getResults(index).getResume());
        again.addReads(read);
        open.add(index);
      }
    }
    if (open.isEmpty()) {
      return CompletableFuture.completedFuture(response);
    }
    return sendRead(again)
        .thenCompose(
            later -> {
              ReadResponse.Builder merged = response.toBuilder();
              for (int place = 0; place < open.size(); place++) {
                merged.setResults(open.get(place), later.getResults(place));
              }
              return resume(reads, merged.build());
            });
  }

  CompletableFuture<Results> timestampAt(Instant date) {
    return withoutReads(
        ReadRequest.newBuilder().setTimestampAtMs(Math.max(date.toEpochMilli(), 0)));
  }

  /** No time at all releases it. */
  CompletableFuture<Results> pin(String name, Duration ttl, Optional<Timestamp> snapshot) {
    int seconds = (int) Math.min(ttl.plusNanos(999_999_999).toSeconds(), Integer.MAX_VALUE);
    ReadRequest.Builder request = ReadRequest.newBuilder();
    request.getPinBuilder().setName(Texts.whole(name)).setTtlS(seconds);
    snapshot.ifPresent(at -> request.setSnapshot(at.bits()));
    // A copy that is held up must not undo a later call.
    return read(Optional.empty(), List.of())
        .thenCompose(
            now -> {
              request.getPinBuilder().setBegan(now.snapshot().bits());
              if (seconds == 0) {
                request.setSnapshot(now.snapshot().bits());
              }
              return withoutReads(request);
            });
  }

  private CompletableFuture<Results> withoutReads(ReadRequest.Builder request) {
    return sendRead(request).thenApply(response -> new Results(List.of(), response));
  }

  private CompletableFuture<ReadResponse> sendRead(ReadRequest.Builder request) {
    return send(
        Call.newBuilder().setRead(request),
        ByteString.EMPTY,
        0,
        ending ->
            switch (ending.reply().getResponseCase()) {
              case READ -> ending.reply().getRead();
              case REJECTED -> throw new RejectedException(ending.reply().getRejected());
              default -> throw new UnavailableException(ending.cause());
            });
  }

  void cancel() {
    isCancelled.set(true);
  }

  /** Stops the sending once the caller has cancelled the future, or timed it out. */
  <T> CompletableFuture<T> cancellable(CompletableFuture<T> future) {
    var unused = future.whenComplete((value, failure) -> cancel());
    return future;
  }

  /** Makes the requests, and waits for them. */
  <T> T await(Function<Requests, CompletableFuture<T>> start) {
    try {
      return join(start.apply(this));
    } catch (ExecutionException wrapper) {
      throw failureAfter(wrapper.getCause());
    } catch (TimeoutException | OutOfMemoryError mishap) {
      throw failureAfter(mishap);
    }
  }

  private <T> T join(CompletableFuture<T> future) throws ExecutionException, TimeoutException {
    boolean wasInterrupted = false;
    try {
      while (true) {
        try {
          long left = wasInterrupted ? 0 : Math.max(deadline - System.nanoTime(), 0);
          return future.get(Math.max(left, left + GRACE), TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupt) {
          // The next sweep ends the call, and says whether it had been sent.
          wasInterrupted = true;
          cancel();
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Whatever has gone wrong in the client, the caller of a commit must get its id, even if that
   * means waiting for memory.
   */
  private RuntimeException failureAfter(Throwable cause) {
    cancel();
    while (true) {
      try {
        // The caller's stack is of more use than the dispatcher's.
        if (cause instanceof LedgerlineException failure) {
          failure.fillInStackTrace();
          return failure;
        } else if (cause instanceof OutcomeUnknownException) {
          return new CompletionException(cause.fillInStackTrace());
        }
        String why = "the client failed with " + cause;
        return lastId.isEmpty()
            ? new UnavailableException(why)
            : new CompletionException(new OutcomeUnknownException(Ids.uuid(lastId), why));
      } catch (OutOfMemoryError full) {
        if (lastId.isEmpty()) {
          throw full;
        }
        LockSupport.parkNanos(Link.SWEEP);
      }
    }
  }

  Committed awaitOutcome(Function<Requests, CompletableFuture<Committed>> start)
      throws OutcomeUnknownException {
    try {
      return await(start);
    } catch (CompletionException wrapper) {
      if (wrapper.getCause() instanceof OutcomeUnknownException unknown) {
        throw unknown;
      }
      throw wrapper;
    }
  }

  private CompletableFuture<Committed> ask(UUID id, Function<IdRequest, Call.Builder> question) {
    IdRequest request = IdRequest.newBuilder().setId(Ids.bytes(id)).build();
    return send(question.apply(request), request.getId(), 0, ending -> outcomeOf(id, ending));
  }

  private <T> CompletableFuture<T> send(
      Call.Builder request,
      ByteString id,
      long pauseNanos,
      Function<PendingCall.Ending, T> interpret) {
    CompletableFuture<T> result = new CompletableFuture<>();
    PendingCall call =
        new PendingCall(
            request.build(),
            id,
            pauseNanos,
            deadline,
            isCancelled,
            ending -> executor.execute(() -> complete(result, interpret, ending)));
    lastId = id;
    dispatcher.submit(call);
    return result;
  }

  /** The outcome is known, so a lack of memory must not take its place. */
  private static <T> void complete(
      CompletableFuture<T> result,
      Function<PendingCall.Ending, T> interpret,
      PendingCall.Ending ending) {
    while (true) {
      try {
        try {
          result.complete(interpret.apply(ending));
        } catch (CompletionException failure) {
          result.completeExceptionally(failure);
        } catch (RuntimeException failure) {
          result.completeExceptionally(new CompletionException(failure));
        }
        return;
      } catch (OutOfMemoryError full) {
        LockSupport.parkNanos(Link.SWEEP);
      }
    }
  }

  /** Takes everything but a commit or an abort for "unknown". */
  private static Committed outcomeOf(UUID id, PendingCall.Ending ending) {
    Outcome outcome = ending.reply().getOutcome();
    if (outcome.hasCommitted()) {
      return new Committed(id, new Timestamp(outcome.getCommitted()), outcome.getClaimedList());
    }
    if (outcome.hasAborted()) {
      throw new AbortedException(
          id, outcome.getAborted(), outcome.hasAt() ? outcome.getAt() : null);
    }
    if (outcome.hasUnknown()) {
      throw new CompletionException(OutcomeUnknownException.undecided(id, outcome.getUnknown()));
    }
    throw new CompletionException(
        ending.reply().hasRejected()
            ? new OutcomeUnknownException(id, new RejectedException(ending.reply().getRejected()))
            : new OutcomeUnknownException(id, ending.cause()));
  }
}
