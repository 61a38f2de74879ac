package dev.ledgerline;

/** A read had no answer, or a transaction was never sent. */
public final class UnavailableException extends LedgerlineException {
  UnavailableException(String cause) {
    super(cause);
  }
}
