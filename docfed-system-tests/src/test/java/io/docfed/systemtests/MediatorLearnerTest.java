package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.RunningNode;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.Release;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MediatorLearnerTest {
  @Test
  void mediatorThatTheControllerAddsBecomesReady(@TempDir Path directory) throws Exception {
    try (LocalFederation federation =
        LocalFederation.start(new CustomsConfig(1).removeViews().toTree(), List.of(), 1)) {
      ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
      Topology.Node learner =
          new Topology.Node(
              "mediator-10",
              Topology.Role.MEDIATOR,
              null,
              0,
              "127.0.0.1",
              federation.allocatePort());
      PlacementState initial =
          PlacementState.createInitial(
              List.of(), PlacementState.RepairSettings.DEFAULT, Release.FEATURE_LEVEL);
      try (Transport transport = new Transport(config.readCredentials(), 1);
          CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport)) {
        var _ =
            new PlacementLog(log)
                .readOrInitialize(
                    () ->
                        new PlacementState(
                            0,
                            List.of(),
                            List.of(new Move(learner, null, Move.Reason.REQUEST, 0)),
                            List.of(),
                            List.of(),
                            List.of(),
                            initial.nextNodeNumber(),
                            initial.repair(),
                            "",
                            false,
                            initial.rollout()),
                    Deadline.createUnlimited());
      }
      List<NodeConfig> nodes = new ArrayList<>(config.nodes());
      nodes.add(
          new NodeConfig(
              learner, HostAndPort.fromParts("127.0.0.1", federation.allocatePort()), null, null));
      try (RunningNode node =
          RunningNode.start(config.withNodes(nodes), learner.name(), directory)) {
        Polling.waitUntil(
            "the learner has started", () -> node.isReady() || node.getFailure().isDone());
        assertThat(node.getFailure()).isNotDone();
      }
    }
  }
}
