package dev.ledgerline;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a body from ending its transaction, after which its SQL could commit without the sale.
 * PostgreSQL cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one.
 */
final class Guard {
  private static final String REFUSAL =
      "the body must not commit or roll back, except to a savepoint";
  private static final String INVALID_TRANSACTION_TERMINATION = "2D000";
  // To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)--[^\\r\\n]*|/\\*|[eE]'(?:[^'\\\\]|\\\\.|'(?:\\s|--[^\\r\\n]*[\\r\\n])*+')*+'"
              + "|'[^']*'|\"[^\"]*\"|;|\\$(?!\\d)[\\w\\P{ASCII}]*\\$"
              + "|[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*");
  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");
  private static final Pattern ENDING =
      Pattern.compile(
          "(?i); (abort|commit|end|prepare transaction|rollback(?!( work| transaction)? to )) ");
  private static final Pattern TAKES_SQL = Pattern.compile("(execute|prepare|addBatch).*");

  private final Connection connection;
  private volatile boolean wasRefused;

  private Guard(Connection unguarded) {
    connection = around(Connection.class, unguarded);
  }

  /** Fails also if the body hid a refusal, since it then takes its SQL for undone. */
  static List<Op> run(Postgres.Body body, Connection unguarded) throws SQLException {
    Guard guard = new Guard(unguarded);
    List<Op> ops = List.copyOf(body.run(guard.connection));
    if (guard.wasRefused) {
      throw guard.refusal();
    }
    return ops;
  }

  private SQLException refusal() {
    wasRefused = true;
    return new SQLException(REFUSAL, INVALID_TRANSACTION_TERMINATION);
  }

  private <T> T around(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            Guard.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals("equals")
                    ? proxy == arguments[0]
                    : call(target, method, arguments == null ? new Object[0] : arguments)));
  }

  private Object call(Object target, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    Object first = arguments.length == 0 ? null : arguments[0];
    if (name.equals("commit")
        || (name.equals("rollback") && first == null)
        || (name.equals("setAutoCommit") && Boolean.TRUE.equals(first))
        || (first instanceof String sql && TAKES_SQL.matcher(name).matches() && ends(sql))) {
      throw refusal();
    }
    Class<?> type = method.getReturnType();
    if (type == Connection.class) {
      return connection;
    }
    try {
      Object result = method.invoke(target, arguments);
      return Statement.class.isAssignableFrom(type) ? around(type, result) : result;
    } catch (InvocationTargetException failure) {
      throw failure.getCause();
    }
  }

  private static boolean ends(String sql) {
    StringBuilder words = new StringBuilder("; ");
    Matcher token = TOKEN.matcher(sql);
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
    return ENDING.matcher(words).find();
  }
}
