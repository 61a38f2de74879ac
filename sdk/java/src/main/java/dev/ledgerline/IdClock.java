package dev.ledgerline;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Optional;

/**
 * The date for new ids: this machine's, less what it is known to be ahead of the cluster.
 *
 * <p>Only its date tells a restored cluster that an id is from before the restore. One that is
 * dated ahead passes for new, and could commit in both clusters.
 */
final class IdClock {
  /** A greater lead is left in the id. The cluster refuses it, which shows the wrong clock. */
  private static final long MOST_LEAD_MS = HOURS.toMillis(6);

  /** If the wall clock has gained or lost this much on the steady one, it has been set. */
  private static final long STEP_MS = 1_000;

  /**
   * Answers without a date count only once they have gone on so long. Another coordinator may know
   * it.
   */
  private static final long UNDATED_MS = 1_000;

  private record Reading(long wallMs, long steadyNanos, long leadMs) {}

  private volatile Optional<Reading> last = Optional.empty();

  private Optional<Long> undatedSinceNanos = Optional.empty();

  /** A caller has waited in vain since the last reading. */
  volatile boolean isHopeless;

  volatile boolean hasEveryLinkFailed;

  /** This is for sales with SQL. Under an id that the cluster refuses, their locks stay. */
  private final boolean takesAnyLead;

  IdClock(boolean takesAnyLead) {
    this.takesAnyLead = takesAnyLead;
  }

  /** Takes the answer to a question that was sent at that time. Zero stands for no date. */
  void hear(long latestMs, long askedNanos) {
    long wallMs = System.currentTimeMillis();
    long now = System.nanoTime();
    if (latestMs == 0 && !isChecked()) {
      undatedSinceNanos = undatedSinceNanos.or(() -> Optional.of(now));
      if (NANOSECONDS.toMillis(now - undatedSinceNanos.get()) < UNDATED_MS) {
        return;
      }
    }
    undatedSinceNanos = Optional.empty();
    long leadMs =
        latestMs == 0
            ? leadMs(wallMs).orElse(0L)
            : Math.max(0, wallMs - NANOSECONDS.toMillis(now - askedNanos) - latestMs);
    boolean isTaken = takesAnyLead || leadMs <= MOST_LEAD_MS;
    last = Optional.of(new Reading(wallMs, now, isTaken ? leadMs : 0));
    isHopeless = false;
  }

  /** Returns whether a coordinator has answered since this machine's clock was last set. */
  boolean isChecked() {
    return leadMs(System.currentTimeMillis()).isPresent();
  }

  long dateMs() {
    long wallMs = System.currentTimeMillis();
    return wallMs - leadMs(wallMs).orElse(0L);
  }

  private Optional<Long> leadMs(long wallMs) {
    long now = System.nanoTime();
    return last.filter(
            it ->
                Math.abs(wallMs - it.wallMs - NANOSECONDS.toMillis(now - it.steadyNanos)) < STEP_MS)
        .map(Reading::leadMs);
  }
}
