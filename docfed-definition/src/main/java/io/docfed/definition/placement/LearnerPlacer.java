package io.docfed.definition.placement;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the hosts of learners, and adds their moves to a builder. Used for one decision. */
final class LearnerPlacer {
  /** A store needs room for merges, and for the commits that arrive during its copy. */
  private static final double SPACE_FACTOR = 1.25;

  private final ClusterState cluster;
  private final PlacementState.Builder next;
  private final PortAssigner ports;
  private final Map<NodeGroup, Long> bytesByGroup = new HashMap<>();
  private final ListMultimap<String, Topology.Node> nodesByHost;
  private final Set<String> reservedSources = new HashSet<>();

  LearnerPlacer(ClusterState cluster, PlacementState.Builder next, PortAssigner ports) {
    this.cluster = cluster;
    this.next = next;
    this.ports = ports;
    nodesByHost = Multimaps.index(cluster.nodes(), Topology.Node::host);
    next.hosts.forEach(host -> reservedSources.addAll(host.sources()));
    for (Topology.Node node : cluster.nodes()) {
      AgentReport.LocalNode local = cluster.findLocalNode(node);
      bytesByGroup.merge(NodeGroup.of(node), local == null ? 0 : local.byteCount(), Math::max);
    }
  }

  /** Returns why the host may never hold the group's data, or null. */
  @Nullable String findAuthorityRefusal(NodeGroup group, Host host) {
    if (!host.roles().contains(group.role())) {
      return "it lacks the role " + formatRole(group.role());
    }
    String source = group.source();
    if (source == null || host.sources().contains(source)) {
      return null;
    }
    if (reservedSources.contains(source)) {
      return "source " + source + " runs only on the hosts that are reserved for it";
    }
    return host.sources().isEmpty()
        ? null
        : "it is reserved for " + String.join(", ", host.sources());
  }

  /** Returns why the host cannot take a learner of the group now, or null. */
  @Nullable String findRefusal(NodeGroup group, Host host) {
    String refusal = findAuthorityRefusal(group, host);
    if (refusal != null) {
      return refusal;
    }
    if (host.draining()) {
      return "it is being drained";
    }
    List<Topology.Node> learners = listLearners(host);
    for (Topology.Node node : Iterables.concat(nodesByHost.get(host.name()), learners)) {
      if (group.contains(node) || (node.role() == group.role() && group.source() == null)) {
        return "it already runs " + node.name();
      }
    }
    AgentReport report = cluster.reportsByHost().get(host.name());
    if (report == null) {
      return "its agent does not answer";
    }
    long neededBytes = (long) (SPACE_FACTOR * (getBytes(group) + sumBytes(learners)));
    return report.freeBytes() >= neededBytes
        ? null
        : "it has %d MiB free, and needs %d MiB"
            .formatted(report.freeBytes() >> 20, Math.ceilDiv(neededBytes, 1 << 20));
  }

  /** Returns the hosts that can take a learner, the best first. */
  List<Host> listCandidates(NodeGroup group, Topology.@Nullable Node replaced) {
    return next.hosts.stream()
        .filter(host -> findRefusal(group, host) == null)
        .sorted(
            Comparator.<Host>comparingLong(host -> countInSite(group, replaced, host.site()))
                .thenComparingInt(Host::failedCopyCount)
                .thenComparingDouble(host -> getUtilization(host, getBytes(group)))
                .thenComparingDouble(host -> listFutureNodes(host).size() / host.capacity())
                .thenComparing(Host::name))
        .toList();
  }

  /** Returns why no host can take a learner of the group. */
  String describeShortage(NodeGroup group) {
    List<String> reasons =
        next.hosts.stream()
            .filter(host -> findAuthorityRefusal(group, host) == null)
            .map(host -> host.name() + ": " + findRefusal(group, host))
            .limit(5)
            .toList();
    return "no host can take a node of "
        + group
        + (reasons.isEmpty() ? "" : " (" + String.join("; ", reasons) + ")");
  }

  /** Counts the group's members in the site, apart from {@code replaced}. */
  long countInSite(NodeGroup group, Topology.@Nullable Node replaced, String site) {
    return cluster.listMembers(group).stream()
        .filter(node -> !node.equals(replaced) && cluster.getSite(node).equals(site))
        .count();
  }

  /**
   * Returns the bytes that the host will hold after the running moves, for each unit of capacity.
   */
  double getUtilization(Host host, long addedBytes) {
    return (sumBytes(listFutureNodes(host)) + addedBytes) / host.capacity();
  }

  long getBytes(NodeGroup group) {
    return bytesByGroup.getOrDefault(group, 0L);
  }

  boolean hasMove(NodeGroup group) {
    return next.moves.stream().anyMatch(move -> move.getGroup().equals(group));
  }

  /** Returns whether a learner occupies the host's disk and link. */
  boolean isCopyingTo(Host host) {
    return listLearners(host).stream().anyMatch(this::isCopying);
  }

  long countCopies() {
    return next.moves.stream()
        .flatMap(move -> Stream.ofNullable(move.learner()))
        .filter(this::isCopying)
        .count();
  }

  private boolean isCopying(Topology.Node learner) {
    NodeHealth.Condition condition = cluster.getHealth(learner).condition();
    return condition != NodeHealth.Condition.CURRENT && condition != NodeHealth.Condition.BLOCKED;
  }

  void addMove(NodeGroup group, Topology.@Nullable Node replaced, Host host, Move.Reason reason) {
    List<Topology.Node> known = new ArrayList<>(cluster.nodes());
    next.moves.forEach(move -> Stream.ofNullable(move.learner()).forEach(known::add));
    next.retiredNodes.forEach(retired -> known.add(retired.node()));
    int port =
        ports
            .listPorts(group.role())
            .filter(
                candidate ->
                    known.stream()
                        .noneMatch(
                            node -> node.port() == candidate && node.host().equals(host.name())))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigException("host " + host.name() + " has no free port for " + group));
    String prefix =
        group.role() == Topology.Role.MEDIATOR || group.role() == Topology.Role.COMMIT_LOG
            ? formatRole(group.role()) + "-"
            : cluster.listMembers(group).getFirst().name().replaceFirst("\\.r\\d+$", "") + ".r";
    // A restore of the log sets the number back, and leaves the directories of later learners.
    Set<String> names = new HashSet<>(Lists.transform(known, Topology.Node::name));
    cluster.reportsByHost().values().forEach(report -> names.addAll(report.directoryNames()));
    while (names.contains(prefix + next.nextNodeNumber)) {
      next.nextNodeNumber++;
    }
    Topology.Node learner =
        new Topology.Node(
            prefix + next.nextNodeNumber++,
            group.role(),
            group.source(),
            group.shardIndex(),
            host.name(),
            port);
    next.moves.add(new Move(learner, replaced, reason, 0));
    if (group.role() == Topology.Role.COMMIT_LOG) {
      next.logMoves.add(next.moves.getLast());
    }
  }

  private static String formatRole(Topology.Role role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private List<Topology.Node> listLearners(Host host) {
    return next.moves.stream()
        .flatMap(move -> Stream.ofNullable(move.learner()))
        .filter(learner -> learner.host().equals(host.name()))
        .toList();
  }

  private List<Topology.Node> listFutureNodes(Host host) {
    List<Topology.Node> nodes = new ArrayList<>(nodesByHost.get(host.name()));
    next.moves.forEach(move -> Stream.ofNullable(move.replaced()).forEach(nodes::remove));
    nodes.addAll(listLearners(host));
    return nodes;
  }

  private long sumBytes(List<Topology.Node> nodes) {
    return nodes.stream().mapToLong(node -> getBytes(NodeGroup.of(node))).sum();
  }
}
