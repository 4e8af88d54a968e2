package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.Main;
import io.docfed.model.io.ByteReader;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.store.mysql.TestServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Owners restore dumps while the sources' nodes run. Each amendment sets a status in a live source,
 * and the same text as a remark in a managed one.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LiveRestoreTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, status: VARCHAR, status_length: "BIGINT?", remark: "VARCHAR?"}
      collections:
        events: {number: BIGINT, text: VARCHAR}
      sources:
        office:
          view: SELECT id, remark FROM orders
        postgres:
          view: SELECT id, region, status, status_length, events FROM orders WHERE region = 'postgres'
          mode: live
          amendments: true
          max_staleness: 1h
          store: {type: postgresql}
        maria:
          view: SELECT id, region, status, status_length, events FROM orders WHERE region = 'maria'
          mode: live
          amendments: true
          max_staleness: 1h
          store: {type: mysql, options: {url: "%s", user: root}}
      """;

  private static final String TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, region varchar(9) NOT NULL DEFAULT '%s', status varchar(20) NOT NULL DEFAULT 'open', status_length bigint %s);
      CREATE TABLE events (id bigint, number bigint, text varchar(20) NOT NULL, PRIMARY KEY (id, number));
      """;

  /** Order 2 of each source numbers its events by a sequence, which a restore does not reset. */
  private static final String ADD_EVENT =
      "INSERT INTO events SELECT NEW.id, CASE WHEN NEW.id %% 100 = 2 THEN %s ELSE n + 1 END, NEW.status FROM (SELECT count(*) AS n FROM events WHERE id = NEW.id) c";

  private static final String ALL_ORDERS =
      "SELECT id, status, status_length, remark, o.events FROM orders o ORDER BY id";

  private TestServer maria;
  private String mariaDatabase;
  private OrderDatabases databases;
  private ObjectNode federation;
  private ProcessCluster cluster;
  private ApiClient client;

  @BeforeAll
  void startCluster() throws Exception {
    maria = TestServer.create(TestServer.Product.MARIADB);
    databases = OrderDatabases.start();
    mariaDatabase =
        maria.createDatabase(
            TABLES.formatted("maria", "GENERATED ALWAYS AS (length(status)) STORED")
                + "INSERT INTO orders (id) SELECT seq FROM seq_101_to_109; CREATE SEQUENCE numbers NOCACHE;"
                + "CREATE TRIGGER add_event AFTER UPDATE ON orders FOR EACH ROW "
                + ADD_EVENT.formatted("nextval(numbers)"));
    execute(
        "postgres",
        "CREATE ROLE keeper; "
            + TABLES.formatted("postgres", "")
            + "INSERT INTO orders (id) SELECT generate_series(0, 9); CREATE SEQUENCE numbers; ALTER TABLE orders OWNER TO keeper;"
            + "CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NULL; END$$;"
                .formatted(ADD_EVENT.formatted("nextval('numbers')"))
            + "CREATE TRIGGER add_event AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_event()");
    federation =
        (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(maria.getUrl(mariaDatabase)));
    federation
        .withObject("/sources/postgres/store")
        .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("postgres")));
    cluster = new ProcessCluster(federation);
    cluster.runUp("--no-warm-up").requireSuccess();
    client = cluster.createClient(0);
  }

  @AfterAll
  void stopCluster() throws Exception {
    try (TestServer _ = maria;
        OrderDatabases _ = databases;
        ProcessCluster _ = cluster) {
      // Closes each that has started.
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "maria"})
  void aDataOnlyRestoreNeverReachesTheMirrorAndOnlyAnOperatorWritesAgain(String source)
      throws Exception {
    List<String> tables = List.of("orders", "events", "docfed_" + source + "_ledger");
    int firstId = source.equals("maria") ? 100 : 0;
    dumpTables(source, tables);
    amendStatus(firstId + 1, "held");
    amendStatus(firstId + 2, "paid");
    String amendedRows = readCurrentRows();

    restoreTables(source, tables);
    waitUntilDiverged(source, amendedRows);
    assertThat(queryLines(source, "SELECT status FROM orders WHERE id = " + (firstId + 1)))
        .containsExactly("open");
    Commands.Result listing = runReconcile(source);
    assertThat(listing.exitCode()).isEqualTo(1);
    assertThat(listing.standardOutput())
        .containsSubsequence(
            "document " + (firstId + 1), "earlier values",
            "document " + (firstId + 2), "earlier values");
    assertThat(runRelease(source).standardError()).contains("stop the source's nodes first");

    runReconcile(source, "--reapply").requireSuccess();
    assertThat(readCurrentRows()).isEqualTo(amendedRows);
  }

  /** The ledger stays, as if the dump had not reached it yet. */
  @ParameterizedTest
  @ValueSource(strings = {"postgres", "maria"})
  void aTableThatIsRestoredBeforeTheLedgerTearsNoAmendment(String source) throws Exception {
    int id = source.equals("maria") ? 104 : 4;
    amendStatus(id, "held");
    String amendedRows = readCurrentRows();
    dumpTables(source, List.of("events"));

    execute(source, "TRUNCATE events");
    waitUntilDiverged(source, amendedRows);
    execute(source, "INSERT INTO events SELECT * FROM dump_events");
    assertThat(readCurrentRows()).isEqualTo(amendedRows);

    amendStatus(id + 1, "held");
    long discardedVersion = amendStatus(id + 2, "held");
    amendedRows = readCurrentRows();
    execute(
        source,
        "ALTER TABLE dump_events ADD PRIMARY KEY (id, number); DROP TABLE events; ALTER TABLE dump_events RENAME TO events");
    waitUntilDiverged(source, amendedRows);
    assertThat(runReconcile(source).standardOutput())
        .containsSubsequence("document " + (id + 1), "on purpose", "document " + (id + 2))
        .doesNotContain("document " + id + ",");
    assertThat(
            runReconcile(source, "--discard", "--only", String.valueOf(discardedVersion))
                .standardOutput())
        .contains("document " + (id + 1))
        .doesNotContain("document " + (id + 2));
    runReconcile(source, "--reapply").requireSuccess();
    assertThat(readCurrentRows()).isNotEqualTo(amendedRows);
    assertThat(queryLines(source, "SELECT concat(id) FROM events WHERE id > " + id))
        .containsExactly(String.valueOf(id + 1));
  }

  /** The database has continued from an earlier point, under another history of the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepingNewerAmendmentsStillListsTheLostOnes(boolean hasResend) throws Exception {
    List<String> tables = List.of("orders", "events", "docfed_postgres_ledger");
    long sharedVersion = amendStatus(0, "shared");
    dumpTables("postgres", tables);
    amendStatus(3, "lost " + hasResend);
    if (hasResend) {
      addResendToDump(sharedVersion);
    }
    String amendedRows = readCurrentRows();
    execute(
        "postgres",
        "UPDATE dump_docfed_postgres_ledger SET detail = '9000000000000000000:ab:cd' WHERE name ~ '^[0-9a-f]+_$'");

    restoreTables("postgres", tables);
    waitUntilDiverged("postgres", amendedRows);

    Commands.Result listing = runReconcile("postgres", "--keep-newer");
    assertThat(listing.standardOutput()).contains("document 3,").doesNotContain("document 0,");
    assertThat(listing.exitCode()).isEqualTo(1);
    runReconcile("postgres", "--reapply").requireSuccess();
    assertThat(readCurrentRows()).isEqualTo(amendedRows);
  }

  /** The ledger is as {@code --keep-newer} has left it under another history of the log. */
  @Test
  void divergesFromAmendmentsThatAnotherHistoryHasAccepted() throws Exception {
    long version = amendStatus(0, "last");
    String amendedRows = readCurrentRows();
    LedgerEntry entry = LiveDivergenceTest.createRecord("accepted", version);

    execute(
        "postgres",
        """
        BEGIN; LOCK docfed_postgres_ledger;
        DELETE FROM docfed_postgres_ledger WHERE name ~ '^[0-9a-f]{16}_.';
        UPDATE docfed_postgres_ledger SET detail = '%d::cd' WHERE name ~ '^[0-9a-f]+_$';
        INSERT INTO docfed_postgres_ledger VALUES ('%s', '%s'); COMMIT"""
            .formatted(version, entry.name(), entry.detail()));

    waitUntilDiverged("postgres", amendedRows);
    assertThat(runReconcile("postgres").standardOutput()).contains("\"accepted\"");
    runReconcile("postgres", "--keep-newer").requireSuccess();
    assertThat(readCurrentRows()).isEqualTo(amendedRows);
  }

  /** The dump has an earlier value than the before-image, and its DDL ends MySQL's session. */
  @Test
  void aTruncationOutlastsTheSessionThatHasSeenIt() throws Exception {
    dumpTables("maria", List.of("orders"));
    execute("maria", "UPDATE orders SET status = 'packed' WHERE id = 103");
    amendStatus(103, "paid");
    String amendedRows = readCurrentRows();
    cluster.runCommand("cluster", "stop", "maria").requireSuccess();
    execute(
        "maria",
        "TRUNCATE orders; ALTER TABLE orders DISABLE KEYS; INSERT INTO orders (id, region, status) SELECT * FROM dump_orders");
    cluster.runCommand("cluster", "start", "maria").requireSuccess();

    waitUntilDiverged("maria", amendedRows);
    assertThat(runReconcile("maria").standardOutput()).contains("document 103,");
    runReconcile("maria", "--reapply").requireSuccess();
    assertThat(readCurrentRows()).isEqualTo(amendedRows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "maria"})
  void anAlteredTableIsNoRestore(String source) throws Exception {
    int id = source.equals("maria") ? 109 : 9;
    amendStatus(id, "held");
    var _ = readCurrentRows();
    cluster.runCommand("cluster", "stop", source).requireSuccess();
    execute(
        source,
        "ALTER TABLE orders %s; DELETE FROM events WHERE id = %d; DELETE FROM orders WHERE id = %2$d"
            .formatted(
                source.equals("maria") ? "ADD note text, FORCE" : "ALTER region TYPE varchar(8)",
                id));
    cluster.runCommand("cluster", "start", source).requireSuccess();

    assertThat(readCurrentRows()).doesNotContain("\"id\":" + id + ",");
  }

  @Test
  void createsNoLedgerInADatabaseThatIsBeingRestored() throws Exception {
    amendStatus(3, "held");
    String amendedRows = readCurrentRows();

    execute(
        "postgres",
        "CREATE SCHEMA dump; ALTER TABLE docfed_postgres_ledger SET SCHEMA dump; ALTER TABLE orders SET SCHEMA dump");
    waitUntilDiverged("postgres", amendedRows);
    assertThat(runReconcile("postgres", "--discard").standardError()).contains("orders");
    execute(
        "postgres",
        "ALTER TABLE dump.orders SET SCHEMA public; ALTER TABLE dump.docfed_postgres_ledger SET SCHEMA public");

    assertThat(readCurrentRows()).isEqualTo(amendedRows);
  }

  @Test
  void theOwnerOfAMappedTableMayDumpTheLedger() throws Exception {
    assertThat(
            queryLines(
                "postgres",
                "SELECT has_table_privilege('keeper', 'docfed_postgres_ledger', 'SELECT')::text"))
        .containsExactly("true");
  }

  /** Amends a document, and gives the dump that amendment as if it had read an earlier snapshot. */
  private void addResendToDump(long snapshot) throws Exception {
    amendStatus(0, "resent");
    var _ = readCurrentRows();
    String detail =
        queryLines(
                "postgres",
                "SELECT detail FROM docfed_postgres_ledger WHERE name LIKE 'r%' ORDER BY name")
            .getLast();
    AmendmentRecord sent = AmendmentRecord.read(new ByteReader(Base64.getDecoder().decode(detail)));
    LedgerEntry resent =
        new AmendmentRecord(snapshot, sent.documentId(), sent.info(), sent.sourceNames())
            .createLedgerEntry();
    execute(
        "postgres",
        """
        UPDATE dump_orders SET status = 'resent' WHERE id = 0;
        INSERT INTO dump_events SELECT id, number, text FROM events WHERE id = 0 ORDER BY number DESC LIMIT 1;
        INSERT INTO dump_docfed_postgres_ledger VALUES ('%s', '%s')"""
            .formatted(resent.name(), resent.detail()));
  }

  private void dumpTables(String source, List<String> tables) throws Exception {
    var _ = readCurrentRows();
    for (String table : tables) {
      execute(
          source,
          "DROP TABLE IF EXISTS dump_%1$s; CREATE TABLE dump_%1$s AS SELECT %2$s FROM %1$s"
              .formatted(table, listColumns(table)));
    }
  }

  private static String listColumns(String table) {
    return switch (table) {
      case "orders" -> "id, region, status";
      case "events" -> "id, number, text";
      default -> "name, detail";
    };
  }

  /** Replaces the rows in one transaction, without any DDL. */
  private void restoreTables(String source, List<String> tables) throws Exception {
    StringBuilder statements = new StringBuilder("BEGIN;");
    for (String table : tables) {
      statements.append(
          "DELETE FROM %1$s; INSERT INTO %1$s (%2$s) SELECT %2$s FROM dump_%1$s;"
              .formatted(table, listColumns(table)));
    }
    execute(source, statements + "COMMIT");
  }

  private void execute(String source, String statements) throws Exception {
    if (source.equals("maria")) {
      maria.execute(mariaDatabase, statements);
    } else {
      databases.execute("postgres", statements);
    }
  }

  private List<String> queryLines(String source, String query) throws Exception {
    return source.equals("maria")
        ? maria.queryLines(mariaDatabase, query)
        : databases.queryStrings("postgres", query);
  }

  /** Returns the new version. */
  @CanIgnoreReturnValue
  private long amendStatus(long id, String status) {
    ObjectNode changes = Json.createObject();
    changes.putObject("set").put("status", status).put("remark", status);
    return client.sendAmendment("orders", id, changes).requireSuccess().path("version").asLong();
  }

  private Commands.Result runReconcile(String source, String... options) throws Exception {
    return cluster.runCommand(
        Stream.concat(Stream.of("source", "reconcile", source), Stream.of(options))
            .toArray(String[]::new));
  }

  private Commands.Result runRelease(String source) throws Exception {
    String file =
        ClusterFile.writeYaml(databases.getDirectory().resolve("federation.yaml"), federation)
            .toString();
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                List.of("source", "release", source, "--config", file))));
  }

  /** Every answer until then has the expected rows. */
  private void waitUntilDiverged(String source, String expectedRows) {
    Polling.waitUntil(
        source + " is diverged",
        () -> {
          boolean isDiverged =
              LiveCluster.listStatuses(client).stream()
                  .filter(status -> status.path("source").asText().equals(source))
                  .anyMatch(status -> status.path("state").asText().equals("diverged"));
          assertThat(formatRows(client.sendQuery(ALL_ORDERS))).isEqualTo(expectedRows);
          return isDiverged;
        });
  }

  /** Also waits until the databases have committed the earlier amendments. */
  private String readCurrentRows() {
    ApiResponse[] response = new ApiResponse[1];
    Polling.waitUntil(
        "no transaction is prepared",
        () ->
            queryLines("maria", "XA RECOVER").isEmpty()
                && queryLines("postgres", "SELECT gid FROM pg_prepared_xacts").isEmpty());
    Polling.waitUntilNoFailure(
        "the sources answer",
        () -> {
          response[0] = client.sendQuery(LiveCluster.createCurrentQuery(ALL_ORDERS));
          return response[0].status() == 503 ? response[0].body().toString() : null;
        });
    return formatRows(response[0]);
  }

  private static String formatRows(ApiResponse response) {
    return String.join(
        "\n",
        response.requireSuccess().path("rows").valueStream().map(JsonNode::toString).toList());
  }
}
