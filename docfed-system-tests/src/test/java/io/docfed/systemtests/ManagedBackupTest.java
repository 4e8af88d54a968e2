package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backups of a federation of one embedded source and one managed PostgreSQL database. */
class ManagedBackupTest {
  private static final String DATABASE = "shop";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      collections: {lines: {number: INTEGER}}
      sources:
        shop: {view: "SELECT id, total FROM orders", store: {type: postgresql}}
        warehouse: {view: "SELECT id, lines FROM orders"}
      """;

  private PostgresServer fixture;
  private LocalPostgres server;
  private ProcessCluster cluster;
  private ApiClient client;
  private Path backup;

  @BeforeEach
  void startCluster() throws Exception {
    fixture = PostgresServer.start();
    server = fixture.getServer();
    createEmptyDatabase();
    server.execute(DATABASE, "INSERT INTO orders VALUES (1, 10, NULL), (2, 20, NULL)");
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    federation
        .withObject("/sources/shop/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(DATABASE)));
    cluster = new ProcessCluster(federation);
    cluster.runUp().requireSuccess();
    client = cluster.createClient(0);
    backup = cluster.resolvePath("backup");
  }

  @AfterEach
  void stopCluster() throws Exception {
    try (PostgresServer _ = fixture) {
      if (cluster != null) {
        cluster.close();
      }
    }
  }

  @Test
  void refusesDatabaseWithRowsBeforeItRestoresTheLog() throws Exception {
    amendOrder(11);
    JsonNode expected = readOrders();
    runBackup().requireSuccess();
    deleteNodes();

    assertThat(runRestore().standardError()).contains("must be emptied");
    assertThat(cluster.getDataDirectory().resolve("nodes/commit-log-1/data")).doesNotExist();
    assertThat(cluster.getDataDirectory().resolve("nodes/warehouse/data")).doesNotExist();
    server.execute("postgres", "DROP DATABASE " + DATABASE + " WITH (FORCE)");
    assertThat(runRestore().standardError()).contains("does not exist");

    createEmptyDatabase();
    runRestore().requireSuccess();
    cluster.runUp().requireSuccess();
    assertThat(readOrders()).isEqualTo(expected);
  }

  @Test
  void nodeThatLostItsAdoptedRowsAnswersNothingUntilItIsRestored() throws Exception {
    JsonNode expected = readOrders();
    runBackup().requireSuccess();
    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/shop"));
    createEmptyDatabase();

    cluster.runCommand("cluster", "start", "shop").requireSuccess();
    Polling.waitUntil(
        "shop is ready or asks for a backup",
        () ->
            cluster.fetchStatus().get("shop").toString().matches(".*(\"ready\"|from a backup).*"));
    assertThat(cluster.fetchStatus().get("shop").toString())
        .contains("lacks the documents adopted");
    queryOrders().requireError(503, "SOURCE_UNREACHABLE");

    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    cluster.runCommand("restore", "--from", backup.toString(), "shop").requireSuccess();
    cluster.startNode("shop");
    client.waitUntilSourcesAreReachable();
    assertThat(readOrders()).isEqualTo(expected);
  }

  @Test
  void omitsUnmappedDataOnlyOnRequest() throws Exception {
    writeMemo();
    JsonNode expected = readOrders();
    assertThat(runBackup().standardError()).contains("orders.memo", "--mapped-fields-only");
    assertThat(backup).doesNotExist();
    runBackup("--mapped-fields-only").requireSuccess();
    deleteNodes();
    createEmptyDatabase();

    assertThat(runRestore().standardError()).contains("orders.memo", "--mapped-fields-only");
    Path manifest = backup.resolve("backup.properties");
    Files.writeString(manifest, Files.readString(manifest).replaceAll("unmapped.*", ""));
    assertThat(runRestore().standardError()).contains("does not record", "--mapped-fields-only");

    runRestore("--mapped-fields-only").requireSuccess();
    cluster.runUp().requireSuccess();
    assertThat(readOrders()).isEqualTo(expected);
  }

  @Test
  void excludedNodeContinuesFromAnOlderDatabaseAndRefusesANewerOne() throws Exception {
    writeMemo();
    amendOrder(11);
    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    copyDatabase(DATABASE, "older");
    cluster.startNode("shop");
    client.waitUntilSourcesAreReachable();
    amendOrder(12);
    JsonNode expected = readOrders();
    runBackup("--mapped-fields-only").requireSuccess();
    amendOrder(13);
    assertThat(readOrders()).isNotEqualTo(expected);
    deleteNodes();
    copyDatabase(DATABASE, "newer");

    copyDatabase("older", DATABASE);
    runRestore("--except", "shop").requireSuccess();
    cluster.runUp().requireSuccess();
    assertThat(readOrders()).isEqualTo(expected);
    amendOrder(14);
    assertThat(readOrders().findValuesAsText("total")).containsExactly("14", "20");
    assertThat(readOrders().findValuesAsText("number")).containsExactly("11", "12", "14");
    assertThat(readMemo()).isEqualTo("fragile");

    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    copyDatabase("newer", DATABASE);
    cluster.runCommand("cluster", "start", "shop").requireSuccess();
    Polling.waitUntil(
        "shop reports the lost commit",
        () -> cluster.fetchStatus().get("shop").toString().contains("this node has seen"));
    queryOrders().requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void rebaselineKeepsAnImportOfADroppedId() throws Exception {
    for (int id = 1; id <= 2; id++) {
      client.sendAmendment("orders", id, Json.parse("{\"drop\": true}")).requireSuccess();
    }
    Path file =
        Files.writeString(cluster.resolvePath("orders.jsonl"), "{\"id\": 2, \"total\": 21}");
    cluster.runCommand("import", file.toString()).requireSuccess();
    cluster.runCommand("cluster", "stop", "mediator-1", "shop").requireSuccess();
    server.execute(
        DATABASE, "DROP SCHEMA docfed CASCADE; INSERT INTO orders VALUES (1, 10), (3, 30)");
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/shop"));
    assertThat(cluster.runCommand("source", "rebaseline", "shop", "--discard").requireSuccess())
        .contains("lacks 1 ", "document 1: the header is not deleted");
    cluster.runUp().requireSuccess();
    assertThat(readOrders().findValuesAsText("total")).containsExactly("10", "21", "30");
  }

  @Test
  void backupFromBeforeAReplacedMappingDoesNotRestoreItsNode() throws Exception {
    runBackup().requireSuccess();
    replaceUnit();
    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/shop"));
    createEmptyDatabase();
    Commands.Result result = cluster.runCommand("restore", "--from", backup.toString(), "shop");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.standardError()).contains("cannot become ready", "source rebaseline shop");
    cluster.runCommand("cluster", "start", "shop").requireSuccess();

    Polling.waitUntil(
        "shop is ready or lacks values",
        () ->
            cluster.fetchStatus().get("shop").toString().matches(".*(\"ready\"|lacks the rows).*"));
    queryOrders().requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void restoresTheClusterWithTheMappingOfItsBackup() throws Exception {
    runBackup().requireSuccess();
    replaceUnit();
    deleteNodes();
    createEmptyDatabase();
    runRestore().requireSuccess();
    cluster
        .runCommand("cluster", "up", "--config", backup.resolve("federation.yaml").toString())
        .requireSuccess();

    assertThat(readOrders().findValuesAsText("total")).containsExactly("10", "20");
  }

  @Test
  void databaseMustHoldTheValuesOfAReplacedConstant() throws Exception {
    Path file = cluster.getDataDirectory().resolve("federation.yaml");
    JsonNode edited = new YAMLMapper().readTree(Files.readString(file));
    edited.withObject("/fields").put("memo", "VARCHAR?");
    edited.withObject("/sources/shop").put("view", "SELECT id, total, memo FROM orders");
    ObjectNode fields = edited.withObject("/sources/shop/store/options/mapping/orders/fields");
    fields.putObject("memo").put("constant", "none");
    Files.writeString(file, edited.toString());
    cluster.runCommand("cluster", "up").requireSuccess();
    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    copyDatabase(DATABASE, "unfilled");
    server.execute(DATABASE, "SET docfed.writer = on; UPDATE orders SET memo = 'none'");
    fields.put("memo", "memo");
    Files.writeString(file, edited.toString());
    cluster.runCommand("cluster", "up").requireSuccess();
    assertThat(readOrders().findValuesAsText("memo")).containsExactly("none", "none");

    cluster.runCommand("cluster", "stop", "shop").requireSuccess();
    copyDatabase("unfilled", DATABASE);
    cluster.runCommand("cluster", "start", "shop").requireSuccess();
    Polling.waitUntil(
        "shop is ready or lacks values",
        () ->
            cluster
                .fetchStatus()
                .get("shop")
                .toString()
                .matches(".*(\"ready\"|restore a later).*"));
    queryOrders().requireError(503, "SOURCE_UNREACHABLE");
  }

  private void replaceUnit() throws Exception {
    cluster.runCommand("cluster", "stop", "mediator-1", "shop").requireSuccess();
    Path file = cluster.getDataDirectory().resolve("federation.yaml");
    JsonNode edited = new YAMLMapper().readTree(Files.readString(file));
    edited.withObject("/sources/shop/store/options/mapping/orders/fields/total").put("unit", 10);
    Files.writeString(file, edited.toString());
    assertThat(cluster.runCommand("cluster", "up").standardError())
        .contains("source rebaseline shop");
    cluster.runCommand("source", "rebaseline", "shop").requireSuccess();
    cluster.runCommand("cluster", "up").requireSuccess();
    assertThat(readOrders().findValuesAsText("total")).containsExactly("100", "200");
  }

  private void createEmptyDatabase() throws Exception {
    copyDatabase("template1", DATABASE);
    server.execute(
        DATABASE, "CREATE TABLE orders (id bigint PRIMARY KEY, total integer, memo text)");
  }

  private void copyDatabase(String sourceName, String targetName) throws Exception {
    server.execute("postgres", "DROP DATABASE IF EXISTS " + targetName + " WITH (FORCE)");
    server.execute("postgres", "CREATE DATABASE " + targetName + " TEMPLATE " + sourceName);
  }

  /** Writes the unmapped column, as a trigger of the owner may during an amendment. */
  private void writeMemo() throws Exception {
    server.execute(
        DATABASE, "SET docfed.writer = on; UPDATE orders SET memo = 'fragile' WHERE id = 1");
  }

  private String readMemo() throws Exception {
    try (Connection connection = server.connect(DATABASE);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT memo FROM orders WHERE id = 1")) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }

  private void deleteNodes() throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
  }

  private Commands.Result runBackup(String... options) throws Exception {
    return runCommand(Stream.of("backup", "--output", backup.toString()), options);
  }

  private Commands.Result runRestore(String... options) throws Exception {
    return runCommand(Stream.of("restore", "--all", "--from", backup.toString()), options);
  }

  private Commands.Result runCommand(Stream<String> command, String... options) throws Exception {
    return cluster.runCommand(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  /** Changes order 1 at both sources. */
  private void amendOrder(int value) {
    String changes =
        "{\"set\": {\"total\": %d}, \"upsert\": {\"lines\": [{\"number\": %d}]}}"
            .formatted(value, value);
    client.sendAmendment("orders", 1, Json.parse(changes)).requireSuccess();
  }

  private ApiResponse queryOrders() {
    return client.sendQuery("SELECT * FROM orders ORDER BY id");
  }

  private JsonNode readOrders() {
    return queryOrders().requireSuccess().get("rows");
  }
}
