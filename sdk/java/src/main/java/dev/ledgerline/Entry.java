package dev.ledgerline;

import java.util.Optional;
import java.util.UUID;

/** One line of an account's history. A debit's amount is negative. */
public record Entry(
    UUID transaction,
    Timestamp timestamp,
    long amount,
    String counterparty,
    Optional<String> memo) {
  static Entry of(dev.ledgerline.v1.Entry entry) {
    return new Entry(
        Ids.uuid(entry.getTransaction()),
        new Timestamp(entry.getTimestamp()),
        entry.getAmount(),
        entry.getCounterparty(),
        entry.hasMemo() ? Optional.of(entry.getMemo()) : Optional.empty());
  }
}
