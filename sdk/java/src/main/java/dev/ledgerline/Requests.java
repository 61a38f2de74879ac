package dev.ledgerline;

import com.google.protobuf.ByteString;
import dev.ledgerline.v1.Call;
import dev.ledgerline.v1.CommitRequest;
import dev.ledgerline.v1.IdRequest;
import dev.ledgerline.v1.Outcome;
import dev.ledgerline.v1.ReadRequest;
import dev.ledgerline.v1.Rejection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Makes the requests of one call of the client, and says what their endings mean. */
final class Requests {
  private final Dispatcher dispatcher;
  private final long deadline;
  private final Executor executor;
  private final AtomicBoolean isCancelled = new AtomicBoolean();

  Requests(Dispatcher dispatcher, Duration timeout, Executor executor) {
    this.dispatcher = dispatcher;
    this.deadline = System.nanoTime() + timeout.toNanos();
    // An executor that is full or shut down must not turn a commit into a failure.
    this.executor =
        task -> {
          try {
            executor.execute(task);
          } catch (RejectedExecutionException full) {
            ForkJoinPool.commonPool().execute(task);
          }
        };
  }

  CompletableFuture<Committed> commitWithRetries(CommitRequest content) {
    return commitWithRetries(content, new Retries(deadline), 0);
  }

  private CompletableFuture<Committed> commitWithRetries(
      CommitRequest content, Retries retries, long pauseNanos) {
    return commit(content, Optional.empty(), pauseNanos)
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
    ByteString id = savedId.map(Ids::bytes).orElseGet(dispatcher::newId);
    return send(
        Call.newBuilder().setCommit(content.toBuilder().setId(id)),
        id,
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
    return sendRead(request, reads);
  }

  CompletableFuture<Results> timestampAt(Instant date) {
    return sendRead(
        ReadRequest.newBuilder().setTimestampAtMs(Math.max(date.toEpochMilli(), 0)), List.of());
  }

  /** No time at all releases it. */
  CompletableFuture<Results> pin(String name, Duration ttl, Optional<Timestamp> snapshot) {
    int seconds = (int) Math.min(ttl.plusNanos(999_999_999).toSeconds(), Integer.MAX_VALUE);
    ReadRequest.Builder request = ReadRequest.newBuilder();
    request.getPinBuilder().setName(Texts.whole(name)).setTtlS(seconds);
    snapshot.ifPresent(at -> request.setSnapshot(at.bits()));
    return sendRead(request, List.of());
  }

  private CompletableFuture<Results> sendRead(ReadRequest.Builder request, List<Read<?>> reads) {
    return send(
        Call.newBuilder().setRead(request),
        ByteString.EMPTY,
        0,
        ending ->
            switch (ending.reply().getResponseCase()) {
              case READ -> new Results(reads, ending.reply().getRead());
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

  <T> T await(CompletableFuture<T> future) {
    try {
      future.exceptionally(failure -> null).get();
    } catch (InterruptedException | ExecutionException interrupt) {
      // The next sweep ends the call, and says whether it had been sent.
      cancel();
      Thread.currentThread().interrupt();
    }
    try {
      return future.join();
    } catch (CompletionException wrapper) {
      // The caller's stack is of more use than the dispatcher's.
      throw wrapper.getCause().fillInStackTrace() instanceof LedgerlineException failure
          ? failure
          : wrapper;
    }
  }

  Committed awaitOutcome(CompletableFuture<Committed> future) throws OutcomeUnknownException {
    try {
      return await(future);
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
    PendingCall call = new PendingCall(request.build(), id, pauseNanos, deadline, isCancelled);
    dispatcher.submit(call);
    return call.ending.thenApplyAsync(interpret, executor);
  }

  /** Takes everything but a commit or an abort for "unknown". */
  private static Committed outcomeOf(UUID id, PendingCall.Ending ending) {
    Outcome outcome = ending.reply().getOutcome();
    if (outcome.hasCommitted()) {
      return new Committed(id, new Timestamp(outcome.getCommitted()));
    }
    if (outcome.hasAborted()) {
      throw new AbortedException(id, outcome.getAborted());
    }
    throw new CompletionException(
        ending.reply().hasRejected()
            ? new OutcomeUnknownException(id, new RejectedException(ending.reply().getRejected()))
            : new OutcomeUnknownException(
                id, outcome.hasUnknown() ? outcome.getUnknown() : ending.cause()));
  }
}
