package io.docfed.definition.placement;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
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

  /** Fewer subqueries a second, at all shards together, say nothing about the traffic. */
  private static final double MIN_LOAD = 20;

  private final ClusterState cluster;
  private final PlacementState.Builder next;
  private final PortAssigner ports;
  private final Map<NodeGroup, Long> bytesByGroup = new HashMap<>();
  private final ListMultimap<String, Topology.Node> nodesByHost;
  private final Map<NodeGroup, Double> loadByGroup = new HashMap<>();

  /** The bytes that one subquery a second weighs as much as. */
  private final double bytesPerLoad;

  /** The learners of a reshard that is being planned. */
  private final List<Topology.Node> plannedLearners = new ArrayList<>();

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
    // Clients spread a shard's subqueries over its replicas, also over one that has just moved.
    Multimaps.index(cluster.nodes(), NodeGroup::of)
        .asMap()
        .forEach(
            (group, members) ->
                loadByGroup.put(
                    group,
                    members.stream()
                        .mapToDouble(node -> cluster.loadByNode().getOrDefault(node.name(), 0.0))
                        .average()
                        .orElse(0)));
    double load = cluster.loadByNode().values().stream().mapToDouble(Double::doubleValue).sum();
    bytesPerLoad =
        load < MIN_LOAD
            ? 0
            : sumBytes(cluster.nodes().stream().filter(node -> node.source() != null).toList())
                / load;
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
                .thenComparingDouble(host -> getUtilization(host, getWeight(group)))
                .thenComparingDouble(host -> listFutureNodes(host).size() / host.capacity())
                .thenComparing(Host::name))
        .toList();
  }

  /** Returns why no host can take a learner of the group. */
  String describeShortage(NodeGroup group) {
    List<String> reasons =
        next.hosts.stream()
            .filter(
                host ->
                    findAuthorityRefusal(group, host) == null && findRefusal(group, host) != null)
            .map(host -> host.name() + ": " + findRefusal(group, host))
            .limit(5)
            .toList();
    return "no host can take a node of "
        + group
        + (reasons.isEmpty() ? "" : " (" + String.join("; ", reasons) + ")");
  }

  /** Counts the group's members and planned learners in the site, apart from {@code replaced}. */
  long countInSite(NodeGroup group, Topology.@Nullable Node replaced, String site) {
    return Stream.concat(
            cluster.listMembers(group).stream(), plannedLearners.stream().filter(group::contains))
        .filter(node -> !node.equals(replaced) && cluster.getSite(node).equals(site))
        .count();
  }

  /**
   * Returns the weight that the host will hold after the running moves, for each unit of capacity.
   */
  double getUtilization(Host host, double addedWeight) {
    return (listFutureNodes(host).stream().mapToDouble(node -> getWeight(NodeGroup.of(node))).sum()
            + addedWeight)
        / host.capacity();
  }

  /**
   * Returns a replica's bytes plus its load. The load of all sources weighs as much as their bytes.
   */
  double getWeight(NodeGroup group) {
    NodeGroup parent = group.findParent();
    return parent != null && !loadByGroup.containsKey(group)
        ? getWeight(parent) / 2
        : getBytes(group) + bytesPerLoad * loadByGroup.getOrDefault(group, 0.0);
  }

  private long getBytes(NodeGroup group) {
    NodeGroup parent = group.findParent();
    return bytesByGroup.getOrDefault(group, parent == null ? 0 : getBytes(parent) / 2);
  }

  /**
   * Returns whether replacing the node by one in the site would end the log's tolerance of a site's
   * loss.
   */
  boolean givesSiteMostOfTheLog(Topology.Node replaced, String site) {
    NodeGroup group = NodeGroup.of(replaced);
    return replaced.role() == Topology.Role.COMMIT_LOG
        && 2 * (countInSite(group, replaced, site) + 1) > cluster.listMembers(group).size()
        && next.hosts.stream().filter(host -> !host.draining()).map(Host::site).distinct().count()
            >= Host.MIN_TOLERANT_SITE_COUNT;
  }

  boolean hasMove(NodeGroup group) {
    return next.moves.stream().anyMatch(move -> move.getGroup().equals(group));
  }

  /** Returns whether a learner occupies the host's disk and link. */
  boolean isCopyingTo(Host host) {
    return listCopies().anyMatch(learner -> learner.host().equals(host.name()));
  }

  long countCopies() {
    return listCopies().count();
  }

  /** Omits the reshards, which must not delay a repair. */
  private Stream<Topology.Node> listCopies() {
    return next.moves.stream()
        .flatMap(move -> Stream.ofNullable(move.learner()))
        .filter(this::isCopying);
  }

  private boolean isCopying(Topology.Node learner) {
    NodeHealth.Condition condition = cluster.getHealth(learner).condition();
    return condition != NodeHealth.Condition.CURRENT && condition != NodeHealth.Condition.BLOCKED;
  }

  void addMove(NodeGroup group, Topology.@Nullable Node replaced, Host host, Move.Reason reason) {
    String prefix =
        group.role() == Topology.Role.MEDIATOR || group.role() == Topology.Role.COMMIT_LOG
            ? formatRole(group.role()) + "-"
            : cluster.listMembers(group).getFirst().name().replaceFirst("\\.r\\d+$", "") + ".r";
    next.moves.add(new Move(createLearner(group, host, prefix), replaced, reason, 0));
    if (group.role() == Topology.Role.COMMIT_LOG) {
      next.logMoves.add(next.moves.getLast());
    }
  }

  /**
   * Adds the reshard, with replicaCount learners for each new shard. Throws a ConfigException, and
   * adds nothing, if the hosts cannot take them.
   */
  void addReshard(
      String source, List<ShardRange> baseRanges, List<ShardRange> ranges, int replicaCount) {
    long nodeNumber = next.nextNodeNumber;
    List<Integer> numbers = new ArrayList<>(ShardRange.listShardNumbers(ranges));
    numbers.removeAll(ShardRange.listShardNumbers(baseRanges));
    try {
      for (int number : numbers) {
        NodeGroup group = new NodeGroup(Topology.Role.SOURCE, source, number);
        for (int index = 0; index < replicaCount; index++) {
          Host host =
              listCandidates(group, null).stream()
                  .filter(candidate -> !candidate.spare())
                  .findFirst()
                  .orElseThrow(
                      () -> new ConfigException(describeShortage(group) + "; a spare takes none"));
          plannedLearners.add(
              createLearner(group, host, ShardLineage.formatName(source, ranges, number) + ".r"));
        }
      }
      next.reshards.add(
          new Reshard(source, baseRanges, ranges, List.copyOf(plannedLearners), List.of(), 0));
    } catch (ConfigException e) {
      next.nextNodeNumber = nodeNumber;
      throw e;
    } finally {
      plannedLearners.clear();
    }
  }

  private Topology.Node createLearner(NodeGroup group, Host host, String prefix) {
    List<Topology.Node> known = new ArrayList<>(cluster.nodes());
    known.addAll(next.listLearners());
    known.addAll(plannedLearners);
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
    // A restore of the log sets the number back, and leaves the directories of later learners.
    Set<String> names = new HashSet<>(Lists.transform(known, Topology.Node::name));
    cluster.reportsByHost().values().forEach(report -> names.addAll(report.directoryNames()));
    while (names.contains(prefix + next.nextNodeNumber)) {
      next.nextNodeNumber++;
    }
    return new Topology.Node(
        prefix + next.nextNodeNumber++,
        group.role(),
        group.source(),
        group.shardIndex(),
        host.name(),
        port);
  }

  private static String formatRole(Topology.Role role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private List<Topology.Node> listLearners(Host host) {
    return Stream.concat(next.listLearners().stream(), plannedLearners.stream())
        .filter(learner -> learner.host().equals(host.name()))
        .toList();
  }

  private List<Topology.Node> listFutureNodes(Host host) {
    List<Topology.Node> nodes = new ArrayList<>(nodesByHost.get(host.name()));
    next.moves.forEach(move -> Stream.ofNullable(move.replaced()).forEach(nodes::remove));
    List<Topology.Node> learners =
        Stream.concat(next.listLearners().stream(), plannedLearners.stream()).toList();
    nodes.removeIf(
        node ->
            learners.stream()
                .anyMatch(
                    learner -> NodeGroup.of(node).equals(NodeGroup.of(learner).findParent())));
    nodes.addAll(listLearners(host));
    return nodes;
  }

  private long sumBytes(List<Topology.Node> nodes) {
    return nodes.stream().mapToLong(node -> getBytes(NodeGroup.of(node))).sum();
  }
}
