package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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
    assertThatThrownBy(this::checkSource).hasMessageContaining("goods.join: excludes amendments");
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
      String slotQuery = "SELECT slot_name FROM pg_replication_slots";
      List<String> slots = databases.queryStrings("port", slotQuery);
      for (String statements :
          List.of(
              "UPDATE goods SET remark = " + OrderDatabases.TOAST_TEXT + " WHERE owner < 4",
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
            assertThat(
                    queryLines(
                        cluster,
                        "SELECT mrn AS line FROM declarations d WHERE total <> (SELECT coalesce(sum(amount), 0) FROM d.goods)"))
                .isEmpty();
          }
        } finally {
          isStopped.set(true);
        }
        owner.get();
      }
      assertMirrorEqualsDatabase(cluster);
      assertThat(databases.queryStrings("port", slotQuery))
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
    AtomicReference<ApiResponse> response = new AtomicReference<>();
    Polling.waitUntilNoFailure(
        "the source answers",
        () -> {
          response.set(cluster.queryCurrent(sql));
          return response.get().status() == 503 ? response.get().body().toString() : null;
        });
    return response.get().getColumn("line");
  }
}
