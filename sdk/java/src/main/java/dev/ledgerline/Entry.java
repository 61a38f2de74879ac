package dev.ledgerline;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * One line of an account's history. A debit's amount is negative. The time is the second of its
 * commit, and the app is the application that sent it.
 */
public record Entry(
    UUID transaction,
    Timestamp timestamp,
    long amount,
    String counterparty,
    Optional<String> memo,
    Optional<Instant> time,
    Optional<String> app) {
  static Entry of(dev.ledgerline.v1.Entry entry) {
    return new Entry(
        Ids.uuid(entry.getTransaction()),
        new Timestamp(entry.getTimestamp()),
        entry.getAmount(),
        entry.getCounterparty(),
        entry.hasMemo() ? Optional.of(entry.getMemo()) : Optional.empty(),
        entry.hasTimeMs() ? Optional.of(Instant.ofEpochMilli(entry.getTimeMs())) : Optional.empty(),
        entry.hasApp() ? Optional.of(entry.getApp()) : Optional.empty());
  }
}
