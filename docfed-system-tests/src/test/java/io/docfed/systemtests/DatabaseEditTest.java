package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits of the mapping and the mode of a source that has a database. */
class DatabaseEditTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR, placed_at: TIMESTAMP, total: "DECIMAL(9,2)"}
      collections:
        items: {number: INTEGER}
      materialized_views:
        headers: {fields: ["*"]}
      sources:
        office: {view: "SELECT id, * FROM orders"}
        warehouse: {view: "SELECT id, items FROM orders"}
      """;
  private static final String OFFICE_NODE = "office-s0-r0";
  private static final String SEARCH = "SELECT placed_at, total FROM orders WHERE total > 0";

  private final ObjectNode original = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
  @AutoClose private final PostgresServer postgres = PostgresServer.start();
  @AutoClose private LocalFederation federation;
  private ApiClient client;

  DatabaseEditTest() throws Exception {
    execute(
        """
        CREATE TABLE orders (id bigint PRIMARY KEY, state text NOT NULL, placed_at timestamp NOT NULL,
          total numeric NOT NULL, cost numeric);
        INSERT INTO orders VALUES (1, 'O', '2026-03-01 09:00', 50, 40), (2, 'O', '2026-03-01 09:00', 0, 0)""");
    ObjectNode options = Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres"));
    options
        .put("time_zone", "UTC")
        .withObject("/mapping/orders/fields/state/codes")
        .put("O", "OPEN");
    original.withObject("/sources/office/store").put("type", "postgresql").set("options", options);
  }

  @Test
  void refusesAMappingThatChangesValuesUntilARebaseline() throws Exception {
    startCluster(original, 1);
    client.waitUntilViewsAreBuilt();
    JsonNode expectedRows = client.sendQuery(SEARCH).requireSuccess().get("rows");
    ObjectNode paris = editOptions("{\"time_zone\": \"Europe/Paris\"}");

    for (ObjectNode edited :
        List.of(
            paris,
            editFields("{\"total\": {\"unit\": 0.01}}"),
            editFields("{\"state\": {\"codes\": {\"O\": \"OVERDUE\"}}}"))) {
      assertThatThrownBy(() -> federation.applyDefinition(edited))
          .hasMessageContaining("the mapping of the managed source office");
    }
    assertThat(client.sendQuery(createSourceQuery()).requireSuccess().get("rows"))
        .isEqualTo(expectedRows);

    new Rebaselines(federation, paris).accept(OFFICE_NODE, _ -> {});
    restartOffice(paris);
    assertThat(client.sendQuery(SEARCH).getColumn("placed_at").getFirst()).contains("08:00");
    client.waitUntilViewsAreBuilt();
    assertThat(client.sendQuery(SEARCH).getColumn("placed_at").getFirst()).contains("08:00");
  }

  @Test
  void acceptsAnAddedCodeAndARenamedColumnButNoOtherColumn() throws Exception {
    execute("ALTER TABLE orders ALTER cost SET DEFAULT 0, ALTER cost SET NOT NULL");
    startCluster(original, 1);
    assertThatThrownBy(() -> federation.applyDefinition(editFields("{\"total\": \"cost\"}")))
        .hasMessageContaining("rows of");

    execute("ALTER TABLE orders RENAME total TO amount");
    federation.applyDefinition(
        editFields("{\"total\": \"amount\", \"state\": {\"codes\": {\"C\": \"CLOSED\"}}}"));
    client
        .sendAmendment("orders", 1, Json.parse("{\"set\": {\"state\": \"CLOSED\"}}"))
        .requireSuccess();
    assertThat(client.sendQuery(createSourceQuery()).getColumn("total").getFirst())
        .matches("50|5E\\+1|50.00");
  }

  @Test
  void refusesAUrlThatNamesADatabaseWithoutTheRows() throws Exception {
    startCluster(original, 1);
    execute("CREATE DATABASE other");
    postgres
        .getServer()
        .execute(
            "other",
            "CREATE TABLE orders (id bigint PRIMARY KEY, state text NOT NULL, placed_at timestamp NOT NULL, total numeric NOT NULL)");
    ObjectNode edited =
        editOptions(Json.MAPPER.writeValueAsString(postgres.getServer().getStoreOptions("other")));

    assertThatThrownBy(() -> federation.applyDefinition(edited))
        .hasMessageContaining("is no copy of its present one");
  }

  @Test
  void refusesToDropTheFieldOfARequiredColumn() throws Exception {
    startCluster(original, 1);
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").remove("total");

    assertThatThrownBy(() -> federation.applyDefinition(edited))
        .hasMessageContaining("the required column orders.total");

    execute("ALTER TABLE orders ALTER total DROP NOT NULL");
    federation.applyDefinition(edited);
  }

  @Test
  void addsAFieldWhileAnotherPartitionIsStopped() throws Exception {
    original
        .withObject("/sources/office")
        .put("view", "SELECT id, * FROM orders WHERE state = 'OPEN'");
    original
        .withObject("/sources/archive")
        .put("view", "SELECT id, * FROM orders WHERE state = 'CLOSED'");
    startCluster(original, 1);
    federation.stopSource("archive");
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").put("cost", "INTEGER?");

    federation.applyDefinition(edited);

    ObjectNode query =
        ApiClient.createQuery("SELECT cost FROM orders WHERE state = 'OPEN' ORDER BY id")
            .put("use_views", false);
    assertThat(client.sendQuery(query).getColumn("cost")).containsExactly("40", "0");
  }

  @Test
  void withholdsTheHistoryBeforeAFilteredFieldWasAdded() throws Exception {
    startCluster(original, 1);
    client.sendAmendment("orders", 1, Json.parse("{\"set\": {\"total\": 7}}")).requireSuccess();
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").put("cost", "INTEGER?");
    federation.applyDefinition(edited);
    String path = "/v1/documents/orders/1/history";

    ApiClient matching = client.createAnalyst("ann", "cost = 40");
    assertThat(matching.sendGet(path).requireSuccess().get("amendments")).isEmpty();
    client.sendAmendment("orders", 1, Json.parse("{\"set\": {\"total\": 8}}")).requireSuccess();
    assertThat(matching.sendGet(path).requireSuccess().get("amendments")).hasSize(1);

    long version =
        client
            .sendAmendment("orders", 1, Json.parse("{\"set\": {\"cost\": null}}"))
            .requireSuccess()
            .get("version")
            .asLong();
    ApiClient analyst = client.createAnalyst("bob", "cost IS NULL");
    for (String query : List.of("", "?before=" + version)) {
      assertThat(analyst.sendGet(path + query).requireSuccess().get("amendments")).isEmpty();
    }
  }

  @Test
  void keepsVersionsWhenAPostgresHeaderBecomesManaged() throws Exception {
    checkKeepsVersions();
  }

  @Test
  void keepsVersionsWhenAMongoHeaderBecomesManaged(@TempDir Path directory) throws Exception {
    runOnMongo(directory, this::checkKeepsVersions);
  }

  @Test
  void renamesWidensAndDropsFieldsInPostgres() throws Exception {
    checkSchemaChanges();
  }

  @Test
  void renamesWidensAndDropsFieldsInMongo(@TempDir Path directory) throws Exception {
    runOnMongo(directory, this::checkSchemaChanges);
  }

  private void checkSchemaChanges() throws Exception {
    execute("ALTER TABLE orders ALTER placed_at SET DEFAULT now()");
    startCluster(original, 1);
    client.sendAmendment("orders", 1, Json.parse("{\"set\": {\"total\": 7}}")).requireSuccess();
    ObjectNode edited = original.deepCopy();
    edited
        .withObject("/fields")
        .put("amount", "DECIMAL(12,2)?")
        .remove(List.of("total", "placed_at"));
    edited.withObject("/sources/office").put("view", "SELECT id, state, amount FROM orders");
    edited.putObject("renamed").put("total", "amount");
    ObjectNode fields = edited.withObject("/sources/office/store/options/mapping/orders/fields");
    fields.remove(List.of("total", "placed_at"));
    fields.put("amount", "total");
    if (edited.at("/sources/office/store/options/types/orders") instanceof ObjectNode types) {
      types.remove("placed_at");
      JsonNode totalType = types.remove("total");
      if (totalType != null) {
        types.set("amount", totalType);
      }
    }

    federation.applyDefinition(edited);

    String search =
        "SELECT CAST(amount AS VARCHAR) AS amount FROM orders WHERE state = 'OPEN' ORDER BY id";
    client
        .sendAmendment("orders", 2, Json.parse("{\"set\": {\"amount\": 1234567890.25}}"))
        .requireSuccess();
    client.waitUntilViewsAreBuilt();
    assertThat(client.sendQuery(search).getColumn("amount"))
        .containsExactly("7.00", "1234567890.25");
    federation.eraseNode(OFFICE_NODE);
    federation.restartNodes(original, OFFICE_NODE);
    ObjectNode sourceQuery = ApiClient.createQuery(search).put("use_views", false);
    Polling.waitUntil("office answers", () -> client.sendQuery(sourceQuery).status() == 200);
    assertThat(client.sendQuery(sourceQuery).getColumn("amount"))
        .containsExactly("7.00", "1234567890.25");
    assertThat(client.sendGet("/v1/documents/orders/1/history").requireSuccess().toString())
        .contains("amount")
        .doesNotContain("total", "placed_at");
  }

  private interface Check {
    void run() throws Exception;
  }

  private void runOnMongo(Path directory, Check check) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      original
          .withObject("/sources/office")
          .put("view", "SELECT id, state, placed_at, total FROM orders");
      mongo.attachSource(original, "office");
      try (MongoClient owner =
          MongoClients.create(original.at("/sources/office/store/options/url").asText())) {
        for (int id = 1; id <= 2; id++) {
          owner
              .getDatabase("office")
              .getCollection("orders", BsonDocument.class)
              .insertOne(
                  BsonDocument.parse(
                      "{id: NumberLong(%d), state: 'OPEN', placed_at: '2026-03-01T09:00:00Z', total: NumberDecimal('5.00')}"
                          .formatted(id)));
        }
      }
      check.run();
    }
  }

  private void checkKeepsVersions() throws Exception {
    ObjectNode readOnly = original.deepCopy();
    readOnly.withObject("/sources/office").put("read_only", true);
    readOnly.putObject("materialized_views");
    startCluster(readOnly, 2);
    List<String> versions = new ArrayList<>();
    for (int number = 1; number <= 3; number++) {
      versions.add(insertItem(client, number, null).requireSuccess().get("version").asText());
    }

    federation.applyDefinition(original);
    assertThat(client.getDocument("orders", 1).requireSuccess().get("_version").asText())
        .isEqualTo(versions.getLast());
    assertThat(
            client
                .sendQuery("SELECT count(*) AS n FROM orders WHERE state = 'OPEN'")
                .getColumn("n"))
        .containsExactly("2");
    client.waitUntilViewsAreBuilt();

    assertThat(client.sendQuery("SELECT _version FROM orders WHERE id = 1").getColumn("_version"))
        .containsExactly(versions.getLast());
    insertItem(client, 4, "1").requireError(409, "VERSION_CONFLICT");
    insertItem(client, 4, versions.getLast()).requireSuccess();
    assertThatThrownBy(() -> federation.applyDefinition(readOnly))
        .hasMessageContaining("its mode cannot change");
  }

  @Test
  void removesAReadOnlySourceThatWasAddedLater() throws Exception {
    ObjectNode added = RegionDatabases.createDatabases(postgres.getServer());
    added.withObject("/sources/south").put("read_only", true);
    postgres.getServer().execute("south", "INSERT INTO orders VALUES (9, 'S', '')");
    ObjectNode removed = added.deepCopy();
    removed.withObjectProperty("sources").remove("south");
    federation = LocalFederation.startBeforeEdit(removed, added, 1);
    client = federation.getClient(0);
    federation.applyDefinition(added);
    assertThat(client.sendQuery("SELECT id FROM orders").getColumn("id")).hasSize(5);

    federation.stopSource("south");
    federation.applyDefinition(removed);

    assertThat(client.sendQuery("SELECT id FROM orders").getColumn("id"))
        .containsExactly("4", "3", "2", "1");
  }

  @Test
  void releasesTheDatabaseOfAnAbortedAdditionAndRecordsACompletedOne() throws Exception {
    LocalPostgres server = postgres.getServer();
    ObjectNode added = RegionDatabases.createDatabases(server);
    server.execute("south", "INSERT INTO orders VALUES (9, 'S', '')");
    ObjectNode removed = added.deepCopy();
    removed.withObjectProperty("sources").remove("south");
    // The database of west is absent, so the change waits for its vote while south adopts.
    ObjectNode aborted = added.deepCopy();
    ObjectNode west = added.withObject("/sources/south").deepCopy();
    west.put("view", west.get("view").asText().replace("'S'", "'W'"))
        .withObject("/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("west")));
    aborted.withObjectProperty("sources").set("west", west);
    federation = LocalFederation.startBeforeEdit(removed, aborted, 1);

    assertThatThrownBy(() -> federation.applyDefinition(aborted)).hasMessageContaining("west");

    server.execute("south", "UPDATE orders SET id = 10");
    federation.removeNode("west-s0-r0");
    federation.applyDefinition(added);
    assertThat(federation.getClient(0).sendQuery("SELECT id FROM orders").getColumn("id"))
        .contains("10");
    try (Connection north = server.connect("north")) {
      Sql query =
          Sql.of(
              "SELECT FROM docfed.journal WHERE key = 'known-sources' AND position('south' IN value) > 0");
      Polling.waitUntil("north knows south", () -> query.queryExists(north));
    }
  }

  private void startCluster(ObjectNode file, int mediatorCount) throws Exception {
    federation = LocalFederation.start(file, List.of(), mediatorCount);
    client = federation.getClient(0);
  }

  private void restartOffice(ObjectNode file) throws Exception {
    federation.restartNodes(file, OFFICE_NODE);
    Polling.waitUntil(
        "office answers", () -> client.sendQuery(createSourceQuery()).status() == 200);
  }

  private static ObjectNode createSourceQuery() {
    return ApiClient.createQuery(SEARCH).put("use_views", false);
  }

  private static ApiResponse insertItem(ApiClient client, int number, String expectedVersion) {
    ObjectNode change = Json.createObject();
    change.withObjectProperty("insert").putArray("items").addObject().put("number", number);
    if (expectedVersion != null) {
      change.put("expected_version", Long.parseLong(expectedVersion));
    }
    return client.sendAmendment("orders", 1, change);
  }

  private ObjectNode editFields(String fields) throws IOException {
    return editOptions("{\"mapping\": {\"orders\": {\"fields\": " + fields + "}}}");
  }

  /** Returns the original file with the options merged into the source's. */
  private ObjectNode editOptions(String options) throws IOException {
    ObjectNode edited = original.deepCopy();
    Json.MAPPER.readerForUpdating(edited.at("/sources/office/store/options")).readValue(options);
    return edited;
  }

  private void execute(String sql) throws Exception {
    postgres.getServer().execute("postgres", sql);
  }
}
