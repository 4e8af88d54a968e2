package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of a managed MongoDB source from before and after a wider view has adopted rows. */
class WidenedViewRestoreTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR}
      collections: {lines: {n: INTEGER}}
      sources:
        shop: {view: "SELECT id, region, lines FROM orders WHERE region = 'S'"}
      """;

  @Test
  void onlyTheLaterBackupRestoresTheShard(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    ObjectNode config = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      try (MongoClient owner =
              MongoClients.create(config.at("/sources/shop/store/options/url").asText());
          ProcessCluster cluster = new ProcessCluster(config)) {
        insertRows(owner, "orders", "{id: 1, region: 'S'}", "{id: 2, region: 'E'}");
        insertRows(owner, "lines", "{id: 1, n: 10}", "{id: 2, n: 20}");
        cluster.runUp("--no-warm-up").requireSuccess();
        createBackup(cluster, "earlier");
        config.withObject("/sources/shop").put("view", "SELECT id, region, lines FROM orders");
        ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), config);
        cluster.runUp("--no-warm-up").requireSuccess();
        ApiClient client = cluster.createClient(0);
        Polling.waitUntil("the edit takes effect", () -> trySetRegion(client, 1));
        createBackup(cluster, "later");
        assertThat(trySetRegion(client, 2)).isTrue();

        assertThat(restoreShard(cluster, owner, "earlier")).contains("lacks the values");
        client.sendQuery("SELECT id FROM orders").requireError(503, "SOURCE_UNREACHABLE");

        assertThat(restoreShard(cluster, owner, "later")).contains("\"ready\"");
        assertHasAllRows(client);

        dropDatabase(cluster, owner);
        insertRows(owner, "orders", "{id: 1, region: 'S'}", "{id: 2, region: 'E'}");
        insertRows(owner, "lines", "{id: 1, n: 10}", "{id: 2, n: 20}");
        // These rows may be the owner's, so the amendments are not replayed into them.
        cluster.runCommand("cluster", "start", "shop").requireSuccess();
        Polling.waitUntil(
            "shop refuses the rows",
            () ->
                cluster
                    .fetchStatus()
                    .get("shop")
                    .toString()
                    .contains("no record of their adoption"));
        client.sendQuery("SELECT id FROM orders").requireError(503, "SOURCE_UNREACHABLE");
        assertThat(
                owner
                    .getDatabase("shop")
                    .getCollection("orders")
                    .find()
                    .map(row -> row.getString("region")))
            .containsExactlyInAnyOrder("S", "E");
      }
    }
  }

  private static void assertHasAllRows(ApiClient client) {
    client.waitUntilSourcesAreReachable();
    assertThat(client.sendQuery("SELECT region FROM orders").getColumn("region"))
        .containsExactly("W", "W");
    assertThat(client.sendQuery("SELECT n FROM lines").getColumn("n"))
        .containsExactlyInAnyOrder("10", "20");
  }

  private static void insertRows(MongoClient owner, String collection, String... rows) {
    owner
        .getDatabase("shop")
        .getCollection(collection)
        .insertMany(Stream.of(rows).map(Document::parse).toList());
  }

  private static boolean trySetRegion(ApiClient client, int id) {
    return client.sendAmendment("orders", id, Json.parse("{\"set\": {\"region\": \"W\"}}")).status()
        == 200;
  }

  private static void createBackup(ProcessCluster cluster, String name) throws Exception {
    cluster
        .runCommand(
            "backup", "--output", cluster.resolvePath(name).toString(), "--mapped-fields-only")
        .requireSuccess();
  }

  private static void dropDatabase(ProcessCluster cluster, MongoClient owner) throws Exception {
    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    owner.getDatabase("shop").drop();
  }

  /** Returns the node's status once it has accepted or refused the backup. */
  private static String restoreShard(ProcessCluster cluster, MongoClient owner, String name)
      throws Exception {
    dropDatabase(cluster, owner);
    cluster
        .runCommand(
            "restore",
            "--from",
            cluster.resolvePath(name).toString(),
            "--mapped-fields-only",
            "shop")
        .requireSuccess();
    cluster.runCommand("cluster", "start", "shop").requireSuccess();
    Polling.waitUntil(
        "shop is ready or lacks rows",
        () ->
            cluster
                .fetchStatus()
                .get("shop")
                .toString()
                .matches(".*(\"ready\"|lacks the values).*"));
    return cluster.fetchStatus().get("shop").toString();
  }
}
