package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Amendments of live sources, on one cluster. Each test uses ids of its own. */
class LiveAmendmentTest {
  private static final String ORDERS = "legacy.\"Orders\"";
  private static final String NORTH_RULES =
      """
      ALTER TABLE legacy."Orders" ADD zone text DEFAULT current_setting('TimeZone'), ADD CHECK (cents < 100000);
      CREATE FUNCTION legacy.apply_rules() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        IF NEW.remark = 'shout' THEN NEW.remark = 'SHOUT'; END IF;
        IF NEW.remark = 'notify' THEN NOTIFY orders; END IF;
        IF NEW.remark = 'spread' THEN UPDATE legacy.tags SET weight = 9 WHERE ref = 20; END IF;
        IF NEW.remark = 'leave' THEN NEW.region = 'X'; END IF;
        IF NEW.remark = 'skip' THEN RETURN NULL; END IF;
        RETURN NEW; END$$;
      CREATE TRIGGER apply_rules BEFORE UPDATE ON legacy."Orders" FOR EACH ROW EXECUTE FUNCTION legacy.apply_rules()""";

  private static LiveCluster cluster;
  private static ApiClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute("north", NORTH_RULES);
    ObjectNode definition = databases.createFederation();
    OrderDatabases.NAMES.forEach(
        name -> definition.withObject("/sources/" + name).put("amendments", true));
    cluster = LiveCluster.start(databases, definition);
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void assertDatabasesAreSettled() throws Exception {
    Polling.waitUntil(
        "no transaction is prepared",
        () ->
            cluster
                .databases()
                .queryStrings("postgres", "SELECT gid FROM pg_prepared_xacts")
                .isEmpty());
    cluster.assertMirrorsEqualDatabases();
  }

  /** Takes JSON with single quotes. */
  private static ApiResponse amend(long id, String changes) {
    return client.sendAmendment("orders", id, Json.parse(changes.replace('\'', '"')));
  }

  private static JsonNode readOrder(long id) {
    return client.getDocument("orders", id).requireSuccess();
  }

  private static List<String> listHistoryUsers(long id) {
    return client
        .sendGet("/v1/documents/orders/" + id + "/history")
        .requireSuccess()
        .findValuesAsText("user");
  }

  @Test
  void commitsLiveAndManagedPartsAsOneVersionThatTheEchoKeeps() throws Exception {
    cluster.execute(
        "north", "UPDATE %s SET state = 'X', clerk = 'kim' WHERE ref = 1".formatted(ORDERS));
    long snapshot =
        cluster
            .queryCurrent("SELECT count(*) FROM orders")
            .requireSuccess()
            .path("snapshot")
            .asLong();
    JsonNode before = readOrder(1);
    long version =
        amend(
                1,
                """
        {'set': {'total': 12.34, 'placed_at': '2026-08-01T10:00:00Z'}, 'delete': {'lines': [3]},
         'upsert': {'lines': [{'number': 1, 'label': 'checked'}], 'tags': [{'tag': 'late', 'weight': 4}], 'notes': [{'number': 1, 'text': 'call'}]}}""")
            .requireSuccess()
            .path("version")
            .asLong();

    JsonNode after = readOrder(1);
    assertThat(after.path("total").asText()).isEqualTo("12.34");
    assertThat(after.findValuesAsText("label")).containsExactly("checked", "null");
    assertThat(after.at("/notes/0/text").asText()).isEqualTo("call");
    assertDatabasesAreSettled();
    assertThat(
            cluster
                .databases()
                .queryStrings(
                    "north",
                    "SELECT concat_ws(' ', state, cents, doubled, placed_at, clerk) FROM %s WHERE ref = 1"
                        .formatted(ORDERS)))
        .containsExactly("X 1234 2468 2026-08-01 12:00:00 kim");
    assertThat(readOrder(1)).isEqualTo(after);
    assertThat(after.path("_version").asLong()).isEqualTo(version);
    assertThat(listHistoryUsers(1)).containsExactly("admin", "owner");
    assertThat(client.sendGet("/v1/documents/orders/1?snapshot=" + snapshot).requireSuccess())
        .isEqualTo(before);
  }

  @Test
  void logsTheValuesThatTriggersAndDefaultsGive() throws Exception {
    amend(
            201,
            "{'create': {'order_id': 201, 'region': 'N', 'status': 'OPEN', 'total': 1, 'placed_at': '2026-01-01T00:00:00Z',"
                + " 'tags': [{'tag': 'own', 'weight': 2}], 'lines': [{'number': 1, 'product': 'saw', 'quantity': 1}]}}")
        .requireSuccess();
    assertThat(readOrder(201).findValuesAsText("tag")).containsExactly("new", "own");
    amend(201, "{'set': {'remark': 'shout'}}").requireSuccess();
    assertThat(readOrder(201).path("remark").asText()).isEqualTo("SHOUT");
    assertDatabasesAreSettled();
    assertThat(
            cluster
                .databases()
                .queryStrings("north", "SELECT zone FROM %s WHERE ref = 201".formatted(ORDERS)))
        .containsExactly("Asia/Tokyo");

    amend(201, "{'drop': true}").requireSuccess();
    assertDatabasesAreSettled();
    assertThat(listHistoryUsers(201)).containsExactly("admin", "admin", "admin");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'total': 5000                   | check constraint
      'total': 5, 'remark': 'notify'  | NOTIFY
      'remark': 'spread'              | other documents
      'remark': 'leave'               | moves a row
      'remark': 'skip'                | skips a write
      'region': 'S'                   | no field maps
      """)
  void refusesWhatTheDatabaseDoesNotStoreAsAsked(String fields, String reason) {
    JsonNode before = readOrder(2);
    String changes =
        "{'set': {%s}, 'upsert': {'lines': [{'number': 1, 'label': 'x'}], 'notes': [{'number': 1, 'text': 'x'}]}}";
    assertThat(amend(2, changes.formatted(fields)).requireError(400, "INVALID_REQUEST"))
        .contains(reason);
    assertThat(readOrder(2)).isEqualTo(before);
  }

  @Test
  void refusesWritesWhileATriggerCanCallDblink() throws Exception {
    cluster.execute(
        "south",
        """
        CREATE EXTENSION dblink;
        CREATE FUNCTION send_copy() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN PERFORM dblink_disconnect('archive'); RETURN NULL; END$$;
        CREATE TRIGGER send_copy AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION send_copy()""");
    try {
      String body = "{\"type\": \"orders\", \"id\": 1012, \"set\": {\"total\": 5}}";
      assertThat(
              List.of(
                  client.sendPost("/v1/amendment-previews", body),
                  amend(1012, "{'set': {'total': 5}}")))
          .map(response -> response.requireError(400, "INVALID_REQUEST"))
          .allMatch(message -> message.contains("may call dblink_disconnect"));
    } finally {
      cluster.execute("south", "DROP FUNCTION send_copy CASCADE; DROP EXTENSION dblink");
    }
  }

  @Test
  void previewNamesTheRowsThatARuleDeletes() throws Exception {
    cluster.execute(
        "south",
        """
        CREATE TABLE scans AS SELECT 1013 AS order_id;
        CREATE RULE delete_scans AS ON DELETE TO orders DO ALSO DELETE FROM scans WHERE order_id = OLD.order_id""");
    try {
      String body = "{\"type\": \"orders\", \"id\": 1013, \"drop\": true}";
      assertThat(
              client
                  .sendPost("/v1/amendment-previews", body)
                  .requireSuccess()
                  .findValuesAsText("table"))
          .containsExactly("scans");
    } finally {
      cluster.execute("south", "DROP TABLE scans CASCADE");
    }
  }

  @Test
  void previewTriesTheChangesInTheDatabase() {
    String body = "{\"type\": \"orders\", \"id\": 3, \"set\": {\"total\": %d}}";
    client.sendPost("/v1/amendment-previews", body.formatted(5)).requireSuccess();
    assertThat(
            client
                .sendPost("/v1/amendment-previews", body.formatted(5000))
                .requireError(400, "INVALID_REQUEST"))
        .contains("check constraint");
    assertThat(readOrder(3).path("total").asInt()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"region = 'N', 404", "total > 100, 502"})
  void answersForAHiddenInvalidDocumentAsForAnAbsentOne(String rowFilter, int status)
      throws Exception {
    ApiClient officer = client.createUser("officer" + status, "officer", rowFilter);
    cluster.execute("south", "UPDATE orders SET total = 0.001 WHERE order_id = 1010");
    try {
      cluster.queryCurrent("SELECT total FROM orders").requireError(502, "SOURCE_ERROR");
      for (long id : List.of(1010L, 1999L)) {
        String body = "{\"type\": \"orders\", \"id\": %d, \"set\": {\"remark\": \"x\"}}";
        assertThat(
                List.of(
                    officer.getDocument("orders", id),
                    officer.sendGet("/v1/documents/orders/" + id + "/history"),
                    officer.sendPost("/v1/amendment-previews", body.formatted(id)),
                    officer.sendPost(
                        "/v1/transactions",
                        "{\"amendment_id\": \"t%1$d-%2$d\", \"type\": \"orders\", \"amendments\": [{\"id\": %1$d, \"drop\": true}]}"
                            .formatted(id, status)),
                    officer.sendAmendment("orders", id, Json.parse("{\"drop\": true}"))))
            .as("the statuses for id %d", id)
            .extracting(ApiResponse::status)
            .containsOnly(status);
      }
    } finally {
      cluster.execute("south", "UPDATE orders SET total = 1 WHERE order_id = 1010");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "header | region = 'N'               | south | orders | total = 0.001 | total = 2.5",
        "filter | region = 'N' AND total > 0 | south | orders | total = 0.001 | total = 2.5",
        "item   | region = 'N'               | stock | lines  | quantity = 1e10 | quantity = 10"
      })
  void refusesACreateOfAHiddenInvalidIdAsOfAHiddenValidOne(
      String userName,
      String rowFilter,
      String database,
      String table,
      String damage,
      String repair)
      throws Exception {
    ApiClient officer = client.createUser(userName, "officer", rowFilter);
    Supplier<List<String>> sendCreates =
        () ->
            Stream.of("N", "S")
                .map(
                    """
                    {"create": {"order_id": 1011, "region": "%s", "status": "OPEN", "total": 1,
                     "placed_at": "2026-01-01T00:00:00Z"}}"""
                        ::formatted)
                .map(changes -> officer.sendAmendment("orders", 1011, Json.parse(changes)))
                .map(response -> response.status() + " " + response.body().path("error"))
                .toList();
    List<String> expected = sendCreates.get();
    assertThat(expected).map(answer -> answer.substring(0, 3)).containsExactly("409", "403");

    String update = "UPDATE %s SET %s WHERE order_id = 1011";
    cluster.execute(database, update.formatted(table, damage));
    try {
      cluster.queryCurrent("SELECT * FROM orders").requireError(502, "SOURCE_ERROR");
      assertThat(sendCreates.get()).isEqualTo(expected);
    } finally {
      cluster.execute(database, update.formatted(table, repair));
    }
  }

  @Test
  void refusesWhatATriggerMovesOutsideTheRowFilter() throws Exception {
    cluster.execute("north", "INSERT INTO %s (ref) VALUES (871)".formatted(ORDERS));
    cluster.queryCurrent("SELECT 1 FROM orders").requireSuccess();
    ApiClient officer = client.createUser("quiet", "officer", "remark IS DISTINCT FROM 'SHOUT'");
    String body =
        "{\"amendment_id\": \"quiet\", \"type\": \"orders\", \"id\": 871, \"set\": {\"remark\": \"%s\"}}";

    for (String path : List.of("/v1/amendment-previews", "/v1/amendments")) {
      assertThat(officer.sendPost(path, body.formatted("shout")).requireError(403, "FORBIDDEN"))
          .contains("row filter");
    }

    officer.sendPost("/v1/amendments", body.formatted("whisper")).requireSuccess();
  }

  @Test
  void seesTheOwnersCommitsThatTheMirrorLacks() throws Exception {
    for (long id = 1301; id <= 1305; id++) {
      cluster.execute("south", "INSERT INTO orders (order_id) VALUES (%d)".formatted(id));
      long version =
          amend(id, "{'set': {'remark': 'first'}}").requireSuccess().path("version").asLong();
      cluster.execute("stock", "INSERT INTO lines VALUES (%d, 1)".formatted(id));
      amend(id, "{'expected_version': %d, 'set': {'remark': 'second'}}".formatted(version))
          .requireError(409, "VERSION_CONFLICT");

      cluster.execute(
          "south",
          "UPDATE orders SET remark = 'owner', total = 8 WHERE order_id = %1$d; INSERT INTO tags VALUES (%1$d, 'kept')"
              .formatted(id));
      amend(id, "{'set': {'remark': 'first', 'region': 'N'}}").requireSuccess();
      JsonNode moved = readOrder(id);
      assertThat(moved.path("remark").asText() + moved.path("total").asInt()).isEqualTo("first8");
      assertThat(moved.findValuesAsText("tag")).containsExactly("kept", "new");
    }
  }

  @Test
  void refusesWhileAnOwnerHoldsTheRowButAmendsOtherRows() throws Exception {
    try (Connection owner = cluster.databases().getServer().connect("stock")) {
      owner.setAutoCommit(false);
      Sql.of("UPDATE lines SET quantity = 3 WHERE order_id = 4 AND number = 1").execute(owner);
      String changes = "{'set': {'total': 2}, 'upsert': {'lines': [{'number': %d, 'label': 'x'}]}}";
      assertThat(amend(4, changes.formatted(1)).requireError(429, "OVERLOADED"))
          .contains("source stock", "lock");
      amend(4, changes.formatted(2)).requireSuccess();
      owner.commit();
    }
  }

  @Test
  void losesNoUpdateOfEitherSideWhileNodesAndTheDatabaseFail() throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    AtomicInteger amendmentCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Integer> owner = executor.submit(() -> transferQuantities(isRunning));
      List<Future<String>> officers =
          IntStream.rangeClosed(1, 3)
              .mapToObj(
                  number -> executor.submit(() -> amendLabels(number, isRunning, amendmentCount)))
              .toList();
      List<Executable> faults =
          List.of(
              () ->
                  cluster
                      .federation()
                      .restartNode(cluster.fetchStatus("stock").path("node").asText()),
              () -> {
                cluster.databases().getServer().crash();
                cluster.databases().getServer().start();
              },
              () -> {});
      try {
        for (Executable fault : faults) {
          int target = amendmentCount.get() + 40;
          Polling.waitUntil(
              "further amendments have committed", () -> amendmentCount.get() >= target);
          assertDoesNotThrow(fault);
        }
      } finally {
        isRunning.set(false);
      }
      assertThat(owner.get()).isPositive();
      List<String> labels = new ArrayList<>();
      for (Future<String> officer : officers) {
        labels.add(officer.get());
      }
      assertDatabasesAreSettled();
      assertThat(readOrder(1005).findValuesAsText("label")).isEqualTo(labels);
      assertConsistent(readOrder(1005));
    }
  }

  /** Returns the number of commits. A write from a stale row would change the sum. */
  private static int transferQuantities(AtomicBoolean isRunning) throws IOException {
    int commitCount = 0;
    while (isRunning.get()) {
      try (Connection connection = cluster.databases().getServer().connect("stock")) {
        for (; isRunning.get(); commitCount++) {
          Sql.of(
                  "UPDATE lines SET quantity = quantity + CASE number WHEN 1 THEN 2 ELSE -1 END WHERE order_id = 1005")
              .execute(connection);
          LockSupport.parkNanos(2_000_000);
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(100_000_000);
      }
    }
    return commitCount;
  }

  /** Returns the last label. Each is sent until it has committed. */
  private static String amendLabels(
      int number, AtomicBoolean isRunning, AtomicInteger amendmentCount) {
    String label = "";
    for (int sequence = 0; isRunning.get(); sequence++) {
      label = number + "-" + sequence;
      String changes =
          ("{'amendment_id': '%2$s', 'upsert': {'lines': [{'number': %1$d, 'label': '%2$s'}], 'notes': [{'number': %1$d, 'text': '%2$s'}],"
                  + " 'tags': [{'tag': '%1$d', 'weight': %3$d}]}}")
              .formatted(number, label, sequence);
      Polling.waitUntilNoFailure(
          "the amendment commits",
          () -> {
            ApiResponse response = amend(1005, changes);
            assertThat(response.status()).as("%s", response.body()).isIn(200, 202, 429, 503);
            return response.status() == 200 ? null : response.body().toString();
          });
      amendmentCount.incrementAndGet();
      ApiResponse order = client.getDocument("orders", 1005);
      if (order.status() == 200) {
        assertThat(order.body().findValuesAsText("label")).contains(label);
        assertConsistent(order.body());
      }
    }
    return label;
  }

  private static void assertConsistent(JsonNode order) {
    assertThat(order.findValues("quantity").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(30);
    assertThat(order.findValuesAsText("label"))
        .filteredOn(label -> !label.equals("null"))
        .isEqualTo(order.findValuesAsText("text"))
        .isEqualTo(
            order
                .path("tags")
                .valueStream()
                .map(tag -> tag.path("tag").asText() + "-" + tag.path("weight"))
                .toList());
  }
}
