package io.docfed.definition.placement;

import static io.docfed.definition.placement.Placements.createHost;
import static io.docfed.definition.placement.Placements.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.docfed.definition.placement.NodeHealth.Condition;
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

  /** A deviation from the protocol, which the invariants must catch. */
  enum Defect {
    NONE,
    IMPORT_AFTER_VOTE_IS_IGNORED,
    PROMOTION_NEEDS_NO_VOTE,
    CANCELLATION_IGNORES_PROMOTION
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
  private PlacementState placement;
  private List<Node> nodes;
  private long version = 1;
  private long lastImport;
  private boolean isFaulty = true;

  PlacementSimulation(long seed, Defect defect) {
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
            hosts, new PlacementState.RepairSettings(2 * ROUND_MILLIS, MAX_COPY_COUNT), 1);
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

  private void runRandomStep() {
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
            .forEach(node -> local.put(node.name(), new AgentReport.LocalNode(100, 0, 1)));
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
        Set.of("pair", "single", "triple", "secret"),
        Map.copyOf(observer.healthByNode),
        Map.copyOf(observer.healthByHost),
        reports);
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
    boolean isAccepted =
        defect == Defect.PROMOTION_NEEDS_NO_VOTE
            || promotion.nodes().stream()
                .filter(node -> promotion.voterNames().contains(node.name()))
                .allMatch(this::isServing);
    long votedImport = lastImport;
    if (isAccepted) {
      observer.pendingSteps.add(
          () -> {
            if (version == baseVersion
                && (votedImport == lastImport || defect == Defect.IMPORT_AFTER_VOTE_IS_IGNORED)) {
              nodes = promotion.nodes();
              version++;
            }
          });
    }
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
      disks.put(node, importCounts.get(NodeGroup.of(node)));
    }
  }

  private boolean canCopy(Node node) {
    return listMembers(NodeGroup.of(node)).stream().anyMatch(this::isServing);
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
    boolean isSurvivable =
        listMembers(NodeGroup.of(node)).stream()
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
    if (!cluster.placement().listLearners().containsAll(next.listLearners())) {
      assertThat(next.listLearners())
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
    downHosts.clear();
    PlacementState.Builder next = placement.toBuilder();
    next.hosts.replaceAll(host -> host.withDraining(false));
    placement = next.build();
    runCalmRounds();
    assertThat(placement.retiredNodes()).isEmpty();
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
    return importCounts.get(NodeGroup.of(node)).equals(disks.get(node));
  }

  private boolean isServing(Node node) {
    return !downHosts.contains(node.host()) && hasAllImports(node);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
