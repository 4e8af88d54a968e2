package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An owner's transactions keep a document's total equal to the sum of its lines. Claim 2 has more
 * lines than a batched fetch returns.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OwnerTransactionTest {
  private static final int QUERY_COUNT = 60;

  private static final String FEDERATION =
      """
      document: claims
      identity: {id: BIGINT}
      fields: {total: INTEGER, parity: INTEGER, status: INTEGER}
      collections:
        lines: {n: INTEGER, amount: INTEGER, parity: INTEGER, price: INTEGER}
        notes: {n: INTEGER, kind: VARCHAR, amount: INTEGER}
      sources:
        owner:
          view: SELECT id, total, parity, status, lines, notes FROM claims WHERE notes.kind = 'own'
          read_only: true
          capabilities: {equality: [parity, lines.parity], aggregates: true, count: true}
        other:
          view: SELECT id, notes FROM claims WHERE notes.kind = 'other'
      """;

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final Future<?> writer;

  OwnerTransactionTest() throws Exception {
    LocalPostgres server = fixture.getServer();
    server.execute("postgres", "CREATE DATABASE owner");
    server.execute(
        "owner",
        """
        CREATE TABLE claims (id bigint PRIMARY KEY, total integer NOT NULL, parity integer NOT NULL);
        CREATE TABLE lines (id bigint, n integer, amount integer NOT NULL, parity integer NOT NULL, PRIMARY KEY (id, n));
        CREATE TABLE notes (id bigint, n integer, kind text NOT NULL, amount integer NOT NULL, PRIMARY KEY (id, n));
        INSERT INTO claims VALUES (1, 0, 0);
        INSERT INTO claims VALUES (2, 0, 0);
        INSERT INTO lines VALUES (1, 1, 0, 0), (2, 3000, 0, 0);
        INSERT INTO lines SELECT 2, i, 0, 2 FROM generate_series(1, 2999) i;
        INSERT INTO notes VALUES (1, 1, 'own', 0), (2, 1, 'own', 0);
        ALTER TABLE claims ADD status integer DEFAULT 0;
        ALTER TABLE lines ADD price integer DEFAULT 0""");
    ObjectNode config = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    config
        .withObject("/sources/owner/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("owner")));
    federation = LocalFederation.start(config, List.of(), 1, Json.createObject());
    FutureTask<?> task =
        new FutureTask<>(
            () -> {
              while (!isStopped.get()) {
                server.execute(
                    "owner",
                    """
            DO $$ BEGIN FOR i IN 1..200 LOOP
              SET LOCAL synchronous_commit = off;
              UPDATE claims SET total = total + 1, parity = 1 - parity;
              UPDATE lines SET amount = amount + 1, parity = 1 - parity WHERE n IN (1, 3000) AND parity < 2;
              UPDATE notes SET amount = amount + 1;
              COMMIT;
            END LOOP; END $$""");
              }
              return null;
            });
    Thread.ofPlatform().start(task);
    writer = task;
  }

  @AfterAll
  void stopWriter() throws Exception {
    isStopped.set(true);
    writer.get();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM claims c WHERE total <> (SELECT sum(amount) FROM c.lines)",
        "SELECT id FROM claims c WHERE total <> (SELECT sum(amount) FROM c.lines)",
        "SELECT count(*) FROM claims c WHERE total <> (SELECT sum(amount) FROM c.lines) HAVING count(*) > 0",
        "SELECT id FROM claims c WHERE total <> (SELECT sum(amount) FROM c.notes)",
        "SELECT id FROM claims c WHERE parity = 0 AND NOT EXISTS (SELECT 1 FROM c.lines l WHERE l.parity = 0)",
        "SELECT id FROM claims c WHERE (SELECT sum(amount) FROM c.lines) <> (SELECT sum(amount) FROM c.notes)",
        "SELECT count(*) FROM claims c WHERE total = (SELECT sum(amount) FROM c.lines) HAVING count(*) < 2"
      })
  void conditionThatNoCommittedStateSatisfiesHasNoRows(String sql) {
    for (int count = 0; count < QUERY_COUNT; count++) {
      assertThat(federation.getClient(0).sendQuery(sql).requireSuccess().get("rows")).isEmpty();
    }
    assertThat(writer).isNotDone();
  }

  @Test
  void selectedValuesComeFromOneTransaction() {
    for (int count = 0; count < QUERY_COUNT; count++) {
      JsonNode row =
          federation
              .getClient(0)
              .sendQuery(
                  "SELECT total, (SELECT sum(amount) FROM c.lines) AS line_sum, (SELECT sum(amount) FROM c.notes) AS note_sum FROM claims c")
              .requireSuccess()
              .at("/rows/0");
      assertThat(List.of(row.get("line_sum").asLong(), row.get("note_sum").asLong()))
          .containsOnly(row.get("total").asLong());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM claims WHERE status IS NULL",
        "SELECT count(*) FROM claims WHERE status IS NOT NULL",
        "SELECT count(price) FROM lines",
        "SELECT n FROM lines WHERE price IS NULL"
      })
  void nullTestReportsANullInARequiredField(String sql) throws Exception {
    String update = "UPDATE claims SET status = %1$s; UPDATE lines SET price = %1$s WHERE n = 2";
    fixture.getServer().execute("owner", update.formatted("NULL"));
    try {
      federation.getClient(0).sendQuery(sql).requireError(502, "SOURCE_ERROR");
    } finally {
      fixture.getServer().execute("owner", update.formatted("0"));
    }
    federation.getClient(0).sendQuery(sql).requireSuccess();
  }

  @Test
  void clientThatStopsAtARowIsWarnedOfTheReadOnlySource() throws SQLException {
    String address = federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + address + "/docfed",
                "admin",
                federation.getClient(0).token());
        Statement statement = connection.createStatement()) {
      statement.setMaxRows(1);
      statement.execute("SELECT total FROM claims");
      assertThat((Throwable) statement.getWarnings())
          .hasMessageContaining("without a snapshot: owner");
    }
  }

  @Test
  void selectedValueSatisfiesItsFilter() {
    for (int count = 0; count < QUERY_COUNT; count++) {
      assertThat(
              federation
                  .getClient(0)
                  .sendQuery(
                      "SELECT parity FROM claims c WHERE parity = 0 AND EXISTS (SELECT 1 FROM c.lines)")
                  .getColumn("parity"))
          .doesNotContain("1");
    }
  }
}
