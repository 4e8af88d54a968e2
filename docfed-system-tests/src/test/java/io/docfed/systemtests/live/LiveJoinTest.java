package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A live source whose items refer to the header by a surrogate key. */
class LiveJoinTest {
  private static final String FEDERATION =
      """
      document: declarations
      identity: {mrn: VARCHAR}
      fields: {total: BIGINT}
      collections:
        goods: {n: INTEGER, amount: BIGINT, remark: "VARCHAR?"}
        seals: {seal: VARCHAR}
      sources:
        port:
          view: SELECT mrn, total, goods, seals FROM declarations
          mode: live
          store:
            type: postgresql
            options:
              mapping: {goods: {join: {owner: id}}, seals: {join: {owner: id}}}
      """;

  /** The seals have no foreign key. A header's total is the sum of its goods. */
  private static final String TABLES =
      """
      CREATE TABLE declarations (id bigserial PRIMARY KEY, mrn text NOT NULL UNIQUE, total bigint NOT NULL DEFAULT 3);
      CREATE TABLE goods (owner int REFERENCES declarations ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
        n int, amount bigint NOT NULL DEFAULT 1, remark text, PRIMARY KEY (owner, n));
      CREATE TABLE seals (owner bigint, seal text, PRIMARY KEY (owner, seal));
      INSERT INTO declarations (mrn) SELECT 'M' || i FROM generate_series(1, 7000) i;
      INSERT INTO goods SELECT id, n FROM declarations, generate_series(1, 3) n;
      INSERT INTO seals VALUES (1, 'a'), (2, 'b'), (3, 'c'), (-1, 'orphan')""";

  private static final String FULL_IDENTITY = "ALTER TABLE declarations REPLICA IDENTITY FULL";
  private static final String SLOT_QUERY = "SELECT slot_name FROM pg_replication_slots";
  private static final String TORN_DOCUMENTS =
      "SELECT mrn AS line FROM declarations d WHERE total <> (SELECT coalesce(sum(amount), 0) FROM d.goods)";
  private static final String JOINED_ROWS =
      "SELECT concat_ws(' ', %s) AS line FROM declarations d JOIN %s";

  @AutoClose private final OrderDatabases databases = OrderDatabases.start();
  private final ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);

  LiveJoinTest() throws Exception {
    databases.execute("postgres", "CREATE DATABASE port");
    databases.execute("port", TABLES);
    ObjectNode options = definition.withObject("/sources/port/store/options");
    databases
        .getServer()
        .getStoreOptions("port")
        .forEach((key, value) -> options.put(key, value.toString()));
  }

  @Test
  void checkRefusesWhatItCannotFollow() throws Exception {
    databases.execute(
        "port", "ALTER TABLE declarations REPLICA IDENTITY USING INDEX declarations_mrn_key");
    assertThatThrownBy(this::checkSource)
        .hasMessageContainingAll("by (id)", "REPLICA IDENTITY FULL");
    databases.execute("port", FULL_IDENTITY + "; ALTER TABLE seals ALTER owner TYPE numeric");
    assertThatThrownBy(this::checkSource)
        .hasMessageContaining("the join of \"seals\" must have one column");
    definition.withObject("/sources/port").put("amendments", true);
    definition.withObject("/fields").put("id", "BIGINT");
    definition
        .withObject("/sources/port")
        .put("view", "SELECT mrn, id, total, goods, seals FROM declarations");
    assertThatThrownBy(this::checkSource)
        .hasMessageContaining("must not set the header's column id");
    definition.withObject("/collections/goods").put("owner", "BIGINT");
    assertThatThrownBy(this::checkSource).hasMessageContaining("no field may map its column owner");
  }

  private void checkSource() {
    Federation federation = FederationLoader.parse(definition.toString());
    var _ =
        CaptureProvider.forSource(federation.getSchema(), federation.getSources().getFirst())
            .checkPrerequisites(true);
  }

  @Test
  void mirrorFollowsEveryChangeOfEitherKey() throws Exception {
    databases.execute("port", FULL_IDENTITY);
    checkSource();
    try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
      LiveCluster cluster = new LiveCluster(databases, federation);
      cluster.waitUntilState("port", "streaming");
      List<String> slots = databases.queryStrings("port", SLOT_QUERY);
      for (String statements :
          List.of(
              "UPDATE goods SET remark = " + OrderDatabases.TOAST_TEXT + " WHERE owner < 4",
              "UPDATE goods SET remark = owner || "
                  + OrderDatabases.TOAST_TEXT
                  + " WHERE owner IN (10, 11)",
              "DELETE FROM declarations WHERE id = 10; UPDATE declarations SET mrn = 'M10' WHERE id = 11; UPDATE goods SET amount = amount WHERE owner = 11",
              "UPDATE declarations SET mrn = 'renamed' WHERE id = 1; UPDATE goods SET amount = amount WHERE owner = 1 AND n = 1",
              "UPDATE declarations SET id = -1 WHERE id = 2",
              "DELETE FROM declarations WHERE id = 3; INSERT INTO declarations VALUES (3, 'reused', 0), (-3, 'M3', 0)",
              "INSERT INTO goods VALUES (-4, 1, 3); INSERT INTO declarations VALUES (-4, 'late')",
              "UPDATE goods SET owner = 5, n = n + 3 WHERE owner = 1; UPDATE declarations SET total = CASE id WHEN 1 THEN 0 ELSE 6 END WHERE id IN (1, 5)")) {
        databases.execute("port", statements);
        assertMirrorEqualsDatabase(cluster);
      }

      AtomicBoolean isStopped = new AtomicBoolean();
      try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> owner = executor.submit(() -> runOwner(isStopped));
        try {
          for (int i = 0; i < 12; i++) {
            if (i == 6) {
              federation.restartNode("port-s0-r0");
            }
            assertThat(queryLines(cluster, TORN_DOCUMENTS)).isEmpty();
          }
        } finally {
          isStopped.set(true);
        }
        owner.get();
      }
      assertMirrorEqualsDatabase(cluster);
      assertThat(databases.queryStrings("port", SLOT_QUERY))
          .as("no resynchronization")
          .isEqualTo(slots);

      for (String statements :
          List.of(
              "TRUNCATE seals",
              "ALTER TABLE goods DROP CONSTRAINT goods_owner_fkey; ALTER TABLE declarations ALTER id TYPE bigint USING id + 1")) {
        databases.execute("port", statements);
        assertMirrorEqualsDatabase(cluster);
      }
    }
  }

  @Test
  void amendmentsWriteItemsByTheirHeadersKey() throws Exception {
    databases.execute("port", FULL_IDENTITY);
    definition.withObject("/fields").put("id", "BIGINT?");
    definition
        .withObject("/sources/port")
        .put("view", "SELECT mrn, id, total, goods, seals FROM declarations")
        .put("amendments", true)
        .withObject("/store")
        .putArray("computed_fields")
        .add("id");
    checkSource();
    try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
      LiveCluster cluster = new LiveCluster(databases, federation);
      cluster.waitUntilState("port", "streaming");
      List<String> slots = databases.queryStrings("port", SLOT_QUERY);
      sendAmendment(
              cluster,
              "new",
              "{'create': {'mrn': 'new', 'total': 5, 'goods': [{'n': 1, 'amount': 5}], 'seals': [{'seal': 'x'}]}}")
          .requireSuccess();
      databases.execute("port", "UPDATE declarations SET id = -2 WHERE mrn = 'M2'");
      sendAmendment(
              cluster,
              "M2",
              "{'insert': {'goods': [{'n': 4, 'amount': 2}]}, 'upsert': {'goods': [{'n': 1, 'amount': 0}]}, 'delete': {'goods': [2]}}")
          .requireSuccess();
      ApiResponse preview =
          cluster
              .getClient()
              .sendPost(
                  "/v1/amendment-previews",
                  "{\"amendment_id\": \"p\", \"type\": \"declarations\", \"id\": \"M1\", \"drop\": true}");
      assertThat(preview.requireSuccess().toString()).doesNotContain("owner");
      sendAmendment(cluster, "M1", "{'drop': true}").requireSuccess();
      assertThat(sendAmendment(cluster, "M3", "{'set': {'id': 9000}}").status()).isEqualTo(400);
      assertThat(
              databases.queryStrings(
                  "port",
                  "SELECT concat_ws(' ', owner, n, amount) FROM goods WHERE owner < 3 OR owner > 7000 ORDER BY owner, n"))
          .containsExactly("-2 1 0", "-2 3 1", "-2 4 2", "7001 1 5");
      assertMirrorEqualsDatabase(cluster);

      for (String effect : List.of("TRUNCATE seals", "NEW.id := -9", "NEW.id := -1")) {
        databases.execute(
            "port",
            "DELETE FROM goods WHERE owner = 3; CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$; CREATE TRIGGER t BEFORE UPDATE ON declarations FOR EACH ROW EXECUTE FUNCTION f()"
                .formatted(effect));
        sendAmendment(cluster, "M3", "{'set': {'total': 0}}").requireError(400, "INVALID_REQUEST");
        databases.execute("port", "DROP TRIGGER t ON declarations");
      }
      sendAmendment(cluster, "M3", "{'set': {'total': 0}}").requireSuccess();

      // The owner moves the amended identities between rows. No amendment may tear a document.
      AtomicBoolean isStopped = new AtomicBoolean();
      try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> owner = executor.submit(() -> runOwner(isStopped));
        try {
          for (int committedCount = 0, n = 100; committedCount < 20; n++) {
            String changes = "{'insert': {'goods': [{'n': %d, 'amount': 0}]}}".formatted(n);
            ApiResponse response = sendAmendment(cluster, "M" + (10 + n % 10), changes);
            assertThat(response.status()).as("%s", response.body()).isIn(200, 404, 409, 429, 503);
            committedCount += response.status() == 200 ? 1 : 0;
            assertThat(n).as("attempts").isLessThan(2000);
          }
          assertThat(queryLines(cluster, TORN_DOCUMENTS)).isEmpty();
        } finally {
          isStopped.set(true);
        }
        owner.get();
      }
      assertMirrorEqualsDatabase(cluster);
      assertThat(databases.queryStrings("port", SLOT_QUERY))
          .as("no resynchronization")
          .isEqualTo(slots);
    }
  }

  private static ApiResponse sendAmendment(LiveCluster cluster, String id, String changes) {
    return cluster
        .getClient()
        .sendAmendment("declarations", id, Json.parse(changes.replace('\'', '"')));
  }

  /** Each transaction keeps the totals right. Identities and surrogate keys move between rows. */
  private boolean runOwner(AtomicBoolean isStopped) throws Exception {
    List<String> transactions =
        List.of(
            "UPDATE declarations SET total = total + 1 WHERE id = @1 AND EXISTS (SELECT FROM goods WHERE owner = @1 AND n = 1); UPDATE goods SET amount = amount + 1 WHERE owner = @1 AND n = 1",
            "DELETE FROM declarations WHERE id = @1",
            "DELETE FROM declarations WHERE mrn = 'M@2' AND id <> @1; UPDATE declarations SET mrn = 'M@2' WHERE id = @1",
            "DELETE FROM declarations WHERE id = @2; UPDATE declarations SET id = @2 WHERE id = @1",
            "DELETE FROM declarations WHERE id = @1 OR mrn = 'M@2'; INSERT INTO goods VALUES (@1, 1, 1), (@1, 2, 2); INSERT INTO declarations VALUES (@1, 'M@2')",
            "INSERT INTO seals VALUES (@1, 's@2') ON CONFLICT DO NOTHING");
    Random random = new Random(1);
    try (Connection connection = databases.getServer().connect("port");
        Statement statement = connection.createStatement()) {
      while (!isStopped.get()) {
        statement.execute(
            transactions
                .get(random.nextInt(transactions.size()))
                .replace("@1", String.valueOf(random.nextInt(10, 20)))
                .replace("@2", String.valueOf(random.nextInt(10, 20))));
      }
    }
    return true;
  }

  private void assertMirrorEqualsDatabase(LiveCluster cluster) throws Exception {
    for (List<String> parts :
        List.of(
            List.of("d.mrn, total, n, amount, remark", "goods"), List.of("d.mrn, seal", "seals"))) {
      String query = JOINED_ROWS.formatted(parts.getFirst(), parts.getLast());
      assertThat(queryLines(cluster, query + " USING (mrn)").stream().sorted().toList())
          .isEqualTo(
              databases.queryStrings("port", query + " ON owner = id").stream().sorted().toList());
    }
  }

  private static List<String> queryLines(LiveCluster cluster, String sql) {
    return cluster.awaitAnswer(LiveCluster.createCurrentQuery(sql)).getColumn("line");
  }
}
