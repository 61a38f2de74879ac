package dev.ledgerline;

import java.util.List;
import java.util.UUID;

/**
 * The final outcome of a transaction that took effect. {@code claimed} has the keys that its {@link
 * Kv#claim} took, ascending, and is empty if it had no claim.
 */
public record Committed(UUID id, Timestamp timestamp, List<String> claimed) {
  /** Takes null for no keys, as when an outcome that an earlier release saved is read back. */
  public Committed {
    claimed = claimed == null ? List.of() : List.copyOf(claimed);
  }

  /** Makes the outcome of a transaction without a claim. */
  public Committed(UUID id, Timestamp timestamp) {
    this(id, timestamp, List.of());
  }
}
