package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code docfed source rebaseline} on a cluster of processes, after a generated import. */
class RebaselineCommandTest {
  private static final String SOURCE = "shop";
  private static final String CARRIERS = "SELECT carrier FROM dossiers ORDER BY dossier_id";

  @Test
  void refusesUntilTheOperatorDecidesAndExportsRequestsForAmend() throws Exception {
    try (PostgresServer fixture = PostgresServer.start();
        ProcessCluster cluster = new ProcessCluster(createFederation(fixture.getServer()))) {
      cluster.runUp("--no-warm-up").requireSuccess();
      cluster.runCommand("import", "--generate", "2").requireSuccess();
      ApiClient client = cluster.createClient(0);
      String generatedCarrier = queryCarriers(client).getFirst();
      for (long id = 1; id <= 2; id++) {
        ObjectNode body = Json.createObject().put("amendment_id", "a-" + id);
        body.putObject("set").put("carrier", "amended");
        client.sendAmendment("dossiers", id, body).requireSuccess();
      }
      assertThat(queryCarriers(client)).containsOnly("amended");
      assertThat(runRebaseline(cluster, "shap").standardError()).contains("no source", "shop");
      cluster.runCommand("cluster", "stop", SOURCE).requireSuccess();
      fixture
          .getServer()
          .execute(
              SOURCE,
              """
              DROP SCHEMA docfed CASCADE; TRUNCATE parties, line_items, inspections, payments;
              DELETE FROM dossiers WHERE dossier_id = 1; UPDATE dossiers SET carrier = 'own'
              """);
      cluster.runCommand("cluster", "start", SOURCE).requireSuccess();
      Polling.waitUntil(
          "the node names the command",
          () -> client.listUnreadySourceNodes().toString().contains("docfed source rebaseline"));

      Commands.Result refusal = runRebaseline(cluster, SOURCE);
      assertThat(refusal.exitCode()).isEqualTo(1);
      assertThat(refusal.standardError()).contains("--export", "--discard");
      assertThat(refusal.standardOutput())
          .containsSubsequence(
              "a-1", "the header is absent", "a-2", "another carrier", "not compared");
      client.sendQuery(CARRIERS).requireError(503, "SOURCE_UNREACHABLE");

      Path requests = cluster.resolvePath("requests");
      Commands.Result missingItems =
          runRebaseline(cluster, SOURCE, "--export", requests.toString());
      assertThat(missingItems.exitCode()).isEqualTo(1);
      assertThat(missingItems.standardOutput())
          .contains("line_items has 0 rows, expected")
          .doesNotContain("the header has 1 rows");
      runRebaseline(cluster, SOURCE, "--export", requests.toString(), "--discard").requireSuccess();
      assertThat(queryCarriers(client)).containsExactly("own");
      assertThat(runRebaseline(cluster, SOURCE, "--export", requests.toString()).standardError())
          .contains("not an empty directory");
      List<Path> files = MoreFiles.listFiles(requests).stream().sorted().toList();
      assertThat(files).hasSize(2);
      cluster.runCommand("amend", files.getFirst().toString()).requireSuccess();
      cluster.runCommand("amend", files.getLast().toString()).requireSuccess();
      assertThat(queryCarriers(client)).containsExactly("amended", "amended");

      // The generated import supersedes the earlier amendments of its id.
      client.sendAmendment("dossiers", 1, Json.parse("{\"drop\": true}")).requireSuccess();
      cluster.runCommand("import", "--generate", "1").requireSuccess();
      assertThat(queryCarriers(client)).containsExactly(generatedCarrier, "amended");
      assertThat(runRebaseline(cluster, SOURCE).requireSuccess()).contains("lacks 0");
      assertThat(queryCarriers(client)).containsExactly(generatedCarrier, "amended");
    }
  }

  @Test
  void asksBeforeItAcceptsADatabaseThatLacksAdoptedRows() throws Exception {
    try (PostgresServer fixture = PostgresServer.start()) {
      LocalPostgres server = fixture.getServer();
      server.execute("postgres", "CREATE DATABASE " + SOURCE);
      server.execute(
          SOURCE,
          """
          CREATE TABLE orders (id bigint PRIMARY KEY, total integer NOT NULL);
          CREATE TABLE lines (id bigint, n integer, PRIMARY KEY (id, n));
          INSERT INTO orders SELECT i, 0 FROM generate_series(1, 100) i;
          INSERT INTO lines SELECT i, n FROM generate_series(1, 10) i, generate_series(1, 3) n""");
      ObjectNode federation =
          (ObjectNode)
              new YAMLMapper()
                  .readTree(
                      """
                      document: orders
                      identity: {id: BIGINT}
                      fields: {total: INTEGER}
                      collections: {lines: {n: INTEGER}}
                      sources: {shop: {view: "SELECT id, total, lines FROM orders", store: {type: postgresql}}}
                      """);
      federation
          .withObject("/sources/shop/store")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(SOURCE)));
      try (ProcessCluster cluster = new ProcessCluster(federation)) {
        cluster.runUp("--no-warm-up").requireSuccess();
        ApiClient client = cluster.createClient(0);
        client.sendAmendment("orders", 1, Json.parse("{\"drop\": true}")).requireSuccess();
        client
            .sendAmendment("orders", 2, Json.parse("{\"insert\": {\"lines\": [{\"n\": 4}]}}"))
            .requireSuccess();
        assertThat(client.sendQuery("SELECT id FROM orders").getColumn("id")).hasSize(99);
        assertThat(runRebaseline(cluster, SOURCE, "--dry-run").requireSuccess())
            .doesNotContain("expected");

        cluster.runCommand("cluster", "stop", SOURCE).requireSuccess();
        server.execute(
            SOURCE,
            """
            DROP SCHEMA docfed CASCADE; DELETE FROM orders WHERE id > 10; DELETE FROM lines WHERE id = 3 AND n = 1;
            INSERT INTO orders SELECT i, 0 FROM generate_series(101, 300) i""");
        assertThat(cluster.runFailingCommand("source", "rebaseline", SOURCE))
            .contains(
                "the header has 9 rows, expected 99",
                "lines has 27 rows, expected 28",
                "--discard");

        runRebaseline(cluster, SOURCE, "--discard").requireSuccess();
        runRebaseline(cluster, SOURCE).requireSuccess();
        server.execute(SOURCE, "DROP SCHEMA docfed CASCADE; DELETE FROM orders WHERE id = 200");
        assertThat(cluster.runFailingCommand("source", "rebaseline", SOURCE))
            .contains("the header has 208 rows, expected 209");
      }
    }
  }

  private static ObjectNode createFederation(LocalPostgres server) throws Exception {
    server.execute("postgres", "CREATE DATABASE " + SOURCE);
    ObjectNode options = Json.MAPPER.valueToTree(server.getStoreOptions(SOURCE));
    ObjectNode federation = new CustomsConfig(0).removeViews().toTree();
    federation
        .putObject("sources")
        .putObject(SOURCE)
        .put("view", "SELECT *, parties, line_items, inspections, payments FROM dossiers")
        .putObject("store")
        .put("type", "postgresql")
        .set("options", options.put("create_tables", true));
    return federation;
  }

  private static Commands.Result runRebaseline(ProcessCluster cluster, String... arguments)
      throws Exception {
    return cluster.runCommand(
        Stream.concat(Stream.of("source", "rebaseline"), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static List<String> queryCarriers(ApiClient client) {
    client.waitUntilSourcesAreReachable();
    return client.sendQuery(CARRIERS).getColumn("carrier");
  }
}
