package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ledgerline.PendingCall.State;
import java.util.ArrayDeque;
import java.util.List;

/** The calls that wait for room in one window. */
final class Lane {
  /**
   * Once the oldest call has waited this long, which is about what the slowest failover takes, the
   * newest go first. Otherwise a lasting overload would serve every call just as its caller leaves.
   */
  private static final long CROWDED_AFTER = MILLISECONDS.toNanos(1_500);

  /** It may still list calls that have ended. */
  private final ArrayDeque<PendingCall> calls = new ArrayDeque<>();

  /** Counts the calls in that state. */
  int inWindow;

  int waiting() {
    return calls.size();
  }

  void add(PendingCall call) {
    calls.add(call);
  }

  /** Returns the call whose turn it is, or null if there is none or the window is full. */
  PendingCall next(long window, long now) {
    trim();
    if (calls.isEmpty() || inWindow >= window) {
      return null;
    }
    return now - calls.getFirst().made >= CROWDED_AFTER ? calls.removeLast() : calls.removeFirst();
  }

  List<PendingCall> takeAll() {
    List<PendingCall> queued = calls.stream().filter(call -> call.state == State.QUEUED).toList();
    calls.clear();
    return queued;
  }

  /** Drops ended calls from both ends. */
  void trim() {
    while (!calls.isEmpty() && calls.getFirst().state == State.ENDED) {
      calls.removeFirst();
    }
    while (!calls.isEmpty() && calls.getLast().state == State.ENDED) {
      calls.removeLast();
    }
  }
}
