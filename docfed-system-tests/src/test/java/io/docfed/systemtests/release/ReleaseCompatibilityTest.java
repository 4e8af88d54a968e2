package io.docfed.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens a cluster directory and a backup of an earlier release, and expects the answers that the
 * release gave. Each release has a subclass, so that they run in parallel.
 */
abstract class ReleaseCompatibilityTest {
  private static final String ALL_ORDERS = "SELECT * FROM orders ORDER BY order_id";
  private static final int LARGE_ORDER_ID = 5000;

  private final String release;
  private ReleaseFixture fixture;
  private ProcessCluster cluster;
  private ApiClient client;

  ReleaseCompatibilityTest(String release) {
    this.release = release;
  }

  @BeforeEach
  void extractFixture() throws Exception {
    fixture = new ReleaseFixture(release);
    cluster = fixture.getCluster();
    client = cluster.createClient(0);
  }

  @AfterEach
  void closeFixture() throws IOException {
    if (fixture != null) {
      fixture.close();
    }
  }

  @Test
  void opensClusterDirectoryOfTheRelease() throws Exception {
    JsonNode expected = fixture.readAnswers("cluster-answers.json");
    fixture.loadDatabaseDumps();

    startCluster();

    assertAnswers(expected);
    // The release must refuse a log that may now hold commands that it does not know.
    Path marker = cluster.getDataDirectory().resolve("nodes/commit-log-1/data/FORMAT");
    Polling.waitUntil(
        "the log has format 4", () -> Files.readString(marker).startsWith("commit-log format 4,"));
    assertAnalystAnswer(expected, Files.readString(cluster.resolvePath("alice.token")));
    // The older snapshot is computed from the before-images that the release stored.
    JsonNode older = getAllOrders(fixture.readAnswers("backup-answers.json"));
    assertRows(
        client,
        createQuery(ALL_ORDERS).put("snapshot", older.get("snapshot").asLong()),
        older.get("rows"));
    assertAmendmentsSurviveRestart(expected);
  }

  @Test
  void restoresBackupOfTheRelease() throws Exception {
    JsonNode expected = fixture.readAnswers("backup-answers.json");
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
    fixture.createEmptyDatabases();
    fixture.moveNodesToReservedPorts();

    cluster
        .runCommand("restore", "--from", cluster.resolvePath("backup").toString(), "--all")
        .requireSuccess();
    startCluster();

    assertAnswers(expected);
    cluster.runCommand("user", "confirm", "alice").requireSuccess();
    assertAnalystAnswer(expected, cluster.runCommand("token", "issue", "alice").requireSuccess());
    assertAmendmentsSurviveRestart(expected);
  }

  /** The sources apply the commits that the release logged after its backup. */
  @Test
  void restoresSourcesBesideCommitLogOfTheRelease() throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("restore", "--from", cluster.resolvePath("backup").toString()));
    for (Path directory : MoreFiles.listFiles(cluster.getDataDirectory().resolve("nodes"))) {
      String nodeName = directory.getFileName().toString();
      if (!nodeName.matches("(commit-log|mediator)-\\d")) {
        MoreFiles.deleteRecursively(directory);
        arguments.add(nodeName);
      }
    }
    fixture.createEmptyDatabases();

    cluster.runCommand(arguments.toArray(String[]::new)).requireSuccess();
    startCluster();

    assertAnswers(fixture.readAnswers("cluster-answers.json"));
  }

  private void startCluster() throws Exception {
    cluster.runUp("--no-warm-up").requireSuccess();
    client.waitUntilViewsAreBuilt();
  }

  private void assertAnswers(JsonNode expected) {
    for (Map.Entry<String, JsonNode> query : expected.get("queries").properties()) {
      JsonNode rows = Json.parse(query.getValue().asText()).get("rows");
      assertRows(client, createQuery(query.getKey()), rows);
      assertRows(client, createQuery(query.getKey()).put("use_views", false), rows);
    }
    for (Map.Entry<String, JsonNode> history : expected.get("histories").properties()) {
      assertThat(client.sendGet(history.getKey()).requireSuccess().get("amendments"))
          .as(history.getKey())
          .isEqualTo(Json.parse(history.getValue().asText()).get("amendments"));
    }
    // The stored request hashes must match, or a retry across the upgrade would be refused.
    for (JsonNode amendment : expected.get("amendments")) {
      JsonNode request = amendment.get("request");
      JsonNode outcome = client.sendPost("/v1/amendments", request.toString()).requireSuccess();
      assertThat(outcome.get("version"))
          .as(request.get("amendment_id").asText())
          .isEqualTo(amendment.get("version"));
    }
  }

  private void assertAnalystAnswer(JsonNode expected, String token) {
    assertRows(
        new ApiClient(client.address(), token.strip()),
        createQuery(ALL_ORDERS),
        Json.parse(expected.get("analyst_answer").asText()).get("rows"));
  }

  /** Amends documents that were imported, flushed, last amended and created by the release. */
  private void assertAmendmentsSurviveRestart(JsonNode expected) throws Exception {
    JsonNode orders = getAllOrders(expected).get("rows");
    for (int id : List.of(1, 102, 17, LARGE_ORDER_ID)) {
      ObjectNode order =
          (ObjectNode)
              orders
                  .valueStream()
                  .filter(row -> row.get("order_id").asInt() == id)
                  .findFirst()
                  .orElseThrow();
      String region = order.get("region").asText().equals("N") ? "S" : "N";
      ObjectNode item = ((ObjectNode) order.at("/items/0")).put("description", "upgraded");
      ObjectNode changes = Json.createObject().set("expected_version", order.get("_version"));
      changes.putObject("set").put("region", region);
      changes.putObject("upsert").putArray("items").add(item);

      JsonNode version =
          client.sendAmendment("orders", id, changes).requireSuccess().get("version");

      assertThat(version.asLong()).isGreaterThan(getAllOrders(expected).get("snapshot").asLong());
      order.put("region", region).set("_version", version);
    }
    assertRows(client, createQuery(ALL_ORDERS), orders);
    cluster.runCommand("cluster", "down").requireSuccess();
    startCluster();
    assertRows(client, createQuery(ALL_ORDERS), orders);
  }

  private static JsonNode getAllOrders(JsonNode answers) {
    return Json.parse(answers.get("queries").get(ALL_ORDERS).asText());
  }

  private static ObjectNode createQuery(String sql) {
    return ApiClient.createQuery(sql).put("page_size", 10_000);
  }

  private static void assertRows(ApiClient client, JsonNode query, JsonNode expectedRows) {
    JsonNode rows = client.sendQuery(query).requireSuccess().get("rows");
    assertThat(rows.size()).as("the row count of %s", query).isPositive();
    assertThat(rows.size()).as("the row count of %s", query).isEqualTo(expectedRows.size());
    for (int index = 0; index < rows.size(); index++) {
      assertThat(rows.get(index))
          .as("row %d of %s", index, query)
          .isEqualTo(expectedRows.get(index));
    }
  }
}
