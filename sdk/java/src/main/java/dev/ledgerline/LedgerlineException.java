package dev.ledgerline;

/** The call changed nothing. */
public abstract sealed class LedgerlineException extends RuntimeException
    permits AbortedException, RejectedException, UnavailableException {
  LedgerlineException(String message) {
    super(message);
  }
}
