package dev.ledgerline;

import java.util.HexFormat;

/** A place in the one order of all commits. Its text is that of the HTTP API. */
public record Timestamp(long bits) implements Comparable<Timestamp> {
  /** Reads what {@link #toString} wrote. */
  public static Timestamp parse(String text) {
    if (text.length() != 16) {
      throw new IllegalArgumentException(text + " is not a timestamp");
    }
    return new Timestamp(HexFormat.fromHexDigitsToLong(text));
  }

  @Override
  public int compareTo(Timestamp other) {
    return Long.compareUnsigned(bits, other.bits);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(bits);
  }
}
