package dev.ledgerline;

import dev.ledgerline.v1.Calls;
import dev.ledgerline.v1.LedgerlineGrpc;
import dev.ledgerline.v1.Rejection;
import dev.ledgerline.v1.Replies;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Executor;

/**
 * A stream on a connection of its own. A connection that has fallen silent may be dead without a
 * word, so none is ever used for a second stream. It belongs to the dispatcher's thread.
 */
final class CallStream extends ClientCall.Listener<Replies> {
  interface Listener {
    void onReplies(Replies replies);

    void onWritable();

    /** Called once. Nothing is called after it. */
    void onEnd(String failure, Optional<Rejection> rejection);
  }

  private static final Map<Status.Code, Rejection.Kind> REJECTIONS =
      Map.of(
          Status.Code.UNAUTHENTICATED,
          Rejection.Kind.KIND_UNAUTHENTICATED,
          Status.Code.PERMISSION_DENIED,
          Rejection.Kind.KIND_FORBIDDEN);

  private final ManagedChannel channel;
  private final ClientCall<Calls, Replies> call;
  private final Listener listener;
  private final Inflow inflow = new Inflow();
  private boolean hasEnded;
  private boolean hasSpoken;

  CallStream(Endpoint endpoint, Executor thread, Listener listener) {
    this.listener = listener;
    channel = endpoint.channel().executor(thread).build();
    call = channel.newCall(LedgerlineGrpc.getStreamMethod(), inflow.watching());
    call.start(this, endpoint.headers());
    call.request(1);
  }

  boolean isWritable() {
    return call.isReady();
  }

  /** Returns whether a part of a message has come since this was last called, but no whole one. */
  boolean isInLongMessage() {
    boolean isInOne = inflow.take() && !hasSpoken;
    hasSpoken = false;
    return isInOne;
  }

  /** Ends it without telling the listener. It may be repeated. */
  void abandon() {
    hasEnded = true;
    channel.shutdownNow();
  }

  void send(Calls calls) {
    call.sendMessage(calls);
  }

  void end(String failure) {
    end(failure, Optional.empty());
  }

  private void end(String failure, Optional<Rejection> rejection) {
    if (!hasEnded) {
      abandon();
      listener.onEnd(failure, rejection);
    }
  }

  @Override
  public void onMessage(Replies replies) {
    if (!hasEnded) {
      hasSpoken = true;
      call.request(1);
      listener.onReplies(replies);
    }
  }

  @Override
  public void onReady() {
    if (!hasEnded) {
      listener.onWritable();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    String description = Objects.requireNonNullElse(status.getDescription(), "the stream ended");
    StringJoiner failure = new StringJoiner(": ").add(description);
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      failure.add(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }
    Rejection.Builder rejection =
        Rejection.newBuilder()
            .setField("token")
            .setProblem(description.replaceFirst("^token: ", ""));
    end(
        failure.toString(),
        Optional.ofNullable(REJECTIONS.get(status.getCode()))
            .map(kind -> rejection.setKind(kind).build()));
  }
}
