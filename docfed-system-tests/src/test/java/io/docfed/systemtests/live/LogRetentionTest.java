package io.docfed.systemtests.live;

import static com.google.common.collect.Iterables.getOnlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.source.retention.LastBackup;
import io.docfed.source.retention.LogRetention;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private static final String HISTORY_PATH = "/v1/documents/orders/1001/history";
  private static final String CLOCK_SPEED_PROPERTY = "docfed.log.clockSpeed";

  @Test
  void logExpiresWhatReplicasAndTheBackupHoldAndAnEmptyReplicaCopiesItsPeer() throws Exception {
    try (LiveCluster cluster = startWithFastLogClock();
        ClusterConnection connection =
            new ClusterConnection(
                ClusterConfig.load(cluster.federation().getClusterFile().path()))) {
      ClusterConfig config = connection.getConfig();
      CommitLog log =
          CommitLogs.connectAsFollower(
              config.federation(), config.getTopology(), connection.getTransport());
      LogRetention retention =
          new LogRetention(
              config.federation(), config.getTopology(), log, connection.getTransport());
      Deadline deadline = Deadline.createUnlimited();
      Set<String> shardNames =
          Set.copyOf(Lists.transform(config.federation().getShards(), Shard::getName));
      new LastBackup(0, shardNames).writeTo(log, deadline);
      JsonNode note =
          Json.parse("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"call\"}]}}");
      ApiClient analyst = cluster.getClient().createAnalyst("ann", "total < 100");
      cluster.execute("south", "UPDATE orders SET total = 500 WHERE order_id = 1001");
      cluster.assertMirrorsEqualDatabases();
      cluster.getClient().sendAmendment("orders", 1001, note).requireSuccess();
      cluster.execute("south", "UPDATE orders SET total = 5 WHERE order_id = 1001");
      cluster.execute("stock", "UPDATE lines SET quantity = quantity + 1");
      cluster.assertMirrorsEqualDatabases();
      waitUntilObstacle(retention, "the last backup is at snapshot 0");
      retention.expireChanges(deadline);
      assertThat(retention.createPlan(deadline).expiredNumber()).isZero();

      long backupSnapshot = log.readSnapshot(deadline).number();
      new LastBackup(backupSnapshot, shardNames).writeTo(log, deadline);
      cluster.execute("south", "UPDATE orders SET total = 7 WHERE order_id = 1002");
      waitUntilObstacle(retention, "the last backup is at snapshot " + backupSnapshot);
      retention.expireChanges(deadline);
      assertThat(retention.createPlan(deadline).expiredNumber()).isEqualTo(backupSnapshot);
      JsonNode history = cluster.getClient().sendGet(HISTORY_PATH).requireSuccess();
      assertThat(history.path("amendments").findValuesAsText("user")).containsExactly("admin");
      assertThat(history.path("owner_changes_expired_through").asLong()).isPositive();
      assertThat(analyst.sendGet(HISTORY_PATH).requireSuccess().path("amendments"))
          .as("the amendments from a time when the row filter hid the order")
          .isEmpty();

      List<Topology.Node> replicas = config.getTopology().getReplicas("north", 0);
      cluster.federation().eraseNode(replicas.getFirst().name());
      cluster.federation().startStoppedSources();
      cluster.federation().stopNode(replicas.getLast().name());
      cluster.assertMirrorsEqualDatabases();

      cluster.federation().startStoppedSources();
      loseOnlyReplicasAfterExpiry(cluster, config, log, retention);
      assertThat(cluster.getClient().sendGet(HISTORY_PATH).requireSuccess().path("amendments"))
          .isEqualTo(history.path("amendments"));

      cluster.federation().stopSource("north");
      waitUntilObstacle(retention, "is not ready");
    }
  }

  /** Neither south nor stock has a backup. One gets an empty disk, and the other an old one. */
  private static void loseOnlyReplicasAfterExpiry(
      LiveCluster cluster, ClusterConfig config, CommitLog log, LogRetention retention)
      throws Exception {
    LocalFederation federation = cluster.federation();
    String emptiedName = getOnlyElement(config.getTopology().getReplicas("south", 0)).name();
    String revertedName = getOnlyElement(config.getTopology().getReplicas("stock", 0)).name();
    Path directory = federation.getClusterFile().path().resolveSibling(revertedName);
    Path oldDirectory = directory.resolveSibling("old-disk");
    federation.stopNode(revertedName);
    Commands.runChecked("cp", "-a", directory.toString(), oldDirectory.toString());
    federation.startStoppedSources();
    cluster.execute("south", "UPDATE orders SET total = total + 1");
    cluster.execute("stock", "UPDATE lines SET quantity = quantity + 1");
    cluster.assertMirrorsEqualDatabases();
    Deadline deadline = Deadline.createUnlimited();
    long snapshot = log.readSnapshot(deadline).number();
    new LastBackup(snapshot, Set.of("north")).writeTo(log, deadline);
    Polling.waitUntil(
        "the changes of the sources without a backup have expired",
        () -> {
          retention.expireChanges(deadline);
          return retention.createPlan(deadline).expiredNumber() == snapshot;
        });

    federation.eraseNode(emptiedName);
    federation.eraseNode(revertedName);
    Files.move(oldDirectory, directory);
    cluster.execute("south", "DELETE FROM orders WHERE order_id = 1002");
    federation.startStoppedSources();
    cluster.assertMirrorsEqualDatabases();
  }

  private static LiveCluster startWithFastLogClock() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    ObjectNode definition = databases.createFederation();
    OrderDatabases.NAMES.forEach(
        name -> definition.withObject("/sources/" + name).put("history_retention", "1s"));
    System.setProperty(CLOCK_SPEED_PROPERTY, "100");
    try {
      return LiveCluster.start(databases, definition);
    } finally {
      System.clearProperty(CLOCK_SPEED_PROPERTY);
    }
  }

  private static void waitUntilObstacle(LogRetention retention, String expectedText) {
    Polling.waitUntilNoFailure(
        expectedText,
        () -> {
          LogRetention.Plan plan = retention.createPlan(Deadline.createUnlimited());
          return plan.limit().obstacle().contains(expectedText) ? null : plan.toString();
        });
  }
}
