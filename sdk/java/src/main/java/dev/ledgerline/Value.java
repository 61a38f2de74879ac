package dev.ledgerline;

/** What a key holds. */
public sealed interface Value {
  /** A string. */
  record Text(String text) implements Value {}

  /** A counter. */
  record Counter(long count) implements Value {}
}
