package conformance;

import dev.ledgerline.LedgerlineClient;
import dev.ledgerline.Op;
import dev.ledgerline.OutcomeUnknownException;
import dev.ledgerline.Postgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The driver's call {@code postgres}. */
final class WithSql {
  private WithSql() {}

  static Map<String, ?> run(LedgerlineClient client, Driver.Request request, List<Op> ops)
      throws OutcomeUnknownException {
    Postgres.Body body =
        connection -> {
          for (String step : request.sql()) {
            try {
              String[] parts = (step + "|").split("\\|", -1);
              runSql(connection, parts[0], parts[1]);
            } catch (SQLException failure) {
              if (!"hide".equals(request.key())) {
                throw failure;
              }
            }
          }
          return ops;
        };
    try (Postgres postgres = Postgres.of(client);
        Connection connection = connect(request.dsn());
        Connection finisher =
            request.finisher() == null ? connection : connect(request.finisher())) {
      return Driver.outcome(
          postgres.transact(connection, finisher, Optional.ofNullable(request.id()), body));
    } catch (Postgres.IncompleteException incomplete) {
      return Map.of("outcome", incomplete.isLost() ? "lost" : "pending");
    } catch (SQLException failure) {
      return Map.of("outcome", failure.toString());
    }
  }

  private static void runSql(Connection connection, String sql, String way) throws SQLException {
    try (Statement statement = connection.createStatement()) {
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
        case "around" -> statement.unwrap(Statement.class).execute(sql);
        default -> statement.execute(sql);
      }
    }
  }

  private static Connection connect(String url) throws SQLException {
    return DriverManager.getConnection("jdbc:" + url);
  }
}
