package dev.ledgerline;

import dev.ledgerline.v1.Aborted;
import dev.ledgerline.v1.At;
import dev.ledgerline.v1.Reason;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/** Final: the transaction did not commit, and never will under this id. */
public final class AbortedException extends LedgerlineException {
  private final UUID id;
  private final Aborted aborted;
  private final At at;

  AbortedException(UUID id, Aborted aborted, At at) {
    super(
        aborted.getReason().name().replace("REASON_", "").toLowerCase(Locale.ROOT)
            + (aborted.hasOp() ? ", in ops[" + aborted.getOp() + "]" : ""));
    this.id = id;
    this.aborted = aborted;
    this.at = at;
  }

  /** Returns the id, unless an interactive transaction was stopped before it was sent. */
  public Optional<UUID> id() {
    return Optional.ofNullable(id);
  }

  /** Returns why. */
  public Reason reason() {
    return aborted.getReason();
  }

  /** Returns the index of the operation to blame, if one is. */
  public OptionalInt op() {
    return aborted.hasOp() ? OptionalInt.of(aborted.getOp()) : OptionalInt.empty();
  }

  /** Returns the store and shard to blame, and the partition and key, as far as they are known. */
  public Optional<At> at() {
    return Optional.ofNullable(at);
  }

  /** Returns whether a new try, under a new id, is worth it. */
  public boolean isTransient() {
    return switch (reason()) {
      case REASON_CONFLICT, REASON_BUSY, REASON_UNAVAILABLE, REASON_CANCELLED, REASON_DISK_FULL ->
          true;
      default -> false;
    };
  }
}
