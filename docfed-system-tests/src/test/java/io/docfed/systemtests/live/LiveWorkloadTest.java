package io.docfed.systemtests.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Maps;
import io.docfed.benchmark.check.AnswerChecker;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.CustomsStores;
import io.docfed.benchmark.history.HistoryChecker;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.benchmark.history.OwnerWorkload;
import io.docfed.benchmark.history.RequestGenerator;
import io.docfed.benchmark.history.Workload;
import io.docfed.benchmark.owner.OwnerDatabases;
import io.docfed.benchmark.owner.OwnerTransaction;
import io.docfed.benchmark.owner.OwnerTransactionGenerator;
import io.docfed.benchmark.owner.OwnerValues;
import io.docfed.benchmark.workload.Amendment;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The owners' traffic of {@code docfed verify} and {@code docfed bench}, on a customs federation of
 * live sources.
 */
class LiveWorkloadTest {
  private static final int PORT_COUNT = 2;
  private static final String PORT_TABLES =
      """
      CREATE TABLE dossiers (dossier_id bigint PRIMARY KEY, mrn text, port text, carrier text, transport_mode text,
        origin_country text, status text, lodged_at timestamptz, declared_value numeric(15, 2), container_number text);
      CREATE TABLE parties (dossier_id bigint REFERENCES dossiers, role text, trader_id text, name text, country text,
        PRIMARY KEY (dossier_id, role))""";
  private static final Map<String, String> TABLES_BY_SOURCE =
      Map.of(
          "port-01", PORT_TABLES,
          "port-02", PORT_TABLES,
          "tariff",
              """
      CREATE TABLE line_items (dossier_id bigint, line_number int, hs_code text, description text, origin_country text,
        quantity int, item_value numeric(15, 2), duty numeric(15, 2), PRIMARY KEY (dossier_id, line_number))""",
          "lab",
              """
      CREATE TABLE inspections (dossier_id bigint, inspection_number int, lab_code text, test_type text, result text,
        inspected_at timestamptz, findings text, PRIMARY KEY (dossier_id, inspection_number))""",
          "treasury",
              """
      CREATE TABLE payments (dossier_id bigint, payment_number int, tax_type text, status text, amount numeric(15, 2),
        due_date date, paid_at timestamptz, PRIMARY KEY (dossier_id, payment_number))""");

  @AutoClose private static LiveCluster cluster;
  private static OwnerDatabases owners;

  @BeforeAll
  static void startCluster() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    LocalPostgres server = databases.getServer();
    for (Map.Entry<String, String> source : TABLES_BY_SOURCE.entrySet()) {
      server.execute("postgres", "CREATE DATABASE " + Sql.quoteName(source.getKey()));
      server.execute(source.getKey(), source.getValue());
    }
    String definition =
        CustomsStores.assignStores(
            new CustomsConfig(PORT_COUNT).setCopies("treasury", 1, 2).toTree().toString(),
            name -> new CustomsStores.Assignment("postgresql", server.getStoreOptions(name), true));
    cluster =
        new LiveCluster(
            databases,
            LocalFederation.start(
                (ObjectNode) new YAMLMapper().readTree(definition), List.of(), 2));
    TABLES_BY_SOURCE.keySet().forEach(name -> cluster.waitUntilState(name, "streaming"));
    String password = Files.readString(server.getPasswordFile());
    owners =
        new OwnerDatabases(
            Maps.toMap(
                TABLES_BY_SOURCE.keySet(),
                name ->
                    () ->
                        DriverManager.getConnection(
                            server.getUrl(name), LocalPostgres.USER, password)));
  }

  @Test
  void historyOfOwnersOfficersAndAnalystsKeepsEveryGuarantee(@TempDir Path directory)
      throws Exception {
    Path historyPath = directory.resolve("history.jsonl.gz");
    Workload.Target target =
        new Workload.Target(
            List.of(cluster.getClient().address(), cluster.federation().getClient(1).address()),
            List.of(),
            cluster.getClient().token());
    RequestGenerator generator = new RequestGenerator(1, PORT_COUNT);
    try (HistoryFile history = new HistoryFile(historyPath);
        Workload workload = new Workload(target, generator, history);
        OwnerWorkload ownerWorkload =
            new OwnerWorkload(target, owners, generator, history, Duration.ofSeconds(5));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      workload.createInitialDocuments();
      ownerWorkload.createInitialDocuments();
      Future<?> faults = executor.submit(LiveWorkloadTest::injectFaults);
      Future<?> clients =
          executor.submit(
              () -> {
                workload.runClients(1, 60, () -> !faults.isDone());
                return true;
              });
      ownerWorkload.runClients(() -> !faults.isDone());
      faults.get();
      clients.get();
      workload.recordFinalState();
      ownerWorkload.recordFinalState();
    }
    HistoryChecker.Report report =
        HistoryChecker.checkHistory(() -> HistoryFile.readEvents(historyPath));
    assertThat(report.violations()).as("%s", report).isEmpty();
    assertThat(
            List.of(
                "owner transaction COMMITTED",
                "ledger amendment COMMITTED",
                "ledger read complete",
                "amendment COMMITTED"))
        .allSatisfy(label -> assertThat(report.countEvents(label)).isPositive());
  }

  private static boolean injectFaults() throws Exception {
    awaitCommits();
    cluster.federation().eraseNode(cluster.fetchStatus("treasury").path("node").asText());
    cluster.federation().startStoppedSources();
    cluster
        .federation()
        .restartNode(cluster.federation().getClusterFile().getNodes("mediator").getLast().name());
    awaitCommits();

    cluster.execute("tariff", "ALTER TABLE line_items ALTER quantity TYPE bigint");
    awaitCommits();
    return true;
  }

  private static void awaitCommits() {
    LongSupplier snapshot =
        () ->
            cluster
                .queryCurrent("SELECT count(*) FROM line_items WHERE dossier_id = 0")
                .body()
                .path("snapshot")
                .asLong();
    Polling.waitUntil("the sources are current", () -> snapshot.getAsLong() > 0);
    long target = snapshot.getAsLong() + 400;
    Polling.waitUntil("further commits follow", () -> snapshot.getAsLong() >= target);
  }

  @Test
  void benchmarksTransactionsKeepTheirSumsAndChangeNothingElse() throws Exception {
    CustomsGenerator data = new CustomsGenerator(1, 100_000);
    long id =
        LongStream.iterate(1, next -> next + 1)
            .filter(
                next ->
                    data.generatePortIndex(next) == 0
                        && data.generateInspections(next).size() == 2
                        && data.generatePaymentCount(next) == 3
                        && data.generateLineItems(next).size() > 5)
            .findFirst()
            .orElseThrow();
    cluster
        .getClient()
        .sendPost(
            "/v1/amendments",
            new String(
                new Amendment("create", Amendment.Kind.CREATE, id, 0).encodeRequest(data), UTF_8))
        .requireSuccess();
    String sql = "SELECT * FROM dossiers WHERE dossier_id = " + id;
    JsonNode before = cluster.queryCurrent(sql).requireSuccess().path("rows");

    SplittableRandom random = new SplittableRandom(1);
    Set<OwnerTransaction.Column> columns = EnumSet.noneOf(OwnerTransaction.Column.class);
    while (columns.size() < OwnerTransaction.Column.values().length) {
      OwnerTransaction transaction =
          new OwnerTransactionGenerator(data).drawTransaction(id, random);
      try (Connection connection = owners.connect(transaction.column().getSource("P01"))) {
        assertThat(transaction.commit(connection)).isEqualTo(transaction.keys().length);
      }
      columns.add(transaction.column());
    }

    JsonNode after = cluster.queryCurrent(sql).requireSuccess().path("rows");
    new AnswerChecker(data)
        .checkDossier(id, new ByteArrayInputStream(Json.MAPPER.writeValueAsBytes(after.get(0))));
    assertThat(List.of("parties", "line_items", "inspections", "payments"))
        .noneMatch(name -> after.get(0).get(name).equals(before.get(0).get(name)));
    assertThat(OwnerValues.removeFromRows(data, after))
        .isEqualTo(OwnerValues.removeFromRows(data, before));
  }
}
