package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids and the unique indexes that owners bring with their PostgreSQL tables. */
class OwnerRowsTest {
  private static final String SEARCH = "SELECT id FROM orders ORDER BY id";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode config = RegionDatabases.createDatabases(server);

  OwnerRowsTest() throws Exception {}

  @Test
  void answersNothingWhileAdoptedPartitionsShareAnId() throws Exception {
    server.execute(
        "south",
        "INSERT INTO orders VALUES (3, 'S', ''), (5, 'S', '5'); INSERT INTO lines VALUES (2, 1)");
    try (LocalFederation federation = LocalFederation.startWithoutWaiting(config)) {
      ApiClient client = federation.getClient(0);
      waitForReason(client, "id 3, which is a document of source north");
      waitForReason(client, "id 3, which is a document of source south");
      client.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE");

      server.execute("south", "SET docfed.writer = on; DELETE FROM orders WHERE id = 3");
      waitForReason(client, "id 2, which is a document of source north");
      server.execute("south", "SET docfed.writer = on; DELETE FROM lines");
      client.waitUntilSourcesAreReachable();
      assertThat(client.sendQuery(SEARCH).getColumn("id")).containsExactly("1", "2", "3", "4", "5");
    }
  }

  @Test
  void failsOnlyTheAnswersWithAnIdThatAReadOnlyPartitionShares() throws Exception {
    config.withObject("/sources/south").put("read_only", true);
    server.execute("south", "INSERT INTO orders VALUES (3, 'S', ''), (5, 'S', '5')");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      waitForReason(client, "id 3, which is a document of source north");
      assertThat(client.sendQuery("SELECT id FROM orders WHERE id > 3 ORDER BY id").getColumn("id"))
          .containsExactly("4", "5");
      assertThat(
              client
                  .sendQuery("SELECT count(*) FROM orders WHERE reference = '5'")
                  .getColumn("count"))
          .containsExactly("1");
      // The node caches the id, so these fail although they do not query north.
      federation.stopSource("north");
      for (String selectList : List.of("*", "id", "count(*)")) {
        assertThat(
                client
                    .sendQuery("SELECT " + selectList + " FROM orders WHERE region = 'S'")
                    .requireError(502, "SOURCE_ERROR"))
            .contains("south", "north")
            .doesNotContain("3");
      }
      server.execute("south", "UPDATE orders SET id = 6 WHERE id = 3");
      federation.startStoppedSources();
      Polling.waitUntil("south has no conflict", () -> client.sendQuery(SEARCH).status() == 200);
      assertThat(client.sendQuery(SEARCH).getColumn("id"))
          .containsExactly("1", "2", "3", "4", "5", "6");

      server.execute("south", "INSERT INTO orders VALUES (2, 'S', '2')");
      waitForReason(client, "id 2, which is a document of source north");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectedSharedIdFailsOnlyUsersWhoSeeIt(boolean isNorthReadOnly) throws Exception {
    config.withObject("/sources/north").put("read_only", isNorthReadOnly);
    config.withObject("/sources/south").put("read_only", true);
    server.execute(
        "south",
        "INSERT INTO orders VALUES (3, 'S', '3'), (5, 'S', '5'); INSERT INTO lines VALUES (3, 1)");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      waitForReason(client, "id 3, which is a document of source north");
      List<String> rowFilters = List.of("reference <> '3'", "reference IN ('1', '2', '4', '5')");
      for (String rowFilter : rowFilters) {
        ApiClient user =
            client.createUser("user" + rowFilters.indexOf(rowFilter), "officer", rowFilter);
        assertThat(user.sendQuery("SELECT * FROM orders WHERE id = 3").getColumn("id")).isEmpty();
        assertThat(user.sendQuery(SEARCH).getColumn("id")).containsExactly("1", "2", "4", "5");
        assertThat(user.sendQuery("SELECT count(*) FROM orders").getColumn("count"))
            .containsExactly("4");
        assertThat(user.sendQuery("SELECT n FROM lines").getColumn("n")).isEmpty();
        user.sendGet("/v1/documents/orders/3/history").requireError(404, "NOT_FOUND");
        setReference(user, 3, "1").requireError(404, "NOT_FOUND");
      }
      // Only the node's report shows that this visible id is shared.
      ApiClient user = client.createAnalyst("sam", "region = 'S'");
      federation.stopSource("north");
      user.sendQuery("SELECT id FROM orders WHERE id = 3").requireError(502, "SOURCE_ERROR");
    }
  }

  @Test
  void servesReadOnlyPartitionWithARowThatFailsTheIdCheck() throws Exception {
    config.withObject("/sources/south").put("read_only", true);
    server.execute("south", "INSERT INTO orders VALUES (-1, 'S', ''), (5, 'S', '5')");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      assertThat(client.sendQuery("SELECT id FROM orders WHERE reference = '5'").getColumn("id"))
          .containsExactly("5");
      client.sendQuery(SEARCH).requireError(502, "SOURCE_ERROR");
      waitForReason(client, "is not a valid identity");
    }
  }

  /** Gives order 1 a line 7 of kind a at north, and a line of kind b at the read-only south. */
  private void partitionLines(String northCondition, String southCondition, int southKey)
      throws Exception {
    String setup =
        "ALTER TABLE lines ADD kind text NOT NULL; INSERT INTO lines VALUES (1, %d, '%s')";
    server.execute("north", setup.formatted(7, "a"));
    server.execute("south", setup.formatted(southKey, "b"));
    config.withObject("/collections/lines").put("kind", "VARCHAR");
    ObjectNode south = config.withObject("/sources/south").put("read_only", true);
    server.execute("south", "INSERT INTO orders VALUES (1, 'S', '')");
    config
        .withObject("/sources")
        .set("headers", south.deepCopy().put("view", "SELECT id, region, reference FROM orders"));
    String view = "SELECT id, lines FROM orders WHERE ";
    config.withObject("/sources/north").put("view", view + northCondition);
    south.put("view", view + southCondition);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesItemsWithOneKeyInTwoPartitions(boolean isNorthReadOnly) throws Exception {
    partitionLines("lines.kind = 'a'", "lines.kind = 'b'", 7);
    config.withObject("/sources/north").put("read_only", isNorthReadOnly);
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      assertThat(
              List.of(
                  "SELECT * FROM orders WHERE id = 1",
                  "SELECT count(*) FROM lines",
                  "SELECT sum(n) FROM lines",
                  "SELECT region, count(*) FROM orders o, o.lines GROUP BY region",
                  "SELECT (SELECT count(*) FROM o.lines) FROM orders o",
                  "SELECT id FROM orders o WHERE (SELECT count(*) FROM o.lines) = 2",
                  "SELECT id FROM orders o WHERE (SELECT sum(n) FROM o.lines) = 14"))
          .allSatisfy(
              sql ->
                  assertThat(client.sendQuery(sql).requireError(502, "SOURCE_ERROR"))
                      .contains("north", "south", "same n"));
      server.execute("south", "INSERT INTO lines VALUES (1, 1, 'b')");
      client
          .sendQuery(ApiClient.createQuery("SELECT * FROM orders").put("max_collection_size", 1))
          .requireError(502, "SOURCE_ERROR");
      assertPushedSum(client, "SELECT sum(n) FROM lines WHERE kind = 'b'", "8");
    }
  }

  @Test
  void pushesSumsToReadOnlyPartitionsWithDisjointKeys() throws Exception {
    partitionLines("lines.n < 8", "lines.n >= 8", 8);
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      assertPushedSum(federation.getClient(0), "SELECT sum(n) FROM lines", "15");
    }
  }

  @Test
  void pushesSumsToManagedPartitions() throws Exception {
    partitionLines("lines.kind = 'a'", "lines.kind = 'b'", 8);
    config.withObject("/sources/south").put("read_only", false);
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      assertPushedSum(federation.getClient(0), "SELECT sum(n) FROM lines", "15");
    }
  }

  @Test
  void unversionedSourcesDoNotDependOnHiddenDocuments() throws Exception {
    config.withObject("/sources/north").put("view", "SELECT id, region, reference FROM orders");
    config
        .withObject("/sources/south")
        .put("read_only", true)
        .put("view", "SELECT id, lines FROM orders")
        .putObject("capabilities")
        .putArray("required_binding")
        .add("id");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient analyst = federation.getClient(0).createAnalyst("sam", "lower(region) = 's'");
      String sql =
          "SELECT id FROM orders o WHERE reference = $1 AND EXISTS (SELECT 1 FROM o.lines)";
      assertThat(List.of("1", "absent"))
          .extracting(
              reference ->
                  analyst
                      .sendQuery(sql, reference)
                      .requireSuccess()
                      .path("unversioned_sources")
                      .toString())
          .containsOnly("[\"south\"]");
      assertThat(analyst.sendQuery(SEARCH).requireSuccess().has("unversioned_sources")).isFalse();
    }
  }

  private static void assertPushedSum(ApiClient client, String sql, String expectedSum) {
    assertThat(client.sendQuery(sql).getColumn("sum")).containsExactly(expectedSum);
    assertThat(client.sendQuery("EXPLAIN ANALYZE " + sql).requireSuccess().toString())
        .contains("with sum(");
  }

  @Test
  void commitsOneOfTwoAmendmentsOfAUniqueValueAcrossARestart() throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      FutureTask<Integer> second =
          new FutureTask<>(
              () -> {
                federation.stopSource("north");
                federation.startStoppedSources();
                return setReference(client, 4, "contended").status();
              });
      CommitPause.runBeforeNextCommit(DocumentId.of(3), second);
      int firstStatus = setReference(client, 3, "contended").status();

      assertThat(List.of(firstStatus, second.resultNow())).containsExactlyInAnyOrder(200, 400);
      setReference(client, 1, "later").requireSuccess();
      assertThat(client.sendQuery("SELECT reference FROM orders").getColumn("reference"))
          .containsOnlyOnce("contended", "later");
    }
  }

  @Test
  void commitsEitherAPreparedAmendmentOrAnImportOfItsUniqueValue() throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      String line = "{\"id\": 6, \"region\": \"N\", \"reference\": \"contended\"}";
      FutureTask<Integer> load =
          new FutureTask<>(() -> client.sendPost("/v1/imports", line).status());
      CommitPause.runBeforeNextCommit(DocumentId.of(3), load);
      int amendmentStatus = setReference(client, 3, "contended").status();

      assertThat(List.of(amendmentStatus, load.resultNow())).containsExactlyInAnyOrder(200, 400);
      setReference(client, 1, "later").requireSuccess();
      assertThat(client.sendQuery("SELECT reference FROM orders").getColumn("reference"))
          .containsOnlyOnce("contended", "later");
    }
  }

  @Test
  void commitsOneOfTheAmendmentsThatWriteTheSameUniqueValue() throws Exception {
    server.execute(
        "south",
        "INSERT INTO orders VALUES (5, 'S', '5'); CREATE TABLE invoices (id bigint REFERENCES orders); INSERT INTO invoices VALUES (5)");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      for (int round = 0; round < 20; round++) {
        String reference = "round " + round;
        List<CompletableFuture<Integer>> statuses =
            LongStream.rangeClosed(1, 4)
                .mapToObj(
                    id ->
                        CompletableFuture.supplyAsync(
                            () -> setReference(client, id, reference).status(),
                            Thread::startVirtualThread))
                .toList();
        assertThat(statuses)
            .extracting(CompletableFuture::join)
            .containsExactlyInAnyOrder(200, 400, 400, 400);
      }

      // A value that its row no longer holds is available immediately.
      setReference(client, 1, "reused").requireSuccess();
      setReference(client, 1, "other").requireSuccess();
      setReference(client, 2, "reused").requireSuccess();

      // north prepares this move, and the foreign key of south refuses it.
      client
          .sendAmendment(
              "orders", 5, Json.parse("{\"set\": {\"region\": \"N\", \"reference\": \"moved\"}}"))
          .requireError(400, "INVALID_REQUEST");
      // north handles prepares in order, so it has then saved the intent of the move.
      long version = setReference(client, 3, "later").requireSuccess().get("version").asLong();
      federation.stopSource("north");
      federation.startStoppedSources();
      // The reservation survives the restart, and ends only with a fence, which takes a number.
      assertThat(setReference(client, 4, "moved").requireSuccess().get("version").asLong())
          .isGreaterThan(version + 1);

      client
          .sendAmendment(
              "orders",
              5,
              Json.parse("{\"set\": {\"region\": \"N\", \"reference\": \"imported\"}}"))
          .requireError(400, "INVALID_REQUEST");
      version = setReference(client, 3, "latest").requireSuccess().get("version").asLong();
      assertThat(
              client
                  .sendPost(
                      "/v1/imports", "{\"id\": 6, \"region\": \"N\", \"reference\": \"imported\"}")
                  .requireSuccess()
                  .get("snapshot")
                  .asLong())
          .isGreaterThan(version + 1);
      assertThat(client.sendQuery(SEARCH).getColumn("id")).hasSize(6);
    }
  }

  @Test
  void firstAmendmentOfAClusterChangesAnAdoptedVersion() throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      ObjectNode change = Json.createObject();
      change.set(
          "expected_version",
          client
              .sendQuery("SELECT _version FROM orders WHERE id = 1")
              .requireSuccess()
              .findValue("_version"));
      change.putObject("set").put("reference", "changed");
      client.sendAmendment("orders", 1, change).requireSuccess();
      client.sendAmendment("orders", 1, change).requireError(409, "VERSION_CONFLICT");
    }
  }

  private static ApiResponse setReference(ApiClient client, long id, String reference) {
    return client.sendAmendment(
        "orders", id, Json.parse("{\"set\": {\"reference\": \"%s\"}}".formatted(reference)));
  }

  private static void waitForReason(ApiClient client, String reason) {
    Polling.waitUntil(
        reason, () -> client.sendGet("/v1/cluster").body().toString().contains(reason));
  }
}
