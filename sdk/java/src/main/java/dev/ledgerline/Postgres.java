package dev.ledgerline;

import dev.ledgerline.v1.Rejection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One transaction over Ledgerline and your own PostgreSQL.
 *
 * <p>It is all-or-nothing, but <b>not isolated</b> across the two, and far slower than Ledgerline
 * alone. A resolver must run beside it. {@code docs/postgres.md} has the steps and the promises.
 *
 * <p>It is safe for concurrent use, and keeps to the cluster that it first reached.
 */
public final class Postgres implements AutoCloseable {
  /**
   * Runs your SQL in the open transaction, and returns the operations. It must use only the
   * connection that it is given, which refuses to end the transaction, and takes no SQL once the
   * body has ended.
   */
  @FunctionalInterface
  public interface Body {
    /** If this throws, nothing is committed. */
    List<Op> run(Connection connection) throws SQLException;
  }

  /**
   * The transaction has committed, but PostgreSQL does not show it. This is checked, and is no
   * {@link SQLException}, so that no handler of failures can take it for one.
   */
  public static final class IncompleteException extends Exception {
    private final transient Committed committed;

    private IncompleteException(Committed committed, SQLException cause) {
      super(
          "transaction "
              + committed.id()
              + " has committed, "
              + (cause == null ? "and PostgreSQL has lost its part" : "but not yet in PostgreSQL"),
          cause);
      this.committed = committed;
    }

    /** Returns the commit. */
    public Committed committed() {
      return committed;
    }

    /**
     * Returns whether PostgreSQL lacks its part for good, as after an asynchronous failover.
     * Otherwise the resolver will commit it.
     */
    public boolean isLost() {
      return getCause() == null;
    }
  }

  /**
   * The cluster neither commits nor cancels an id that is three hours ahead, so its locks would
   * stay.
   */
  private static final long MOST_AHEAD_MS = 2 * 3_600_000;

  /**
   * Nor one that has expired, as a slow clock's have. So a new id is looked up too, unless one that
   * is at most this much older has passed.
   */
  private static final long TRUSTED_MS = 60_000;

  /** Of two sales on one connection, either could end the transaction that the other is in. */
  private static final Set<Connection> IN_USE =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

  private final LedgerlineClient client;
  private final String prefix;

  /** The date of the last new id that was looked up. Views share it. */
  private final AtomicLong passedMs;

  private Postgres(LedgerlineClient client, String prefix, AtomicLong passedMs) {
    this.passedMs = passedMs;
    this.client = client;
    this.prefix = prefix;
  }

  /** Does {@link #of(LedgerlineClient, String)} with {@code LEDGERLINE_APP}. */
  public static Postgres of(LedgerlineClient client) {
    return of(client, System.getenv().getOrDefault("LEDGERLINE_APP", ""));
  }

  /** Opens connections of its own, as the application that the client's token belongs to. */
  public static Postgres of(LedgerlineClient client, String app) {
    // Another cluster, or another application's token, would call any id cancelled.
    LedgerlineClient bound = client.boundTo(new Endpoint.Binding(client.cluster(), app));
    try {
      return new Postgres(
          bound, "ledgerline:" + bound.cluster() + ":" + app + ":", new AtomicLong());
    } catch (LedgerlineException failure) {
      bound.close();
      throw failure;
    }
  }

  /** Returns a view, as {@link LedgerlineClient#withTraceparent} does. */
  public Postgres withTraceparent(String traceparent) {
    return new Postgres(client.withTraceparent(traceparent), prefix, passedMs);
  }

  /**
   * Commits both the body's SQL and its operations, or neither. It makes one try. After an {@link
   * SQLException} or a {@link LedgerlineException}, this call has changed nothing.
   */
  public Committed transact(Connection connection, Body body)
      throws SQLException, OutcomeUnknownException, IncompleteException {
    return transact(connection, connection, Optional.empty(), body);
  }

  /**
   * Does {@link #transact(Connection, Body)}. With an id, saved beforehand, it takes effect at most
   * once however often it is called. Behind a pooler, the finisher must be from another pool.
   */
  public Committed transact(
      Connection connection, Connection finisher, Optional<UUID> savedId, Body body)
      throws SQLException, OutcomeUnknownException, IncompleteException {
    if (!IN_USE.add(connection)) {
      throw new SQLException("the connection is in a transaction already");
    }
    try {
      return transactAlone(connection, finisher, savedId, body);
    } finally {
      IN_USE.remove(connection);
    }
  }

  private Committed transactAlone(
      Connection connection, Connection finisher, Optional<UUID> savedId, Body body)
      throws SQLException, OutcomeUnknownException, IncompleteException {
    if (!connection.getAutoCommit() || !finisher.getAutoCommit()) {
      throw new SQLException("the connection must be in auto-commit mode, outside a transaction");
    }
    UUID id = savedId.orElseGet(this::newId);
    PreparedTransaction sql = new PreparedTransaction(id, prefix + id);
    Committed committed;
    try {
      Optional<Committed> earlier = savedId.isPresent() ? lookUp(id) : Optional.empty();
      if (savedId.isPresent()
          && earlier.isEmpty()
          && dateMs(id) > dateMs(client.newId()) + MOST_AHEAD_MS) {
        throw new SQLException("the id is dated hours ahead of the cluster");
      }
      if (earlier.isEmpty()) {
        standIn(connection, savedId);
      }
      committed = earlier.isPresent() ? earlier.get() : decide(id, sql.prepare(connection, body));
    } catch (Refusal refusal) {
      try {
        var unused = sql.finish(finisher, "ROLLBACK");
      } catch (SQLException failure) {
        refusal.reason.addSuppressed(failure);
      }
      throw refusal.reason;
    }
    try {
      if (!sql.finish(finisher, "COMMIT") && !sql.hasCommitted(finisher)) {
        throw new IncompleteException(committed, null);
      }
    } catch (SQLException failure) {
      throw new IncompleteException(committed, failure);
    }
    return committed;
  }

  /** Closes its connections to Ledgerline. */
  @Override
  public void close() {
    client.close();
  }

  /** Says for good that these operations will never commit, which a body's own failure does not. */
  private static final class Refusal extends Exception {
    final LedgerlineException reason;

    Refusal(LedgerlineException reason) {
      super(reason);
      this.reason = reason;
    }
  }

  /**
   * While no resolver is connected, waits for what is prepared, and ends it once it is overdue.
   * Callers that waited for its rows instead could take every connection, and shut resolvers out.
   * So if the cluster does not answer, this throws, and the sale must not begin.
   */
  private void standIn(Connection connection, Optional<UUID> savedId)
      throws SQLException, OutcomeUnknownException {
    for (PreparedTransaction overdue : PreparedTransaction.awaitUnattended(connection, prefix)) {
      try {
        var unused = overdue.finish(connection, hasCommitted(overdue.id()) ? "COMMIT" : "ROLLBACK");
      } catch (OutcomeUnknownException other) {
        String why = "an earlier sale is prepared, and has no outcome yet: " + overdue.id();
        if (other.refusal().isEmpty() && savedId.isPresent()) {
          // An earlier call may have sent it.
          throw new OutcomeUnknownException(savedId.get(), why);
        } else if (other.refusal().isEmpty()) {
          throw new UnavailableException(why);
        }
      } catch (SQLException leftToTheResolver) {
        // This sale may have no need of its rows.
      }
    }
  }

  private boolean hasCommitted(UUID id) throws OutcomeUnknownException {
    try {
      var unused = client.resolve(id);
      return true;
    } catch (AbortedException abort) {
      return false;
    }
  }

  private UUID newId() {
    UUID id = client.newId();
    long sinceMs = dateMs(id) - passedMs.get();
    if (sinceMs < 0 || sinceMs >= TRUSTED_MS) {
      try {
        var unused = client.lookup(id);
      } catch (OutcomeUnknownException unknown) {
        if (unknown.refusal().isPresent()) {
          throw unknown.refusal().get();
        } else if (!unknown.isUndecided) {
          throw new UnavailableException("the cluster has not said whether it takes a new id");
        }
      }
      passedMs.set(dateMs(id));
    }
    return id;
  }

  private static long dateMs(UUID id) {
    return id.getMostSignificantBits() >>> 16;
  }

  private Optional<Committed> lookUp(UUID id) throws OutcomeUnknownException, Refusal {
    try {
      return Optional.of(client.lookup(id));
    } catch (AbortedException abort) {
      throw new Refusal(abort);
    } catch (OutcomeUnknownException unknown) {
      // Without an answer, the id may have expired.
      if (!unknown.isUndecided) {
        throw unknown;
      }
      return Optional.empty();
    }
  }

  private Committed decide(UUID id, Optional<List<Op>> ops)
      throws OutcomeUnknownException, Refusal {
    Optional<LedgerlineException> rejection = Optional.empty();
    try {
      try {
        if (ops.isPresent()) {
          return client.commit(id, ops.get());
        }
      } catch (RejectedException rejected) {
        if (rejected.kind() == Rejection.Kind.KIND_ID_REUSED) {
          throw new Refusal(rejected);
        }
        // It says nothing of other copies of the request.
        rejection = Optional.of(rejected);
      }
      return client.resolve(id);
    } catch (AbortedException abort) {
      throw new Refusal(rejection.orElse(abort));
    }
  }
}
