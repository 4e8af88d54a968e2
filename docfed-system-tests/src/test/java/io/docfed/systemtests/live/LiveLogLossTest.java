package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** {@code docfed recover} with a live source, a managed database and an embedded source. */
class LiveLogLossTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, state: VARCHAR}
      collections: {payments: {n: INTEGER}, notes: {n: INTEGER}}
      sources:
        north:
          view: SELECT id, region, state FROM orders WHERE region = 'N'
          mode: live
          amendments: true
        west: {view: "SELECT id, region, state FROM orders WHERE region = 'W'"}
        billing: {view: "SELECT id, payments FROM orders"}
        office: {view: "SELECT id, notes FROM orders"}
      """;

  private static final String ORDERS_TABLE =
      "CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL, state text NOT NULL);";

  private static final Map<String, String> TABLES_BY_SOURCE =
      Map.of(
          "north",
          ORDERS_TABLE + "INSERT INTO orders SELECT i, 'N', 'OPEN' FROM generate_series(1, 6) i",
          "west",
          ORDERS_TABLE + "INSERT INTO orders VALUES (9, 'W', 'OPEN')",
          "billing",
          "CREATE TABLE payments (id bigint, n int, PRIMARY KEY (id, n))");

  private static final String HOLD = "{amendment_id: hold, set: {state: HELD}}";

  @AutoClose private final OrderDatabases databases = OrderDatabases.start();
  private final ProcessCluster cluster;
  private final String backup;

  LiveLogLossTest() throws Exception {
    ObjectNode federation = parseYaml(FEDERATION);
    for (Map.Entry<String, String> tables : TABLES_BY_SOURCE.entrySet()) {
      String database = tables.getKey() + "_orders";
      databases.execute("postgres", "CREATE DATABASE " + database);
      databases.execute(database, tables.getValue());
      federation
          .withObject("/sources/" + tables.getKey() + "/store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(database)));
    }
    cluster = new ProcessCluster(federation);
    backup = cluster.resolvePath("backup").toString();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void completesOrNamesEachAmendmentAndNeverRepeatsOne() throws Exception {
    cluster.runUp("--no-warm-up").requireSuccess();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    amendOrder(1, "{set: {region: W}}");
    amendOrder(9, "{set: {region: N}}");
    amendOrder(2, HOLD);
    amendOrder(3, "{set: {state: NOTED}, insert: {notes: [{n: 1}]}}");
    amendOrder(4, "{amendment_id: pay, set: {state: PAID}, insert: {payments: [{n: 1}]}}");
    assertThat(readOrders()).hasSize(7);
    databases.execute("north_orders", "UPDATE orders SET state = 'SHIPPED' WHERE id = 2");
    deleteNodes();
    // The state of a node that has died before its COMMIT PREPARED, and of one unreleased attempt.
    Function<String, String> formatPrepare =
        amendmentId ->
            "PREPARE TRANSACTION 'docfed_north:%s_%s%1$s_0'"
                .formatted("0".repeat(16), AmendmentRecord.formatAttemptPrefix(amendmentId));
    databases.execute(
        "north_orders",
        """
        BEGIN; CREATE TABLE moved AS SELECT * FROM docfed_north_ledger
          WHERE CASE WHEN name >= 'r' THEN position('pay' IN encode(decode(detail, 'base64'), 'escape')) > 0 END;
        DELETE FROM docfed_north_ledger WHERE name IN (SELECT name FROM moved); UPDATE orders SET state = 'OPEN' WHERE id = 4; COMMIT;
        BEGIN; INSERT INTO docfed_north_ledger TABLE moved; UPDATE orders SET state = 'PAID' WHERE id = 4; %s;
        BEGIN; UPDATE orders SET state = 'UNDECIDED' WHERE id = 5; %s"""
            .formatted(formatPrepare.apply("pay"), formatPrepare.apply("other")));

    assertThat(cluster.runFailingCommand("recover", "--from", backup, "--accept-doubts"))
        .contains("1 prepared transactions were committed", "either acknowledged or aborted");
    assertThat(cluster.runFailingCommand("recover", "--from", backup, "--undecided", "rollback"))
        .contains("north: it holds amendments whose parts office lacks, of id [3]")
        .doesNotContain("billing lacks", "north lacks", "west lacks", "The sources agree");
    assertThat(databases.queryStrings("postgres", "SELECT gid FROM pg_prepared_xacts")).hasSize(1);
    cluster
        .runCommand("recover", "--from", backup, "--accept-doubts", "--undecided", "rollback")
        .requireSuccess();

    assertRecovered();
    assertThat(databases.queryStrings("postgres", "SELECT gid FROM pg_prepared_xacts")).isEmpty();

    deleteNodes();
    databases.execute(
        "north_orders",
        "UPDATE docfed_north_ledger SET detail = detail || ' added' WHERE name LIKE '0_sources%'");
    assertThat(cluster.runFailingCommand("recover"))
        .contains("north: its federation had the source added");
    cluster.runCommand("recover", "--accept-doubts").requireSuccess();
    assertRecovered();

    deleteNodes();
    databases.execute("north_orders", "DROP TABLE docfed_north_ledger");
    assertThat(cluster.runFailingCommand("recover", "--dry-run"))
        .contains("north: its database has no ledger");
  }

  private void assertRecovered() throws Exception {
    JsonNode status = cluster.createClient(0).sendGet("/v1/amendments/hold").body();
    assertThat(status.path("status").asText()).isEqualTo("committed");
    amendOrder(2, HOLD);
    assertThat(readOrders())
        .containsExactly(
            "1 W OPEN 0",
            "2 N SHIPPED 0",
            "3 N NOTED 0",
            "4 N PAID 1",
            "5 N OPEN 0",
            "6 N OPEN 0",
            "9 N OPEN 0");
  }

  private List<String> readOrders() throws Exception {
    cluster.createClient(0).waitUntilSourcesAreReachable();
    return cluster
        .createClient(0)
        .sendQuery(LiveCluster.createCurrentQuery("SELECT * FROM orders ORDER BY id"))
        .requireSuccess()
        .path("rows")
        .valueStream()
        .map(
            row ->
                "%s %s %s %d"
                    .formatted(
                        row.path("id"),
                        row.path("region").asText(),
                        row.path("state").asText(),
                        row.path("payments").size()))
        .toList();
  }

  private void amendOrder(long id, String changes) throws Exception {
    cluster.createClient(0).sendAmendment("orders", id, parseYaml(changes)).requireSuccess();
  }

  private void deleteNodes() throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
  }

  private static ObjectNode parseYaml(String text) throws IOException {
    return (ObjectNode) new YAMLMapper().readTree(text);
  }
}
