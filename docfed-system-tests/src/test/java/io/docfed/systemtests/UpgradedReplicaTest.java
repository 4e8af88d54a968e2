package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas from an earlier release, whose copy omitted the item of the absent order 99. */
class UpgradedReplicaTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String ORIGINAL_NODE = "shop-s0-r0";
  private static final String COPY_NODE = "shop-s0-r1";
  private static final String WAITING_REASON = "waits to compare its item count";
  private static final String LACKING_REASON = "items without a header were those of id [99]";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private LocalFederation federation;

  UpgradedReplicaTest() throws Exception {}

  /** Leaves both nodes stopped. The database "backup" equals "copy", and "dump" "original". */
  @BeforeEach
  void createEarlierReleaseState() throws Exception {
    for (String database : List.of("original", "copy", "empty")) {
      server.execute("postgres", "CREATE DATABASE " + database);
      server.execute(
          database,
          """
          CREATE TABLE orders (id bigint PRIMARY KEY, total bigint);
          CREATE TABLE items (id bigint, number int, PRIMARY KEY (id, number))""");
    }
    server.execute(
        "original", "INSERT INTO orders VALUES (1, 1); INSERT INTO items VALUES (1, 1), (99, 7)");
    federation = LocalFederation.startWithoutSources(createConfig("original"));
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    federation.restartNodes(createConfig("copy"), COPY_NODE);
    federation.stopSource("shop");
    server.execute("copy", "SET docfed.writer = on; DELETE FROM items WHERE id = 99");
    for (String database : List.of("original", "copy")) {
      server.execute(database, "SET docfed.writer = on; DELETE FROM docfed.checksums");
    }
    server.execute("postgres", "CREATE DATABASE backup TEMPLATE copy");
    server.execute("postgres", "CREATE DATABASE dump TEMPLATE original");
    setUpgradeMarker(null);
  }

  private void setUpgradeMarker(byte @Nullable [] marker) throws Exception {
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(config);
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      log.putMetadata("upgraded-adoption/shop", marker, Deadline.createUnlimited());
    }
  }

  @AfterEach
  void stopFederation() throws Exception {
    if (federation != null) {
      federation.close();
    }
  }

  @Test
  void refusesTheIncompleteCopyUntilItIsCopiedAgain() throws Exception {
    federation.startNode(COPY_NODE, createConfig("copy"));
    waitForRefusal(COPY_NODE, WAITING_REASON);
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    waitForRefusal(COPY_NODE, LACKING_REASON);
    createOrder();
    assertThat(queryItemNumbers()).containsExactly("1", "7");

    // The item now has a header.
    replaceDatabase(COPY_NODE, "backup");
    waitForRefusal(COPY_NODE, LACKING_REASON);

    replaceDatabase(COPY_NODE, "empty");
    waitForReadiness(COPY_NODE, ClusterConnection.Readiness::isReady);
    federation.stopSource("shop");
    federation.restartNodes(createConfig("empty"), COPY_NODE);
    assertThat(queryItemNumbers()).containsExactly("1", "7");
  }

  /** Format 2 marked a shard with one replica as upgraded, and compared no later replica. */
  @Test
  void refusesTheIncompleteCopyOfAShardThatWasUpgradedWithOneReplica() throws Exception {
    setUpgradeMarker(new byte[1]);
    federation.startNode(COPY_NODE, createConfig("copy"));
    waitForRefusal(COPY_NODE, WAITING_REASON);
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    waitForRefusal(COPY_NODE, LACKING_REASON);
    createOrder();
    assertThat(queryItemNumbers()).containsExactly("1", "7");
  }

  @Test
  void comparesEqualReplicasOnlyOnce() throws Exception {
    replaceDatabase(COPY_NODE, "dump");
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    waitForReadiness(COPY_NODE, ClusterConnection.Readiness::isReady);
    federation.stopSource("shop");
    federation.restartNodes(createConfig("dump"), COPY_NODE);
    createOrder();
    assertThat(queryItemNumbers()).containsExactly("1", "7");
  }

  @Test
  void acceptsAnEarlierBackupIfNoReplicaHasMoreItems() throws Exception {
    replaceDatabase(COPY_NODE, "backup");
    replaceDatabase(ORIGINAL_NODE, "empty");
    waitForReadiness(ORIGINAL_NODE, ClusterConnection.Readiness::isReady);
    createOrder();
    assertThat(queryItemNumbers()).containsExactly("1");

    replaceDatabase(ORIGINAL_NODE, "dump");
    waitForRefusal(ORIGINAL_NODE, "other items than shard shop had");
  }

  @Test
  void rebaselineEndsTheWaitAndRefusesTheOtherReplica() throws Exception {
    new Rebaselines(federation, createConfig("original")).acceptAndRestart(ORIGINAL_NODE);
    createOrder();
    assertThat(queryItemNumbers()).containsExactly("1", "7");
    federation.startNode(COPY_NODE, createConfig("copy"));
    waitForRefusal(COPY_NODE, "lacks the rows");
  }

  @Test
  void doesNotWaitForAReplicaThatNeedsACopyOfAnImport() throws Exception {
    server.execute("postgres", "CREATE DATABASE earlier TEMPLATE dump");
    replaceDatabase(COPY_NODE, "dump");
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    waitForReadiness(COPY_NODE, ClusterConnection.Readiness::isReady);
    // This waits until the mediator reaches both replicas.
    createOrder();
    CommitPause.omitNextImportManifests();
    federation
        .getClusterFile()
        .importDocuments(List.of(YAML.readTree("{id: 2, total: 2, items: [{number: 2}]}")));
    assertThat(queryItemNumbers()).containsExactly("1", "2", "7");
    federation.stopSource("shop");
    setUpgradeMarker(new byte[1]);

    replaceDatabase(COPY_NODE, "earlier");
    waitForRefusal(COPY_NODE, "lacks the documents imported");
    federation.restartNodes(createConfig("original"), ORIGINAL_NODE);
    assertThat(queryItemNumbers()).containsExactly("1", "2", "7");
  }

  private ObjectNode createConfig(String database) throws Exception {
    ObjectNode config =
        (ObjectNode)
            YAML.readTree(
                """
                document: orders
                identity: {id: BIGINT}
                fields: {total: BIGINT}
                collections: {items: {number: INTEGER}}
                materialized_views: {}
                sources:
                  shop: {view: "SELECT *, items FROM orders", replicas: 2, store: {type: postgresql}}
                """);
    config
        .withObject("/sources/shop/store")
        .set("options", YAML.valueToTree(server.getStoreOptions(database)));
    return config;
  }

  private void replaceDatabase(String nodeName, String database) throws Exception {
    federation.eraseNode(nodeName);
    federation.startNode(nodeName, createConfig(database));
  }

  private void createOrder() throws Exception {
    ObjectNode body = (ObjectNode) YAML.readTree("{amendment_id: create-99, create: {total: 3}}");
    Polling.waitUntil(
        "order 99 is created",
        () -> federation.getClient(0).sendAmendment("orders", 99, body).status() == 200);
  }

  /** Retries until the mediator has reconnected to a ready replica. */
  private List<String> queryItemNumbers() {
    AtomicReference<List<String>> numbers = new AtomicReference<>();
    Polling.waitUntilNoFailure(
        "a replica answers",
        () -> {
          var response =
              federation.getClient(0).sendQuery("SELECT number FROM items ORDER BY number");
          if (response.status() != 200) {
            return response.toString();
          }
          numbers.set(response.getColumn("number"));
          return null;
        });
    return numbers.get();
  }

  private void waitForRefusal(String nodeName, String expectedReason) throws Exception {
    waitForReadiness(
        nodeName,
        readiness -> {
          assertThat(readiness.isReady()).as("%s is ready", nodeName).isFalse();
          return readiness.reason().contains(expectedReason);
        });
  }

  private void waitForReadiness(String nodeName, Predicate<ClusterConnection.Readiness> condition)
      throws Exception {
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(config)) {
      Polling.waitUntilNoFailure(
          nodeName + " has the expected state",
          () -> {
            var readiness = connection.fetchReadiness(config.getNode(nodeName));
            return condition.test(readiness) ? null : readiness.toString();
          });
    }
  }
}
