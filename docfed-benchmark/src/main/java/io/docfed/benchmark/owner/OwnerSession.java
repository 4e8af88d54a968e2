package io.docfed.benchmark.owner;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A connection to one owner's database, which is reopened after a failure. For one thread. */
public final class OwnerSession implements AutoCloseable {
  private final OwnerDatabases databases;
  private final String sourceName;
  private @Nullable Connection connection;

  /** Work that begins and ends in autocommit mode. */
  public interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  public OwnerSession(OwnerDatabases databases, String sourceName) {
    this.databases = databases;
    this.sourceName = sourceName;
  }

  public <T> T call(Work<T> work) throws SQLException {
    try {
      if (connection == null) {
        connection = databases.connect(sourceName);
      }
      return work.run(connection);
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  /** Runs one statement, and returns the number of rows that it has changed. */
  public static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  public static PreparedStatement prepareStatement(
      Connection connection, String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException _) {
      // The driver has closed the socket in any case.
    }
  }
}
