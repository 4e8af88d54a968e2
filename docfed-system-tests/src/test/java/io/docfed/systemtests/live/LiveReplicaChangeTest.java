package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.ChangeCoordinator;
import io.docfed.definition.change.ChangeStateMachine;
import io.docfed.definition.placement.Reshard;
import io.docfed.model.Deadline;
import io.docfed.rpc.Transport;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ShardSplits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class LiveReplicaChangeTest {
  private static final String COUNT = "SELECT count(*) FROM orders";

  /**
   * The first shard of each source runs its capture. Only the replicas of north have its first
   * load.
   */
  @Test
  void splitMirrorsFollowTheirDatabasesAndFailNoSearch() throws Exception {
    try (LiveCluster cluster = LiveCluster.start();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.assertMirrorsEqualDatabases();
      ShardSplits splits = new ShardSplits(cluster.federation());
      ObjectNode sum =
          ApiClient.createQuery("SELECT sum(quantity) AS n FROM lines WHERE product = 'bolt'")
              .put("use_views", false);
      List<String> expected = cluster.getClient().sendQuery(sum).getColumn("n");
      Future<?> splitting =
          executor.submit(
              () -> {
                splits.splitShard("north", 0);
                Reshard split = splits.startLearners("stock", 0);
                cluster.execute(
                    "stock",
                    "INSERT INTO lines SELECT i, n, 'screw', n, repeat('x', 400) FROM generate_series(100, 2099) i, generate_series(10, 29) n");
                cluster.execute(
                    "south",
                    "INSERT INTO orders (order_id) SELECT i FROM generate_series(100, 999) i ON CONFLICT DO NOTHING");
                splits.activate(split);
                return split;
              });
      while (!splitting.isDone()) {
        cluster.databases().transferQuantities(3);
        assertThat(cluster.getClient().sendQuery(sum).getColumn("n")).isEqualTo(expected);
      }
      Reshard split = (Reshard) splitting.get();
      cluster.assertMirrorsEqualDatabases();
      splits.stopParents(split);

      // This child has no peer, so it replays its parent's load and captures.
      splits.restartEmpty(split.learners().getLast());
      cluster.databases().transferQuantities(20);
      cluster.assertMirrorsEqualDatabases();
    }
  }

  private static long readHolderId(CommitLog log) {
    return log.getCaptureLog().readStates(Deadline.createUnlimited()).get("south").holderId();
  }

  @Test
  void versionsThatKeepTheFederationLeaveTheMirrorsFresh() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      cluster.assertMirrorsEqualDatabases();
      ClusterConfig config = ClusterConfig.load(cluster.federation().getClusterFile().path());
      try (Transport transport = new Transport(config.readCredentials(), 1);
          CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport)) {
        DefinitionLog definitions = new DefinitionLog(log);
        long holderId = readHolderId(log);
        for (int i = 0; i < 5; i++) {
          NodeDefinition active =
              config.readActiveDefinition(definitions, Deadline.createUnlimited());
          ClusterDefinition next =
              active
                  .definition()
                  .createSuccessor(active.definition().nodes(), Map.of(), List.of(), Instant.now());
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
        assertThat(readHolderId(log)).as("the lease of the same session").isEqualTo(holderId);
      }
      cluster.assertMirrorsEqualDatabases();
    }
  }
}
