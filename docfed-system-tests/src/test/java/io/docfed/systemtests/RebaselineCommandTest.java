package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
      runRebaseline(cluster, SOURCE, "--export", requests.toString()).requireSuccess();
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
