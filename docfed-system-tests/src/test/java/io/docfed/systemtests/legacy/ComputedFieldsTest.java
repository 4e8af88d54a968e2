package io.docfed.systemtests.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import io.docfed.source.inspect.FederationDrafter;
import io.docfed.store.postgresql.DatabaseInspector;
import io.docfed.store.postgresql.Endpoint;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A managed database, attached from its draft, whose defaults and triggers compute mapped columns.
 */
class ComputedFieldsTest {
  private static final String DATABASE = "port";
  private static final String NODE = "port-s0-r0";
  private static final String TABLES =
      """
      CREATE TABLE invoices (id bigint PRIMARY KEY, status text NOT NULL, parent bigint,
        serial_number int GENERATED ALWAYS AS IDENTITY, created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
        updated_at timestamp NOT NULL, total numeric(12,2) NOT NULL DEFAULT 0,
        tax numeric(12,2) GENERATED ALWAYS AS (total / 10) STORED) PARTITION BY HASH (id);
      CREATE TABLE all_invoices PARTITION OF invoices FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      CREATE TABLE lines (id bigint REFERENCES invoices, n int, quantity int NOT NULL, price numeric(10,2) NOT NULL,
        amount numeric(12,2), PRIMARY KEY (id, n));
      CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := clock_timestamp(); RETURN NEW; END';
      CREATE TRIGGER "00_touch" BEFORE INSERT OR UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION touch();
      CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := NEW.quantity * NEW.price; RETURN NEW; END';
      CREATE TRIGGER zz_amount BEFORE INSERT OR UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION set_amount();
      CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        UPDATE invoices SET total = total + coalesce(NEW.amount, 0) - coalesce(OLD.amount, 0)
        WHERE id IN (coalesce(NEW.id, OLD.id), (SELECT parent FROM invoices WHERE id = NEW.id)); RETURN NULL; END$$;
      CREATE TRIGGER add_total AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION add_total();
      INSERT INTO invoices (id, status) SELECT generate_series(1, 6), 'OPEN';
      INSERT INTO lines SELECT id, 1, 2, 5 FROM invoices""";

  private static final String ALL_VALUES =
      """
      SELECT concat_ws(' ', id, status, serial_number, extract(epoch FROM created_at), extract(epoch FROM updated_at), total, tax, n, amount) AS line
      FROM invoices LEFT JOIN lines USING (id) ORDER BY id, n""";

  @AutoClose private static LocalFederation federation;
  @AutoClose private static PostgresServer fixture;
  private static LocalPostgres server;
  private static ApiClient client;

  @BeforeAll
  static void startFederation() throws Exception {
    fixture = PostgresServer.start();
    server = fixture.getServer();
    server.execute("postgres", "CREATE DATABASE " + DATABASE);
    server.execute("postgres", "ALTER DATABASE " + DATABASE + " SET TimeZone = 'UTC'");
    server.execute(DATABASE, TABLES);
    Endpoint endpoint =
        new Endpoint(
            server.getUrl(DATABASE),
            LocalPostgres.USER,
            Suppliers.ofInstance(Files.readString(server.getPasswordFile())));
    ObjectNode draft =
        Json.MAPPER.valueToTree(
            DatabaseInspector.inspect(
                    endpoint, FederationDrafter.Choice.NONE, server.getStoreOptions(DATABASE))
                .federation());
    assertThat(draft.at("/sources/port/store/computed_fields"))
        .map(JsonNode::asText)
        .containsExactly("updated_at", "total", "tax", "lines.amount");
    draft.withObject("/sources/port").remove("read_only");
    draft
        .withObject("/materialized_views/all_invoices")
        .put("placement", "mediators")
        .putArray("fields")
        .add("*")
        .add("lines");
    ObjectNode withDefaults = draft.deepCopy();
    withDefaults
        .withObject("/fields")
        .put("serial_number", "INTEGER?")
        .put("created_at", "TIMESTAMP?");
    withDefaults
        .withArray("/sources/port/store/computed_fields")
        .add("serial_number")
        .add("created_at");
    federation = LocalFederation.startBeforeEdit(draft, withDefaults, 1);
    federation.applyDefinition(withDefaults);
    client = federation.getClient(0);
    client.waitUntilSourcesAreReachable();
  }

  @Test
  void commitsTheComputedValuesWithTheChange() throws Exception {
    JsonNode before = readInvoice(1);
    long version =
        amend(
                1,
                "{'set': {'status': 'HELD'}, 'upsert': {'lines': [{'n': 1, 'quantity': 3}, {'n': 2, 'quantity': 1, 'price': 7.5}]}}")
            .requireSuccess()
            .path("version")
            .asLong();
    JsonNode after = readInvoice(1);
    assertThat(after.path("_version").asLong()).isEqualTo(version);
    assertThat(after.path("total") + " " + after.path("tax")).isEqualTo("22.5 2.25");
    assertThat(after.get("updated_at")).isNotEqualTo(before.get("updated_at"));
    assertThat(after.get("created_at")).isEqualTo(before.get("created_at"));
    assertThat(
            client
                .sendGet("/v1/documents/invoices/1/history")
                .requireSuccess()
                .at("/amendments/0/changes/0/after/updated_at"))
        .isEqualTo(after.get("updated_at"));

    amend(1, "{'delete': {'lines': [1]}}").requireSuccess();
    assertThat(readInvoice(1).path("total").asDouble()).isEqualTo(7.5);
    amend(1, "{'drop': true}").requireSuccess();
    assertAnswersEqualTheDatabase();
  }

  @Test
  void newRowsTakeTheirDefaults() throws Exception {
    amend(10, "{'create': {'status': 'NEW', 'lines': [{'n': 1, 'quantity': 4, 'price': 2.5}]}}")
        .requireSuccess();
    JsonNode created = readInvoice(10);
    assertThat(created.path("serial_number").asInt()).isGreaterThan(6);
    assertThat(created.path("created_at").isTextual()).isTrue();
    assertThat(created.path("total").asDouble()).isEqualTo(10);
    assertAnswersEqualTheDatabase();
  }

  @Test
  void concurrentAmendmentsAddUp() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<ApiResponse>> responses =
          IntStream.range(2, 22)
              .mapToObj(
                  n ->
                      executor.submit(
                          () ->
                              amend(
                                  2,
                                  "{'insert': {'lines': [{'n': %d, 'quantity': 1, 'price': 1}]}}"
                                      .formatted(n))))
              .toList();
      for (Future<ApiResponse> response : responses) {
        response.get().requireSuccess();
      }
    }
    assertThat(readInvoice(2).path("total").asDouble()).isEqualTo(30);
    assertAnswersEqualTheDatabase();
  }

  @Test
  void refusesToSetAComputedField() {
    for (String changes :
        List.of(
            "{'set': {'total': 1}}",
            "{'set': {'updated_at': null}}",
            "{'upsert': {'lines': [{'n': 1, 'amount': 1}]}}",
            "{'insert': {'lines': [{'n': 9, 'quantity': 1, 'price': 1, 'amount': 1}]}}")) {
      assertThat(amend(3, changes).requireError(400, "INVALID_REQUEST"))
          .contains("the database of source port computes");
    }
    assertThat(
            amend(11, "{'create': {'status': 'NEW', 'serial_number': 1}}")
                .requireError(400, "INVALID_REQUEST"))
        .contains("cannot set serial_number");
  }

  @Test
  void refusesATriggerThatChangesAnotherDocument() throws Exception {
    amend(4, "{'set': {'parent': 3}}").requireSuccess();
    assertThat(
            amend(4, "{'upsert': {'lines': [{'n': 1, 'quantity': 9}]}}")
                .requireError(400, "INVALID_REQUEST"))
        .contains("a row that the amendment does not write");
    assertAnswersEqualTheDatabase();
  }

  @Test
  void checksTheRowFilterOnComputedValues() {
    ApiClient officer = client.createUser("clerk", "officer", "total < 100");

    ApiResponse response =
        officer.sendAmendment(
            "invoices", 5, Json.parse("{\"upsert\": {\"lines\": [{\"n\": 1, \"quantity\": 99}]}}"));
    response.requireError(403, "FORBIDDEN");
    assertThat(readInvoice(5).path("total").asDouble()).isEqualTo(10);
  }

  @Test
  void importsAndReplaysTheValuesAsTheyAre() throws Exception {
    federation.stopNode(NODE);
    server.execute("postgres", "CREATE DATABASE earlier TEMPLATE " + DATABASE);
    federation.startStoppedSources();
    amend(6, "{'upsert': {'lines': [{'n': 2, 'quantity': 1, 'price': 3}]}}").requireSuccess();
    amend(12, "{'create': {'status': 'NEW'}}").requireSuccess();
    List<String> expected = client.sendQuery(ALL_VALUES).getColumn("line");

    federation.stopNode(NODE);
    server.execute("postgres", "DROP DATABASE " + DATABASE + " WITH (FORCE)");
    server.execute("postgres", "ALTER DATABASE earlier RENAME TO " + DATABASE);
    server.execute("postgres", "ALTER DATABASE " + DATABASE + " SET TimeZone = 'UTC'");
    federation.startStoppedSources();
    assertAnswersEqualTheDatabase();
    assertThat(client.sendQuery(ALL_VALUES).getColumn("line")).isEqualTo(expected);

    JsonNode imported = ((ObjectNode) readInvoice(6)).put("id", 20);
    federation.getClusterFile().importDocuments(List.of(imported));
    assertThat(readInvoice(20).get("updated_at")).isEqualTo(imported.get("updated_at"));
    assertThat(readInvoice(20).get("total")).isEqualTo(imported.get("total"));
    assertAnswersEqualTheDatabase();
  }

  private static ApiResponse amend(int id, String changes) {
    return client.sendAmendment("invoices", id, Json.parse(changes.replace('\'', '"')));
  }

  private static JsonNode readInvoice(int id) {
    return client
        .sendQuery("SELECT * FROM invoices WHERE id = $1", id)
        .requireSuccess()
        .at("/rows/0");
  }

  private static void assertAnswersEqualTheDatabase() throws SQLException, IOException {
    List<String> actual =
        client
            .sendQuery(ApiClient.createQuery(ALL_VALUES).put("use_views", false))
            .getColumn("line");
    try (Connection connection = server.connect(DATABASE)) {
      assertThat(actual).isEqualTo(Sql.of("{}", ALL_VALUES).queryStrings(connection));
    }
    assertThat(client.sendQuery(ALL_VALUES).getColumn("line")).isEqualTo(actual);
  }
}
