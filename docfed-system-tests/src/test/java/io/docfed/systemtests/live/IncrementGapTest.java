package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What increments alone restore, while every further full backup fails. On real processes. */
class IncrementGapTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER, note: "VARCHAR?"}
      collections: {payments: {n: INTEGER}}
      sources:
        shop: {view: "SELECT id, total, note FROM orders", replicas: 2}
        treasury: {view: "SELECT id, payments FROM orders"}
      """;
  private static final String PAYMENTS_TABLE =
      "CREATE TABLE payments (id bigint, n integer, PRIMARY KEY (id, n))";

  @AutoClose private final OrderDatabases postgres = OrderDatabases.start();
  private final LocalPostgres server = postgres.getServer();
  private final ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
  private final ProcessCluster cluster;
  private final Path series;
  private ApiClient client;
  private Process backup;

  IncrementGapTest() throws Exception {
    attachDatabase("treasury", PAYMENTS_TABLE);
    cluster = new ProcessCluster(federation);
    series = cluster.resolvePath("series");
  }

  @BeforeEach
  void startBackup() throws Exception {
    cluster.runUp("--no-warm-up").requireSuccess();
    client = cluster.createClient(0);
    amendOrder(1, "{create: {total: 1, payments: [{n: 1}]}}");
    backup =
        cluster.startCommand(
            "backup", "--continuous", "--every", "1", "--output", series.toString());
    waitUntilArchived();
    // A full backup refuses a database with unmapped data.
    server.execute("treasury", "ALTER TABLE payments ADD blocker integer DEFAULT 1");
  }

  @AfterEach
  void stopCluster() throws Exception {
    try (ProcessCluster _ = cluster) {
      if (backup != null) {
        backup.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void restoreHasTheImportsEditsAccountsAndSearchesAfterTheFullBackup() throws Exception {
    client.sendPost("/v1/imports", "{\"id\": 2, \"total\": 2, \"payments\": []}").requireSuccess();
    client.createAnalyst("ann", "id < 3");
    String search = "{\"name\": \"large\", \"sql\": \"SELECT id FROM orders WHERE id > 2\"}";
    assertThat(client.sendPost("/v1/saved-searches", search).status()).isEqualTo(201);
    federation.withObject("/fields").put("amount", "INTEGER").remove(List.of("total", "note"));
    federation.putObject("renamed").put("total", "amount");
    federation.withObject("/sources/shop").put("view", "SELECT id, amount FROM orders");
    applyFederation();
    federation.remove("renamed");
    federation.withObject("/collections/notes").put("n", "INTEGER");
    federation.withObject("/collections/parcels").put("n", "INTEGER");
    federation.withObject("/sources/office").put("view", "SELECT id, notes FROM orders");
    federation
        .withObject("/sources/depot")
        .put("view", "SELECT id, parcels FROM orders")
        .put("mode", "live");
    attachDatabase(
        "depot",
        "CREATE TABLE parcels (id bigint, n integer, PRIMARY KEY (id, n)); INSERT INTO parcels VALUES (1, 7)");
    applyFederation();
    amendOrder(3, "{create: {amount: 3, payments: [{n: 3}], notes: [{n: 4}]}}");
    String query = "SELECT id, amount, payments, notes, parcels FROM orders ORDER BY id";
    JsonNode expected = readCurrentRows(query);
    waitUntilArchived();
    assertThat(scrapeMetrics()).containsPattern("docfed_backup_gap 0");

    loseAllDisks();
    createDatabase("treasury", PAYMENTS_TABLE);
    cluster.runCommand("restore", "--from", series.toString(), "--all").requireSuccess();
    cluster.runCommand("cluster", "start").requireSuccess();

    assertThat(readCurrentRows(query)).isEqualTo(expected).hasSize(3);
    assertThat(cluster.runCommand("user", "list").requireSuccess())
        .contains("ann", "id < 3", "\"confirmed\":false");
    assertThat(client.sendGet("/v1/saved-searches").requireSuccess().toString()).contains("large");
    Polling.waitUntil(
        "the search's alert is found again",
        () -> !client.sendGet("/v1/alerts").requireSuccess().path("alerts").isEmpty());
  }

  @Test
  void rebaselineIsAReportedGapAndLosesNoLaterCommit() throws Exception {
    cluster.runCommand("source", "rebaseline", "treasury").requireSuccess();
    client.waitUntilSourcesAreReachable();
    long lastNumber = amendOrder(2, "{create: {total: 2, payments: [{n: 2}]}}");
    String query = "SELECT id, total, payments FROM orders ORDER BY id";
    JsonNode expected = readCurrentRows(query);
    waitUntilArchived();
    Polling.waitUntil(
        "the status has the gap",
        () ->
            cluster
                .runCommand("cluster", "status")
                .requireSuccess()
                .contains("only the database of treasury holds"));
    assertThat(scrapeMetrics()).containsPattern("docfed_backup_gap 1");

    loseAllDisks();
    assertThat(cluster.runFailingCommand("restore", "--from", series.toString(), "--all"))
        .contains("cannot restore treasury to snapshot " + lastNumber, "--except treasury");
    cluster
        .runCommand("restore", "--from", series.toString(), "--all", "--except", "treasury")
        .requireSuccess();
    cluster.runCommand("cluster", "start").requireSuccess();

    assertThat(readCurrentRows(query)).isEqualTo(expected).hasSize(2);
  }

  @Test
  void recoverKeepsTheIncrementsAndReportsTheCommitsAfterThem() throws Exception {
    long archivedNumber = amendOrder(1, "{amendment_id: archived, set: {total: 5}}");
    waitUntilArchived();
    backup.destroyForcibly().waitFor();
    amendOrder(1, "{set: {total: 6}}");
    amendOrder(1, "{insert: {payments: [{n: 2}]}}");
    readCurrentRows("SELECT payments FROM orders");

    loseAllDisks();
    String report =
        cluster
            .runCommand("recover", "--from", series.toString(), "--accept-doubts")
            .requireSuccess();
    assertThat(report)
        .contains(
            "returns to the backup's commit " + archivedNumber,
            "that changed only shop is lost",
            "No database has an amendment for");

    assertThat(readCurrentRows("SELECT total FROM orders").toString()).isEqualTo("[{\"total\":5}]");
    assertThat(client.sendGet("/v1/amendments/archived").body().path("version").asLong())
        .isEqualTo(archivedNumber);
  }

  private void attachDatabase(String name, String tables) throws Exception {
    createDatabase(name, tables);
    federation
        .withObject("/sources/" + name + "/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(name)));
  }

  private void createDatabase(String name, String tables) throws Exception {
    server.execute("postgres", "DROP DATABASE IF EXISTS " + name + " WITH (FORCE)");
    server.execute("postgres", "CREATE DATABASE " + name);
    server.execute(name, tables);
  }

  private void applyFederation() throws Exception {
    Path file = ClusterFile.writeYaml(cluster.resolvePath("edited.yaml"), federation);
    cluster.runCommand("cluster", "apply", "--yes", "--config", file.toString()).requireSuccess();
  }

  @CanIgnoreReturnValue
  private long amendOrder(long id, String changes) throws Exception {
    return client
        .sendAmendment("orders", id, new YAMLMapper().readTree(changes))
        .requireSuccess()
        .get("version")
        .asLong();
  }

  @CanIgnoreReturnValue
  private JsonNode readCurrentRows(String sql) throws Exception {
    cluster.runCommand("cluster", "status", "--wait").requireSuccess();
    client.waitUntilSourcesAreReachable();
    ObjectNode query = ApiClient.createQuery(sql).put("freshness", "current");
    Polling.waitUntilNoFailure(
        "the sources answer",
        () -> {
          ApiResponse response = client.sendQuery(query);
          return response.status() == 200 ? null : response.body().toString();
        });
    return client.sendQuery(query).requireSuccess().get("rows");
  }

  private String scrapeMetrics() throws Exception {
    return HttpClient.newHttpClient()
        .send(client.createRequest("/v1/metrics").build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private void waitUntilArchived() {
    Instant time = Instant.now();
    Polling.waitUntil(
        "the backup covers " + time,
        () -> {
          String text =
              cluster
                  .runCommand(
                      "restore", "--from", series.toString(), "--print", "commits/covered-until")
                  .standardOutput();
          return !text.isEmpty() && Instant.parse(text.split(" ", -1)[0]).isAfter(time);
        });
  }

  private void loseAllDisks() throws Exception {
    backup.destroyForcibly().waitFor();
    assertThat(MoreFiles.listFiles(series)).as("the series' backups").hasSize(1);
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
  }
}
