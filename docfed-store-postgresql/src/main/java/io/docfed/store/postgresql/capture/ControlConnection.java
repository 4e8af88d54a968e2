package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ordinary connection beside a stream. For one thread. */
final class ControlConnection implements AutoCloseable {

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);

  private static final int FETCH_ROW_COUNT = 64;

  /** Work in autocommit mode. */
  interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  private final MappedDatabase database;
  private final Deadline lifetime;
  private final Runnable canceller = this::abort;
  private volatile @Nullable Connection connection;

  ControlConnection(MappedDatabase database, Deadline lifetime) {
    this.database = database;
    this.lifetime = lifetime;
    lifetime.addCancelListener(canceller);
  }

  ControlConnection createSibling() {
    return new ControlConnection(database, lifetime);
  }

  MappedDatabase getDatabase() {
    return database;
  }

  @CanIgnoreReturnValue
  <T> T call(Work<T> work) {
    lifetime.check();
    try {
      if (connection == null) {
        connection = database.connect(SOCKET_TIMEOUT);
      }
      return work.run(requireNonNull(connection));
    } catch (SQLException e) {
      throw database.translateError(e);
    }
  }

  /** Passes the column texts of each row of the query to the consumer. */
  void readTexts(Sql query, Consumer<@Nullable String[]> consumer) {
    call(
        session -> {
          // The driver fetches a result in parts only within a transaction.
          session.setAutoCommit(false);
          try (PreparedStatement statement = query.prepare(session)) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            deliverRows(statement.executeQuery(), consumer);
          }
          session.setAutoCommit(true);
          return true;
        });
  }

  private static void deliverRows(ResultSet rows, Consumer<@Nullable String[]> consumer)
      throws SQLException {
    int columnCount = rows.getMetaData().getColumnCount();
    while (rows.next()) {
      @Nullable String[] texts = new String[columnCount];
      for (int index = 0; index < columnCount; index++) {
        texts[index] = rows.getString(index + 1);
      }
      consumer.accept(texts);
    }
  }

  private void abort() {
    abort(connection);
  }

  /** Closes the socket, also while another thread waits on it. */
  static void abort(@Nullable Connection target) {
    try {
      if (target != null) {
        target.abort(Runnable::run);
      }
    } catch (SQLException _) {
      // The driver throws this only for a null executor.
    }
  }

  static void close(@Nullable Connection target) {
    try {
      if (target != null) {
        target.close();
      }
    } catch (SQLException _) {
      abort(target);
    }
  }

  @Override
  public void close() {
    lifetime.removeCancelListener(canceller);
    close(connection);
  }
}
