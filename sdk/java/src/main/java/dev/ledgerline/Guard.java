package dev.ledgerline;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a body's SQL inside its transaction. Outside, it could commit without the sale. PostgreSQL
 * cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one.
 *
 * <p>Whatever leads to the connection is handed to the body behind a proxy.
 */
final class Guard {
  private static final String ENDED =
      "the body must not commit or roll back, except to a savepoint";
  private static final String LATE = "the body has ended, so its connection takes no more SQL";
  private static final String UNWRAPPED = "the body may unwrap only to an interface";
  private static final String INVALID_TRANSACTION_TERMINATION = "2D000";
  private static final String IN_FAILED_TRANSACTION = "25P02";
  private static final Pattern TAKES_SQL = Pattern.compile("(exec|prepare|addBatch).*");
  private static final Pattern RUNS_SQL =
      Pattern.compile("exec.*|addBatch|(insert|update|delete)Row|rollback|.*Savepoint");
  private static final List<Class<?>> LEADING_TO_THE_CONNECTION =
      List.of(
          Connection.class, Statement.class, ResultSet.class, DatabaseMetaData.class, Array.class);

  private final Connection unguarded;
  private final Connection connection;

  /** Each of the body's calls holds this, so that none is under way once the body has ended. */
  private final ReadWriteLock calls = new ReentrantReadWriteLock();

  private boolean hasEnded;
  private volatile SQLException refusal;

  /**
   * A statement's failure that no return to a savepoint has followed. With {@code autosave} the
   * driver makes one by itself, and PostgreSQL would then prepare the rest.
   */
  private volatile SQLException failure;

  Guard(Connection unguarded) {
    this.unguarded = unguarded;
    connection = (Connection) around(unguarded, Connection.class, false);
  }

  List<Op> run(Postgres.Body body) throws SQLException {
    try {
      return List.copyOf(body.run(connection));
    } finally {
      end();
    }
  }

  private void end() {
    calls.writeLock().lock();
    try {
      hasEnded = true;
    } finally {
      calls.writeLock().unlock();
    }
  }

  /** A body that hid a refusal or a failure takes its SQL for undone, or for done. */
  void check() throws SQLException {
    if (refusal != null) {
      throw refusal;
    } else if (failure != null) {
      throw aborted();
    }
  }

  private SQLException aborted() {
    String why = "the transaction is aborted, by an error that the body hid";
    return new SQLException(why, IN_FAILED_TRANSACTION, failure);
  }

  private SQLException refuse(String why) {
    refusal = new SQLException(why, INVALID_TRANSACTION_TERMINATION);
    return refusal;
  }

  private Object around(Object target, Class<?> type, boolean returnsToASavepoint) {
    Class<?>[] types =
        Stream.concat(Stream.of(type), LEADING_TO_THE_CONNECTION.stream())
            .filter(it -> it.isInterface() && it.isInstance(target))
            .distinct()
            .toArray(Class<?>[]::new);
    ClassLoader loader = target.getClass().getClassLoader();
    return Proxy.newProxyInstance(loader, types, new Handler(target, returnsToASavepoint));
  }

  private static Object bare(Object it) {
    return it instanceof Proxy && Proxy.getInvocationHandler(it) instanceof Handler handler
        ? handler.target
        : it;
  }

  /** Only a backslash makes the setting matter, and JDBC can only ask the server for it. */
  private SqlText read(String sql) throws SQLException {
    SqlText standard = SqlText.of(sql, true);
    SqlText older = sql.contains("\\") ? SqlText.of(sql, false) : standard;
    if (older.endsATransaction() == standard.endsATransaction()) {
      return standard;
    }
    try (Statement statement = unguarded.createStatement();
        ResultSet setting = statement.executeQuery("SHOW standard_conforming_strings")) {
      return setting.next() && setting.getString(1).equals("on") ? standard : older;
    }
  }

  private final class Handler implements InvocationHandler {
    private final Object target;

    /** The target is a statement that was prepared from such a text. */
    private final boolean returnsToASavepoint;

    Handler(Object target, boolean returnsToASavepoint) {
      this.target = target;
      this.returnsToASavepoint = returnsToASavepoint;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] given) throws Throwable {
      Object[] arguments =
          given == null ? new Object[0] : Arrays.stream(given).map(Guard::bare).toArray();
      boolean isHarmless =
          method.getDeclaringClass() == Object.class
              || (method.getName().equals("close") && !(target instanceof Connection));
      calls.readLock().lock();
      try {
        if (hasEnded && !isHarmless) {
          throw refuse(LATE);
        }
        return call(method, arguments);
      } finally {
        calls.readLock().unlock();
      }
    }

    private Object call(Method method, Object[] arguments) throws Throwable {
      String name = method.getName();
      Object first = arguments.length == 0 ? null : arguments[0];
      SqlText text =
          first instanceof String sql && TAKES_SQL.matcher(name).matches() ? read(sql) : null;
      if (name.equals("commit")
          || (name.equals("rollback") && first == null)
          || (name.equals("setAutoCommit") && Boolean.TRUE.equals(first))
          || (text != null && text.endsATransaction())) {
        throw refuse(ENDED);
      }
      Class<?> type = name.equals("unwrap") ? (Class<?>) first : method.getReturnType();
      if (name.equals("unwrap") && !type.isInterface()) {
        throw refuse(UNWRAPPED);
      } else if (type == Connection.class) {
        return connection;
      }
      boolean returns = text == null ? returnsToASavepoint : text.returnsToASavepoint();
      boolean runs = RUNS_SQL.matcher(name).matches();
      if (name.equals("rollback") || (runs && returns)) {
        failure = null;
      } else if (runs && failure != null) {
        // Or the body could set a savepoint now, and return to that.
        throw aborted();
      }
      try {
        Object result = method.invoke(target, arguments);
        return LEADING_TO_THE_CONNECTION.stream().anyMatch(it -> it.isInstance(result))
            ? around(result, type, returns)
            : result;
      } catch (InvocationTargetException thrown) {
        if (runs && failure == null && thrown.getCause() instanceof SQLException cause) {
          failure = cause;
        }
        throw thrown.getCause();
      }
    }
  }
}
