package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An amendment destroys no data of a live database that its preview does not show. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LiveUnmappedDataTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, created: "DATE?", tax_count: "INTEGER?"}
      collections:
        taxes: {t: INTEGER, n: INTEGER}
        lines: {n: INTEGER, stage: VARCHAR}
        seals: {k: INTEGER}
      sources:
        north: {view: "SELECT id, region, created, tax_count, lines, taxes FROM orders WHERE region = 'N' AND lines.stage = 'OPEN'"}
        south: {view: "SELECT id, region, created, tax_count, lines, taxes FROM orders WHERE region = 'S' AND lines.stage = 'OPEN'"}
        guard: {view: "SELECT id, seals FROM orders"}
        archive: {view: "SELECT id, lines FROM orders WHERE lines.stage = 'CLOSED'"}
      """;

  private static final String TABLES =
      """
      CREATE TABLE orders (id bigserial PRIMARY KEY, region text NOT NULL, created date, tax_count int, clerk text);
      CREATE TABLE lines (id bigint REFERENCES orders ON DELETE CASCADE, n int, stage text NOT NULL, remark text, PRIMARY KEY (id, n));
      CREATE TABLE taxes (id bigint, t int, n int NOT NULL, receipt text, PRIMARY KEY (id, t),
        FOREIGN KEY (id, n) REFERENCES lines ON DELETE CASCADE);
      CREATE TABLE seals (id bigint, k int, PRIMARY KEY (id, k), FOREIGN KEY (id, k) REFERENCES lines ON DELETE CASCADE);
      CREATE TABLE scans (id bigint);
      CREATE FUNCTION delete_scans() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        DELETE FROM scans WHERE id = OLD.id;
        IF OLD.id IN (6, 7) THEN PERFORM pg_sleep(0.3); END IF;
        RETURN NULL; END$$;
      CREATE TRIGGER delete_scans AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION delete_scans();
      CREATE CONSTRAINT TRIGGER delete_scans AFTER DELETE ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_scans();
      CREATE FUNCTION count_tax() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        UPDATE orders SET tax_count = tax_count + 1, clerk = NULL WHERE id = NEW.id;
        UPDATE lines SET remark = NULL WHERE id = NEW.id;
        RETURN NULL; END$$;
      CREATE TRIGGER count_tax AFTER INSERT ON taxes FOR EACH ROW EXECUTE FUNCTION count_tax();
      """;

  private static final String NORTH_ROWS =
      """
      INSERT INTO orders (region, created) SELECT 'N', '2020-01-01' FROM generate_series(1, 12);
      INSERT INTO lines SELECT unnest('{1,2,3,4,5,7,9}'::int[]), 1, 'OPEN';
      INSERT INTO lines VALUES (1, 2, 'INTERNAL');
      INSERT INTO taxes VALUES (2, 1, 1, 'R-2'), (3, 1, 1, 'R-3');
      INSERT INTO seals VALUES (4, 1);
      UPDATE orders SET clerk = 'kim', tax_count = 0 WHERE id = 9;
      UPDATE lines SET remark = 'torn' WHERE id = 9""";

  private static final String SOUTH_RULES =
      """
      CREATE FUNCTION set_date() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.created = '2027-02-03'; RETURN NEW; END$$;
      CREATE TRIGGER set_date BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_date()""";

  @AutoClose private final OrderDatabases databases = OrderDatabases.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  LiveUnmappedDataTest() throws Exception {
    ObjectNode config = parseYaml(FEDERATION);
    for (String name : List.of("first", "second")) {
      databases.execute("postgres", "CREATE DATABASE " + name);
      databases.execute(name, TABLES + (name.equals("first") ? NORTH_ROWS : SOUTH_RULES));
    }
    Map.of("north", "first", "south", "second", "guard", "first")
        .forEach(
            (source, database) ->
                config
                    .withObject("/sources/" + source)
                    .put("mode", "live")
                    .put("amendments", true)
                    .putObject("store")
                    .put("type", "postgresql")
                    .set(
                        "options",
                        Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(database))));
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
    LiveCluster cluster = new LiveCluster(databases, federation);
    List.of("north", "south", "guard").forEach(name -> cluster.waitUntilState(name, "streaming"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | {set: {region: S}}                         | outside its view
          1 | {drop: true}                               | outside its view
          2 | {delete: {lines: [1]}}                     | deletes the item 1 of taxes
          2 | {upsert: {lines: [{n: 1, stage: CLOSED}]}} | deletes the item 1 of taxes
          4 | {delete: {lines: [1]}}                     | of other sources
          """)
  void refusesACascadeIntoMappedRowsThatTheAmendmentDoesNotName(
      long id, String changes, String reason) throws Exception {
    List<String> before = dumpTables();
    assertThat(sendPreview(id, changes).requireError(400, "INVALID_REQUEST")).contains(reason);
    assertThat(sendAmendment(id, changes).requireError(400, "INVALID_REQUEST")).contains(reason);
    assertThat(dumpTables()).isEqualTo(before);
  }

  @Test
  void acceptsACascadeIntoRowsThatTheAmendmentDeletesToo() throws Exception {
    String changes = "{delete: {lines: [1], taxes: [1]}}";
    assertThat(sendPreview(3, changes).requireSuccess().findValuesAsText("column"))
        .containsExactly("receipt");
    sendAmendment(3, changes).requireSuccess();
    assertThat(client.getDocument("orders", 3).requireSuccess().path("taxes")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          6 | {set: {region: S}}
          7 | {upsert: {lines: [{n: 1, stage: CLOSED}]}}
          """)
  void keepsARowThatTheOwnerAddsAfterTheCheckOfAMove(long id, String changes) throws Exception {
    ObjectNode request = parseYaml(changes);
    try (Connection owner = databases.getServer().connect("first");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<ApiResponse> move = executor.submit(() -> client.sendAmendment("orders", id, request));
      Sql sleepQuery = Sql.of("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
      while (!move.isDone() && !sleepQuery.queryExists(owner)) {
        LockSupport.parkNanos(1_000_000);
      }
      Sql.of("INSERT INTO scans VALUES ({})", id).execute(owner);
      assertThat(move.get().requireError(400, "INVALID_REQUEST")).contains("rows of scans");
    }
    assertThat(databases.queryStrings("first", "TABLE scans")).contains(String.valueOf(id));
  }

  @Test
  void previewShowsTheValueThatATriggerGivesAMovedRow() throws Exception {
    JsonNode preview = sendPreview(8, "{set: {region: S}}").requireSuccess();
    assertThat(preview.findValuesAsText("created")).containsExactly("2020-01-01", "2027-02-03");
  }

  @Test
  void previewShowsWhatATriggerChangesInOtherRowsOfTheDocument() throws Exception {
    JsonNode preview = sendPreview(9, "{insert: {taxes: [{t: 1, n: 1}]}}").requireSuccess();
    assertThat(preview.findValuesAsText("tax_count")).containsExactly("0", "1");
    assertThat(preview.findValuesAsText("column")).containsExactlyInAnyOrder("clerk", "remark");
  }

  @Test
  void advancesTheOwnersSequencePastACreatedIdButNotForAPreview() throws Exception {
    String changes = "{create: {id: %d, region: N}}";
    sendPreview(900, changes.formatted(900)).requireSuccess();
    sendAmendment(500, changes.formatted(500)).requireSuccess();
    assertThat(databases.queryStrings("first", "SELECT nextval('orders_id_seq')"))
        .containsExactly("501");
  }

  private List<String> dumpTables() throws Exception {
    Polling.waitUntil(
        "no transaction is prepared",
        () -> databases.queryStrings("first", "SELECT gid FROM pg_prepared_xacts").isEmpty());
    return databases.queryStrings(
        "first",
        Stream.of("orders", "lines", "taxes", "seals", "scans")
            .map("SELECT t::text FROM %s t"::formatted)
            .collect(Collectors.joining(" UNION ALL ", "", " ORDER BY 1")));
  }

  private ApiResponse sendAmendment(long id, String changes) throws IOException {
    return client.sendAmendment("orders", id, parseYaml(changes));
  }

  private ApiResponse sendPreview(long id, String changes) throws IOException {
    return client.sendPost(
        "/v1/amendment-previews",
        parseYaml(changes).put("type", "orders").put("id", id).toString());
  }

  private static ObjectNode parseYaml(String text) throws IOException {
    return (ObjectNode) new YAMLMapper().readTree(text);
  }
}
