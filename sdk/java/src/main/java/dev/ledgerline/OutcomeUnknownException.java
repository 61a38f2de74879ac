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

  /** The cluster has answered, and said that the id has no outcome yet. */
  final boolean isUndecided;

  OutcomeUnknownException(UUID id, String why) {
    this(id, why, null, false);
  }

  OutcomeUnknownException(UUID id, RejectedException refusal) {
    this(id, refusal.getMessage(), refusal, false);
  }

  static OutcomeUnknownException undecided(UUID id, String why) {
    return new OutcomeUnknownException(id, why, null, true);
  }

  private OutcomeUnknownException(
      UUID id, String why, RejectedException refusal, boolean isUndecided) {
    super("transaction " + id + " may have committed: " + why);
    this.id = id;
    this.refusal = refusal;
    this.isUndecided = isUndecided;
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
