package io.docfed.store.postgresql;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The bounded pool of connections to one shard's database, and the translation of its errors. */
final class Database implements AutoCloseable {
  /**
   * None of these changes the value of an expression, because the owner's views, defaults and
   * triggers run in the same session. Compiling a short statement takes far longer than running it.
   * Without row_security, a statement fails where a policy would hide rows.
   */
  private static final String SESSION_SETTINGS =
      "SET jit = off; SET default_transaction_isolation = 'read committed'; SET row_security = off";

  private static final int CONNECTION_TIMEOUT_MILLIS = 2500;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Work on one connection. */
  interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  private record Outage(DocfedException error, long startNanos) {}

  private final PostgresSettings settings;
  private final @Nullable StandbyGuard standbyGuard;
  private final Watchdog watchdog;
  private final HikariDataSource pool;

  /** Waiting here, not in the pool, distinguishes a busy database from an unreachable one. */
  private final Semaphore permits;

  private volatile @Nullable Outage outage;

  /** Opens no connection yet. Each new one runs initializationSql, and is refused if that fails. */
  Database(PostgresSettings settings, String initializationSql) {
    this.settings = settings;
    HikariConfig config = new HikariConfig();
    config.setPoolName(settings.shard().getName());
    config.setDataSource(settings.endpoint().createDataSource());
    config.setMaximumPoolSize(settings.poolSize());
    config.setMinimumIdle(0);
    config.setConnectionTimeout(CONNECTION_TIMEOUT_MILLIS);
    config.setValidationTimeout(CONNECTION_TIMEOUT_MILLIS - 500);
    config.setInitializationFailTimeout(-1);
    config.setConnectionInitSql(formatSessionSettings(settings).text() + "; " + initializationSql);
    pool = new HikariDataSource(config);
    permits = new Semaphore(settings.poolSize(), true);
    watchdog = new Watchdog(settings.endpoint());
    // A managed database changes only through its node, which notices a copy that lacks commits.
    standbyGuard =
        settings.getSource().readOnly() && settings.endpoint().selectsPrimary()
            ? new StandbyGuard(settings)
            : null;
  }

  /** Returns the statements with which every session begins. */
  static Sql formatSessionSettings(PostgresSettings settings) {
    return Sql.of(
        "{}; {}; {}",
        SESSION_SETTINGS,
        SearchPath.formatSetting(settings),
        OwnerSettings.formatStatements(settings));
  }

  /** Runs the work on a pooled connection in autocommit mode, until the deadline at most. */
  @CanIgnoreReturnValue
  <T> T call(Deadline deadline, Work<T> work) {
    if (standbyGuard != null) {
      standbyGuard.checkSinglePrimary();
    }
    acquirePermit(deadline);
    try (Connection connection = borrowConnection(deadline)) {
      Watchdog.Watch watch = watchdog.watch(connection, deadline);
      try {
        return work.run(connection);
      } finally {
        if (watch.finish()) {
          // A cancel request that is still under way must not hit the next statement.
          pool.evictConnection(connection);
        }
      }
    } catch (SQLException e) {
      deadline.check();
      throw translateError(settings, e);
    } finally {
      permits.release();
    }
  }

  /** Runs the work on a connection of the caller, and aborts it if the server stops responding. */
  <T> T callOn(Connection connection, Work<T> work) throws SQLException {
    Watchdog.Watch watch = watchdog.watch(connection, Deadline.createUnlimited());
    try {
      return work.run(connection);
    } finally {
      watch.finish();
    }
  }

  /** Runs a {@link WriteProbe}, which needs the side tables of a managed source. */
  void probeWrites() {
    WriteProbe.awaitProgress(settings, watchdog.getOldestCompletion());
  }

  private void acquirePermit(Deadline deadline) {
    deadline.check();
    try {
      if (!permits.tryAcquire(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
        throw deadline.toException();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw deadline.toException();
    }
  }

  /** After one caller's wait has timed out, the callers queued behind it fail immediately. */
  private Connection borrowConnection(Deadline deadline) {
    deadline.check();
    Outage recent = outage;
    if (recent != null && System.nanoTime() - recent.startNanos() < RETRY_DELAY_NANOS) {
      throw recent.error();
    }
    try {
      return pool.getConnection();
    } catch (SQLException e) {
      // The pool wraps the failure of initializationSql once more.
      String reason =
          Throwables.getCausalChain(e).stream()
              .skip(1)
              .filter(SQLException.class::isInstance)
              .map(cause -> describe((SQLException) cause))
              .findFirst()
              .orElse("it has restarted, or does not respond");
      DocfedException error = createUnreachable(settings, reason);
      outage = new Outage(error, System.nanoTime());
      throw error;
    }
  }

  /** Runs the work on a connection of its own. */
  static <T> T callDirectly(PostgresSettings settings, Work<T> work) {
    try (Connection connection = settings.endpoint().connect()) {
      formatSessionSettings(settings).execute(connection);
      return work.run(connection);
    } catch (SQLException e) {
      throw translateError(settings, e);
    }
  }

  /**
   * Runs the work within the connection's transaction, and undoes it. Returns its error, or null if
   * it succeeded. An error that a retry may not repeat is thrown.
   */
  static @Nullable SQLException runAndUndo(
      PostgresSettings settings, Connection connection, Work<?> work) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    SQLException error = null;
    try {
      var _ = work.run(connection);
    } catch (SQLException e) {
      if (translateError(settings, e).getCode() == ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      error = e;
    }
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    return error;
  }

  /** Classifies by SQLSTATE, as listed in appendix A of PostgreSQL's manual. */
  static DocfedException translateError(PostgresSettings settings, SQLException error) {
    String state = Objects.toString(error.getSQLState(), "08");
    // Connection, rollback, resources, object state, operator, system, and a missing database.
    if (Stream.of("08", "40", "53", "55", "57", "58", "3D").anyMatch(state::startsWith)
        && !isRaised(error)) {
      return createUnreachable(settings, describe(error));
    }
    String message = "source %s: %s".formatted(settings.getSource(), describe(error));
    // A data exception, such as that of a cast in a database view, quotes the value in its message.
    return state.startsWith("22")
        ? new StoredValueException(
            message,
            "source %s: its database cannot evaluate a stored value, with SQLSTATE %s"
                .formatted(settings.getSource(), state),
            error)
        : new DocfedException(ErrorCode.SOURCE_ERROR, message, error);
  }

  /** Like {@link #translateError}, but a value or a row that a table refuses is INVALID_REQUEST. */
  static DocfedException translateWriteError(PostgresSettings settings, SQLException error) {
    String state = Objects.toString(error.getSQLState(), "");
    // Data, constraint, size limit, an identity column, and an exception from a trigger, which may
    // choose any state.
    return Stream.of("22", "23", "54", "428C9", "P0").anyMatch(state::startsWith) || isRaised(error)
        ? new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "source %s refuses the data: %s".formatted(settings.getSource(), describe(error)))
        : translateError(settings, error);
  }

  /** Returns whether a RAISE statement of PL/pgSQL has caused the error. */
  static boolean isRaised(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException server ? server.getServerErrorMessage() : null;
    return message != null && "exec_stmt_raise".equals(message.getRoutine());
  }

  static DocfedException createUnreachable(PostgresSettings settings, String reason) {
    return DocfedException.createSourceUnreachable(
        List.of(settings.getSource().name()), "its database: " + reason);
  }

  /** Omits the server's detail, which may quote rows that the client is not allowed to see. */
  static String describe(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException server ? server.getServerErrorMessage() : null;
    return String.valueOf(message == null ? error.getMessage() : message.getMessage());
  }

  @Override
  public void close() {
    watchdog.close();
    pool.close();
  }
}
