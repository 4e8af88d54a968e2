package io.docfed.cli.placement;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.agent.ClusterObserver;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.PlacementFile;
import io.docfed.cli.plan.HostsFile;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementRequests;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.placement.Reshard;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A command's access to the placement. A command only records its request. The agents carry it out,
 * so it continues if the command is interrupted.
 */
final class PlacementSession implements AutoCloseable {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final ClusterDirectory directory;
  private final ClusterConnection connection;
  private final DefinitionLog definitions;
  private final PlacementLog placements;
  private final ClusterObserver observer;

  PlacementSession(Path path) throws IOException {
    directory = ClusterDirectory.open(path);
    if (!Files.exists(directory.getHostFile())) {
      throw new CommandException(
          directory.path()
              + " holds a cluster on one machine; change it with `docfed cluster scale`");
    }
    if (!Files.exists(directory.getHostsFile())) {
      throw new CommandException(
          "the cluster has no agents: copy its hosts file to "
              + directory.getHostsFile()
              + " and to each machine's directory, and run `docfed cluster start` there");
    }
    directory.tryRefreshPlacement();
    connection = new ClusterConnection(directory.loadWrittenConfig());
    definitions =
        new DefinitionLog(
            CommitLogs.connectWithoutFederation(
                getConfig().getTopology(), connection.getTransport()));
    placements = new PlacementLog(definitions.getCommitLog());
    observer = new ClusterObserver(getConfig(), connection.getTransport(), definitions);
  }

  ClusterDirectory getDirectory() {
    return directory;
  }

  ClusterConfig getConfig() {
    return connection.getConfig();
  }

  Peer getAgent(String host) {
    return observer.getAgent(host);
  }

  ClusterState observe() {
    return observer.observe(
        placements.readOrInitialize(
            () -> HostsFile.createPlacement(directory, getConfig()), Deadline.after(LOG_TIMEOUT)));
  }

  /** Stores the request's result, and returns it. What it has added comes last. */
  @CanIgnoreReturnValue
  PlacementState submit(Function<PlacementRequests, PlacementState> request) {
    while (true) {
      ClusterState cluster = observe();
      PlacementState next = request.apply(new PlacementRequests(cluster, observer.getPorts()));
      if (placements.tryReplace(cluster.placement(), next, Deadline.after(LOG_TIMEOUT))) {
        return next;
      }
    }
  }

  /** Returns the first observation that passes the test, also after an outage of the commit log. */
  @CanIgnoreReturnValue
  ClusterState waitUntil(String task, Predicate<ClusterState> isDone) throws InterruptedException {
    Progress progress = new Progress(task);
    while (true) {
      try {
        ClusterState cluster = observe();
        if (isDone.test(cluster)) {
          progress.finish("ended");
          return cluster;
        }
        List<String> lines = describeActivity(cluster);
        progress.update(
            lines.isEmpty()
                ? "waiting for the controller"
                : String.join("; ", Iterables.limit(lines, 3)));
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE && e.getCode() != ErrorCode.TIMEOUT) {
          throw e;
        }
        progress.update(e.getMessage());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Waits for the end of a move or a reshard, and throws unless the members then pass isApplied.
   */
  void awaitResult(
      String task, Predicate<PlacementState> hasEnded, Predicate<List<Topology.Node>> isApplied)
      throws IOException, InterruptedException {
    ClusterState result = waitUntil(task, cluster -> hasEnded.test(cluster.placement()));
    refreshPlacementFile();
    if (!isApplied.test(result.nodes())) {
      throw new CommandException(
          "the move was cancelled, and the replicas are as before; the log of the agent on "
              + result.placement().controllerHost()
              + " has its steps");
    }
  }

  /** Returns the running moves, and what the agents wait for. */
  static List<String> describeActivity(ClusterState cluster) {
    List<String> lines = new ArrayList<>();
    for (Move move : cluster.placement().moves()) {
      Topology.Node learner = move.learner();
      lines.add(
          move.describe()
              + ": "
              + (move.promotionVersion() != 0
                      || learner == null
                      || cluster.getHealth(learner).isCurrent()
                  ? "waiting for its activation"
                  : cluster.getHealth(learner).detail()));
    }
    for (Reshard reshard : cluster.placement().reshards()) {
      lines.add(
          reshard.describe()
              + ": "
              + reshard.learners().stream()
                  .filter(learner -> !cluster.getHealth(learner).isCurrent())
                  .map(learner -> learner.name() + ": " + cluster.getHealth(learner).detail())
                  .findFirst()
                  .orElse("waiting for its activation"));
    }
    new TreeMap<>(cluster.reportsByHost())
        .forEach(
            (host, report) ->
                report.problems().forEach(problem -> lines.add(host + ": " + problem)));
    return lines;
  }

  /** Returns the authority whose key this directory has, or null in a cluster without TLS. */
  @Nullable CertificateAuthority findAuthority() throws IOException {
    ClusterConfig.TlsFiles tls = getConfig().tls();
    if (tls == null) {
      return null;
    }
    Path keyFile = directory.getAuthorityKeyFile();
    if (!Files.exists(keyFile)) {
      throw new CommandException(
          keyFile
              + " does not exist; use the plan's client directory, or put your own authority's key there");
    }
    try {
      return new CertificateAuthority(Files.readString(tls.authority()), Files.readString(keyFile));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new CommandException(keyFile + " cannot be used: " + e.getMessage());
    }
  }

  void refreshPlacementFile() throws IOException {
    PlacementFile.refresh(
        directory.path(),
        definitions,
        getConfig().getTopology(),
        connection.getTransport(),
        Deadline.after(LOG_TIMEOUT));
  }

  @Override
  public void close() {
    observer.close();
    definitions.getCommitLog().close();
    connection.close();
  }
}
