package dev.ledgerline;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** PostgreSQL's half of one transaction. {@code gid} is its name there. */
record PreparedTransaction(UUID id, String gid) {
  /**
   * The row keeps the SQL from taking effect twice. It waits for another call under the same id. A
   * COMMIT by the body would run the cursor's query, which fails.
   */
  private static final String BEGIN =
      """
      SELECT set_config('ledgerline.role', current_setting('role'), true);
      SELECT set_config('ledgerline.lock_timeout', current_setting('lock_timeout'), true);
      SET LOCAL lock_timeout = '2s';
      INSERT INTO ledgerline_ids VALUES ('ID');
      SELECT set_config('lock_timeout', current_setting('ledgerline.lock_timeout'), true);
      DECLARE ledgerline CURSOR WITH HOLD FOR SELECT current_setting('the body must not commit')\
      """;

  /** This goes alone, so that no warning of a trigger is taken for one of PREPARE. */
  private static final String RUN_TRIGGERS = "SET CONSTRAINTS ALL IMMEDIATE";

  /**
   * After an error that the body hid, PREPARE alone would roll back without a word. CLOSE fails
   * then, and also if the body has ended the transaction. Only the role that prepares may finish,
   * so the body's is given up, once its triggers have run. A synchronous standby must have flushed
   * it, whatever the session's own commits wait for.
   */
  private static final String PREPARE =
      """
      CLOSE ledgerline;
      SELECT set_config('role', current_setting('ledgerline.role'), false);
      SELECT set_config('synchronous_commit', 'on', true)
      WHERE current_setting('synchronous_commit') <> 'remote_apply';
      SET LOCAL client_min_messages = warning;
      PREPARE TRANSACTION \
      """;

  /**
   * Each resolver holds that lock, shared, while it is connected. An application has two seconds to
   * commit by itself.
   */
  private static final String UNATTENDED =
      """
      SELECT right(gid, 36), abs(extract(epoch FROM clock_timestamp() - prepared)) > 2
      FROM pg_prepared_xacts
      WHERE (SELECT pg_try_advisory_xact_lock(hashtext('ledgerline resolver')))
      AND database = current_database()
      AND right(gid, 36) ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' AND left(gid, -36) = \
      """;

  private static final String PAUSE = "SELECT pg_sleep(0.005)";

  /** For another session that is ending the same prepared transaction. */
  private static final int BUSY_TRIES = 200;

  private static final String UNIQUE_VIOLATION = "23505";
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String UNDEFINED_TABLE = "42P01";
  private static final String UNDEFINED_OBJECT = "42704";
  private static final String OBJECT_IS_BUSY = "55000";

  /**
   * Unless a resolver is connected, waits until each transaction that is now prepared has ended or
   * is overdue. Returns the overdue ones.
   */
  static List<PreparedTransaction> awaitUnattended(Connection connection, String prefix)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Map<UUID, Boolean> awaited = unattended(statement, prefix);
      while (awaited.containsValue(false)) {
        statement.execute(PAUSE);
        Map<UUID, Boolean> found = unattended(statement, prefix);
        found.keySet().retainAll(awaited.keySet());
        awaited = found;
      }
      return awaited.keySet().stream().map(id -> new PreparedTransaction(id, prefix + id)).toList();
    }
  }

  private static Map<UUID, Boolean> unattended(Statement statement, String prefix)
      throws SQLException {
    Map<UUID, Boolean> found = new HashMap<>();
    try (ResultSet rows = statement.executeQuery(UNATTENDED + literal(prefix))) {
      while (rows.next()) {
        found.put(UUID.fromString(rows.getString(1)), rows.getBoolean(2));
      }
    }
    return found;
  }

  /** Returns the operations, or nothing if this call must not send them. */
  Optional<List<Op>> prepare(Connection connection, Postgres.Body body) throws SQLException {
    connection.setAutoCommit(false);
    boolean isOpen = true;
    try (Statement statement = connection.createStatement()) {
      if (!begin(statement)) {
        return Optional.empty();
      }
      Guard guard = new Guard(connection);
      List<Op> ops = guard.run(body);
      guard.check();
      statement.execute(RUN_TRIGGERS);
      // Work that the body left running may have been refused meanwhile.
      guard.check();
      statement.execute(PREPARE + literal(gid));
      isOpen = false;
      // A wait for a synchronous standby that was cancelled ends with only a warning.
      return statement.getWarnings() == null ? Optional.of(ops) : Optional.empty();
    } finally {
      if (!connection.isClosed()) {
        if (isOpen) {
          // The driver's own rollback leaves a named statement, which a pooler's next caller meets.
          try (Statement statement = connection.createStatement()) {
            statement.execute("ROLLBACK");
          }
        }
        connection.setAutoCommit(true);
      }
    }
  }

  /** Returns whether it found the prepared transaction. If not, another may have ended it. */
  boolean finish(Connection connection, String verb) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (int tries = 1; ; tries++) {
        try {
          statement.execute(verb + " PREPARED " + literal(gid));
          return true;
        } catch (SQLException failure) {
          if (UNDEFINED_OBJECT.equals(failure.getSQLState())) {
            return false;
          } else if (!OBJECT_IS_BUSY.equals(failure.getSQLState()) || tries == BUSY_TRIES) {
            throw failure;
          }
          statement.execute(PAUSE);
        }
      }
    }
  }

  boolean hasCommitted(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeQuery("SELECT FROM ledgerline_ids WHERE id = '" + id + "'").next();
    }
  }

  private boolean begin(Statement statement) throws SQLException {
    try {
      statement.execute(BEGIN.replace("'ID'", "'" + id + "'"));
      return true;
    } catch (SQLException failure) {
      String state = failure.getSQLState();
      if (UNIQUE_VIOLATION.equals(state) || LOCK_NOT_AVAILABLE.equals(state)) {
        return false;
      } else if (UNDEFINED_TABLE.equals(state)) {
        throw new SQLException("start the resolver, which makes the table of ids", state, failure);
      }
      throw failure;
    }
  }

  /** These statements take no parameters. */
  private static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
