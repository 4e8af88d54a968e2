package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks each host of a URL, on a new connection, whether it is a primary. After a failover, a
 * deposed primary can keep answering. See journal/bugs/deposed-primary-stays-fresh.md. Thread-safe.
 */
public final class PrimaryProbe {
  /** Two addresses of one server give the same start time. The text depends on no setting. */
  private static final String SERVER_ID_QUERY =
      "SELECT extract(epoch FROM pg_postmaster_start_time())::numeric::text WHERE NOT pg_is_in_recovery()";

  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The answers of one round.
   *
   * @param hostsByServerId a host of each primary that has answered
   * @param problem why a running server's role is unknown, or why no primary has answered
   */
  public record Result(Map<String, String> hostsByServerId, @Nullable String problem) {
    /** Returns why no server may be used, or null unless there are several primaries. */
    public @Nullable String findConflict() {
      return hostsByServerId.size() < 2
          ? null
          : "the hosts %s are all primaries; stop the deposed one, or remove it from url"
              .formatted(hostsByServerId.values());
    }
  }

  /**
   * @param serverId null unless the host is a primary
   */
  private record Answer(String host, @Nullable String serverId, @Nullable SQLException error) {
    /**
     * A server that is starting, stopping or unreachable accepts no writes that docfed could see.
     */
    boolean isRoleUnknown() {
      return error != null && !Objects.toString(error.getSQLState(), "08").matches("(08|57P0).*");
    }
  }

  private static final class Host {
    final String name;
    final Endpoint endpoint;

    /** Whether its last probe timed out. No round waits for it then, unless it finds no primary. */
    volatile boolean isSilent;

    volatile CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(true);

    /** The last connection to a standby, which still answers if the server admits no new one. */
    private volatile @Nullable Connection spare;

    volatile boolean keepsSpare;

    Host(String name, Endpoint endpoint) {
      this.name = name;
      this.endpoint = endpoint;
    }

    CompletableFuture<Answer> startProbe() {
      CompletableFuture<Answer> probe =
          CompletableFuture.supplyAsync(this::queryRole, Thread::startVirtualThread);
      lastProbe = probe;
      return probe;
    }

    private Answer queryRole() {
      Properties properties = endpoint.getProperties();
      properties.setProperty("connectTimeout", "2");
      properties.setProperty("socketTimeout", "4");
      long startNanos = System.nanoTime();
      Connection connection = null;
      try {
        connection = DriverManager.getConnection(endpoint.getDriverUrl(), properties);
        String serverId = readServerId(connection);
        isSilent = false;
        if (serverId == null) {
          connection = exchangeSpare(connection);
        }
        return new Answer(name, serverId, null);
      } catch (SQLException e) {
        Answer answer = new Answer(name, null, e);
        isSilent = !answer.isRoleUnknown() && System.nanoTime() - startNanos > SILENCE_NANOS;
        return answer.isRoleUnknown() ? querySpare(answer) : answer;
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
        return connection == null ? failure : new Answer(name, readServerId(connection), null);
      } catch (SQLException _) {
        return failure;
      }
    }

    synchronized void releaseSpare() {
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
  }

  private final List<Host> hosts;

  PrimaryProbe(Endpoint endpoint) {
    hosts =
        endpoint.listHosts().stream().map(name -> new Host(name, endpoint.withHost(name))).toList();
  }

  /** Makes later rounds keep a connection to each standby, until {@link #releaseConnections}. */
  public void keepConnections() {
    hosts.forEach(host -> host.keepsSpare = true);
  }

  public void releaseConnections() {
    hosts.forEach(Host::releaseSpare);
  }

  /** Returns null for a standby. */
  public static @Nullable String readServerId(Connection connection) throws SQLException {
    return Sql.of(SERVER_ID_QUERY).queryStrings(connection).stream().findFirst().orElse(null);
  }

  /** Probes the hosts concurrently. Every answer in the result is newer than this call. */
  public CompletableFuture<Result> startRound() {
    return CompletableFuture.supplyAsync(this::runRound, Thread::startVirtualThread);
  }

  private Result runRound() {
    List<CompletableFuture<Answer>> probes = new ArrayList<>();
    List<Host> silentHosts = new ArrayList<>();
    for (Host host : hosts) {
      if (host.isSilent) {
        silentHosts.add(host);
      } else {
        probes.add(host.startProbe());
      }
    }
    boolean hasPrimary = probes.stream().anyMatch(probe -> probe.join().serverId() != null);
    for (Host host : silentHosts) {
      if (!hasPrimary || !host.isSilent) {
        probes.add(host.startProbe());
      } else if (host.lastProbe.isDone()) {
        CompletableFuture<?> _ = host.startProbe();
      }
    }
    return combineAnswers(probes.stream().map(CompletableFuture::join).toList());
  }

  private static Result combineAnswers(List<Answer> answers) {
    Map<String, String> hostsByServerId = new LinkedHashMap<>();
    for (Answer answer : answers) {
      if (answer.serverId() != null) {
        hostsByServerId.putIfAbsent(answer.serverId(), answer.host());
      }
    }
    String problem = hostsByServerId.isEmpty() ? "no host of url is a primary" : null;
    for (Answer answer : answers) {
      if (answer.error() != null && (answer.isRoleUnknown() || hostsByServerId.isEmpty())) {
        problem =
            "it is unknown whether %s is a primary: %s"
                .formatted(answer.host(), answer.error().getMessage());
      }
    }
    return new Result(hostsByServerId, problem);
  }
}
