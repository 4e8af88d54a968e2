package io.docfed.store.postgresql;

import io.docfed.source.capture.PrimaryProbe;
import io.docfed.source.capture.PrimaryProbe.Answer;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Asks a PostgreSQL server whether it is a primary. */
public final class RoleQuery implements PrimaryProbe.RoleReader {
  /** Two addresses of one server give the same start time. The text depends on no setting. */
  private static final String SERVER_ID_QUERY =
      "SELECT extract(epoch FROM pg_postmaster_start_time())::numeric::text WHERE NOT pg_is_in_recovery()";

  private final String host;
  private final Endpoint endpoint;

  /** The last connection to a standby, which still answers if the server admits no new one. */
  private volatile @Nullable Connection spare;

  private volatile boolean keepsSpare;

  private RoleQuery(String host, Endpoint endpoint) {
    this.host = host;
    this.endpoint = endpoint;
  }

  static PrimaryProbe createProbe(Endpoint endpoint) {
    return new PrimaryProbe(
        endpoint.listHosts().stream()
            .map(host -> new RoleQuery(host, endpoint.withHost(host)))
            .toList());
  }

  @Override
  public Answer readRole() {
    Properties properties = endpoint.getProperties();
    properties.setProperty("connectTimeout", "2");
    properties.setProperty("socketTimeout", "4");
    Connection connection = null;
    try {
      connection = DriverManager.getConnection(endpoint.getDriverUrl(), properties);
      String serverId = readServerId(connection);
      if (serverId == null) {
        connection = exchangeSpare(connection);
      }
      return new Answer(host, serverId, null, false);
    } catch (SQLException e) {
      boolean isDown = Objects.toString(e.getSQLState(), "08").matches("(08|57P0).*");
      Answer failure = new Answer(host, null, e, !isDown);
      return isDown ? failure : querySpare(failure);
    } finally {
      closeConnection(connection);
    }
  }

  /** Returns the connection that the caller must close. */
  private synchronized @Nullable Connection exchangeSpare(Connection connection) {
    if (!keepsSpare) {
      return connection;
    }
    Connection earlier = spare;
    spare = connection;
    return earlier;
  }

  private Answer querySpare(Answer failure) {
    Connection connection = spare;
    try {
      return connection == null ? failure : new Answer(host, readServerId(connection), null, false);
    } catch (SQLException _) {
      return failure;
    }
  }

  @Override
  public void keepConnection() {
    keepsSpare = true;
  }

  @Override
  public synchronized void releaseConnection() {
    keepsSpare = false;
    closeConnection(spare);
    spare = null;
  }

  private static void closeConnection(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The driver has closed the socket all the same.
    }
  }

  /** Returns null for a standby. */
  public static @Nullable String readServerId(Connection connection) throws SQLException {
    return Sql.of(SERVER_ID_QUERY).queryStrings(connection).stream().findFirst().orElse(null);
  }
}
