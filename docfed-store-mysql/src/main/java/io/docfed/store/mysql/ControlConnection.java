package io.docfed.store.mysql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;

/**
 * A session for reads whose errors name the source. It never reconnects, so it stays with one run
 * of one server. For one thread.
 */
public final class ControlConnection implements AutoCloseable {
  /** Work in autocommit mode. */
  public interface Work<T> {
    T run(MysqlConnection connection) throws IOException;
  }

  private final MysqlDatabase database;
  private final Deadline lifetime;
  private final MysqlConnection connection;

  public ControlConnection(MysqlDatabase database, Deadline lifetime) {
    this.database = database;
    this.lifetime = lifetime;
    connection = database.connect(Sessions.READ_SETTINGS, lifetime);
  }

  /** Connects to the server that the URL denotes by now. */
  public ControlConnection openSibling() {
    return new ControlConnection(database, lifetime);
  }

  public MysqlDatabase getDatabase() {
    return database;
  }

  @CanIgnoreReturnValue
  public <T> T call(Work<T> work) {
    lifetime.check();
    try {
      return work.run(connection);
    } catch (IOException e) {
      throw database.translateError(e);
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}
