package dev.ledgerline;

import java.util.Optional;
import java.util.UUID;

/**
 * The transaction may have committed, or may yet. Call {@link LedgerlineClient#resolve} until it
 * gives an outcome. Never report a failure or use a new id meanwhile.
 *
 * <p>This is checked, and is no {@link LedgerlineException}, so that no handler of failures can
 * take it for one.
 */
public final class OutcomeUnknownException extends Exception {
  private final UUID id;
  private final RejectedException refusal;

  OutcomeUnknownException(UUID id, String why) {
    this(id, why, null);
  }

  OutcomeUnknownException(UUID id, RejectedException refusal) {
    this(id, refusal.getMessage(), refusal);
  }

  private OutcomeUnknownException(UUID id, String why, RejectedException refusal) {
    super("transaction " + id + " may have committed: " + why);
    this.id = id;
    this.refusal = refusal;
  }

  /** Returns the id to resolve. */
  public UUID id() {
    return id;
  }

  /** Returns why the cluster would not say, as for an expired id or a revoked token. */
  public Optional<RejectedException> refusal() {
    return Optional.ofNullable(refusal);
  }
}
