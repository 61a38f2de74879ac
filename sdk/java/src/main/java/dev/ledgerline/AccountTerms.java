package dev.ledgerline;

import java.util.Optional;

/** How an account is to be opened. Begin with {@link #PLAIN}. */
public record AccountTerms(boolean overdraft, Optional<String> currency, boolean existOk) {
  /** No overdraft and no currency, for an account that does not exist yet. */
  public static final AccountTerms PLAIN = new AccountTerms(false, Optional.empty(), false);

  /** Lets the balance fall below 0. */
  public AccountTerms withOverdraft() {
    return new AccountTerms(true, currency, existOk);
  }

  /** Both accounts of a transfer must have the same currency, or none. */
  public AccountTerms withCurrency(String name) {
    return new AccountTerms(overdraft, Optional.of(name), existOk);
  }

  /** Accepts an account that exists, if it has this overdraft and this currency. */
  public AccountTerms orExisting() {
    return new AccountTerms(overdraft, currency, true);
  }
}
