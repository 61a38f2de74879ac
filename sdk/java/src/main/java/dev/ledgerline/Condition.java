package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import dev.ledgerline.v1.Empty;

/** Something that must hold of a key or a document. See {@link Op#onlyIf}. */
public record Condition(dev.ledgerline.v1.Condition message) {
  /** Holds if the key does not exist. */
  public static final Condition ABSENT =
      new Condition(builder().setAbsent(Empty.getDefaultInstance()).build());

  /** Holds if the key exists. */
  public static final Condition PRESENT =
      new Condition(builder().setPresent(Empty.getDefaultInstance()).build());

  /** Holds if the key has this string, or the document is equal to this JSON text. */
  public static Condition equalTo(String text) {
    return new Condition(
        builder().setEquals(dev.ledgerline.v1.Value.newBuilder().setText(whole(text))).build());
  }

  /** Holds if the key is a counter with this value. */
  public static Condition equalTo(long count) {
    return new Condition(
        builder().setEquals(dev.ledgerline.v1.Value.newBuilder().setCounter(count)).build());
  }

  /** Holds if that commit was the last to change the key. */
  public static Condition version(Timestamp version) {
    return new Condition(builder().setVersion(version.bits()).build());
  }

  private static dev.ledgerline.v1.Condition.Builder builder() {
    return dev.ledgerline.v1.Condition.newBuilder();
  }
}
