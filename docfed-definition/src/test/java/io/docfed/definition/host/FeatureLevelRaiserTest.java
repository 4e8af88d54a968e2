package io.docfed.definition.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.definition.StoredJson;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster of release 0.3.0 whose nodes are upgraded one at a time. */
class FeatureLevelRaiserTest {
  private final Deadline deadline = Deadline.createUnlimited();
  private final CommitLog log = new InMemoryCommitLogs.Restorable().getClient();
  private final PlacementLog placements = new PlacementLog(log);
  private final Map<String, Integer> levelsByNode = new HashMap<>();
  private final FeatureLevelRaiser raiser =
      new FeatureLevelRaiser(
          log,
          () -> List.of(createNode("mediator-1"), createNode("mediator-2")),
          node -> levelsByNode.getOrDefault(node.name(), 0));

  private static Topology.Node createNode(String name) {
    return new Topology.Node(name, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", 1);
  }

  private PlacementState initializePlacement() {
    return placements.readOrInitialize(
        () ->
            PlacementState.createInitial(
                List.of(), PlacementState.RepairSettings.DEFAULT, FeatureLevel.SUPPORTED),
        deadline);
  }

  @Test
  void levelWithoutAgentsRisesOnlyOnceEveryNodeSupportsIt() {
    levelsByNode.put("mediator-1", FeatureLevel.RELEASE_0_4);
    assertThat(raiser.tryRaise(deadline)).isFalse();
    assertThat(FeatureLevel.isReached(FeatureLevel.RELEASE_0_4, log, deadline)).isFalse();

    levelsByNode.put("mediator-2", FeatureLevel.RELEASE_0_4);
    assertThat(raiser.tryRaise(deadline)).isTrue();

    assertThat(FeatureLevel.isReached(FeatureLevel.RELEASE_0_4, log, deadline)).isTrue();
    assertThat(placements.findState(deadline)).isNull();
    // A node of release 0.3.0 compares its own level with this one.
    byte[] stored = log.readMetadata(deadline).get("cluster-placement");
    assertThat(StoredJson.decode(stored, PlacementState.class).rollout().featureLevel())
        .isEqualTo(FeatureLevel.RELEASE_0_4);
    assertThat(initializePlacement().rollout())
        .isEqualTo(new PlacementState.Rollout(0, false, List.of(), FeatureLevel.RELEASE_0_4));
  }

  @Test
  void levelWithAgentsWaitsForTheController() {
    levelsByNode.put("mediator-1", FeatureLevel.RELEASE_0_4);
    levelsByNode.put("mediator-2", FeatureLevel.RELEASE_0_4);
    PlacementState initial = initializePlacement();
    assertThat(initial.rollout().featureLevel()).isEqualTo(FeatureLevel.RELEASE_0_3);
    assertThat(raiser.tryRaise(deadline)).isFalse();

    PlacementState raised =
        PlacementState.createInitial(
            List.of(), PlacementState.RepairSettings.DEFAULT, FeatureLevel.RELEASE_0_4);
    assertThat(placements.tryReplace(initial, raised, deadline)).isTrue();

    assertThat(raiser.tryRaise(deadline)).isTrue();
    assertThat(FeatureLevel.isReached(FeatureLevel.RELEASE_0_4, log, deadline)).isTrue();
    assertThat(placements.findState(deadline)).isEqualTo(raised);
  }

  @Test
  void agentReportWithoutStrayNodesHasTheKeysOfThePreviousRelease() {
    byte[] previous =
        """
        {"controlling":false,"release":"0.3.0","rollout_number":0,"feature_level":2,\
        "free_bytes":1,"nodes_by_name":{},"directory_names":[],"deleted_names":[],"problems":[]}\
        """
            .getBytes(UTF_8);

    AgentReport report = StoredJson.decode(previous, AgentReport.class);

    assertThat(report.strayNodes()).isEmpty();
    assertThat(StoredJson.decode(StoredJson.encode(report), Map.class))
        .isEqualTo(StoredJson.decode(previous, Map.class));
  }
}
