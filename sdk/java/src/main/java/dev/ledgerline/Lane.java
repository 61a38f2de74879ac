package dev.ledgerline;

import java.util.List;
import java.util.stream.Stream;

/** The calls that wait for room in one window. */
final class Lane {
  /** While both wait, so many commits go for each read, which can cost a hundred times as much. */
  private static final int COMMITS_PER_READ = 7;

  private Line reads = new Line();
  private Line others = new Line();
  private long sinceRead;

  /** Counts the calls in that state. */
  int inWindow;

  int waiting() {
    return reads.size() + others.size();
  }

  void add(PendingCall call) {
    (call.isRead() ? reads : others).add(call);
  }

  /** Returns the call whose turn it is, or null if there is none or the window is full. */
  PendingCall next(long window, long now) {
    trim();
    if (waiting() == 0 || inWindow >= window) {
      return null;
    }
    if (others.size() == 0 || (reads.size() > 0 && sinceRead >= COMMITS_PER_READ)) {
      sinceRead = 0;
      return reads.next(now);
    }
    sinceRead++;
    return others.next(now);
  }

  List<PendingCall> takeAll() {
    List<PendingCall> queued = Stream.concat(others.queued(), reads.queued()).toList();
    reads = new Line();
    others = new Line();
    return queued;
  }

  /** Lets go of ended calls. */
  void trim() {
    reads.trim();
    others.trim();
  }
}
