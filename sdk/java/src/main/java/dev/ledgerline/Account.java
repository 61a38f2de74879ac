package dev.ledgerline;

import java.util.Optional;

/** A row of a ledger. */
public record Account(String name, long balance, boolean overdraft, Optional<String> currency) {
  static Account of(dev.ledgerline.v1.Row row) {
    return new Account(
        row.getPartition(),
        row.getBalance(),
        row.getOverdraft(),
        row.hasCurrency() ? Optional.of(row.getCurrency()) : Optional.empty());
  }
}
