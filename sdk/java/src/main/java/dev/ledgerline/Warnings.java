package dev.ledgerline;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Logs what a coordinator says of reads that may have asked the wrong thing. */
final class Warnings {
  /** A right program can get a warning with every read. */
  private static final long QUIET = TimeUnit.MINUTES.toNanos(1);

  private static final AtomicLong NEXT = new AtomicLong(System.nanoTime());

  private Warnings() {}

  static void log(List<String> warnings) {
    if (warnings.isEmpty()) {
      return;
    }
    long next = NEXT.get();
    long now = System.nanoTime();
    if (now - next >= 0 && NEXT.compareAndSet(next, now + QUIET)) {
      System.getLogger("dev.ledgerline")
          .log(System.Logger.Level.WARNING, "ledgerline: " + warnings.get(0));
    }
  }
}
