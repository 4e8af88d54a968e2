package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.RowKey;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Failures of the nodes and the databases, and changes that the stream does not describe. */
class LiveRecoveryTest {
  private static final String ADD_BOLTS =
      "INSERT INTO lines (order_id, number, product) SELECT i, n, 'bolt' FROM unnest('{1, 1001}'::int[]) i, generate_series(10, 19) n";

  private static List<String> listSlots(LiveCluster cluster, String database) throws Exception {
    return cluster
        .databases()
        .queryStrings(
            database,
            "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()");
  }

  @Test
  void resumesAfterNodeAndDatabaseFailuresWithoutResynchronizing() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      List<String> slots = listSlots(cluster, "stock");
      cluster.execute("stock", ADD_BOLTS);
      CompletableFuture<Void> owner =
          CompletableFuture.runAsync(() -> cluster.databases().transferQuantities(3000));
      cluster.federation().stopSource("stock");
      cluster.execute("stock", "DELETE FROM lines WHERE order_id = 2");
      cluster.federation().startStoppedSources();
      owner.join();
      cluster.assertMirrorsEqualDatabases();

      String holder = cluster.fetchStatus("north").path("node").asText();
      cluster.federation().eraseNode(holder);
      cluster.execute("north", "DELETE FROM legacy.\"Orders\" WHERE ref = 3");
      cluster.assertMirrorsEqualDatabases();
      assertThat(cluster.fetchStatus("north").path("node").asText()).isNotEqualTo(holder);

      cluster.federation().eraseNode(cluster.fetchStatus("south").path("node").asText());
      cluster.databases().getServer().crash();
      cluster.federation().startStoppedSources();
      cluster.databases().getServer().start();
      cluster.execute("south", "UPDATE orders SET total = 7");
      cluster.assertMirrorsEqualDatabases();

      // A fast shutdown waits until each reader has confirmed all of the WAL, or has disconnected.
      cluster.databases().getServer().close();
      cluster.databases().getServer().start();
      cluster.databases().transferQuantities(10);
      cluster.assertMirrorsEqualDatabases();
      assertThat(listSlots(cluster, "stock")).isEqualTo(slots);
    }
  }

  @Test
  void staleSourceFailsOnlyItsQueriesEvenIfAViewCouldAnswer() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    ObjectNode definition = databases.createFederation();
    definition.withObject("/sources/south").put("max_staleness", "2s");
    try (LiveCluster cluster = LiveCluster.start(databases, definition);
        Connection transaction = cluster.openConnection()) {
      String count = "SELECT count(*) AS n FROM orders";
      ApiClient client = cluster.getClient();
      cluster.federation().waitUntilAViewAnswers(count);
      ApiResponse firstPage =
          client.sendQuery(
              ApiClient.createQuery("SELECT order_id FROM orders").put("page_size", 30));
      cluster.execute("postgres", "ALTER DATABASE south ALLOW_CONNECTIONS false");
      cluster.execute(
          "postgres",
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'south'");
      cluster.queryCurrent(count).requireError(503, "SOURCE_STALE");
      cluster.waitUntilState("south", "disconnected");

      ApiResponse refusal = client.sendQuery(count);
      assertThat(refusal.requireError(503, "SOURCE_STALE"))
          .contains("source south", "max_staleness");
      assertThat(refusal.getStrings("/error/unreachable_sources")).containsExactly("south");
      client.getDocument("orders", 5000).requireError(503, "SOURCE_STALE");
      JsonNode note =
          Json.parse("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"call\"}]}}");
      client.sendAmendment("orders", 1001, note).requireError(503, "SOURCE_STALE");
      client.sendAmendment("orders", 1, note).requireSuccess();
      ApiResponse partial =
          client.sendQuery(ApiClient.createQuery(count).put("allow_partial", true));
      assertThat(partial.getColumn("n")).containsExactly("20");
      assertThat(partial.getStrings("/unreachable_sources")).containsExactly("south");
      assertThat(cluster.queryCurrent(count + " WHERE region = 'N'").getColumn("n"))
          .containsExactly("20");
      assertThat(client.fetchNextPage(firstPage).getColumn("order_id")).hasSize(10);
      ApiResponse northPage =
          client.sendQuery(
              ApiClient.createQuery(
                      "SELECT order_id FROM orders WHERE region = 'N' UNION ALL SELECT order_id FROM orders WHERE region = 'S'")
                  .put("page_size", 15));
      assertThat(northPage.getColumn("order_id")).hasSize(15);
      client.fetchNextPage(northPage).requireError(503, "SOURCE_STALE");
      assertThat(client.sendGet("/v1/documents/orders/1/history").getStrings("/stale_sources"))
          .containsExactly("south");

      transaction.setAutoCommit(false);
      transaction.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      assertThat(Sql.of(count + " WHERE region = 'N'").queryLong(transaction)).isEqualTo(20);
      cluster.execute("postgres", "ALTER DATABASE south ALLOW_CONNECTIONS true");
      cluster.assertMirrorsEqualDatabases();
      assertThatThrownBy(() -> Sql.of(count).queryLong(transaction))
          .hasMessageContaining("source south may lag");
    }
  }

  @Test
  void resynchronizesAfterChangesWithoutEvents() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      for (String statement :
          List.of(
              "ALTER TABLE lines ALTER quantity TYPE int USING quantity + number",
              "TRUNCATE low_lines",
              "CREATE TABLE more (LIKE lines INCLUDING ALL); INSERT INTO more VALUES (4, 1); ALTER TABLE lines DETACH PARTITION low_lines;"
                  + " ALTER TABLE lines ATTACH PARTITION more FOR VALUES FROM (0) TO (1000)",
              "ALTER PUBLICATION docfed_stock DROP TABLE lines; DELETE FROM lines WHERE number = 2; ALTER PUBLICATION docfed_stock ADD TABLE lines",
              "DROP PUBLICATION docfed_stock; UPDATE lines SET quantity = 1")) {
        cluster.execute("stock", statement);
        cluster.assertMirrorsEqualDatabases();
      }
      assertThat(
              cluster
                  .getClient()
                  .sendGet("/v1/documents/orders/4/history")
                  .requireSuccess()
                  .toString())
          .contains("resynchronized");

      cluster.execute(
          "south",
          "INSERT INTO tags VALUES (1001, 'a'); TRUNCATE orders; INSERT INTO orders (order_id) VALUES (1001)");
      cluster.execute("north", "TRUNCATE legacy.tags");
      cluster.assertMirrorsEqualDatabases();
      List<String> northSlots = listSlots(cluster, "north");
      cluster.execute(
          "north",
          "UPDATE legacy.\"Orders\" SET cents = 5, clerk = repeat('x', 140000000) WHERE ref = 1");
      cluster.assertMirrorsEqualDatabases();
      assertThat(listSlots(cluster, "north")).isNotEqualTo(northSlots);
      cluster.assertMirrorsEqualDatabases();

      cluster.federation().stopSource("south");
      cluster.execute(
          "south",
          "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE database = 'south'");
      cluster.execute(
          "south",
          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'south'");
      cluster.execute("south", "INSERT INTO orders (order_id) VALUES (1002)");
      cluster.federation().startStoppedSources();
      cluster.assertMirrorsEqualDatabases();
      Polling.waitUntil(
          "the earlier slots are dropped", () -> listSlots(cluster, "stock").size() == 1);
    }
  }

  @Test
  void largeFirstLoadHasEveryRowOnceAlsoWhenItIsRepeatedAfterALoss() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute(
        "stock",
        "INSERT INTO lines SELECT i, n, 'screw', i + n, repeat('x', 400) FROM generate_series(100, 2099) i, generate_series(10, 39) n;"
            + " INSERT INTO lines SELECT i, n, 'screw', n, repeat('y', 400) FROM unnest('{150, 1500, 2090}'::int[]) i, generate_series(100, 2999) n");
    databases.execute(
        "south",
        "INSERT INTO orders (order_id) SELECT i FROM generate_series(100, 2099) i ON CONFLICT DO NOTHING");
    ObjectNode definition = databases.createFederation();
    definition.remove("materialized_views");
    try (LiveCluster cluster = LiveCluster.start(databases, definition)) {
      String sql =
          "SELECT count(*) * 1000000000 + sum(quantity) AS n FROM lines WHERE product = 'screw'";
      List<String> expected = databases.queryStrings("stock", sql);
      assertThat(cluster.queryCurrent(sql).getColumn("n")).isEqualTo(expected);
      cluster.federation().eraseNode(cluster.fetchStatus("stock").path("node").asText());
      cluster.federation().startStoppedSources();
      assertThat(cluster.awaitAnswer(LiveCluster.createCurrentQuery(sql)).getColumn("n"))
          .isEqualTo(expected);
    }
  }

  @Test
  void loadsAMirrorAgainOnceNoReplicaOfAShardHasIt() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      cluster.execute("stock", "UPDATE lines SET quantity = 4");
      cluster.assertMirrorsEqualDatabases();
      ApiClient client = cluster.getClient();
      JsonNode version = client.getDocument("orders", 1001).requireSuccess().path("_version");
      long snapshot = client.sendQuery(LiveCluster.ALL_ORDERS).body().path("snapshot").asLong();

      for (String name : List.of("stock-s0-r0", "north-s0-r0", "north-s0-r1")) {
        cluster.federation().eraseNode(name);
      }
      cluster.execute("stock", "DELETE FROM lines WHERE number = 2");
      cluster.execute("north", "DELETE FROM legacy.\"Orders\" WHERE ref IN (1, 20)");
      cluster.federation().startStoppedSources();

      cluster.assertMirrorsEqualDatabases();
      assertThat(client.getDocument("orders", 1001).requireSuccess().path("_version").asLong())
          .isGreaterThan(version.asLong());
      client
          .sendQuery(
              ApiClient.createQuery(LiveCluster.ALL_ORDERS)
                  .put("snapshot", snapshot)
                  .put("use_views", false))
          .requireError(410, "SNAPSHOT_EXPIRED");
      cluster.execute("stock", "UPDATE lines SET quantity = 5");
      cluster.federation().restartNode("stock-s1-r0");
      cluster.assertMirrorsEqualDatabases();
    }
  }

  @Test
  void loadRaisesTheVersionOfAnAmendmentDuringIt() throws Exception {
    try (LiveCluster cluster = LiveCluster.start();
        Connection owner = cluster.databases().getServer().connect("stock")) {
      cluster.assertMirrorsEqualDatabases();
      ApiClient client = cluster.getClient();
      // A new slot waits for this transaction.
      owner.setAutoCommit(false);
      Sql.of("UPDATE lines SET quantity = 11 WHERE order_id = 1").execute(owner);
      cluster.federation().eraseNode("stock-s0-r0");
      cluster.federation().restartNode("stock-s0-r0");
      Polling.waitUntil(
          "the mirror is reset",
          () -> client.getDocument("orders", 1).body().toString().contains("first load"));
      ObjectNode note =
          Json.parseObject("{\"upsert\": {\"notes\": [{\"number\": 1, \"text\": \"call\"}]}}");
      ApiResponse[] response = new ApiResponse[1];
      Polling.waitUntil(
          "an amendment commits",
          () -> {
            response[0] = client.sendAmendment("orders", 1, note.deepCopy());
            return response[0].status() == 200;
          });
      cluster
          .queryCurrent("SELECT _version FROM orders WHERE order_id = 1")
          .requireError(503, "SOURCE_STALE");

      owner.commit();
      cluster.assertMirrorsEqualDatabases();

      note.set("expected_version", response[0].body().path("version"));
      client.sendAmendment("orders", 1, note).requireError(409, "VERSION_CONFLICT");
    }
  }

  @Test
  void standbyTakesOverFromAReplicaWhoseConnectionIsSilent() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      cluster.assertMirrorsEqualDatabases();
      String holder = cluster.fetchStatus("north").path("node").asText();
      long processId =
          Long.parseLong(
              cluster
                  .databases()
                  .queryStrings(
                      "postgres",
                      "SELECT pid::text FROM pg_stat_activity WHERE datname = 'north' AND backend_type = 'client backend' ORDER BY backend_start")
                  .getFirst());
      pauseIdleSession(processId);
      try {
        Polling.waitUntil(
            "the other replica holds the lease",
            () -> !cluster.fetchStatus("north").path("node").asText().equals(holder));
        cluster.execute("north", "DELETE FROM legacy.\"Orders\" WHERE ref = 3");
        cluster.assertMirrorsEqualDatabases();
      } finally {
        Commands.sendSignal(processId, "CONT");
      }
    }
  }

  /** A session that is paused within a statement could hold a lock of the whole server. */
  private static void pauseIdleSession(long processId) {
    Polling.waitUntil(
        "the session is paused while it is idle",
        () -> {
          Commands.sendSignal(processId, "STOP");
          boolean isIdle =
              Files.readString(Path.of("/proc/" + processId + "/cmdline")).contains("idle");
          if (!isIdle) {
            Commands.sendSignal(processId, "CONT");
          }
          return isIdle;
        });
  }

  @Test
  void scanThatWaitsForATableRewriteReadsAllRows() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start();
        Connection owner = databases.getServer().connect("south")) {
      Federation federation = FederationLoader.parse(databases.createFederation().toString());
      OwnerDatabase database =
          CaptureProvider.forSource(federation.getSchema(), federation.findSource("south"));
      try (ChangeStream stream = database.createStream(1, Deadline.createUnlimited())) {
        owner.setAutoCommit(false);
        Sql.of("ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()").execute(owner);
        Set<RowKey> keys = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> scan =
            CompletableFuture.runAsync(
                () -> {
                  for (boolean hasNext = true; hasNext; ) {
                    hasNext = stream.scanNextRange((key, _) -> keys.add(key));
                  }
                });
        Polling.waitUntil(
            "the scan waits for the table",
            () -> Sql.of("SELECT FROM pg_locks WHERE NOT granted").queryExists(owner));
        owner.commit();
        scan.join();
        assertThat(keys).hasSize(20);
      }
    }
  }

  @Test
  void resynchronizesAfterCatalogChangesThatWereUndone() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute(
        "south",
        "CREATE TYPE state AS ENUM ('OPEN', 'HELD'); ALTER TABLE orders ALTER status DROP DEFAULT, ALTER status TYPE state USING status::state");
    try (LiveCluster cluster = LiveCluster.start(databases, databases.createFederation())) {
      cluster.execute("stock", "ALTER TABLE lines DETACH PARTITION low_lines");
      cluster.assertMirrorsEqualDatabases();
      cluster.execute(
          "stock",
          "CREATE TABLE brief PARTITION OF lines FOR VALUES FROM (0) TO (1000); INSERT INTO lines VALUES (1, 1); DROP TABLE brief");
      cluster.assertMirrorsEqualDatabases();
      cluster.execute(
          "south",
          "ALTER TYPE state RENAME VALUE 'HELD' TO 'X'; UPDATE orders SET status = 'X'; ALTER TYPE state RENAME VALUE 'X' TO 'HELD'");
      cluster.assertMirrorsEqualDatabases();
      cluster.execute(
          "north",
          "ALTER TABLE legacy.tags DROP CONSTRAINT tags_ref_tag_key; INSERT INTO legacy.tags (ref, tag, weight) VALUES (2, 'new', 7);"
              + " DELETE FROM legacy.tags WHERE ref = 2 AND weight = 1; ALTER TABLE legacy.tags ADD UNIQUE (ref, tag)");
      cluster.assertMirrorsEqualDatabases();
    }
  }

  @Test
  void mirrorOfAnEarlierDefinitionAnswersNothingUntilItHasResynchronized() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute("stock", "ALTER TABLE lines ADD weight int DEFAULT 2");
    ObjectNode definition = databases.createFederation();
    definition.remove("materialized_views");
    definition.withObject("/sources/stock").put("max_staleness", "1h");
    try (LiveCluster cluster = LiveCluster.start(databases, definition);
        Connection owner = databases.getServer().connect("stock")) {
      // The new slot waits for this transaction.
      owner.setAutoCommit(false);
      Sql.of("SELECT pg_current_xact_id()").execute(owner);
      definition.withObject("/collections/lines").put("weight", "INTEGER?");
      cluster.federation().applyDefinition(definition);

      ObjectNode query =
          ApiClient.createQuery("SELECT sum(weight) AS n FROM lines WHERE order_id = 1");
      cluster.getClient().sendQuery(query).requireError(503, "SOURCE_STALE");
      long snapshot =
          cluster
              .queryCurrent("SELECT count(*) FROM orders")
              .requireSuccess()
              .path("snapshot")
              .asLong();
      cluster
          .getClient()
          .sendQuery(query.deepCopy().put("snapshot", snapshot))
          .requireError(503, "SOURCE_STALE");
      owner.commit();
      cluster.waitUntilState("stock", "streaming");
      assertThat(cluster.getClient().sendQuery(query).getColumn("n")).containsExactly("6");
    }
  }

  /** The restored server has the same identity, timeline and slots, and reuses the lost LSNs. */
  @Test
  void resynchronizesAfterAFileLevelRestore() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      LocalPostgres server = cluster.databases().getServer();
      String data = server.getDataDirectory().toString();
      server.close();
      Commands.runChecked("cp", "-a", data, data + ".backup");
      server.start();
      cluster.execute("stock", "UPDATE lines SET quantity = 99");
      cluster.assertMirrorsEqualDatabases();

      cluster.federation().stopSource("stock");
      server.close();
      Commands.runChecked("mv", data, data + ".lost");
      Commands.runChecked("mv", data + ".backup", data);
      server.start();
      cluster.execute("stock", "DELETE FROM lines WHERE number = 3");
      cluster.execute("postgres", "CREATE TABLE filler AS SELECT generate_series(1, 200000)");
      cluster.federation().startStoppedSources();
      cluster.assertMirrorsEqualDatabases();
    }
  }

  @Test
  void firstLoadWithholdsSharedIdsAndIncludesConcurrentChanges() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute("south", "INSERT INTO orders (order_id) VALUES (7)");
    databases.execute(
        "stock", ADD_BOLTS + "; INSERT INTO lines SELECT 5, generate_series(100, 45000)");
    CompletableFuture<Void> owner =
        CompletableFuture.runAsync(() -> databases.transferQuantities(1000));
    try (LiveCluster cluster = LiveCluster.start(databases, databases.createFederation())) {
      cluster.queryCurrent("SELECT count(*) FROM orders").requireError(502, "SOURCE_ERROR");
      cluster.execute("north", "DELETE FROM legacy.\"Orders\" WHERE ref = 7");
      Polling.waitUntil(
          "south holds the id", () -> cluster.getClient().getDocument("orders", 7).status() == 200);
      owner.join();
      cluster.execute(
          "stock",
          "UPDATE lines SET quantity = 3 WHERE order_id = 5 AND number IN (1, 700, 44000)");
      cluster.assertMirrorsEqualDatabases();
    }
  }

  @Test
  void commitsWhileNewHeadersKeepArrivingAmongItemsWithoutOne() throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    try (LiveCluster cluster = LiveCluster.start();
        Connection owner = cluster.databases().getServer().connect("south")) {
      cluster.execute(
          "south",
          "INSERT INTO tags SELECT i, 'early' FROM generate_series(2000, 4000, 10) i UNION SELECT 100000000, 'early'");
      cluster.assertMirrorsEqualDatabases();
      FutureTask<Boolean> inserts =
          new FutureTask<>(
              () -> {
                for (long id = 2000; isRunning.get(); id++) {
                  Sql.of("INSERT INTO orders (order_id) VALUES ({})", id).execute(owner);
                }
                return true;
              });
      Thread.startVirtualThread(inserts);
      try {
        Polling.waitUntil(
            "a later header is visible",
            () -> cluster.getClient().getDocument("orders", 3000).status() == 200);
      } finally {
        isRunning.set(false);
      }
      assertThat(inserts.get()).isTrue();
      cluster.assertMirrorsEqualDatabases();
    }
  }

  @Test
  void largeTransactionAppearsWhole() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      String count = "SELECT count(*) AS n FROM lines WHERE product = 'screw'";
      cluster.execute(
          "stock",
          "INSERT INTO lines SELECT i + shift, n, 'screw' FROM generate_series(1, 20) i, generate_series(10, 2009) n, unnest('{0,1000}'::int[]) shift");
      Polling.waitUntil(
          "the transaction is visible",
          () -> {
            cluster.getClient().sendQuery("SELECT count(*) FROM orders").requireSuccess();
            ApiResponse response = cluster.getClient().sendQuery(count);
            if (response.status() != 503) {
              assertThat(response.getColumn("n").getFirst()).isIn("0", "80000");
            }
            return response.status() == 200 && response.getColumn("n").contains("80000");
          });
      cluster.assertMirrorsEqualDatabases();
      JsonNode history =
          cluster.getClient().sendGet("/v1/documents/orders/1020/history").requireSuccess();
      assertThat(history.toString()).contains("screw");
      assertThat(cluster.getClient().getDocument("orders", 1020).requireSuccess().path("_version"))
          .isEqualTo(history.findValue("version"));
    }
  }
}
