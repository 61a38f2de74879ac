package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.ledgerline.v1.Call;
import dev.ledgerline.v1.Outcome;
import dev.ledgerline.v1.Reply;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One request, from when it is made until it ends. Times are those of {@link System#nanoTime}. */
final class PendingCall {
  /**
   * The coordinator is told to finish up to this much early, so that its answer arrives in time.
   */
  static final long ANSWER_MARGIN = MILLISECONDS.toNanos(100);

  /**
   * While others wait, a call is not sent with less time left than this, or than a quarter of its
   * timeout. Under overload that would be work wasted.
   */
  private static final long LEAST_TIME_LEFT = MILLISECONDS.toNanos(750);

  private static final long LONGEST_SERVER_TIMEOUT_MS = 60_000;

  enum State {
    /** It was turned away, or no coordinator can be reached. */
    RESTING,
    QUEUED,
    IN_WINDOW,
    /** It is in flight, but has waited so long that it no longer counts against the window. */
    STUCK,
    ENDED
  }

  /** If the reply is empty, the cause says why. */
  record Ending(Reply reply, String cause, int sends) {
    Ending after(int earlierSends) {
      return new Ending(reply, cause, sends + earlierSends);
    }
  }

  final Call request;

  /** Empty for a read. */
  final ByteString id;

  final long made = System.nanoTime();
  final long deadline;
  final AtomicBoolean isCancelled;

  /** If it throws, the call goes on, and it is called again. */
  final Consumer<Ending> onEnd;

  // The rest belongs to the dispatcher's thread.
  long tag;
  State state = State.RESTING;

  /** Where the call is queued or in flight. */
  Link link;

  /** When the call left, or while it rests, when it may go again. */
  long since;

  String lastRefusal = "";
  int sends;

  PendingCall(
      Call request,
      ByteString id,
      long pause,
      long deadline,
      AtomicBoolean isCancelled,
      Consumer<Ending> onEnd) {
    this.onEnd = onEnd;
    this.request = request;
    this.id = id;
    this.since = made + pause;
    this.deadline = deadline;
    this.isCancelled = isCancelled;
  }

  boolean isRead() {
    return request.hasRead();
  }

  /** A lookup or a resolve never waits behind commits and reads. */
  boolean isQuestion() {
    return request.hasLookup() || request.hasResolve();
  }

  /** A call for the leaders is never sent. It ends once a probe has had the clock checked. */
  boolean awaitsDate() {
    return request.hasLeaders();
  }

  boolean isInFlight() {
    return state == State.IN_WINDOW || state == State.STUCK;
  }

  boolean isTooLateToSend(long now) {
    return deadline - now < Math.min(LEAST_TIME_LEFT, (deadline - made) / 4);
  }

  /**
   * A congested part of the cluster gets the longest pause at once, since quick repeats of its
   * excess would fill the coordinator.
   */
  long pauseNanosAfter(Reply refusal) {
    return switch (refusal.getUnavailable()) {
      case UNAVAILABLE_CONGESTED -> 2 * Retries.backOffNanos(Integer.MAX_VALUE);
      default -> Retries.backOffNanos(sends);
    };
  }

  /** Returns nothing if the reply ends the call. */
  Optional<String> whyNotAnsweredBy(Reply reply) {
    if (reply.hasUnavailable()) {
      return Optional.of(
          switch (reply.getUnavailable()) {
            case UNAVAILABLE_OVERLOADED -> "the cluster is overloaded";
            case UNAVAILABLE_STALLED -> "a part of the cluster is behind or away";
            case UNAVAILABLE_CONGESTED -> "a part of the cluster is overloaded";
            default -> "the cluster had no answer in time";
          });
    }
    Outcome outcome = reply.getOutcome();
    boolean isAnswer =
        id.isEmpty()
            ? reply.hasRead()
            : outcome.getId().equals(id) && outcome.getKindCase() != Outcome.KindCase.KIND_NOT_SET;
    return isAnswer || reply.hasRejected()
        ? Optional.empty()
        : Optional.of("an answer was about another call");
  }

  Call toMessage(long now) {
    long left = deadline - now;
    long timeoutMs = NANOSECONDS.toMillis(left - Math.min(ANSWER_MARGIN, left / 10));
    return request.toBuilder()
        .setTag(tag)
        .setTimeoutMs((int) Math.max(1, Math.min(timeoutMs, LONGEST_SERVER_TIMEOUT_MS)))
        .build();
  }
}
