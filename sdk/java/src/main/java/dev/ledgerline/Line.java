package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ledgerline.PendingCall.State;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * It is served oldest first. But while it has old calls the others overtake those, newest first.
 * Otherwise a lasting overload would serve every call just as its caller leaves.
 */
final class Line {
  /** A call is old once it has waited this long, which is about what the slowest failover takes. */
  private static final long OLD_AFTER = MILLISECONDS.toNanos(1_500);

  // Both may still list calls that have ended.
  private final ArrayDeque<PendingCall> old = new ArrayDeque<>();
  private final ArrayDeque<PendingCall> recent = new ArrayDeque<>();

  int size() {
    return old.size() + recent.size();
  }

  void add(PendingCall call) {
    recent.add(call);
  }

  /** The line must be trimmed and not empty. */
  PendingCall next(long now) {
    while (!recent.isEmpty() && now - recent.getFirst().made >= OLD_AFTER) {
      old.add(recent.removeFirst());
    }
    if (old.isEmpty()) {
      return recent.removeFirst();
    }
    return recent.isEmpty() ? old.removeFirst() : recent.removeLast();
  }

  Stream<PendingCall> queued() {
    return Stream.concat(old.stream(), recent.stream()).filter(call -> call.state == State.QUEUED);
  }

  void trim() {
    trim(old);
    trim(recent);
  }

  /** Drops ended calls from both ends. */
  private static void trim(ArrayDeque<PendingCall> calls) {
    while (!calls.isEmpty() && calls.getFirst().state == State.ENDED) {
      calls.removeFirst();
    }
    while (!calls.isEmpty() && calls.getLast().state == State.ENDED) {
      calls.removeLast();
    }
  }
}
