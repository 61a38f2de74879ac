package dev.ledgerline;

import dev.ledgerline.v1.Aborted;
import dev.ledgerline.v1.CommitRequest;
import dev.ledgerline.v1.Reason;
import dev.ledgerline.v1.Rejection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * One run of an interactive transaction. Its reads share a snapshot, and its commit is aborted if
 * any of them would then answer differently. The servers keep nothing for it.
 */
public final class Transaction extends Reader {
  /** What a transaction does. It may be run several times. */
  @FunctionalInterface
  public interface Body<T, E extends Exception> {
    T run(Transaction transaction) throws E;
  }

  private final LedgerlineClient client;
  private final CommitRequest.Builder request = CommitRequest.newBuilder();
  private Optional<Timestamp> snapshot = Optional.empty();

  /** It stays set even if the body catches the exception of the read that found a conflict. */
  private volatile boolean isDoomed;

  private volatile boolean hasEnded;
  private volatile boolean wasUsedLate;

  /** It counts those that wait for their turn too, so it is not under this object's lock. */
  private final AtomicInteger unansweredReads = new AtomicInteger();

  Transaction(LedgerlineClient client) {
    this.client = client;
  }

  /** The first read takes the snapshot. Reads do not see this transaction's own writes. */
  @Override
  public Results readAll(List<? extends Read<?>> reads) {
    unansweredReads.incrementAndGet();
    try {
      ensureNotEnded();
      return readInTurn(reads);
    } finally {
      unansweredReads.decrementAndGet();
    }
  }

  private synchronized Results readInTurn(List<? extends Read<?>> reads) {
    Results results;
    try {
      results = client.readAt(snapshot, reads);
    } catch (RejectedException rejection) {
      throw conflictIfExpired(rejection);
    }
    if (results.isStale()) {
      throw doom();
    }
    snapshot = Optional.of(results.snapshot());
    request.setSnapshot(results.snapshot().bits());
    reads.forEach(read -> request.addReads(read.message()));
    return results;
  }

  /** Adds operations. Nothing is sent until the body has returned. */
  public synchronized void write(Op... ops) {
    ensureNotEnded();
    request.addAllOps(Stream.of(ops).map(Op::message).toList());
  }

  /**
   * Lets the commit blame an operation that fails, even if a read is stale too. Ask for this only
   * if the body would write the same whatever it had read.
   */
  public synchronized void putConditionsFirst() {
    request.setConditionsFirst(true);
  }

  /** Refuses a body whose work has failed, or has more to do, since that may write. */
  <T, E extends Exception> T run(Body<T, E> body) throws E {
    T value;
    try {
      value = body.run(this);
    } catch (Exception failure) {
      // The conflict may have been wrapped, as by a future's `join`.
      if (isDoomed) {
        throw doom();
      }
      throw failure;
    } finally {
      hasEnded = true;
    }
    if (unansweredReads.get() > 0) {
      throw ReturnedWork.unfinished();
    }
    // A read that found a conflict may have failed a future, and the body should run again.
    stopIfDoomed();
    ReturnedWork.check(value);
    if (wasUsedLate) {
      throw ReturnedWork.unfinished();
    }
    return value;
  }

  private synchronized void stopIfDoomed() {
    if (isDoomed) {
      throw doom();
    }
  }

  synchronized boolean writes() {
    return request.getOpsCount() > 0;
  }

  synchronized void commit(Retries retries) throws OutcomeUnknownException {
    request.setRetryOf(retries.retryOf());
    commit(Optional.empty());
  }

  synchronized void commit(Optional<UUID> savedId) throws OutcomeUnknownException {
    // The cluster takes the same content for a resend, and tells both calls "committed". No two
    // reads get the same snapshot, so with one this run's content is its own.
    if (writes() && savedId.isPresent() && snapshot.isEmpty()) {
      readInTurn(List.of());
    }
    stopIfDoomed();
    if (writes()) {
      try {
        client.blocking().awaitOutcome(requests -> requests.commit(request.build(), savedId));
      } catch (RejectedException rejection) {
        throw conflictIfExpired(rejection);
      }
    }
  }

  private LedgerlineException conflictIfExpired(RejectedException rejection) {
    return rejection.kind() == Rejection.Kind.KIND_SNAPSHOT_EXPIRED ? doom() : rejection;
  }

  private AbortedException doom() {
    isDoomed = true;
    return new AbortedException(
        null, Aborted.newBuilder().setReason(Reason.REASON_CONFLICT).build(), null);
  }

  private void ensureNotEnded() {
    if (hasEnded) {
      wasUsedLate = true;
      throw new IllegalStateException("the transaction has ended");
    }
  }
}
