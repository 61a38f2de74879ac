package dev.ledgerline;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The words of a text, as PostgreSQL would read them. Each statement begins with a semicolon. */
record SqlText(String words) {
  // To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
  private static final String ESCAPING = "'(?:[^'\\\\]|\\\\.|'(?:\\s|--[^\\r\\n]*[\\r\\n])*+')*+'";
  private static final Pattern STANDARD_TOKEN = tokenWith("'[^']*'");
  private static final Pattern OLDER_TOKEN = tokenWith(ESCAPING);
  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");
  private static final Pattern ENDING =
      Pattern.compile(
          "(?i); (abort|commit|end|prepare transaction|rollback(?!( work| transaction)? to )) ");
  private static final Pattern TO_SAVEPOINT =
      Pattern.compile("(?i)(; )+rollback( work| transaction)? to ");

  /** The flag is the setting {@code standard_conforming_strings}. */
  static SqlText of(String sql, boolean hasStandardStrings) {
    StringBuilder words = new StringBuilder("; ");
    Matcher token = (hasStandardStrings ? STANDARD_TOKEN : OLDER_TOKEN).matcher(sql);
    for (int at = 0; token.find(at); ) {
      String text = token.group();
      at = token.end();
      if (text.equals("/*")) {
        Matcher mark = COMMENT_MARK.matcher(sql);
        for (int depth = 1; depth > 0 && mark.find(at); at = mark.end()) {
          depth += mark.group().equals("/*") ? 1 : -1;
        }
      } else if (text.startsWith("$")) {
        at = Math.max(at, sql.indexOf(text, at) + text.length());
      } else if (!text.startsWith("-") && !text.endsWith("'") && !text.endsWith("\"")) {
        words.append(text).append(' ');
      }
    }
    return new SqlText(words.toString());
  }

  boolean endsATransaction() {
    return ENDING.matcher(words).find();
  }

  /** Returns whether its first statement does. */
  boolean returnsToASavepoint() {
    return TO_SAVEPOINT.matcher(words).lookingAt();
  }

  private static Pattern tokenWith(String plainString) {
    return Pattern.compile(
        ("(?s)--[^\\r\\n]*|/\\*|[eE]" + ESCAPING + "|" + plainString)
            + "|\"[^\"]*\"|;|\\$(?!\\d)[\\w\\P{ASCII}]*\\$|[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*");
  }
}
