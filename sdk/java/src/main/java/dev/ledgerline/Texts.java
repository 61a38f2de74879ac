package dev.ledgerline;

/** Checks the caller's strings. */
final class Texts {
  private Texts() {}

  /** Refuses half a surrogate pair, which Protobuf would write as "?", and so make two keys one. */
  static String whole(String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("a text has half of a surrogate pair at index " + at);
      }
      at += Character.charCount(point);
    }
    return text;
  }
}
