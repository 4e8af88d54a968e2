package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Changes to a cluster of real processes that holds data. */
class ClusterOperationsTest {
  @Test
  void editedFederationAppliesToRunningCluster() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(1).toTree())) {
      Commands.Result failed = cluster.runUp("--import", writeDossiers(cluster, "P01", "P02"));
      assertThat(failed.standardError()).contains("line 2", "port = 'P02'");
      cluster.runUp("--import", writeDossiers(cluster, "P01")).requireSuccess();
      ApiClient client = cluster.createClient(0);
      Map<String, JsonNode> before = cluster.fetchStatus();

      ObjectNode federation = new CustomsConfig(2).toTree();
      applyFederation(cluster, federation).requireSuccess();
      Map<String, JsonNode> after = cluster.fetchStatus();
      for (JsonNode status : Iterables.concat(before.values(), after.values())) {
        ((ObjectNode) status).remove("disk_free_bytes");
      }
      assertThat(after.keySet().stream().filter(name -> !after.get(name).equals(before.get(name))))
          .as("nodes that were started")
          .containsExactly("port-02");
      client
          .sendAmendment("dossiers", 0, Json.parse("{\"set\": {\"port\": \"P02\"}}"))
          .requireSuccess();

      federation.withObject("/collections/payments").put("reference", "VARCHAR?");
      applyFederation(cluster, federation).requireSuccess();
      client.waitUntilSourcesAreReachable();
      assertThat(
              client
                  .getDocument("dossiers", 0)
                  .requireSuccess()
                  .at("/payments/0/reference")
                  .isNull())
          .isTrue();
      client
          .sendAmendment(
              "dossiers",
              0,
              Json.parse(
                  "{\"upsert\": {\"payments\": [{\"payment_number\": 1, \"reference\": \"R1\"}]}}"))
          .requireSuccess();

      federation.withObject("/fields").put("declared_value", "DECIMAL(15,3)");
      assertThat(applyFederation(cluster, federation).standardError())
          .contains("its type cannot change", "declared_value");
      JsonNode dossier = client.getDocument("dossiers", 0).requireSuccess();
      assertThat(dossier.get("port").asText()).isEqualTo("P02");
      assertThat(dossier.at("/payments/0/reference").asText()).isEqualTo("R1");
    }
  }

  @Test
  void killedDemoLeavesNoProcess() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(1).toTree())) {
      startDemo(cluster).destroyForcibly();
      waitUntilAllNodesAreDown(cluster);
    }
  }

  @Test
  void interruptedDemoStopsTheNodesThatWereAddedToIt() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(1).toTree())) {
      Process demo = startDemo(cluster);
      try {
        applyFederation(cluster, new CustomsConfig(2).toTree()).requireSuccess();
      } finally {
        demo.destroy();
      }
      waitUntilAllNodesAreDown(cluster);
    }
  }

  private static Process startDemo(ProcessCluster cluster) throws Exception {
    // The demo reuses a directory's federation, which keeps this test to 8 nodes.
    cluster.runUp("--import", writeDossiers(cluster, "P01")).requireSuccess();
    cluster.runCommand("cluster", "down").requireSuccess();
    Path output = cluster.resolvePath("demo.out");
    List<String> arguments =
        List.of(
            "demo",
            "--data-dir",
            cluster.getDataDirectory().toString(),
            "--port",
            Integer.toString(cluster.getFirstPort()));
    Process demo =
        new ProcessBuilder(Commands.createJavaCommand(List.of(), Main.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the demo is ready",
          () -> !demo.isAlive() || Files.readString(output).contains("Ctrl-C"));
      // The dossier owes less than the example first asks for.
      assertThat(Files.readString(output)).contains("\"mrn\":\"MRN0\"", "Console:");
    } catch (Exception | AssertionError e) {
      demo.destroyForcibly();
      throw e;
    }
    return demo;
  }

  private static void waitUntilAllNodesAreDown(ProcessCluster cluster) throws Exception {
    Polling.waitUntil(
        "all nodes are down",
        () -> cluster.fetchStatus().values().stream().allMatch(node -> node.get("pid").isNull()));
  }

  private static Commands.Result applyFederation(ProcessCluster cluster, ObjectNode federation)
      throws IOException, InterruptedException {
    ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);
    return cluster.runUp();
  }

  /** Writes one dossier for each port, with ids from 0, and returns the file's name. */
  private static String writeDossiers(ProcessCluster cluster, String... ports) throws IOException {
    List<String> lines =
        Stream.iterate(0, id -> id + 1)
            .limit(ports.length)
            .map(
                id ->
                    new DossierBuilder(id, ports[id])
                        .addInspection("VISUAL", "FAILED")
                        .addPayment("UNPAID", "20.00")
                        .build()
                        .toString())
            .toList();
    return Files.write(cluster.resolvePath("dossiers.jsonl"), lines).toString();
  }
}
