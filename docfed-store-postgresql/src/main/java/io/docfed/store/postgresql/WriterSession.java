package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The one connection that writes to a managed database.
 *
 * <p>Its session proves that the database still holds every write since the store was opened: a
 * server that restarts, fails over or is restored from files ends it. It holds an advisory lock on
 * a random number, and a pooled connection is refused unless it finds that lock taken.
 */
final class WriterSession implements AutoCloseable {
  /**
   * A commit must be applied however long that takes, and the session must last while nothing is
   * written. Older servers lack some of these settings.
   */
  private static final String DISABLE_TIMEOUTS =
      "SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN"
          + " ('statement_timeout', 'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout')";

  /**
   * The keepalives release the locks of a machine that crashed within half a minute. None is sent
   * while a reply is unacknowledged, when tcp_user_timeout applies instead. A lock request that
   * waits blocks every other write of the shard, and the owner's sessions behind it.
   */
  private static final String SETTINGS =
      "SET synchronous_commit = off; SET lock_timeout = '3s'; SET tcp_keepalives_idle = 15;"
          + " SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3; SET tcp_user_timeout = 30000; "
          + DISABLE_TIMEOUTS;

  static final String DRY_RUN_SETTINGS = "SET LOCAL lock_timeout = '20ms'";

  private static final String LOCK_NOT_AVAILABLE = "55P03";

  private final PostgresSettings settings;
  private final Connection connection;
  private final Database database;
  private volatile @Nullable DocfedException failure;

  private WriterSession(PostgresSettings settings, Connection connection, long sessionKey) {
    this.settings = settings;
    this.connection = connection;
    database =
        new Database(
            settings,
            """
            %s;
            DO $$ BEGIN IF pg_try_advisory_xact_lock_shared(%d) THEN
              RAISE EXCEPTION 'it has restarted, and the node has not caught up yet';
            END IF; END $$"""
                .formatted(WriteGuard.MANAGED_SETTINGS, sessionKey));
  }

  /** Connects, and locks out any other node. */
  static WriterSession open(PostgresSettings settings) {
    long sessionKey = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    WriterSession session;
    try {
      session = new WriterSession(settings, settings.endpoint().connect(), sessionKey);
    } catch (SQLException e) {
      throw Database.translateError(settings, e);
    }
    try {
      session.commit(_ -> session.takeLocks(sessionKey));
      return session;
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  private boolean takeLocks(long sessionKey) throws SQLException {
    Sql.of(
            "{}; {}; {}",
            Database.formatSessionSettings(settings),
            SETTINGS,
            WriteGuard.MANAGED_SETTINGS)
        .execute(connection);
    try {
      Sql.of(
              "SELECT pg_advisory_lock({}), pg_advisory_lock({}, {})",
              Sql.bindLong(sessionKey),
              "docfed".hashCode(),
              settings.sideSchema().hashCode())
          .execute(connection);
      return true;
    } catch (SQLException e) {
      if (LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        throw Database.createUnreachable(
            settings,
            "another node manages it; stop that node, or give each replica its own database");
      }
      throw e;
    }
  }

  /** Returns the pool, whose connections are valid only for this session. */
  Database getDatabase() {
    return database;
  }

  /** Runs the work in one transaction, which is durable only after a later synchronous commit. */
  @CanIgnoreReturnValue
  <T> T commit(Database.Work<T> work) {
    return runTransaction(work, true);
  }

  /**
   * Runs the work and undoes it. Throws INVALID_REQUEST if a table refuses the data, and OVERLOADED
   * if the work needs a lock that another session holds.
   */
  @CanIgnoreReturnValue
  <T> T rollBack(Database.Work<T> work) {
    return runTransaction(
        connection -> {
          Sql.of(DRY_RUN_SETTINGS).execute(connection);
          return work.run(connection);
        },
        false);
  }

  @CanIgnoreReturnValue
  private synchronized <T> T runTransaction(Database.Work<T> work, boolean commits) {
    checkOpen();
    try {
      return database.callOn(connection, _ -> runAndEnd(work, commits));
    } catch (SQLException e) {
      if (!commits && LOCK_NOT_AVAILABLE.equals(e.getSQLState()) && !Database.isRaised(e)) {
        throw new DocfedException(
            ErrorCode.OVERLOADED,
            "source %s: another session of its database holds a lock on the rows or their table"
                .formatted(settings.getSource()));
      }
      DocfedException error =
          commits
              ? Database.translateError(settings, e)
              : Database.translateWriteError(settings, e);
      if (error.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
        failure = error;
      }
      throw error;
    }
  }

  private <T> T runAndEnd(Database.Work<T> work, boolean commits) throws SQLException {
    connection.setAutoCommit(false);
    try {
      T result = work.run(connection);
      if (commits) {
        connection.commit();
      }
      return result;
    } finally {
      // After a commit this sends nothing.
      if (!connection.isClosed()) {
        connection.rollback();
      }
    }
  }

  /** Throws SOURCE_UNREACHABLE if the session is known to have ended. */
  void checkOpen() {
    DocfedException known = failure;
    if (known != null) {
      throw known;
    }
  }

  /** Ends the session's validity, and returns the error that all later calls throw. */
  DocfedException invalidate(String reason) {
    DocfedException error = Database.createUnreachable(settings, reason);
    failure = error;
    return error;
  }

  @Override
  public void close() {
    database.close();
    try {
      connection.close();
    } catch (SQLException e) {
      throw Database.translateError(settings, e);
    }
  }
}
