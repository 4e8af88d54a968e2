package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.ChangeCoordinator;
import io.docfed.definition.change.ChangeStateMachine;
import io.docfed.model.Deadline;
import io.docfed.rpc.Transport;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LiveReplicaChangeTest {
  private static final String COUNT = "SELECT count(*) FROM orders";

  @Test
  void versionsThatKeepTheFederationLeaveTheMirrorsFresh() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      cluster.assertMirrorsEqualDatabases();
      ClusterConfig config = ClusterConfig.load(cluster.federation().getClusterFile().path());
      try (Transport transport = new Transport(config.readCredentials(), 1);
          CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport)) {
        DefinitionLog definitions = new DefinitionLog(log);
        for (int i = 0; i < 5; i++) {
          NodeDefinition active =
              config.readActiveDefinition(definitions, Deadline.createUnlimited());
          ClusterDefinition next =
              active
                  .definition()
                  .createSuccessor(active.definition().nodes(), List.of(), Instant.now());
          NodeDefinition proposed =
              new NodeDefinition(next, active.federation(), active.topology(), true);
          assertThat(
                  new ChangeCoordinator(definitions, proposed, List.of(), Map.of(), transport)
                      .run(Deadline.createUnlimited(), Duration.ofMinutes(1), _ -> {})
                      .outcome())
              .isEqualTo(ChangeStateMachine.Outcome.ACTIVE);

          MirrorHeads mirrors = log.readHead(Deadline.createUnlimited()).mirrors();
          assertThat(OrderDatabases.NAMES)
              .allMatch(name -> mirrors.getLagMillis(name) < Long.MAX_VALUE);
          cluster.getClient().sendQuery(COUNT).requireSuccess();
          cluster.queryCurrent(COUNT).requireSuccess();
        }
      }
      cluster.assertMirrorsEqualDatabases();
    }
  }
}
