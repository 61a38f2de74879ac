package conformance;

import dev.ledgerline.LedgerlineClient;
import dev.ledgerline.Op;
import dev.ledgerline.OutcomeUnknownException;
import dev.ledgerline.Postgres;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/** The driver's call {@code postgres}. */
final class WithSql {
  private WithSql() {}

  static Map<String, ?> run(LedgerlineClient client, Driver.Request request, List<Op> ops)
      throws OutcomeUnknownException {
    try (Postgres postgres = Postgres.of(client);
        Connection raw = connect(request.dsn());
        Connection finisher = request.finisher() == null ? raw : connect(request.finisher())) {
      List<Callable<?>> late = new ArrayList<>();
      Postgres.Body body =
          connection -> {
            for (String step : request.sql()) {
              try {
                String[] parts = (step + "|").split("\\|", -1);
                if (step.endsWith("|late")) {
                  Statement statement = statementOf(raw, connection, parts[1]);
                  late.add(() -> statement.execute(parts[0]));
                } else {
                  runSql(raw, connection, parts[0], parts[1]);
                }
              } catch (SQLException failure) {
                if (!"hide".equals(request.key())) {
                  throw failure;
                }
              }
            }
            return ops;
          };
      try {
        Connection shared =
            "overtaken".equals(request.key()) ? overtaking(raw, postgres, body) : raw;
        return Driver.outcome(
            postgres.transact(shared, finisher, Optional.ofNullable(request.id()), body));
      } finally {
        late.forEach(it -> new FutureTask<>(it).run());
      }
    } catch (Postgres.IncompleteException incomplete) {
      return Map.of("outcome", incomplete.isLost() ? "lost" : "pending");
    } catch (SQLException failure) {
      return Map.of("outcome", failure.toString());
    }
  }

  /** As a sale first touches this, a second begins on it. */
  private static Connection overtaking(Connection raw, Postgres postgres, Postgres.Body body) {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (isFirst.getAndSet(false)) {
            new FutureTask<>(() -> postgres.transact((Connection) proxy, body)).run();
          }
          return method.invoke(raw, arguments);
        };
    Class<?>[] types = {Connection.class};
    return (Connection) Proxy.newProxyInstance(WithSql.class.getClassLoader(), types, handler);
  }

  private static Statement statementOf(Connection raw, Connection connection, String way)
      throws SQLException {
    return switch (way) {
      case "raw" -> raw.createStatement();
      case "around" ->
          connection
              .getMetaData()
              .getSchemas()
              .getStatement()
              .unwrap(Statement.class)
              .getConnection()
              .createStatement();
      default -> connection.createStatement();
    };
  }

  private static void runSql(Connection raw, Connection connection, String sql, String way)
      throws SQLException {
    try (Statement statement = statementOf(raw, connection, way)) {
      switch (way) {
        case "method" -> {
          if (sql.equals("COMMIT")) {
            statement.getConnection().setAutoCommit(true);
          } else {
            connection.rollback();
          }
        }
        case "query" -> connection.prepareStatement(sql).execute();
        case "batch" -> {
          statement.addBatch(sql);
          statement.executeBatch();
        }
        case "nested" -> {
          Savepoint savepoint = connection.setSavepoint();
          try {
            statement.execute(sql);
          } catch (SQLException failure) {
            connection.rollback(savepoint);
            throw failure;
          }
        }
        default -> statement.execute(sql);
      }
    }
  }

  private static Connection connect(String url) throws SQLException {
    return DriverManager.getConnection("jdbc:" + url);
  }
}
