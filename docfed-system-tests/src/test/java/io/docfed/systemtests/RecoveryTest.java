package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses docfed's own disks, or a source's tables, while the owners' databases remain. */
class RecoveryTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {status: VARCHAR}
      collections: {payments: {n: INTEGER, amount: INTEGER}, notes: {n: INTEGER}}
      sources:
        shop: {view: "SELECT id, status FROM orders"}
        treasury: {view: "SELECT id, payments FROM orders"}
        archive: {view: "SELECT id, notes FROM orders"}
      """;
  private static final String SHOP_TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, status text NOT NULL);
      INSERT INTO orders SELECT i, 'OPEN' FROM generate_series(1, 3) i""";
  private static final String TREASURY_TABLES =
      """
      CREATE TABLE payments (id bigint, n integer, amount integer NOT NULL, PRIMARY KEY (id, n));
      CREATE TABLE ledger (total bigint NOT NULL);
      INSERT INTO ledger VALUES (0);
      CREATE FUNCTION add_to_ledger() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE ledger SET total = total + NEW.amount; RETURN NULL; END $$;
      CREATE TRIGGER add_to_ledger AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_to_ledger()""";

  private static final String DROP_ORDER = "{\"amendment_id\": \"drop\", \"drop\": true}";

  private PostgresServer postgres;
  private LocalPostgres server;
  private ObjectNode federation;
  private ProcessCluster cluster;
  private String backup;

  @BeforeEach
  void createDatabases() throws Exception {
    postgres = PostgresServer.start();
    server = postgres.getServer();
    federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    for (String name : List.of("shop", "treasury")) {
      server.execute("postgres", "CREATE DATABASE " + name);
      server.execute(name, name.equals("shop") ? SHOP_TABLES : TREASURY_TABLES);
      federation
          .withObject("/sources/" + name + "/store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(name)));
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    try (PostgresServer _ = postgres) {
      if (cluster != null) {
        cluster.close();
      }
    }
  }

  @Test
  void keepsDatabasesThatAreNewerThanTheBackup() throws Exception {
    startCluster();
    amendOrder(1, "{\"set\": {\"status\": \"HELD\"}, \"insert\": {\"notes\": [{\"n\": 1}]}}");
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    long sharedCommit = addPayment(1, 1);
    long lastCommit = amendOrder(2, DROP_ORDER);
    JsonNode expected = readOrders();
    String discardedBackup = cluster.resolvePath("discarded").toString();
    cluster.runCommand("backup", "--output", discardedBackup).requireSuccess();
    deleteNodes();

    assertThat(
            cluster.runFailingCommand(
                "restore", "--all", "--from", backup, "--except", "shop,treasury"))
        .contains("shop holds commit " + lastCommit, "docfed recover");
    assertThat(cluster.runCommand("recover", "--from", backup, "--no-start").requireSuccess())
        .contains(
            "shop: the last commit in its database is " + lastCommit,
            "treasury: the last commit in its database is " + sharedCommit,
            "The sources agree");
    cluster.runCommand("recover", "--from", backup).requireSuccess();

    assertRecovered(expected, sharedCommit);
    assertThat(amendOrder(2, DROP_ORDER)).isGreaterThan(lastCommit);
    cluster.runCommand("cluster", "stop", "archive").requireSuccess();
    assertThat(cluster.runFailingCommand("restore", "--from", discardedBackup, "archive"))
        .contains("the commit log lacks the backup's commit " + lastCommit);
  }

  @Test
  void listsATransactionInTheHistoryOfEachOfItsDocuments() throws Exception {
    startCluster();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    cluster
        .createClient(0)
        .sendPost(
            "/v1/transactions",
            """
            {"amendment_id": "shared", "type": "orders", "amendments": [
              {"id": 1, "set": {"status": "HELD"}},
              {"id": 2, "set": {"status": "HELD"}},
              {"id": 3, "insert": {"payments": [{"n": 1, "amount": 5}]}}]}""")
        .requireSuccess();
    readOrders();
    deleteNodes();

    cluster.runCommand("recover", "--from", backup).requireSuccess();
    for (int id = 1; id <= 3; id++) {
      assertThat(
              cluster
                  .createClient(0)
                  .sendGet("/v1/documents/orders/" + id + "/history")
                  .requireSuccess()
                  .at("/amendments/0/amendment_id")
                  .asText())
          .as("the last amendment of order %d", id)
          .isEqualTo("shared");
    }
  }

  @Test
  void keepsPostgresAndMongoDatabasesWithoutBackupOrDirectory(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongodb = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongodb.attachSource(federation, "archive");
      startCluster();
      importOrder();
      amendOrder(1, "{\"insert\": {\"notes\": [{\"n\": 1}]}}");
      long sharedCommit = addPayment(1, 1);
      JsonNode expected = readOrders();
      cluster.runCommand("cluster", "down").requireSuccess();
      MoreFiles.deleteRecursively(cluster.getDataDirectory());

      String report =
          cluster
              .runCommand(
                  "recover",
                  "--config",
                  cluster.resolvePath("federation.yaml").toString(),
                  "--port",
                  Integer.toString(cluster.getFirstPort()))
              .requireSuccess();

      assertThat(report).contains("The sources agree");
      assertRecovered(expected, sharedCommit);

      // The second recovery needs the ids from before the first, and exceeds its versions.
      long lastCommit = addPayment(2, 1);
      readOrders();
      deleteNodes();
      cluster.runCommand("recover").requireSuccess();
      assertPaymentIsCommitted(1, 1);
      assertThat(addPayment(2, 2)).isGreaterThan(lastCommit + (1L << 36));
    }
  }

  @Test
  void namesTheDocumentsOfWhichAnOlderDatabaseLacksParts() throws Exception {
    startCluster();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    addPayment(1, 1);
    readOrders();
    cluster.runCommand("cluster", "stop", "treasury").requireSuccess();
    copyDatabase("treasury", "older");
    cluster.startNode("treasury");
    long tornCommit = addPayment(3, 1);
    JsonNode expected = readOrders();
    deleteNodes();
    copyDatabase("treasury", "latest");
    copyDatabase("older", "treasury");

    assertThat(cluster.runFailingCommand("recover", "--from", backup))
        .contains("shop: it holds commit " + tornCommit + ", but treasury lacks its part", "id [3]")
        .doesNotContain("archive lacks");
    assertThat(cluster.getDataDirectory().resolve("nodes/commit-log-1/data")).doesNotExist();

    copyDatabase("latest", "treasury");
    cluster.runCommand("recover", "--from", backup).requireSuccess();
    assertThat(readOrders()).isEqualTo(expected);
  }

  @Test
  void savesTheRowsOfAnAmendmentThatADatabaseHasOnlyPrepared() throws Exception {
    startCluster();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    // A prepare leaves the position unchanged, so treasury accepts the amendment and never applies
    // it.
    server.execute(
        "treasury",
        """
        DO $$ BEGIN
          EXECUTE format('ALTER TABLE docfed.state ADD CONSTRAINT is_stalled CHECK (position = %s)', (SELECT position FROM docfed.state));
        END $$""");
    addPayment(2, 1);
    cluster.createClient(0).sendQuery("SELECT status FROM orders").requireSuccess();
    deleteNodes();
    server.execute("treasury", "ALTER TABLE docfed.state DROP CONSTRAINT is_stalled");

    assertThat(cluster.runFailingCommand("recover", "--from", backup))
        .contains("treasury: it has not applied amendments", "treasury lacks its part", "id [2]");
    assertThat(cluster.getDataDirectory().resolve("nodes/treasury/prepared-changes.jsonl"))
        .content()
        .contains("\"id\":2", "\"before\":null,\"after\":{\"n\":1,\"amount\":500}");
  }

  @Test
  void asksBeforeItCombinesDatabasesWithAnOlderEmbeddedSource() throws Exception {
    startCluster();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    importOrder();
    readOrders();
    deleteNodes();

    assertThat(cluster.runFailingCommand("recover"))
        .contains("archive: its embedded store is lost");
    assertThat(cluster.runFailingCommand("recover", "--from", backup))
        .contains("but archive lacks its part", "id [9]");

    cluster.runCommand("recover", "--from", backup, "--accept-doubts").requireSuccess();
    assertThat(readOrders().get(3).toString())
        .isEqualTo("{\"id\":9,\"status\":\"NEW\",\"payments\":[],\"notes\":[]}");
  }

  @Test
  void refusesToOverwriteANewerEmbeddedStoreOrToOmitASourceOrABackup() throws Exception {
    startCluster();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    importOrder();
    addPayment(1, 1);
    readOrders();
    cluster.runCommand("cluster", "down").requireSuccess();
    for (int number = 1; number <= 3; number++) {
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/commit-log-" + number));
    }
    assertThat(cluster.runFailingCommand("recover", "--from", backup, "--accept-doubts"))
        .contains("nodes/archive", "which the backup lacks", "move it away");

    MoreFiles.deleteRecursively(cluster.getDataDirectory());
    federation.withObject("/sources").remove("archive");
    federation.withObject("/collections").remove("notes");
    federation
        .withObject("/sources/treasury/store/options/mapping/payments/fields/amount")
        .put("unit", 10);
    Path outdated = Files.writeString(cluster.resolvePath("outdated.yaml"), federation.toString());
    String port = Integer.toString(cluster.getFirstPort());
    assertThat(
            cluster.runFailingCommand("recover", "--config", outdated.toString(), "--port", port))
        .contains(
            "shop: its federation had the source archive, which the federation file lacks",
            "together with archive, which the federation file lacks",
            "treasury: its database was written with another mapping");

    assertThat(cluster.runFailingCommand("recover", "--from", backup))
        .contains("edited after the backup");

    cluster.runCommand("recover", "--accept-doubts", "--no-start").requireSuccess();
    assertThat(cluster.runFailingCommand("recover", "--from", backup))
        .contains("without this backup");
  }

  @Test
  void restoreAndItsReplayRepeatNoEffectOfATrigger() throws Exception {
    startCluster();
    addPayment(1, 1);
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    addPayment(2, 1);
    JsonNode expected = readOrders();
    cluster.runCommand("cluster", "stop", "treasury").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/treasury"));
    server.execute("treasury", "DROP SCHEMA docfed CASCADE; TRUNCATE payments");

    cluster.runCommand("restore", "--from", backup, "treasury").requireSuccess();
    cluster.startNode("treasury");

    assertThat(readOrders()).isEqualTo(expected);
    assertThat(readLedger()).isEqualTo(1000);
    addPayment(3, 1);
    readOrders();
    assertThat(readLedger()).isEqualTo(1500);
  }

  private void startCluster() throws Exception {
    cluster = new ProcessCluster(federation);
    backup = cluster.resolvePath("backup").toString();
    cluster.runUp("--no-warm-up").requireSuccess();
  }

  /** Order 1 has had one payment, and lostVersion. */
  private void assertRecovered(JsonNode expected, long lostVersion) throws Exception {
    assertThat(readOrders()).isEqualTo(expected);
    assertThat(readLedger()).isEqualTo(500);
    assertPaymentIsCommitted(1, 1);
    assertThat(readOrders()).isEqualTo(expected);
    ObjectNode stale = Json.createObject().put("expected_version", lostVersion).put("drop", true);
    assertThat(cluster.createClient(0).sendAmendment("orders", 1, stale).status()).isEqualTo(409);
    assertThat(addPayment(1, 2)).isGreaterThan(lostVersion);
    assertThat(readOrders().get(0).get("payments")).hasSize(2);
    assertThat(readLedger()).isEqualTo(1000);
  }

  /** Also sends the amendment again. */
  private void assertPaymentIsCommitted(long id, int number) throws Exception {
    JsonNode status =
        cluster
            .createClient(0)
            .sendGet("/v1/amendments/payment-%d-%d".formatted(id, number))
            .body();
    assertThat(status.get("status").asText()).isEqualTo("committed");
    assertThat(addPayment(id, number)).isEqualTo(status.get("version").asLong());
  }

  private void importOrder() throws Exception {
    String order = "{\"id\": 9, \"status\": \"NEW\", \"payments\": [], \"notes\": [{\"n\": 1}]}";
    Path file = Files.writeString(cluster.resolvePath("orders.jsonl"), order);
    cluster.runCommand("import", file.toString()).requireSuccess();
  }

  /** Changes the order at shop and at treasury. */
  private long addPayment(long id, int number) throws Exception {
    return amendOrder(
        id,
        "{\"amendment_id\": \"payment-%d-%d\", \"set\": {\"status\": \"PAID\"}, \"insert\": {\"payments\": [{\"n\": %<d, \"amount\": 500}]}}"
            .formatted(id, number));
  }

  private long amendOrder(long id, String changes) throws Exception {
    return cluster
        .createClient(0)
        .sendAmendment("orders", id, Json.parse(changes))
        .requireSuccess()
        .get("version")
        .asLong();
  }

  /** Also waits until every source has applied its commits. */
  private JsonNode readOrders() throws Exception {
    cluster.createClient(0).waitUntilSourcesAreReachable();
    return cluster
        .createClient(0)
        .sendQuery("SELECT id, status, payments, notes FROM orders ORDER BY id")
        .requireSuccess()
        .get("rows");
  }

  private long readLedger() throws Exception {
    try (Connection connection = server.connect("treasury");
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT total FROM ledger")) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private void copyDatabase(String sourceName, String targetName) throws Exception {
    server.execute("postgres", "DROP DATABASE IF EXISTS " + targetName + " WITH (FORCE)");
    server.execute("postgres", "CREATE DATABASE " + targetName + " TEMPLATE " + sourceName);
  }

  private void deleteNodes() throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
  }
}
