package dev.ledgerline;

import dev.ledgerline.v1.Aborted;
import java.time.Instant;
import java.util.Optional;

/**
 * A timer that has neither fired nor been cancelled. It has a failure if its transaction was
 * refused, and the operation to blame is then among its own.
 */
public record Timer(Instant due, Timestamp version, Optional<Aborted> failure) {
  static Optional<Timer> of(dev.ledgerline.v1.Timer timer) {
    if (!timer.hasDueMs()) {
      return Optional.empty();
    }
    Optional<Aborted> failure =
        timer.hasFailure() ? Optional.of(timer.getFailure()) : Optional.empty();
    return Optional.of(
        new Timer(
            Instant.ofEpochMilli(timer.getDueMs()), new Timestamp(timer.getVersion()), failure));
  }
}
