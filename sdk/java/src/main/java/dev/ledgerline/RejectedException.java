package dev.ledgerline;

import dev.ledgerline.v1.Rejection;

/** Asking again would not help. */
public final class RejectedException extends LedgerlineException {
  private final Rejection rejection;

  RejectedException(Rejection rejection) {
    super(rejection.getField() + ": " + rejection.getProblem());
    this.rejection = rejection;
  }

  /** Returns what was wrong with the request. */
  public Rejection.Kind kind() {
    return rejection.getKind();
  }

  /** Returns a path into the request, such as {@code ops[2].amount}. */
  public String field() {
    return rejection.getField();
  }

  static boolean is(Exception failure, Rejection.Kind kind) {
    return failure instanceof RejectedException rejected && rejected.kind() == kind;
  }
}
