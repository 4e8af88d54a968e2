package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import io.docfed.testing.LocalS3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** An encrypted, continuous backup of live sources to S3-compatible storage, on real processes. */
class LiveBackupTest {
  private static final String LOCATION = "s3://" + LocalS3Server.BUCKET + "/orders";
  private static final String HISTORY_PATH = "/v1/documents/orders/1001/history";

  private ProcessCluster cluster;
  private ApiClient client;
  private String keyFile;

  @Test
  void clusterWithoutDisksReturnsToAnArchivedPointAndThenFollowsItsOwners() throws Exception {
    Assumptions.assumeTrue(LocalS3Server.isInstalled(), "minio is not on PATH");
    try (OrderDatabases databases = OrderDatabases.start();
        ProcessCluster started = new ProcessCluster(createFederation(databases));
        LocalS3Server server = new LocalS3Server(started.resolvePath("s3"))) {
      cluster = started;
      server.getClientEnvironment().forEach(cluster::setEnvironment);
      cluster.setEnvironment("JDK_JAVA_OPTIONS", "-Ddocfed.test.logLevel=WARN");
      keyFile = writeKey("key", 1);
      cluster.runUp().requireSuccess();
      client = cluster.createClient(0);
      waitForCurrentOrders();
      Process backup =
          cluster.startCommand(
              "backup",
              "--continuous",
              "--every",
              "1",
              "--output",
              LOCATION,
              "--encryption-key-file",
              keyFile);
      JsonNode history;
      long snapshot;
      try {
        waitUntilArchived();
        // A small capture, a bulk capture, a new condition, and an amendment of two kinds of
        // source.
        databases.execute("south", "UPDATE orders SET total = 11 WHERE order_id = 1001");
        databases.execute(
            "stock",
            "INSERT INTO lines SELECT i + 1000, n, 'screw' FROM generate_series(1, 20) i, generate_series(10, 2009) n");
        waitForCurrentOrders();
        client
            .sendAmendment(
                "orders",
                1001,
                Json.parse(
                    "{\"set\": {\"remark\": \"checked\"}, \"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"call\"}]}}"))
            .requireSuccess();
        server.close();
        databases.execute("north", "UPDATE legacy.\"Orders\" SET state = '?' WHERE ref = 3");
        Polling.waitUntil("the row is invalid", () -> queryOrders().status() == 502);
        databases.execute("north", "UPDATE legacy.\"Orders\" SET state = 'C' WHERE ref = 3");
        snapshot = waitForCurrentOrders().path("snapshot").asLong();
        history = client.sendGet(HISTORY_PATH).requireSuccess().path("amendments");
        server.restart();
        client
            .sendAmendment(
                "orders",
                1,
                Json.parse("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"late\"}]}}"))
            .requireSuccess();
        waitUntilArchived();
      } finally {
        backup.destroyForcibly().waitFor();
      }
      cluster.killNodes(cluster.fetchStatus().keySet());
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
      databases.execute("south", "UPDATE orders SET total = 12 WHERE order_id = 1002");

      assertThat(
              cluster
                  .runCommand(
                      "restore",
                      "--all",
                      "--from",
                      LOCATION,
                      "--encryption-key-file",
                      writeKey("other", 2))
                  .standardError())
          .contains("is not the key of s3://");
      try (Stream<Path> files = Files.walk(cluster.getDataDirectory().resolve("nodes"))) {
        assertThat(files.filter(Files::isRegularFile).map(file -> file.getFileName().toString()))
            .containsOnly("identity", "lock", "restoring");
      }
      assertThat(cluster.runCommand(createRestore("--until", "" + snapshot)).standardError())
          .contains("at snapshot " + snapshot + ";", "the databases of south keep their parts");
      cluster.runUp().requireSuccess();

      JsonNode orders = waitForCurrentOrders().path("rows");
      assertThat(Json.areEqual(orders, Json.parse(databases.readOrders().toString()))).isTrue();
      assertThat(client.sendGet(HISTORY_PATH).requireSuccess().path("amendments"))
          .isEqualTo(history)
          .hasSize(3);
      assertThat(client.sendQuery("SELECT text FROM notes").getColumn("text"))
          .containsExactly("call");
      assertThat(Files.readString(cluster.getDataDirectory().resolve("logs/south.log")))
          .contains("restored from an incremental backup");
    }
  }

  private static ObjectNode createFederation(OrderDatabases databases) throws Exception {
    ObjectNode federation = databases.createFederation();
    federation.withObject("/sources/north").remove("replicas");
    federation.withObject("/sources/stock").remove("shards");
    federation.withObject("/sources/south").put("amendments", true);
    return federation;
  }

  private String writeKey(String name, int firstByte) throws Exception {
    byte[] key = new byte[32];
    key[0] = (byte) firstByte;
    return Files.write(cluster.resolvePath(name), Base64.getEncoder().encode(key)).toString();
  }

  private String[] createRestore(String... options) {
    return Stream.concat(
            Stream.of("restore", "--from", LOCATION, "--encryption-key-file", keyFile),
            Stream.of(options))
        .toArray(String[]::new);
  }

  private void waitUntilArchived() {
    Instant time = Instant.now();
    Polling.waitUntil(
        "the backup covers " + time,
        () -> {
          String text =
              cluster
                  .runCommand(createRestore("--print", "commits/covered-until"))
                  .standardOutput();
          return !text.isEmpty() && Instant.parse(text.split(" ", -1)[0]).isAfter(time);
        });
  }

  private ApiResponse queryOrders() {
    return client.sendQuery(LiveCluster.createCurrentQuery(LiveCluster.ALL_ORDERS));
  }

  private JsonNode waitForCurrentOrders() {
    Polling.waitUntil(
        "the sources answer", () -> !List.of(502, 503).contains(queryOrders().status()));
    return queryOrders().requireSuccess();
  }
}
