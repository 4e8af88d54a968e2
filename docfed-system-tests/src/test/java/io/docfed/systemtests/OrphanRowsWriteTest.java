package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.reflect.Reflection;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.model.value.Document;
import io.docfed.source.client.ShardExport;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Creates, moves, imports and exports of ids that adopted databases have rows of, but no header.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OrphanRowsWriteTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  OrphanRowsWriteTest() throws Exception {
    LocalPostgres server = fixture.getServer();
    ObjectNode config = RegionDatabases.createDatabases(server);
    server.execute("south", "INSERT INTO lines SELECT unnest(ARRAY[10, 11, 12, 13, 14]), 9");
    config.withObject("/fields").put("note", "VARCHAR?");
    config.withObject("/collections/payments").put("k", "INTEGER").put("amount", "INTEGER");
    config.withObject("/collections/fees").put("k", "INTEGER").put("amount", "INTEGER");
    addSource(
        config,
        "bank",
        "id, note, payments FROM orders",
        """
        CREATE TABLE orders (id bigint PRIMARY KEY, note text);
        CREATE TABLE payments (id bigint, k integer, amount integer NOT NULL, PRIMARY KEY (id, k));
        INSERT INTO orders VALUES (1, 'one'), (30, 'kept');
        INSERT INTO payments SELECT unnest(ARRAY[1, 2, 20, 21, 22]), 1, 60""");
    String fees =
        "CREATE TABLE fees (id bigint, k integer, amount integer NOT NULL, PRIMARY KEY (id, k));";
    addSource(
        config,
        "low",
        "id, fees FROM orders WHERE fees.amount < 100",
        fees + "INSERT INTO fees VALUES (3, 1, 10), (40, 1, 10)");
    addSource(
        config,
        "high",
        "id, fees FROM orders WHERE fees.amount >= 100",
        fees + "INSERT INTO fees VALUES (3, 1, 500), (40, 1, 500), (41, 1, 500)");
    config.set(
        "materialized_views",
        new YAMLMapper()
            .readTree("everything: {fields: [region, reference, lines, payments, fees]}"));
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
    client.waitUntilViewsAreBuilt();
  }

  private void addSource(ObjectNode config, String name, String view, String tables)
      throws Exception {
    LocalPostgres server = fixture.getServer();
    server.execute("postgres", "CREATE DATABASE " + name);
    server.execute(name, tables);
    config
        .withObject("/sources/" + name)
        .put("view", "SELECT " + view)
        .withObject("/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(name)));
  }

  /** Earlier releases let a create leave such rows, and a restore repeats the check of the ids. */
  @Test
  void partitionInUseStartsWithHiddenItemsOfAnotherPartitionsDocument() throws Exception {
    create(50, "S", "").requireSuccess();
    assertAnswer("SELECT count(*) AS value FROM orders WHERE id = 50", "1");
    federation.stopSource("south");
    fixture
        .getServer()
        .execute(
            "south",
            "SET docfed.writer = on; INSERT INTO lines VALUES (4, 9); DELETE FROM docfed.journal WHERE key LIKE 'partition-checked%'");

    federation.startStoppedSources();

    assertAnswer("SELECT count(*) AS value FROM lines WHERE id = 4", "0");
  }

  @Test
  void createJoinsStoredItemsOnlyInTheirPartitionAndWithoutItemsOfItsOwn() {
    assertThat(create(10, "N", "").requireError(409, "ALREADY_EXISTS"))
        .contains("source south", "would not hold");
    assertThat(create(10, "S", ", 'lines': [{'n': 1}]").requireError(409, "ALREADY_EXISTS"))
        .contains("without lines");
    create(10, "S", "").requireSuccess();
    assertAnswer("SELECT n AS value FROM lines WHERE id = 10", "9");
  }

  @Test
  void createIsRefusedIfAnotherPartitionOfItsCollectionHasItems() {
    create(41, "N", ", 'fees': [{'k': 1, 'amount': 1}]").requireError(409, "ALREADY_EXISTS");
  }

  @Test
  void userWithRowFilterCannotExposeStoredRows() {
    ApiClient officer = client.createUser("sam", "officer", "region = 'N'");
    officer
        .sendAmendment("orders", 20, parse("{'create': {'region': 'N', 'reference': '20'}}"))
        .requireError(409, "ALREADY_EXISTS");
    officer
        .sendAmendment("orders", 29, parse("{'create': {'region': 'N', 'reference': '29'}}"))
        .requireSuccess();
  }

  @Test
  void createDoesNotOverwriteAStoredPartOfTheHeader() {
    create(30, "N", ", 'note': 'new'").requireError(409, "ALREADY_EXISTS");
    create(30, "N", "").requireSuccess();
    assertAnswer("SELECT note AS value FROM orders WHERE id = 30", "kept");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          11 | S |                                         | south
          12 | N |                                         | south
          21 | N | , "payments": [{"k": 2, "amount": 1}]   | bank
          41 | N | , "fees": [{"k": 1, "amount": 1}]       | high
          """)
  void importIsRefusedWithItsLine(int id, String region, String fields, String source) {
    String valid = "{'id': %d, 'region': 'N', 'reference': '%<d'}".formatted(1000 + id);
    String refused =
        "{'id': %d, 'region': '%s', 'reference': 'x'%s}"
            .formatted(id, region, fields == null ? "" : fields);

    assertThat(
            client
                .sendPost("/v1/imports", parse(valid) + "\n" + parse(refused))
                .requireError(409, "ALREADY_EXISTS"))
        .contains("line 2", "source " + source);
    client.sendPost("/v1/imports", parse(valid).toString()).requireSuccess();
  }

  @Test
  void itemsCountWithoutTheirSourcesPartOfTheHeader() {
    assertAnswer("SELECT sum(amount) AS value FROM payments WHERE id < 5", "120");
  }

  @Test
  void exportHasTheRowsWithoutAHeader() throws Exception {
    assertThat(listExportedIds("south")).contains("13", "14");
    assertThat(listExportedIds("bank")).contains("2", "22");
  }

  @Test
  void duplicateKeyFailsEveryPlanUntilItIsDeleted() {
    create(40, "N", "").requireSuccess();
    client.waitUntilViewsAreBuilt();
    // The build meets order 3, and the follower meets order 40.
    for (int id : List.of(3, 40)) {
      for (boolean usesViews : List.of(true, false)) {
        for (String value : List.of("amount", "sum(amount)")) {
          query("SELECT %s FROM fees WHERE id = %d".formatted(value, id), usesViews)
              .requireError(502, "SOURCE_ERROR");
        }
      }
      client
          .sendAmendment("orders", id, parse("{'upsert': {'fees': [{'k': 1, 'amount': 7}]}}"))
          .requireError(502, "SOURCE_ERROR");
      client.sendAmendment("orders", id, parse("{'delete': {'fees': [1]}}")).requireSuccess();
      assertAnswer("SELECT count(*) AS value FROM fees WHERE id = " + id, "0");
    }
  }

  private List<String> listExportedIds(String sourceName) throws Exception {
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    String nodeName =
        federation.getClusterFile().nodes().stream()
            .filter(node -> sourceName.equals(node.source()))
            .findFirst()
            .orElseThrow()
            .name();
    List<String> ids = new ArrayList<>();
    BulkLoad load =
        Reflection.newProxy(
            BulkLoad.class,
            (_, _, arguments) ->
                arguments == null || ids.add(((Document) arguments[0]).id().toString()));
    DocumentDecoder decoder =
        new DocumentDecoder(
            config.federation().getSchema(), config.federation().findSource(sourceName), load);
    try (ClusterConnection connection = new ClusterConnection(config);
        ShardExport export =
            ShardExport.openLatest(connection.getPeer(config.getNode(nodeName)), 0)) {
      export.forEachRemaining(decoder::readChunk);
    }
    decoder.finish();
    return ids;
  }

  private ApiResponse create(int id, String region, String fields) {
    return client.sendAmendment(
        "orders",
        id,
        parse("{'create': {'region': '%s', 'reference': '%d'%s}}".formatted(region, id, fields)));
  }

  private ApiResponse query(String sql, boolean usesViews) {
    return client.sendQuery(ApiClient.createQuery(sql).put("use_views", usesViews));
  }

  private void assertAnswer(String sql, String expected) {
    for (boolean usesViews : List.of(true, false)) {
      assertThat(query(sql, usesViews).getColumn("value"))
          .as("%s, use_views: %s", sql, usesViews)
          .containsExactly(expected);
    }
  }

  private static JsonNode parse(String singleQuotedJson) {
    return Json.parse(singleQuotedJson.replace('\'', '"'));
  }
}
