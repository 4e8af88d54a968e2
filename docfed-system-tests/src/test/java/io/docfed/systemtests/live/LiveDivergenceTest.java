package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.id.DocumentId;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A live source's database loses acknowledged amendments, or the cluster does. */
class LiveDivergenceTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {total: BIGINT, status: VARCHAR, remark: "VARCHAR?"}
      collections:
        tags: {tag: VARCHAR, weight: INTEGER}
      sources:
        shop:
          view: SELECT order_id, total, status, tags FROM orders
          mode: live
          amendments: true
          max_staleness: 1h
          store: {type: postgresql}
        office:
          view: SELECT order_id, remark FROM orders
      """;

  /** The trigger's effect is part of an amendment, and must not be applied twice. */
  private static final String TABLES =
      """
      CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL DEFAULT 5, status text NOT NULL DEFAULT 'new');
      CREATE TABLE tags (order_id bigint REFERENCES orders, tag text, weight int NOT NULL, PRIMARY KEY (order_id, tag));
      CREATE TABLE attachments (order_id bigint REFERENCES orders ON DELETE CASCADE);
      CREATE FUNCTION add_weight() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN UPDATE orders SET total = total + NEW.weight WHERE order_id = NEW.order_id; RETURN NEW; END$$;
      CREATE TRIGGER add_weight AFTER INSERT ON tags FOR EACH ROW EXECUTE FUNCTION add_weight();
      INSERT INTO orders SELECT generate_series(1, 5)""";

  private static final String ALL_ORDERS =
      "SELECT order_id, total, status, remark FROM orders ORDER BY order_id";

  private LocalPostgres server;
  private ProcessCluster cluster;
  private ApiClient client;

  @Test
  void letsTheOperatorDecideAboutLostAmendments() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start();
        PortRange ports = PortRange.reserve()) {
      server = databases.getServer();
      server.execute("postgres", TABLES);
      ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      federation
          .withObject("/sources/shop/store")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("postgres")));
      try (ProcessCluster started = new ProcessCluster(federation);
          LocalPostgres standby =
              new LocalPostgres(
                  databases.getDirectory().resolve("standby"),
                  ports.firstPort(),
                  "wal_level=logical",
                  "max_prepared_transactions=100",
                  "max_connections=200")) {
        cluster = started;
        cluster.runUp("--no-warm-up").requireSuccess();
        client = cluster.createClient(0);
        failOverToALaggingStandby(standby);
        restoreTheDatabase(standby);
        restoreTheCluster();
      }
    }
  }

  private void failOverToALaggingStandby(LocalPostgres standby) throws Exception {
    startStandby(standby);
    amend(1, "{'set': {'total': 6, 'remark': 'replicated'}}");
    Polling.waitUntil(
        "the standby has the first amendment",
        () -> {
          try (var connection = standby.connect("postgres");
              var statement = connection.createStatement()) {
            return statement.executeQuery("SELECT FROM orders WHERE total = 6").next();
          }
        });
    standby.close();
    amend(2, "{'set': {'total': 7, 'remark': 'first'}}");
    amend(2, "{'set': {'remark': 'second'}, 'upsert': {'tags': [{'tag': 'a', 'weight': 3}]}}");
    amend(3, "{'drop': true}");
    amend(6, "{'create': {'order_id': 6, 'total': 1, 'status': 'new', 'remark': 'created'}}");
    List<String> amendedRows = waitForCurrentRows();
    server.crash();
    standby.start();
    standby.execute("postgres", "SELECT pg_promote()");
    standby.execute(
        "postgres",
        "UPDATE orders SET total = 5 WHERE order_id = 1; UPDATE orders SET status = 'paid' WHERE order_id = 2");
    replaceServer(standby);

    waitUntilDiverged();
    assertThat(formatRows(client.sendQuery(ALL_ORDERS))).isEqualTo(amendedRows);
    runReconcile("--reapply").requireSuccess();
    assertThat(waitForCurrentRows())
        .containsExactly(
            "1 5 new replicated",
            "2 10 paid second",
            "4 5 new null",
            "5 5 new null",
            "6 1 new created");
    assertThat(runReconcile().requireSuccess()).contains("not diverged");
  }

  private void startStandby(LocalPostgres standby) throws Exception {
    Path directory = Files.createDirectory(standby.getDataDirectory().getParent());
    Files.copy(server.getPasswordFile(), standby.getPasswordFile());
    Commands.runChecked(
        LocalPostgres.findPrograms().orElseThrow().resolve("pg_basebackup").toString(),
        "--pgdata=" + standby.getDataDirectory(),
        "--write-recovery-conf",
        "--checkpoint=fast",
        "--no-sync",
        "--dbname=host=127.0.0.1 port=%d user=%s password=%s"
            .formatted(
                server.getPort(), LocalPostgres.USER, Files.readString(server.getPasswordFile())));
    Commands.runChecked(
        "chown", "-R", Files.getOwner(server.getDataDirectory()).getName(), directory.toString());
    standby.start();
  }

  /** Gives the other server the address of the source's database. */
  private void replaceServer(LocalPostgres other) throws Exception {
    other.close();
    Commands.runChecked("rm", "-r", server.getDataDirectory().toString());
    Commands.runChecked(
        "mv", other.getDataDirectory().toString(), server.getDataDirectory().toString());
    server.start();
  }

  private void restoreTheDatabase(LocalPostgres backup) throws Exception {
    server.close();
    Commands.runChecked(
        "cp", "-a", server.getDataDirectory().toString(), backup.getDataDirectory().toString());
    server.start();
    var _ = waitForCurrentRows();
    amend(1, "{'set': {'total': 11, 'remark': 'unchanged'}}");
    long discardedVersion =
        amend(4, "{'amendment_id': 'four', 'set': {'total': 14, 'remark': 'discarded'}}");
    amend(5, "{'amendment_id': 'five', 'set': {'total': 15, 'remark': 'reapplied'}}");
    amend(5, "{'amendment_id': 'later', 'set': {'status': 'held'}}");
    amend(6, "{'drop': true}");
    amend(2, "{'amendment_id': 'untagged', 'delete': {'tags': ['a']}}");
    List<String> amendedRows = waitForCurrentRows();
    server.crash();
    backup.start();
    backup.execute(
        "postgres",
        "UPDATE orders SET total = 99 WHERE order_id IN (4, 5); INSERT INTO attachments VALUES (6); DELETE FROM tags");
    replaceServer(backup);

    waitUntilDiverged();
    assertThat(formatRows(client.sendQuery(ALL_ORDERS))).isEqualTo(amendedRows);
    Commands.Result listing = runReconcile();
    assertThat(listing.exitCode()).isEqualTo(1);
    assertThat(listing.standardOutput())
        .containsSubsequence(
            "document 1",
            "earlier values",
            "\"four\"",
            "differs",
            "\"five\"",
            "\"later\"",
            "follows",
            "attachments",
            "\"untagged\"",
            "--reapply");
    assertThat(runReconcile("--discard", "--only", "1").standardError())
        .contains("version 1 is not among");
    assertThat(
            runReconcile("--discard", "--only", String.valueOf(discardedVersion)).standardOutput())
        .contains("\"five\"")
        .doesNotContain("\"four\"");
    assertThat(formatRows(client.sendQuery(ALL_ORDERS))).isEqualTo(amendedRows);
    runReconcile("--reapply").requireSuccess();
    assertThat(waitForCurrentRows())
        .contains("1 11 new unchanged", "4 99 new discarded", "5 15 held reapplied");
  }

  private void restoreTheCluster() throws Exception {
    String backup = cluster.resolvePath("backup").toString();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    String keptChanges =
        "{'amendment_id': 'kept', 'set': {'total': 12, 'remark': 'after the backup'}}";
    amend(1, keptChanges);
    cluster.runCommand("cluster", "down").requireSuccess();
    String preparedName = prepareTransactionOfAnotherHistory();
    Path nodes = cluster.getDataDirectory().resolve("nodes");
    Files.move(nodes, nodes.resolveSibling("nodes.old"));
    cluster.runCommand("restore", "--all", "--from", backup).requireSuccess();
    cluster.runUp("--no-warm-up").requireSuccess();

    waitUntilDiverged();
    addRecordWithAnEarlySnapshot("concurrent");
    assertThat(runReconcile("--discard").standardOutput())
        .contains("log", "\"concurrent\"", "\"kept\"", "--keep-newer");
    assertThat(runReconcile("--keep-newer").standardOutput()).contains(preparedName);
    server.execute("postgres", "COMMIT PREPARED 'docfed_shop:%s'".formatted(preparedName));
    assertThat(waitForCurrentRows()).contains("1 12 new unchanged");
    assertThat(client.sendGet("/v1/amendments/kept").requireSuccess().path("status").asText())
        .isEqualTo("committed");
    amend(1, "{'set': {'total': 13}}");
    amend(1, keptChanges);
    assertThat(waitForCurrentRows()).contains("1 13 new unchanged");
  }

  /** Such an amendment began before the last one of the backup, and committed after it. */
  private void addRecordWithAnEarlySnapshot(String amendmentId) throws Exception {
    LedgerEntry entry = createRecord(amendmentId, 1);
    server.execute(
        "postgres",
        "INSERT INTO docfed_shop_ledger VALUES ('%s', '%s')"
            .formatted(entry.name(), entry.detail()));
  }

  /** Returns a ledger's record of an update of order 4 that has read the snapshot. */
  static LedgerEntry createRecord(String amendmentId, long snapshot) {
    AmendmentInfo info =
        new AmendmentInfo(
            amendmentId, Hashing.sha256().hashInt(0), AmendmentInfo.Kind.UPDATE, "admin", null);
    return new AmendmentRecord(snapshot, DocumentId.of(4), info, Set.of("office"))
        .createLedgerEntry();
  }

  /** Returns a name like those of the stopped cluster's amendments. */
  private String prepareTransactionOfAnotherHistory() throws Exception {
    try (Connection connection = server.connect("postgres")) {
      String name =
          Sql.of(
                  "SELECT name || 'ab_' || split_part(detail, ':', 3) FROM docfed_shop_ledger WHERE name ~ '^[0-9a-f]+_$'")
              .queryStrings(connection)
              .getFirst();
      Sql.of("BEGIN; PREPARE TRANSACTION {}", Sql.quoteLiteral("docfed_shop:" + name))
          .execute(connection);
      return name;
    }
  }

  /** Takes JSON with single quotes, and returns the new version. */
  @CanIgnoreReturnValue
  private long amend(long id, String changes) {
    return client
        .sendAmendment("orders", id, Json.parse(changes.replace('\'', '"')))
        .requireSuccess()
        .path("version")
        .asLong();
  }

  private Commands.Result runReconcile(String... options) throws Exception {
    return cluster.runCommand(
        Stream.concat(Stream.of("source", "reconcile", "shop"), Stream.of(options))
            .toArray(String[]::new));
  }

  private void waitUntilDiverged() {
    Polling.waitUntilNoFailure(
        "the source is diverged",
        () -> {
          JsonNode status = client.sendGet("/v1/cluster").requireSuccess().at("/live_sources/0");
          return status.path("state").asText().equals("diverged") ? null : status.toString();
        });
  }

  /** Returns the first answer that has the database's present state. */
  private List<String> waitForCurrentRows() {
    ApiResponse[] response = new ApiResponse[1];
    Polling.waitUntilNoFailure(
        "the source answers",
        () -> {
          response[0] = client.sendQuery(LiveCluster.createCurrentQuery(ALL_ORDERS));
          return response[0].status() == 503 ? response[0].body().toString() : null;
        });
    return formatRows(response[0]);
  }

  private static List<String> formatRows(ApiResponse response) {
    return response
        .requireSuccess()
        .path("rows")
        .valueStream()
        .map(row -> String.join(" ", row.valueStream().map(JsonNode::asText).toList()))
        .toList();
  }
}
