package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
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
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An amendment destroys no data of a managed database that its preview does not show. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnmappedDataTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, state: VARCHAR}
      collections:
        lines: {n: INTEGER}
        fees: {k: INTEGER, amount: INTEGER}
      sources:
        north: {view: "SELECT id, region, state, lines FROM orders WHERE region = 'N'"}
        south: {view: "SELECT id, region, state, lines FROM orders WHERE region = 'S'"}
        low: {view: "SELECT id, fees FROM orders WHERE fees.amount < 100"}
        high: {view: "SELECT id, fees FROM orders WHERE fees.amount >= 100"}
      """;

  private static final String ORDER_TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL, state text NOT NULL, extra json,
        priority numeric(3, 1) DEFAULT 0, parent_id bigint REFERENCES orders ON DELETE SET NULL,
        label text GENERATED ALWAYS AS (upper(state)) STORED);
      CREATE TABLE lines (id bigint, n integer, remark text, PRIMARY KEY (id, n));
      CREATE TABLE attachments (file_id integer PRIMARY KEY, id bigint REFERENCES orders ON DELETE CASCADE);
      CREATE TABLE pages (file_id integer REFERENCES attachments ON DELETE CASCADE) PARTITION BY HASH (file_id);
      CREATE TABLE all_pages PARTITION OF pages FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      CREATE TABLE visits (id bigint REFERENCES orders ON DELETE SET NULL);
      CREATE TABLE samples (id bigint, n integer, FOREIGN KEY (id, n) REFERENCES lines ON DELETE CASCADE);
      CREATE TABLE notes (id bigint);
      CREATE TABLE bonds (id bigint);
      CREATE FUNCTION delete_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM notes WHERE id = OLD.id; UPDATE bonds SET id = NULL WHERE id = OLD.id; RETURN NULL; END $$;
      CREATE TRIGGER delete_notes AFTER DELETE OR UPDATE OF state ON orders
        FOR EACH ROW EXECUTE FUNCTION delete_notes();
      CREATE TABLE scans (id bigint);
      CREATE FUNCTION delete_scans() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM scans WHERE id = OLD.id; RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER delete_scans AFTER DELETE ON orders INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION delete_scans();
      CREATE FUNCTION clear_extra() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.extra = NULL; RETURN NEW; END $$;
      CREATE TRIGGER clear_extra BEFORE UPDATE OF state ON orders FOR EACH ROW EXECUTE FUNCTION clear_extra();
      """;

  private static final String NORTH_ROWS =
      """
      INSERT INTO orders SELECT i, 'N', 'open' FROM generate_series(1, 20) i;
      INSERT INTO lines SELECT i, n FROM generate_series(1, 20) i, generate_series(1, 2) n;
      INSERT INTO lines SELECT 13, n FROM generate_series(3, 200000) n;
      UPDATE orders SET extra = '[7]' WHERE id IN (1, 10, 14);
      UPDATE orders SET priority = 2 WHERE id = 2;
      UPDATE orders SET priority = NULL WHERE id = 3;
      UPDATE lines SET remark = 'torn' WHERE id IN (4, 11, 13) AND n = 2;
      INSERT INTO attachments VALUES (1, 5), (2, 10), (3, 10); INSERT INTO pages VALUES (1), (2);
      INSERT INTO visits VALUES (6), (10);
      INSERT INTO notes VALUES (7), (12);
      INSERT INTO bonds VALUES (10), (12), (16);
      INSERT INTO scans VALUES (10), (17);
      INSERT INTO samples VALUES (11, 2), (13, 199999);
      UPDATE orders SET parent_id = 8 WHERE id = 20""";

  private static final String FEE_TABLE =
      "CREATE TABLE fees (id bigint, k integer, amount integer NOT NULL, receipt text, PRIMARY KEY (id, k));";

  private static final String MOVE = "{set: {region: S}}";

  @AutoClose private final PostgresServer postgres = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  UnmappedDataTest() throws Exception {
    ObjectNode config = parseYaml(FEDERATION);
    createDatabase(config, "north", ORDER_TABLES + NORTH_ROWS);
    createDatabase(config, "south", ORDER_TABLES);
    createDatabase(
        config, "low", FEE_TABLE + "INSERT INTO fees VALUES (15, 1, 5, 'R-1'), (15, 2, 5, NULL)");
    createDatabase(config, "high", FEE_TABLE);
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
  }

  @Test
  void previewSaysIfItHasNotTriedTheChanges() {
    for (int itemCount : List.of(1, 150_000)) {
      ObjectNode request = Json.createObject().put("type", "orders").put("id", 9999);
      ObjectNode document = request.putObject("create").put("region", "S").put("state", "open");
      for (int n = 0; n < itemCount; n++) {
        document.withArrayProperty("lines").addObject().put("n", Integer.MAX_VALUE - n);
      }
      assertThat(
              client
                  .sendPost("/v1/amendment-previews", request.toString())
                  .requireSuccess()
                  .path("unmapped_data_incomplete")
                  .asBoolean())
          .isEqualTo(itemCount > 1);
    }
  }

  private void createDatabase(ObjectNode config, String name, String sql) throws Exception {
    createDatabase(config, name, name, sql);
  }

  private void createDatabase(ObjectNode config, String sourceName, String name, String sql)
      throws Exception {
    LocalPostgres server = postgres.getServer();
    server.execute("postgres", "CREATE DATABASE " + name);
    server.execute(name, sql);
    config
        .withObject("/sources/" + sourceName + "/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(name)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1  | orders.extra
          2  | orders.priority
          3  | orders.priority
          4  | lines.remark
          5  | rows of attachments, rows of pages
          6  | rows of visits
          7  | rows of notes
          8  | rows of orders
          16 | rows of bonds
          17 | rows of scans
          13 | lines.remark, rows of samples
          """)
  void refusesMoveThatWouldDestroyUnmappedData(long id, String locations) throws Exception {
    String dump = dumpNorth();
    String expected = "in source north: " + locations + ";";
    assertThat(sendPreview(client, id, MOVE).requireError(400, "INVALID_REQUEST"))
        .contains(expected);
    assertThat(sendAmendment(client, id, MOVE).requireError(400, "INVALID_REQUEST"))
        .contains(expected);
    assertThat(dumpNorth()).isEqualTo(dump);
  }

  @Test
  void movesDocumentWithoutUnmappedDataThereAndBack() throws Exception {
    assertThat(listAffectedData(client, 9, MOVE)).isEmpty();
    sendAmendment(client, 9, MOVE).requireSuccess();
    sendAmendment(client, 9, "{set: {region: N}}").requireSuccess();
    assertThat(queryNorth("SELECT concat_ws(' ', priority, label) FROM orders WHERE id = 9"))
        .isEqualTo("0.0 OPEN");
  }

  /** Only the write of a commit updates the checksums, so their lock lets the checks pass. */
  @ParameterizedTest
  @CsvSource({"21, attachments, '(9, 21)'", "22, scans, (22)"})
  void keepsARowThatTheOwnerAddsAfterTheCheckOfAMove(long id, String table, String row)
      throws Exception {
    sendAmendment(client, id, "{create: {region: N, state: open, lines: [{n: 1}]}}")
        .requireSuccess();
    String countQuery = "SELECT count(*) FROM %s WHERE id = %d".formatted(table, id);
    try (Connection owner = postgres.getServer().connect("north")) {
      String orderQuery = "SELECT FROM orders WHERE id = " + id;
      Polling.waitUntil("north has the order", () -> Sql.of(orderQuery).queryExists(owner));
      owner.setAutoCommit(false);
      Sql.of("LOCK docfed.checksums IN SHARE MODE").execute(owner);
      sendAmendment(client, id, MOVE).requireSuccess();
      Sql.of("INSERT INTO {} VALUES {}", table, row).execute(owner);
      owner.commit();
      owner.setAutoCommit(true);
      Polling.waitUntil(
          "north has applied or refused the move",
          () ->
              !Sql.of(orderQuery).queryExists(owner)
                  || client.listUnreadySourceNodes().toString().contains("rows of " + table));

      assertThat(Sql.of(countQuery).queryLong(owner)).isEqualTo(1);

      Sql.of("DELETE FROM {} WHERE id = {}", table, id).execute(owner);
      Polling.waitUntil("north has applied the move", () -> !Sql.of(orderQuery).queryExists(owner));
    }
    client.waitUntilSourcesAreReachable();
    assertThat(client.sendQuery("SELECT region FROM orders WHERE id = " + id).getColumn("region"))
        .containsExactly("S");
  }

  @Test
  void refusesMoveToATableWithAnotherDefault() throws Exception {
    postgres.getServer().execute("south", "ALTER TABLE orders ALTER priority SET DEFAULT 5");
    try {
      assertThat(sendAmendment(client, 18, MOVE).requireError(400, "INVALID_REQUEST"))
          .contains("in source north: orders.priority;");
    } finally {
      postgres.getServer().execute("south", "ALTER TABLE orders ALTER priority SET DEFAULT 0");
    }
  }

  @Test
  void refusesOnlyTheMoveOfAnItemWithUnmappedData() throws Exception {
    assertThat(
            sendAmendment(client, 15, "{upsert: {fees: [{k: 1, amount: 500}]}}")
                .requireError(400, "INVALID_REQUEST"))
        .contains("in source low: fees.receipt");
    sendAmendment(client, 15, "{upsert: {fees: [{k: 1, amount: 6}, {k: 2, amount: 500}]}}")
        .requireSuccess();
  }

  @Test
  void previewOfDropNamesUnmappedDataThatTheDropThenDeletes() throws Exception {
    String dump = dumpNorth();
    assertThat(listAffectedData(client, 10, "{drop: true}"))
        .containsExactlyInAnyOrder(
            "north orders extra delete 1",
            "north attachments null delete 2",
            "north pages null delete 1",
            "north visits null unlink 1",
            "north orders priority delete 1",
            "north scans null delete 1",
            "north bonds null update 1");
    assertThat(dumpNorth()).isEqualTo(dump);
    sendAmendment(client, 10, "{drop: true}").requireSuccess();
    assertThat(queryNorth("SELECT count(*) FROM attachments WHERE id = 10")).isEqualTo("0");
  }

  @Test
  void previewOfDeleteNamesOnlyTheDataOfItsItems() throws Exception {
    assertThat(listAffectedData(client, 11, "{delete: {lines: [1]}}")).isEmpty();
    assertThat(listAffectedData(client, 11, "{delete: {lines: [2]}}"))
        .containsExactlyInAnyOrder("north lines remark delete 1", "north samples null delete 1");
  }

  @Test
  void previewOfUpdateNamesRowsThatATriggerDeletes() throws Exception {
    assertThat(listAffectedData(client, 12, "{set: {state: closed}}"))
        .containsExactlyInAnyOrder("north notes null delete 1", "north bonds null update 1");
    assertThat(listAffectedData(client, 14, "{set: {state: closed}}"))
        .containsExactly("north orders extra update 1");
  }

  @Test
  void previewOfLargeDropNamesUnmappedData() throws Exception {
    assertThat(listAffectedData(client, 13, "{drop: true}"))
        .contains("north lines remark delete 1", "north samples null delete 1");
  }

  @Test
  void moveNeedsTheAnswerOfEveryReplica() throws Exception {
    ObjectNode config = parseYaml(FEDERATION);
    config.withObject("/sources/north").put("replicas", 2);
    ObjectNode otherConfig = config.deepCopy();
    String tables = ORDER_TABLES + "INSERT INTO orders VALUES (1, 'N', 'open'), (2, 'N', 'open');";
    createDatabase(config, "north", "first", tables);
    createDatabase(
        otherConfig, "north", "second", tables + "INSERT INTO attachments VALUES (1, 1)");
    try (LocalFederation replicated = LocalFederation.startWithoutSources(config)) {
      replicated.restartNodes(config, "south-s0-r0", "low-s0-r0", "high-s0-r0", "north-s0-r0");
      replicated.restartNodes(otherConfig, "north-s0-r1");
      ApiClient officer = replicated.getClient(0);
      officer.waitUntilSourcesAreReachable();
      assertThat(sendAmendment(officer, 1, MOVE).requireError(400, "INVALID_REQUEST"))
          .contains("rows of attachments");
      assertThat(listAffectedData(officer, 1, "{drop: true}"))
          .containsExactlyInAnyOrder(
              "north orders priority delete 1", "north attachments null delete 1");

      replicated.stopNode("north-s0-r1");
      sendAmendment(officer, 1, MOVE).requireError(503, "SOURCE_UNREACHABLE");
      assertThat(listAffectedData(officer, 2, "{drop: true}"))
          .containsExactly("north orders priority delete 1");
    }
  }

  @Test
  void protectsUnmappedPropertiesOfMongoDb(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    ObjectNode config = parseYaml(FEDERATION);
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "north");
      ObjectNode options = config.withObject("/sources/north/store/options");
      options.set("mapping", parseYaml("{orders: {identity: _id}}"));
      try (MongoClient owner = MongoClients.create(options.get("url").asText())) {
        MongoDatabase database = owner.getDatabase("north");
        database
            .getCollection("orders")
            .insertMany(
                List.of(
                    Document.parse("{_id: 1, region: 'N', state: 'open', audit: {clerk: 'jm'}}"),
                    Document.parse("{_id: 2, region: 'N', state: 'open', audit: null}")));
        database.getCollection("lines").insertOne(Document.parse("{id: 1, n: 1, tags: ['a']}"));
      }
      try (LocalFederation mongoFederation = LocalFederation.start(config, List.of(), 1)) {
        ApiClient officer = mongoFederation.getClient(0);
        assertThat(sendAmendment(officer, 1, MOVE).requireError(400, "INVALID_REQUEST"))
            .contains("in source north: lines._id, lines.tags, orders.audit.clerk;");
        assertThat(listAffectedData(officer, 1, "{delete: {lines: [1]}}"))
            .containsExactly("north lines _id delete 1", "north lines tags delete 1");
        assertThat(listAffectedData(officer, 1, "{drop: true}"))
            .contains("north orders audit.clerk delete 1");
        sendAmendment(officer, 2, "{insert: {lines: [{n: 1}]}}").requireSuccess();
        sendAmendment(officer, 2, MOVE).requireSuccess();
      }
    }
  }

  private static List<String> listAffectedData(ApiClient officer, long id, String changes)
      throws IOException {
    return sendPreview(officer, id, changes)
        .requireSuccess()
        .path("unmapped_data")
        .valueStream()
        .map(entry -> String.join(" ", entry.valueStream().map(JsonNode::asText).toList()))
        .toList();
  }

  private static ApiResponse sendPreview(ApiClient officer, long id, String changes)
      throws IOException {
    return officer.sendPost(
        "/v1/amendment-previews",
        parseYaml(changes).put("type", "orders").put("id", id).toString());
  }

  private static ApiResponse sendAmendment(ApiClient officer, long id, String changes)
      throws IOException {
    return officer.sendAmendment("orders", id, parseYaml(changes));
  }

  /** Returns a hash of every table of north, mapped or not. */
  private String dumpNorth() throws Exception {
    return queryNorth(
        "SELECT string_agg(query_to_xml(format('SELECT sum(hashtext(t::text)) FROM %I t', tablename), true, true, '')::text,"
            + " '' ORDER BY tablename) FROM pg_tables WHERE schemaname = 'public'");
  }

  private String queryNorth(String sql) throws Exception {
    // The node applies a commit after its acknowledgement, and before it answers a query.
    client.sendQuery("SELECT count(*) FROM orders WHERE region = 'N'").requireSuccess();
    try (Connection connection = postgres.getServer().connect("north")) {
      return Sql.of(sql).queryStrings(connection).getFirst();
    }
  }

  private static ObjectNode parseYaml(String text) throws IOException {
    return (ObjectNode) new YAMLMapper().readTree(text);
  }
}
