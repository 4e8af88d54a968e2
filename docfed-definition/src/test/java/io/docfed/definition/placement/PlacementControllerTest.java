package io.docfed.definition.placement;

import static io.docfed.definition.placement.Placements.createHost;
import static io.docfed.definition.placement.Placements.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.definition.Release;
import io.docfed.definition.placement.NodeHealth.Condition;
import io.docfed.model.catalog.ShardRange;
import io.docfed.rpc.Topology.Node;
import io.docfed.rpc.Topology.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementControllerTest {
  private static final NodeHealth CURRENT = new NodeHealth(Condition.CURRENT, "", 0, 60_000);
  private static final NodeHealth DEAD = new NodeHealth(Condition.DOWN, "", 600_000, 0);
  private static final long NODE_BYTES = 100 << 20;

  private final List<Node> nodes =
      Lists.newArrayList(
          createNode("shop", "a"),
          createNode("shop.r1", "b"),
          createNode("bank", "vault"),
          createNode("database", "b"));
  private final Map<String, NodeHealth> healthByNode = new HashMap<>();
  private final Set<String> silentHosts = new HashSet<>();
  private final Set<String> restartedNames = new HashSet<>();
  private final Map<String, Integer> featureLevelsByNode = new HashMap<>();
  private final List<Node> strayNodes = new ArrayList<>();
  private final List<String> directoryNames = new ArrayList<>();
  private final Map<String, SourceState> sources = Placements.createSources("shop", "bank");
  private final Map<String, Double> loadByNode = new HashMap<>();
  private long version = 1;
  private long freeBytes = Long.MAX_VALUE;
  private PlacementState placement =
      PlacementState.createInitial(
          List.of(
              createHost("a", "east", Role.SOURCE),
              createHost("b", "west", Role.SOURCE),
              createHost("b2", "west", Role.SOURCE),
              createHost("c", "north", Role.SOURCE),
              createHost("vault", "east", Role.SOURCE, "bank")),
          PlacementState.RepairSettings.DEFAULT,
          1);

  private ClusterState observe() {
    Map<String, NodeHealth> health = new HashMap<>(healthByNode);
    nodes.forEach(node -> health.putIfAbsent(node.name(), CURRENT));
    Map<String, AgentReport.LocalNode> local = new HashMap<>();
    nodes.forEach(
        node ->
            local.put(
                node.name(),
                new AgentReport.LocalNode(
                    NODE_BYTES,
                    restartedNames.contains(node.name()) ? 1 : 0,
                    featureLevelsByNode.getOrDefault(node.name(), 1))));
    Map<String, AgentReport> reports = new HashMap<>();
    placement
        .hosts()
        .forEach(
            host ->
                reports.put(
                    host.name(),
                    new AgentReport(
                        false,
                        "",
                        1,
                        2,
                        freeBytes,
                        local,
                        directoryNames,
                        strayNodes,
                        List.of(),
                        List.of())));
    reports.keySet().removeAll(silentHosts);
    return new ClusterState(
        placement, version, List.copyOf(nodes), sources, loadByNode, health, Map.of(), reports);
  }

  private PlacementRequests createRequests() {
    return new PlacementRequests(observe(), Placements.PORTS);
  }

  @CanIgnoreReturnValue
  private PlacementController.Decision runRound() {
    PlacementController.Decision decision = PlacementController.decide(observe(), Placements.PORTS);
    placement = decision.placement();
    return decision;
  }

  @Test
  void deadReplicaIsReplacedInAnotherSiteThanItsPeerAndKeptIfItReturns() {
    healthByNode.put("shop", new NodeHealth(Condition.DOWN, "", 299_000, 0));
    runRound();
    assertThat(placement.moves()).isEmpty();

    healthByNode.put("shop", DEAD);
    runRound();
    assertThat(placement.moves())
        .extracting(Move::describe)
        .containsExactly("replace shop on a by shop.r10 on c (repair)");
    assertThat(runRound().promotion()).isNull();

    healthByNode.put("shop", CURRENT);
    runRound();
    assertThat(placement.moves()).isEmpty();
    assertThat(placement.listRetiredNodes()).extracting(Node::name).containsExactly("shop.r10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedNodeReturnsIfItsSuccessorHasLostTheData(boolean isSuccessorDead) {
    Node replaced = createNode("bank.r1", "c");
    PlacementState.Builder next = placement.toBuilder();
    next.retiredNodes.add(new PlacementState.RetiredNode(replaced, false));
    placement = next.build();
    healthByNode.put("bank", new NodeHealth(Condition.DOWN, "", 1, 0));
    runRound();
    assertThat(placement.moves()).isEmpty();

    healthByNode.put("bank", isSuccessorDead ? DEAD : new NodeHealth(Condition.BLOCKED, "", 1, 0));
    next = placement.toBuilder();
    next.updateHost("c", host -> host.withDraining(true));
    placement = next.build();
    runRound();
    assertThat(placement.listLearners()).containsExactly(replaced);
    assertThat(placement.retiredNodes()).isEmpty();

    healthByNode.put(replaced.name(), CURRENT);
    runRound();
    assertThat(runRound().promotion().nodes())
        .contains(replaced)
        .doesNotContain(createNode("bank", "vault"));
  }

  @Test
  void deadMediatorIsReplacedOnAHostWithoutOne() {
    nodes.add(new Node("mediator-1", Role.MEDIATOR, null, 0, "front", 2));
    placement = createRequests().joinHost(createHost("front", "east", Role.MEDIATOR));
    placement = createRequests().joinHost(createHost("spare", "west", Role.MEDIATOR));
    healthByNode.put("mediator-1", DEAD);
    runRound();
    assertThat(placement.moves())
        .extracting(Move::describe)
        .containsExactly("replace mediator-1 on front by mediator-10 on spare (repair)");
  }

  @Test
  void logThatLacksCommitsOfAMemberCausesNoRepairAndNoDeletion() {
    PlacementState.Builder next = placement.toBuilder();
    next.retiredNodes.add(new PlacementState.RetiredNode(createNode("bank.r1", "c"), false));
    placement = next.build();
    healthByNode.put("shop", DEAD);
    healthByNode.put("shop.r1", new NodeHealth(Condition.DIVERGED, "", 0, 0));
    assertThat(runRound().problems())
        .singleElement()
        .asString()
        .startsWith("shop.r1 has commits that the commit log lacks");
    assertThat(placement.moves()).isEmpty();
    assertThat(placement.retiredNodes()).singleElement().matches(retired -> !retired.deletable());
  }

  @Test
  void forgottenNodeIsRetiredAgainAndKeptUntilItsShardIsRedundant() {
    Node forgotten = createNode("shop.r2", "c");
    strayNodes.addAll(List.of(forgotten, nodes.getFirst()));
    healthByNode.put("shop.r1", new NodeHealth(Condition.DOWN, "", 1, 0));
    runRound();
    assertThat(placement.retiredNodes())
        .containsExactly(new PlacementState.RetiredNode(forgotten, false));

    healthByNode.clear();
    runRound();
    assertThat(placement.retiredNodes())
        .containsExactly(new PlacementState.RetiredNode(forgotten, true));
  }

  @Test
  void learnerAvoidsTheNameOfALeftoverDirectory() {
    directoryNames.add("shop.r10");
    assertThat(createRequests().addReplica("shop", "c").listLearners())
        .extracting(Node::name)
        .containsExactly("shop.r11");
  }

  @Test
  void deadLogMemberIsReplacedOutsideTheDefinition() {
    Node dead = new Node("commit-log-1", Role.COMMIT_LOG, null, 0, "a", 2);
    nodes.add(dead);
    placement = createRequests().joinHost(createHost("spare", "east", Role.COMMIT_LOG));
    healthByNode.put(dead.name(), DEAD);
    runRound();
    healthByNode.put("commit-log-10", CURRENT);
    runRound();
    assertThat(placement.moves())
        .extracting(Move::promotionVersion)
        .containsExactly(Move.LOG_PROMOTION);
    assertThat(runRound().promotion()).isNull();

    nodes.add(placement.listLearners().getFirst());
    runRound();
    assertThat(placement.retiredNodes()).as("during the joint membership").isEmpty();
    nodes.remove(dead);
    runRound();
    assertThat(placement.listRetiredNodes()).containsExactly(dead);
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit-log-east", "commit-log-west"})
  void logMemberThatDiesDuringAnotherMoveTakesOverItsLearner(String removedName) {
    for (String site : List.of("east", "west", "north")) {
      placement = createRequests().joinHost(createHost("log-" + site, site, Role.COMMIT_LOG));
      nodes.add(new Node("commit-log-" + site, Role.COMMIT_LOG, null, 0, "log-" + site, 2));
    }
    placement = createRequests().joinHost(createHost("spare", "east", Role.COMMIT_LOG));
    placement = createRequests().moveReplica("commit-log-east", "spare");
    healthByNode.put("commit-log-10", CURRENT);
    runRound();
    healthByNode.put("commit-log-west", DEAD);
    runRound();
    assertThat(placement.moves())
        .extracting(Move::describe)
        .containsExactly("replace commit-log-west on log-west by commit-log-10 on spare (repair)");

    // The leader may still complete the first request.
    nodes.add(placement.listLearners().getFirst());
    nodes.removeIf(node -> node.name().equals(removedName));
    runRound();
    assertThat(placement.listRetiredNodes()).extracting(Node::name).containsExactly(removedName);
    assertThat(placement.listLearners()).extracting(Node::name).doesNotContain("commit-log-10");
  }

  @Test
  void drainMustNotGiveOneSiteMostOfTheLog() {
    for (String site : List.of("east", "west", "north")) {
      placement = createRequests().joinHost(createHost("log-" + site, site, Role.COMMIT_LOG));
      nodes.add(new Node("commit-log-" + site, Role.COMMIT_LOG, null, 0, "log-" + site, 2));
    }
    placement = createRequests().joinHost(createHost("spare", "west", Role.COMMIT_LOG));

    assertThatThrownBy(() -> createRequests().drainHost("log-east"))
        .hasMessageContaining("site west would have most");
    assertThat(createRequests().drainHost("log-west").findHost("log-west").draining()).isTrue();

    placement = createRequests().joinHost(createHost("far", "north", Role.COMMIT_LOG));
    placement = createRequests().drainHost("log-west");
    silentHosts.add("spare");
    assertThat(runRound().problems())
        .singleElement()
        .asString()
        .contains("waits for a host in another site");
    assertThat(placement.moves()).isEmpty();
  }

  @Test
  void reservedSourceAndExternalDatabaseStayWhereTheyAre() {
    healthByNode.put("bank", DEAD);
    healthByNode.put("database", DEAD);
    assertThat(runRound().problems())
        .singleElement()
        .asString()
        .startsWith("bank cannot be replaced: no host can take");
    assertThat(placement.moves()).isEmpty();
  }

  @Test
  void controllerThatReachesFewAgentsStartsNoMove() {
    healthByNode.put("shop", DEAD);
    silentHosts.addAll(List.of("a", "b2", "vault"));
    assertThat(runRound().problems()).singleElement().asString().contains("fewer than half");
    assertThat(placement.moves()).isEmpty();
  }

  @Test
  void retiredReplicaIsDeletableOnlyOnceTwoMembersAreCurrent() {
    PlacementState.Builder next = placement.toBuilder();
    next.retiredNodes.add(new PlacementState.RetiredNode(createNode("shop.r2", "c"), false));
    placement = next.build();
    healthByNode.put("shop", NodeHealth.UNKNOWN);
    runRound();
    assertThat(placement.retiredNodes()).singleElement().matches(retired -> !retired.deletable());

    healthByNode.put("shop", CURRENT);
    runRound();
    assertThat(placement.retiredNodes())
        .singleElement()
        .matches(PlacementState.RetiredNode::deletable);
  }

  @Test
  void dangerousRequestsAreRefusedWithTheirReasons() {
    assertThatThrownBy(() -> createRequests().retireReplica("bank"))
        .hasMessageContaining("the last node");
    assertThatThrownBy(() -> createRequests().addReplica("bank", "c"))
        .hasMessageContaining("only on the hosts that are reserved");
    assertThatThrownBy(() -> createRequests().addReplica("shop", "vault"))
        .hasMessageContaining("it is reserved for bank");
    assertThatThrownBy(() -> createRequests().addReplica("shop", "b"))
        .hasMessageContaining("it already runs shop.r1");
    assertThatThrownBy(() -> createRequests().moveReplica("shop", "b2"))
        .hasMessageContaining("its site west has another replica");
    assertThatThrownBy(() -> createRequests().moveReplica("database", null))
        .hasMessageContaining("external database");
    assertThatThrownBy(() -> createRequests().drainHost("vault"))
        .hasMessageContaining("no host can take");
    assertThatThrownBy(() -> createRequests().removeHost("a"))
        .hasMessageContaining("still runs shop");
    assertThatThrownBy(() -> createRequests().startRollout(false))
        .hasMessageContaining("bank is the only node");
    assertThatThrownBy(() -> createRequests().joinHost(createHost("d", "", Role.SOURCE)))
        .hasMessageContaining("needs one");
    assertThatThrownBy(
            () -> createRequests().joinHost(createHost("d", "east", Role.SOURCE, "shop")))
        .hasMessageContaining("runs on the shared hosts");
    freeBytes = NODE_BYTES;
    assertThatThrownBy(() -> createRequests().addReplica("shop", "c"))
        .hasMessageContaining("100 MiB free, and needs 125 MiB");
    healthByNode.put("shop.r1", DEAD);
    assertThatThrownBy(() -> createRequests().retireReplica("shop"))
        .hasMessageContaining("no other node");
  }

  @Test
  void rebalanceMovesAReplicaOffTheFullestHostAndEnds() {
    placement = createRequests().startRebalance();
    runRound();
    runRound();
    assertThat(placement.moves())
        .extracting(Move::describe)
        .containsExactly("replace shop.r1 on b by shop.r10 on b2 (rebalance)");

    nodes.set(1, placement.listLearners().getFirst());
    runRound();
    assertThat(placement.moves()).isEmpty();
    assertThat(placement.rebalancing()).isFalse();
  }

  @Test
  void rebalanceSeparatesBusyReplicasOfEqualSize() {
    nodes.clear();
    nodes.addAll(
        List.of(
            createNode("hot", "a"),
            createNode("warm", "a"),
            createNode("cold", "b"),
            createNode("idle", "b")));
    sources.putAll(Placements.createSources("hot", "warm", "cold", "idle"));
    silentHosts.addAll(List.of("b2", "c"));
    placement = createRequests().startRebalance();
    runRound();
    assertThat(placement.moves()).isEmpty();

    loadByNode.putAll(Map.of("hot", 600.0, "warm", 400.0));
    placement = createRequests().startRebalance();
    runRound();
    assertThat(placement.moves())
        .extracting(Move::describe)
        .containsExactly("replace hot on a by hot.r10 on b (rebalance)");
  }

  @Test
  void splitKeepsTheParentsFilesUntilBothChildrenAreCurrent() {
    assertThatThrownBy(() -> createRequests().splitShard("shop"))
        .hasMessageContaining("an earlier release");
    raiseFeatureLevel();
    assertThatThrownBy(() -> createRequests().splitShard("database"))
        .hasMessageContaining("only a shard of an embedded source");
    placement = createRequests().splitShard("shop");
    assertThatThrownBy(() -> createRequests().splitShard("shop.r1"))
        .hasMessageContaining("before this has ended: split shop to shop.h0.r10 on ");
    Reshard split = placement.reshards().getFirst();
    assertThat(split.learners())
        .extracting(node -> node.shardIndex() + placement.findHost(node.host()).site())
        .doesNotHaveDuplicates();

    split.learners().forEach(learner -> healthByNode.put(learner.name(), CURRENT));
    runRound();
    PlacementController.Promotion promotion = runRound().promotion();
    assertThat(promotion.voterNames()).hasSize(4);
    nodes.clear();
    nodes.addAll(promotion.nodes());
    sources.put("shop", new SourceState(split.ranges(), true, true, null));
    version++;
    healthByNode.put(split.learners().getLast().name(), NodeHealth.UNKNOWN);
    runRound();
    runRound();
    assertThat(placement.retiredNodes())
        .hasSize(2)
        .noneMatch(PlacementState.RetiredNode::deletable);
    healthByNode.clear();
    runRound();
    assertThat(placement.retiredNodes()).hasSize(2).allMatch(PlacementState.RetiredNode::deletable);
  }

  @Test
  void nearlyFullRangeRollsOverAheadOfTheIdsAndAFullShardIsSplit() {
    raiseFeatureLevel();
    sources.put("shop", sources.get("shop").withLargestId(800_000));
    placement = createRequests().setRepair(null, null, 134);
    assertThat(ReshardPlanner.needsLargestId(observe(), "shop")).isFalse();
    placement = createRequests().setRepair(null, null, 133);
    runRound();
    assertThat(placement.reshards())
        .singleElement()
        .extracting(Reshard::describe)
        .asString()
        .startsWith("roll shop over at id 899840 to shop.s1.r10 on ");

    sources.put("shop", sources.get("shop").withLargestId(899_840));
    runRound();
    assertThat(placement.listRetiredNodes()).hasSize(2);
    assertThat(placement.reshards().getFirst().ranges().getLast().startId())
        .isGreaterThan(1_000_000);

    placement = createRequests().cancelMove(placement.listLearners().getFirst().name());
    sources.put("shop", new SourceState(ShardRange.createSingle(1), true, false, null));
    placement = createRequests().setRepair(null, null, 100);
    runRound();
    assertThat(placement.reshards())
        .singleElement()
        .extracting(Reshard::describe)
        .asString()
        .startsWith("split shop to ");
  }

  private void raiseFeatureLevel() {
    nodes.forEach(node -> featureLevelsByNode.put(node.name(), Release.RESHARD_LEVEL));
    runRound();
  }

  @Test
  void rolloutWaitsForEachRestartAndForWarmPeers() {
    placement = createRequests().startRollout(true);
    runRound();
    assertThat(placement.rollout().restartingNames()).containsExactly("shop");

    restartedNames.add("shop");
    healthByNode.put("shop", NodeHealth.UNKNOWN);
    assertThat(runRound().problems()).singleElement().asString().contains("the restart of shop");

    healthByNode.put("shop", new NodeHealth(Condition.CURRENT, "", 0, 1000));
    runRound();
    assertThat(placement.rollout().restartingNames()).containsExactly("database");

    healthByNode.put("shop", CURRENT);
    restartedNames.addAll(List.of("database", "bank"));
    runRound();
    assertThat(placement.rollout().restartingNames()).containsExactly("shop.r1");
    restartedNames.add("shop.r1");
    runRound();
    assertThat(placement.rollout().running()).isFalse();
  }

  @Test
  void featureLevelRisesOnlyOnceEveryNodeAndAgentSupportsIt() {
    nodes.forEach(node -> featureLevelsByNode.put(node.name(), 2));
    featureLevelsByNode.put("bank", 1);
    runRound();
    assertThat(placement.rollout().featureLevel()).isEqualTo(1);

    featureLevelsByNode.put("bank", 2);
    silentHosts.add("c");
    runRound();
    assertThat(placement.rollout().featureLevel()).isEqualTo(1);

    silentHosts.clear();
    runRound();
    assertThat(placement.rollout().featureLevel()).isEqualTo(2);
  }
}
