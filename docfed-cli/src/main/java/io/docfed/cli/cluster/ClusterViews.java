package io.docfed.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.rpc.Topology;
import io.docfed.view.node.MediatorViews;
import io.docfed.view.node.ViewHostStatus;
import io.docfed.view.node.ViewLayout;
import io.docfed.view.node.ViewStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the mediators and the view nodes of a cluster about their views. */
public record ClusterViews(LocalCluster cluster) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A node may be restarting, so the wait for it fails only after this time. */
  private static final Duration DOWN_TIMEOUT = Duration.ofSeconds(30);

  /** Mediators learn of a view node's state by polling. */
  private static final Duration PROPAGATION_TIME = MediatorViews.POLL_INTERVAL.multipliedBy(2);

  /**
   * One replica of a view. The status is null if its node is down or does not have the view yet.
   */
  record Replica(
      MaterializedView view,
      NodeConfig node,
      @Nullable ViewLayout layout,
      @Nullable ViewStatus status) {}

  /** Returns the replicas by view, in the order of the configuration. */
  List<Replica> fetchReplicas() {
    ClusterConfig config = cluster.getConfig();
    Map<NodeConfig, CompletableFuture<Optional<ViewHostStatus>>> calls = new LinkedHashMap<>();
    List<Map.Entry<MaterializedView, NodeConfig>> placements = new ArrayList<>();
    for (Topology.Role role : List.of(Topology.Role.MEDIATOR, Topology.Role.VIEW)) {
      for (MaterializedView view :
          ViewLayout.listViews(config.federation(), config.getTopology(), role)) {
        for (NodeConfig node : config.getNodes(role)) {
          placements.add(Map.entry(view, node));
          calls.computeIfAbsent(
              node,
              _ ->
                  CompletableFuture.supplyAsync(
                      () -> fetchStatus(node), Thread::startVirtualThread));
        }
      }
    }
    return placements.stream()
        .map(
            placement -> {
              Optional<ViewHostStatus> host =
                  requireNonNull(calls.get(placement.getValue())).join();
              return new Replica(
                  placement.getKey(),
                  placement.getValue(),
                  host.map(ViewHostStatus::layout).orElse(null),
                  host.flatMap(status -> status.findView(placement.getKey().name())).orElse(null));
            })
        .toList();
  }

  private Optional<ViewHostStatus> fetchStatus(NodeConfig node) {
    try {
      return Optional.of(
          ViewHostStatus.fetch(
              cluster.getConnection().getPeer(node), Deadline.after(CALL_TIMEOUT)));
    } catch (DocfedException _) {
      return Optional.empty();
    }
  }

  /** Waits for the views of a cluster that has started. It serves without them, if more slowly. */
  public void awaitOrWarn() throws InterruptedException {
    String problem = awaitViews();
    if (problem != null) {
      System.err.println("docfed: searches use the sources where a view is incomplete: " + problem);
    }
  }

  /**
   * Waits until every replica is complete as of the current snapshot.
   *
   * @return null, or why a view cannot be completed
   */
  @Nullable String awaitViews() throws InterruptedException {
    ClusterConfig config = cluster.getConfig();
    if (config.federation().getMaterializedViews().isEmpty()) {
      return null;
    }
    long snapshot;
    try (CommitLog log =
        CommitLogs.connectAsFollower(
            config.federation(), config.getTopology(), cluster.getConnection().getTransport())) {
      snapshot = log.readSnapshot(Deadline.createUnlimited()).number();
    }
    Progress progress = new Progress("Building views");
    Deadline downDeadline = Deadline.after(DOWN_TIMEOUT);
    while (true) {
      List<Replica> replicas = fetchReplicas();
      List<Replica> incomplete =
          replicas.stream().filter(replica -> !isComplete(replica, snapshot)).toList();
      if (incomplete.isEmpty() && haveOneLayout(replicas)) {
        if (!config.getNodes(Topology.Role.VIEW).isEmpty()) {
          Thread.sleep(PROPAGATION_TIME);
        }
        progress.finish("ready");
        return null;
      }
      if (replicas.stream().allMatch(replica -> replica.status() != null)) {
        downDeadline = Deadline.after(DOWN_TIMEOUT);
      }
      for (Replica replica : incomplete) {
        ViewStatus status = replica.status();
        if (status == null
            ? downDeadline.isExpired()
            : status.state() == ViewStatus.State.BLOCKED) {
          progress.finish("stopped");
          return "view %s on %s: %s"
              .formatted(
                  replica.view(),
                  replica.node().getName(),
                  status == null ? "the node is down" : status.problem());
        }
      }
      progress.update(describeProgress(replicas));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isComplete(Replica replica, long snapshot) {
    ViewStatus status = replica.status();
    return status != null
        && status.state() == ViewStatus.State.READY
        && status.position() >= snapshot;
  }

  /** After an import, some view nodes may not have received their new ranges yet. */
  private static boolean haveOneLayout(List<Replica> replicas) {
    return replicas.stream()
            .filter(replica -> replica.node().getRole() == Topology.Role.VIEW)
            .map(Replica::layout)
            .distinct()
            .count()
        <= 1;
  }

  private static String describeProgress(List<Replica> replicas) {
    return replicas.stream()
        .collect(
            Collectors.groupingBy(
                Replica::view,
                LinkedHashMap::new,
                Collectors.averagingDouble(
                    replica -> replica.status() == null ? 0 : replica.status().coverage())))
        .entrySet()
        .stream()
        .map(entry -> entry.getKey() + " " + (int) (entry.getValue() * 100) + "%")
        .collect(Collectors.joining(", "));
  }
}
