package io.docfed.definition.placement;

import static io.docfed.definition.placement.Placements.createHost;
import static io.docfed.definition.placement.Placements.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.docfed.definition.Release;
import io.docfed.definition.placement.NodeHealth.Condition;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Topology.Node;
import io.docfed.rpc.Topology.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Runs the controller and the operators' requests against a model of the commit log, the agents and
 * the disks. A disk is the number of its shard's imports that it holds, which only replicas have.
 * Every observation, write and vote arrives after an arbitrary number of other events.
 */
final class PlacementSimulation {
  private static final int FAULTY_STEP_COUNT = 3000;
  private static final int CALM_ROUND_COUNT = 300;
  private static final long ROUND_MILLIS = 5000;
  private static final int MAX_COPY_COUNT = 2;
  private static final int MAX_NODE_COUNT = 20;

  /** A deviation from the protocol, which the invariants must catch. */
  enum Defect {
    NONE,
    IMPORT_AFTER_VOTE_IS_IGNORED,
    PROMOTION_NEEDS_NO_VOTE,
    CANCELLATION_IGNORES_PROMOTION,
    RESHARD_NEEDS_ONE_VOTE,
    SPLIT_IGNORES_IMPORT_AFTER_VOTE,
    ROLLOVER_IGNORES_CREATE_AFTER_VOTE
  }

  /** A controller or a command. */
  private static final class Observer {
    final Map<String, NodeHealth> healthByNode = new HashMap<>();
    final Map<String, NodeHealth> healthByHost = new HashMap<>();
    final Deque<Runnable> pendingSteps = new ArrayDeque<>();
  }

  private final Random random;
  private final Defect defect;
  private final List<Observer> observers = List.of(new Observer(), new Observer(), new Observer());
  private final Map<NodeGroup, Integer> importCounts = new HashMap<>();
  private final Map<Node, Integer> disks = new LinkedHashMap<>();
  private final Set<String> downHosts = new HashSet<>();
  private final Map<String, List<String>> deletedNamesByHost = new HashMap<>();
  private final Map<String, PlacementState> placementsByAgent = new HashMap<>();
  private final Map<String, SourceState> sources =
      Placements.createSources("pair", "single", "triple", "secret");
  private PlacementState placement;
  private List<Node> nodes;
  private long version = 1;
  private long lastImport;
  private boolean isFaulty = true;
  private final boolean hasReshards;

  /** The largest id of any document. */
  private long largestId;

  /** The sources whose newest range the agents report as nearly full. */
  private final Set<String> fullSources = new HashSet<>();

  PlacementSimulation(long seed, Defect defect, boolean hasReshards) {
    this.hasReshards = hasReshards;
    random = new Random(seed);
    this.defect = defect;
    List<Host> hosts = new ArrayList<>();
    for (String site : List.of("a", "b", "c")) {
      hosts.add(createHost(site + "1", site, Role.SOURCE));
      hosts.add(createHost(site + "2", site, Role.SOURCE));
      hosts.add(createHost(site + "-reserved", site, Role.SOURCE, "secret"));
      hosts.add(createHost(site + "-view", site, Role.VIEW));
    }
    placement =
        PlacementState.createInitial(
            hosts,
            new PlacementState.RepairSettings(2 * ROUND_MILLIS, MAX_COPY_COUNT),
            hasReshards ? Release.RESHARD_LEVEL : 1);
    nodes =
        List.of(
            createNode("pair", "a1"),
            createNode("pair.r1", "a2"),
            createNode("single", "a1"),
            createNode("triple", "a1"),
            createNode("triple.r1", "b1"),
            createNode("triple.r2", "c1"),
            createNode("secret", "a-reserved"),
            createNode("secret.r1", "b-reserved"),
            createNode("view", "a-view"),
            createNode("view.r1", "b-view"));
    for (Node node : nodes) {
      importCounts.put(NodeGroup.of(node), node.role() == Role.SOURCE ? 1 : 0);
      disks.put(node, importCounts.get(NodeGroup.of(node)));
    }
  }

  /** Returns the number of definition versions. Throws an AssertionError at a violation. */
  long run() {
    for (int step = 0; step < FAULTY_STEP_COUNT; step++) {
      runRandomStep();
      checkInvariants();
    }
    converge();
    return version;
  }

  /** Returns the splits and the rollovers that have become active. */
  List<Long> countReshards() {
    List<ShardRange> ranges =
        sources.values().stream().flatMap(source -> source.ranges().stream()).toList();
    return List.of(
        ranges.stream().mapToLong(range -> range.splitNumbers().size()).sum(),
        (long) ranges.size() - sources.size());
  }

  private void runRandomStep() {
    if (hasReshards && random.nextInt(40) == 0) {
      largestId += random.nextInt(5000);
      if (random.nextInt(10) == 0) {
        fullSources.add(pick(List.of("pair", "single")));
      }
    }
    int choice = random.nextInt(100);
    if (choice < 45) {
      stepObserver(pick(observers));
    } else if (choice < 65) {
      stepAgent(pick(placement.hosts()).name());
    } else if (choice < 85) {
      copyData(pick(List.copyOf(disks.keySet())));
    } else if (choice < 92) {
      commitImport(NodeGroup.of(pick(nodes)));
    } else if (choice < 95) {
      damageDisk(pick(List.copyOf(disks.keySet())));
    } else if (choice < 96) {
      Observer crashed = pick(observers);
      crashed.pendingSteps.clear();
      crashed.healthByNode.clear();
    } else if (choice < 97) {
      downHosts.add(pick(placement.hosts()).name());
    } else {
      downHosts.remove(pick(placement.hosts()).name());
      downHosts.remove(pick(placement.hosts()).name());
    }
  }

  private void stepObserver(Observer observer) {
    if (!observer.pendingSteps.isEmpty()) {
      observer.pendingSteps.removeFirst().run();
      return;
    }
    ClusterState cluster = observe(observer);
    if (isFaulty && random.nextInt(4) == 0) {
      PlacementState requested = createRequest(cluster);
      observer.pendingSteps.add(() -> tryStore(cluster.placement(), requested));
      return;
    }
    PlacementController.Decision decision = PlacementController.decide(cluster, Placements.PORTS);
    checkCopyLimit(cluster, decision.placement());
    observer.pendingSteps.add(() -> tryStore(cluster.placement(), decision.placement()));
    if (decision.promotion() != null) {
      observer.pendingSteps.add(
          () -> collectVotes(observer, cluster.version(), decision.promotion()));
    }
  }

  private PlacementState createRequest(ClusterState cluster) {
    String nodeName = pick(cluster.nodes()).name();
    String hostName = pick(placement.hosts()).name();
    PlacementRequests requests = new PlacementRequests(cluster, Placements.PORTS);
    try {
      if (hasReshards && nodes.size() < MAX_NODE_COUNT && random.nextInt(3) == 0) {
        return requests.splitShard(nodeName);
      }
      return switch (random.nextInt(10)) {
        case 0 -> requests.addReplica(nodeName, null);
        case 1 -> requests.retireReplica(nodeName);
        case 2, 3 -> requests.moveReplica(nodeName, hostName);
        case 4 -> requests.drainHost(hostName);
        case 5, 6 -> requests.cancelDrain(hostName);
        case 7 -> requests.startRebalance();
        default -> cancelMove(cluster, requests);
      };
    } catch (ConfigException _) {
      return cluster.placement();
    }
  }

  private PlacementState cancelMove(ClusterState cluster, PlacementRequests requests) {
    if (cluster.placement().listLearners().isEmpty()) {
      return cluster.placement();
    }
    Node learner = pick(cluster.placement().listLearners());
    if (defect != Defect.CANCELLATION_IGNORES_PROMOTION) {
      return requests.cancelMove(learner.name());
    }
    PlacementState.Builder next = cluster.placement().toBuilder();
    next.moves.removeIf(move -> learner.equals(move.learner()));
    next.retiredNodes.add(new PlacementState.RetiredNode(learner, false));
    return next.build();
  }

  private ClusterState observe(Observer observer) {
    Map<String, AgentReport> reports = new HashMap<>();
    for (Host host : placement.hosts()) {
      boolean answers = answersProbe(host.name());
      observer.healthByHost.put(
          host.name(),
          observer
              .healthByHost
              .getOrDefault(host.name(), NodeHealth.UNKNOWN)
              .recordProbe(answers ? Condition.CURRENT : Condition.DOWN, "", ROUND_MILLIS));
      if (answers) {
        Map<String, AgentReport.LocalNode> local = new HashMap<>();
        disks.keySet().stream()
            .filter(node -> node.host().equals(host.name()))
            .forEach(
                node -> local.put(node.name(), new AgentReport.LocalNode(getBytes(node), 0, 1)));
        reports.put(
            host.name(),
            new AgentReport(
                false,
                "",
                0,
                1,
                Long.MAX_VALUE,
                local,
                List.of(),
                List.of(),
                deletedNamesByHost.getOrDefault(host.name(), List.of()),
                List.of()));
      }
    }
    for (Node node : Iterables.concat(nodes, placement.listLearners())) {
      Condition condition =
          !disks.containsKey(node) || !answersProbe(node.host())
              ? Condition.DOWN
              : hasAllImports(node)
                  ? Condition.CURRENT
                  : canCopy(node) ? Condition.CATCHING_UP : Condition.BLOCKED;
      observer.healthByNode.put(
          node.name(),
          observer
              .healthByNode
              .getOrDefault(node.name(), NodeHealth.UNKNOWN)
              .recordProbe(condition, "", ROUND_MILLIS));
    }
    return new ClusterState(
        placement,
        version,
        nodes,
        Map.copyOf(Maps.transformValues(sources, source -> source.withLargestId(largestId))),
        Map.of(),
        Map.copyOf(observer.healthByNode),
        Map.copyOf(observer.healthByHost),
        reports);
  }

  private long getBytes(Node node) {
    return fullSources.contains(node.source())
        ? placement.repair().getMaxShardBytes() * 9 / 10
        : 100;
  }

  private boolean answersProbe(String host) {
    return !downHosts.contains(host) && !(isFaulty && random.nextInt(30) == 0);
  }

  private void tryStore(PlacementState expected, PlacementState next) {
    if (placement.equals(expected)) {
      placement = next;
    }
  }

  private void collectVotes(
      Observer observer, long baseVersion, PlacementController.Promotion promotion) {
    Reshard reshard = promotion.reshard();
    boolean isRollover = reshard != null && reshard.findParent() == null;
    if (isRollover && largestId >= reshard.ranges().getLast().startId()) {
      return;
    }
    long votedId = largestId;
    boolean isAccepted =
        defect == Defect.PROMOTION_NEEDS_NO_VOTE
            || promotion.nodes().stream()
                .filter(node -> promotion.voterNames().contains(node.name()))
                .limit(
                    reshard != null && defect == Defect.RESHARD_NEEDS_ONE_VOTE ? 1 : Long.MAX_VALUE)
                .allMatch(this::isServing);
    long votedImport = lastImport;
    if (isAccepted) {
      observer.pendingSteps.add(
          () -> {
            if (version == baseVersion
                && (votedImport == lastImport
                    || defect == Defect.IMPORT_AFTER_VOTE_IS_IGNORED
                    || (reshard != null && defect == Defect.SPLIT_IGNORES_IMPORT_AFTER_VOTE))
                && (!isRollover
                    || votedId == largestId
                    || defect == Defect.ROLLOVER_IGNORES_CREATE_AFTER_VOTE)) {
              if (reshard != null) {
                applyReshard(reshard);
              }
              nodes = promotion.nodes();
              version++;
            }
          });
    }
  }

  private void applyReshard(Reshard reshard) {
    assertThat(sources.get(reshard.source()).ranges()).isEqualTo(reshard.baseRanges());
    if (reshard.findParent() == null) {
      assertThat(reshard.ranges().getLast().startId())
          .as("the start of a new range")
          .isGreaterThan(largestId);
      fullSources.remove(reshard.source());
    }
    reshard
        .learners()
        .forEach(learner -> importCounts.put(NodeGroup.of(learner), getImportCount(learner)));
    importCounts.remove(reshard.findParent());
    sources.put(reshard.source(), new SourceState(reshard.ranges(), true, true, null));
  }

  /**
   * Returns the shard whose imports the node needs: its own, or its parent. Returns null for a new
   * range.
   */
  private NodeGroup findOrigin(Node node) {
    NodeGroup group = NodeGroup.of(node);
    return importCounts.containsKey(group)
        ? group
        : importCounts.containsKey(group.findParent()) ? group.findParent() : null;
  }

  private Integer getImportCount(Node node) {
    return importCounts.getOrDefault(findOrigin(node), 0);
  }

  /** The agent acts on what it read in its previous step. */
  private void stepAgent(String host) {
    PlacementState known = placementsByAgent.put(host, placement);
    if (known == null || downHosts.contains(host)) {
      return;
    }
    known.listLearners().stream()
        .filter(node -> node.host().equals(host))
        .forEach(node -> disks.putIfAbsent(node, 0));
    List<String> deletedNames = new ArrayList<>();
    for (PlacementState.RetiredNode retired : known.retiredNodes()) {
      if (retired.node().host().equals(host) && retired.deletable()) {
        assertThat(nodes).as("the members at a deletion").doesNotContain(retired.node());
        disks.remove(retired.node());
        deletedNames.add(retired.node().name());
      }
    }
    deletedNamesByHost.put(host, deletedNames);
  }

  private void copyData(Node node) {
    if (!downHosts.contains(node.host()) && canCopy(node)) {
      disks.put(node, getImportCount(node));
    }
  }

  private boolean canCopy(Node node) {
    return findOrigin(node) != null
        && listMembers(findOrigin(node)).stream().anyMatch(this::isServing);
  }

  private void commitImport(NodeGroup group) {
    List<Node> holders = listMembers(group).stream().filter(this::isServing).toList();
    if (group.role() == Role.SOURCE && 2 * holders.size() > listMembers(group).size()) {
      int count = importCounts.merge(group, 1, Integer::sum);
      holders.forEach(node -> disks.put(node, count));
      lastImport++;
    }
  }

  /** An empty or old disk, unless no protocol could survive it: another member stays whole. */
  private void damageDisk(Node node) {
    Reshard reshard = placement.findReshard(node);
    boolean isSurvivable =
        (reshard != null && !nodes.contains(node))
            ? reshard.promotionVersion() == 0
                || reshard.learners().stream()
                    .filter(NodeGroup.of(node)::contains)
                    .anyMatch(other -> !other.equals(node) && hasAllImports(other))
            : listMembers(NodeGroup.of(node)).stream()
                .anyMatch(
                    other ->
                        !other.equals(node)
                            && hasAllImports(other)
                            && placement.moves().stream()
                                .noneMatch(move -> other.equals(move.replaced())));
    if (isSurvivable) {
      disks.put(node, random.nextInt(disks.get(node) + 1));
    }
  }

  private void checkInvariants() {
    sources.forEach(
        (name, source) -> {
          Set<Integer> heldNumbers =
              nodes.stream()
                  .filter(node -> name.equals(node.source()))
                  .map(Node::shardIndex)
                  .collect(Collectors.toSet());
          if (!heldNumbers.equals(Set.copyOf(ShardRange.listShardNumbers(source.ranges())))) {
            throw new AssertionError("the members of " + name + " hold the shards " + heldNumbers);
          }
        });
    for (NodeGroup group : importCounts.keySet()) {
      List<Node> members = listMembers(group);
      assertThat(members.stream().anyMatch(this::hasAllImports))
          .as("a member of %s has every import", group)
          .isTrue();
      assertThat(members.stream().map(Node::host).distinct().count())
          .as("the hosts of %s", group)
          .isEqualTo(members.size());
    }
    for (Node node : disks.keySet()) {
      if (node.host().endsWith("reserved") != "secret".equals(node.source())
          || node.host().endsWith("view") != (node.role() == Role.VIEW)) {
        throw new AssertionError(node + " is on another authority's host");
      }
    }
    for (Node node : nodes) {
      if (!disks.containsKey(node)) {
        throw new AssertionError("the member " + node + " was deleted");
      }
    }
  }

  private static void checkCopyLimit(ClusterState cluster, PlacementState next) {
    List<Node> learners =
        next.listLearners().stream().filter(learner -> next.findReshard(learner) == null).toList();
    if (!cluster.placement().listLearners().containsAll(learners)) {
      assertThat(learners)
          .filteredOn(
              learner ->
                  Set.of(Condition.CATCHING_UP, Condition.DOWN)
                      .contains(cluster.getHealth(learner).condition()))
          .hasSizeLessThanOrEqualTo(MAX_COPY_COUNT);
    }
  }

  /** Ends the faults. Once all has settled, one host dies for good, and must be replaced. */
  private void converge() {
    isFaulty = false;
    fullSources.clear();
    downHosts.clear();
    PlacementState.Builder next = placement.toBuilder();
    next.hosts.replaceAll(host -> host.withDraining(false));
    placement = next.build();
    runCalmRounds();
    assertThat(placement.retiredNodes()).isEmpty();
    assertThat(placement.reshards()).isEmpty();
    assertThat(disks.keySet()).containsExactlyInAnyOrderElementsOf(nodes);
    for (NodeGroup group : importCounts.keySet()) {
      List<Node> members = listMembers(group);
      assertThat(members.stream().map(node -> node.host().charAt(0)).distinct().count())
          .as("the sites of %s", group)
          .isEqualTo(Math.min(3, members.size()));
    }

    String deadHost = pick(nodes).host();
    downHosts.add(deadHost);
    int nodeCount = nodes.size();
    runCalmRounds();
    assertThat(nodes).hasSize(nodeCount);
    for (Node node : nodes) {
      int memberCount = listMembers(NodeGroup.of(node)).size();
      int hostCount = node.host().length() == 2 ? 6 : 3;
      assertThat(isServing(node) || !canCopy(node) || memberCount == hostCount)
          .as("%s was replaced", node)
          .isTrue();
    }
  }

  private void runCalmRounds() {
    for (int round = 0; round < CALM_ROUND_COUNT; round++) {
      observers.forEach(this::stepObserver);
      placement.hosts().forEach(host -> stepAgent(host.name()));
      List.copyOf(disks.keySet()).forEach(this::copyData);
      checkInvariants();
    }
    assertThat(placement.moves())
        .allMatch(move -> move.learner() != null && !canCopy(move.learner()));
  }

  private List<Node> listMembers(NodeGroup group) {
    return nodes.stream().filter(group::contains).toList();
  }

  private boolean hasAllImports(Node node) {
    return getImportCount(node).equals(disks.get(node));
  }

  private boolean isServing(Node node) {
    return !downHosts.contains(node.host()) && hasAllImports(node);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
