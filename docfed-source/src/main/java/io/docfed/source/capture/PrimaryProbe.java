package io.docfed.source.capture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks each host of a URL, on a new connection, whether it is a primary. After a failover, a
 * deposed primary can keep answering. See journal/bugs/deposed-primary-stays-fresh.md. Thread-safe.
 */
public final class PrimaryProbe {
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
   * What one host has said.
   *
   * @param serverId null unless the host is a primary, and equal for two addresses of one server
   * @param isRoleUnknown whether the error is that of a running server. One that is starting,
   *     stopping or unreachable accepts no writes that docfed could see
   */
  public record Answer(
      String host, @Nullable String serverId, @Nullable Exception error, boolean isRoleUnknown) {}

  /** Asks one host. Thread-safe. */
  public interface RoleReader {
    /** Opens a new connection, and ends within a few seconds. */
    Answer readRole();

    /** Allows it to keep a connection, for a time when the server admits no new one. */
    default void keepConnection() {}

    default void releaseConnection() {}
  }

  private static final class Host {
    final RoleReader reader;

    /** Whether its last probe timed out. No round waits for it then, unless it finds no primary. */
    volatile boolean isSilent;

    volatile CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(true);

    Host(RoleReader reader) {
      this.reader = reader;
    }

    CompletableFuture<Answer> startProbe() {
      CompletableFuture<Answer> probe =
          CompletableFuture.supplyAsync(this::queryRole, Thread::startVirtualThread);
      lastProbe = probe;
      return probe;
    }

    private Answer queryRole() {
      long startNanos = System.nanoTime();
      Answer answer = reader.readRole();
      isSilent =
          answer.error() != null
              && !answer.isRoleUnknown()
              && System.nanoTime() - startNanos > SILENCE_NANOS;
      return answer;
    }
  }

  private final List<Host> hosts;

  public PrimaryProbe(List<? extends RoleReader> readers) {
    hosts = readers.stream().map(Host::new).toList();
  }

  /** Lets later rounds keep a connection to each standby, until {@link #releaseConnections}. */
  void keepConnections() {
    hosts.forEach(host -> host.reader.keepConnection());
  }

  void releaseConnections() {
    hosts.forEach(host -> host.reader.releaseConnection());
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
