package io.docfed.store.mysql;

import com.google.common.net.HostAndPort;
import io.docfed.model.Deadline;
import io.docfed.store.mysql.protocol.Endpoint;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Opens sessions whose results do not depend on the server's defaults. */
public final class Sessions {
  /**
   * For the catalog and for rows. A read yields to the owner's DDL after a second, and takes no row
   * lock.
   */
  public static final String READ_SETTINGS =
      "SET sql_mode = '', sql_quote_show_create = 1, time_zone = '+00:00', lock_wait_timeout = 1, net_write_timeout = 3600, wait_timeout = 3600"
          + "; SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED";

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);

  private Sessions() {}

  /**
   * Connects to the endpoint's only host, or to the first of several that is a primary, and runs
   * the settings.
   *
   * @param silentHosts those whose last login timed out, which it tries last and keeps up to date
   */
  public static MysqlConnection openPrimary(
      Endpoint endpoint, Set<HostAndPort> silentHosts, String settings, Deadline lifetime)
      throws IOException {
    List<String> failures = new ArrayList<>();
    List<HostAndPort> hosts = new ArrayList<>(endpoint.hosts());
    hosts.sort(Comparator.comparing(Set.copyOf(silentHosts)::contains));
    for (HostAndPort host : hosts) {
      try {
        silentHosts.remove(host);
        return openSession(endpoint, host, settings, lifetime);
      } catch (IOException e) {
        if (hosts.size() == 1) {
          throw e;
        }
        if (e instanceof SocketTimeoutException) {
          silentHosts.add(host);
        }
        failures.add(host + ": " + e.getMessage());
      }
    }
    throw new IOException("no host is a primary: " + String.join("; ", failures));
  }

  private static MysqlConnection openSession(
      Endpoint endpoint, HostAndPort host, String settings, Deadline lifetime) throws IOException {
    MysqlConnection connection = MysqlConnection.open(endpoint, host, SOCKET_TIMEOUT, lifetime);
    try {
      if (endpoint.hosts().size() > 1 && isKnownReplica(connection)) {
        throw new IOException("it is a replica or read-only");
      }
      connection.execute(
          "SET sql_safe_updates = 0, sql_big_selects = 1, sql_auto_is_null = 0, %s = 0; %s"
              .formatted(
                  connection.isMariaDb() ? "max_statement_time" : "max_execution_time", settings));
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  /** The prerequisites report the missing grant, and keep capture from such a server. */
  private static boolean isKnownReplica(MysqlConnection connection) throws IOException {
    try {
      return isReplica(connection);
    } catch (ServerException e) {
      if (e.isDenial()) {
        return false;
      }
      throw e;
    }
  }

  /**
   * A replica's log can be complete and still old, also while its threads are stopped. A deposed
   * primary is made read-only.
   */
  public static boolean isReplica(MysqlConnection connection) throws IOException {
    return !connection.queryText("SELECT @@global.read_only").matches("0|OFF")
        || hasReplicationSource(connection);
  }

  /** Without SLAVE MONITOR, MariaDB shows only the running replication threads. */
  private static boolean hasReplicationSource(MysqlConnection connection) throws IOException {
    try {
      return !connection
          .queryRows(connection.isMariaDb() ? "SHOW ALL SLAVES STATUS" : "SHOW REPLICA STATUS")
          .isEmpty();
    } catch (ServerException e) {
      if (!e.isDenial() || !connection.isMariaDb()) {
        throw e;
      }
      return connection.queryRows("SHOW GLOBAL STATUS LIKE 'Slaves_running'").getFirst().getLong(1)
          > 0;
    }
  }
}
