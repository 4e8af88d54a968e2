package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.jdbc.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
  void stopsReadOnlyPartitionWhoseOwnerTakesAnotherOnesId() throws Exception {
    config.withObject("/sources/south").put("read_only", true);
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      server.execute("south", "INSERT INTO orders VALUES (3, 'S', '')");
      // Either the mediator or the node's next pass notices the shared id first.
      ApiResponse early = client.sendQuery("SELECT * FROM orders WHERE id = 3");
      assertThat(early.status()).isIn(502, 503);
      assertThat(early.body().at("/error/message").asText()).contains("south");
      waitForReason(client, "id 3, which is a document of source north");
      assertThat(client.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE"))
          .contains("south");
      server.execute("south", "UPDATE orders SET id = 5");
      client.waitUntilSourcesAreReachable();
      assertThat(client.sendQuery(SEARCH).getColumn("id")).containsExactly("1", "2", "3", "4", "5");
    }
  }

  @Test
  void refusesItemsWithOneKeyInTwoPartitions() throws Exception {
    server.execute(
        "north", "ALTER TABLE lines ADD kind text NOT NULL; INSERT INTO lines VALUES (1, 7, 'a')");
    server.execute(
        "south", "ALTER TABLE lines ADD kind text NOT NULL; INSERT INTO lines VALUES (1, 7, 'b')");
    config.withObject("/collections/lines").put("kind", "VARCHAR");
    ObjectNode north = config.withObject("/sources/north").put("read_only", true);
    config
        .withObject("/sources")
        .set("headers", north.deepCopy().put("view", "SELECT id, region, reference FROM orders"));
    north.put("view", "SELECT id, lines FROM orders WHERE lines.kind = 'a'");
    config
        .withObject("/sources/south")
        .put("read_only", true)
        .put("view", "SELECT id, lines FROM orders WHERE lines.kind = 'b'");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      assertThat(
              federation
                  .getClient(0)
                  .sendQuery("SELECT * FROM orders WHERE id = 1")
                  .requireError(502, "SOURCE_ERROR"))
          .contains("north", "south", "same n");
    }
  }

  @Test
  void commitsOneOfTheAmendmentsThatTakeAUniqueValue() throws Exception {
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

      // A value that its row has given up is free at once.
      setReference(client, 1, "reused").requireSuccess();
      setReference(client, 1, "other").requireSuccess();
      setReference(client, 2, "reused").requireSuccess();

      // north prepares this move, and the foreign key of south refuses it.
      client
          .sendAmendment(
              "orders", 5, Json.parse("{\"set\": {\"region\": \"N\", \"reference\": \"moved\"}}"))
          .requireError(400, "INVALID_REQUEST");
      // north handles prepares in order, so it has then saved the intent of the move.
      setReference(client, 3, "later").requireSuccess();
      federation.stopSource("north");
      federation.startStoppedSources();
      assertThat(setReference(client, 4, "moved").requireError(400, "INVALID_REQUEST"))
          .contains("reserved", "orders_reference_key");
      assertThat(
              client
                  .sendPost(
                      "/v1/imports", "{\"id\": 6, \"region\": \"N\", \"reference\": \"moved\"}")
                  .requireError(400, "INVALID_REQUEST"))
          .contains("a prepared amendment", "orders_reference_key");
      assertThat(client.sendQuery(SEARCH).getColumn("id")).hasSize(5);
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
    Polling.waitUntil(reason, () -> client.listUnreadySourceNodes().toString().contains(reason));
  }
}
