package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Edits through {@code cluster up} that fail, and the commands that follow an edit. */
class ClusterEditTest {
  private final ObjectNode original =
      Json.parseObject(
          """
          {"document": "orders", "identity": {"id": "BIGINT"}, "fields": {"region": "VARCHAR", "count": "INTEGER"},
           "sources": {"north": {"view": "SELECT id, * FROM orders WHERE region = 'N'"}}}""");
  @AutoClose private final ProcessCluster cluster = new ProcessCluster(original);

  ClusterEditTest() throws IOException {}

  @Test
  void withdrawsAFailedSourceAndKeepsARangeOfTheClusterFile() throws Exception {
    runUp(original).requireSuccess();
    createOrder(1);
    Path clusterFile = cluster.getDataDirectory().resolve("cluster.yaml");
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile)
                .replace("shards:\n", "shards:\n  north: [{shards: 1}, {from: 100, shards: 1}]\n")
            + "  extra: {role: source, source: north, shard: 1, address: \"127.0.0.1:%d\"}\n"
                .formatted(cluster.getFirstPort() + 90));
    cluster.runCommand("cluster", "start").requireSuccess();
    cluster.runCommand("cluster", "restart", "mediator-1").requireSuccess();
    createOrder(100);
    cluster.runCommand("cluster", "down").requireSuccess();

    ObjectNode nullable = original.deepCopy();
    nullable.withObject("/fields").put("count", "INTEGER?");
    assertThat(runUp(nullable).standardError()).contains("count of orders became nullable");
    ObjectNode moved = original.deepCopy();
    moved
        .withObject("/sources/north")
        .set("shards", Json.parse("[{\"shards\": 1}, {\"from\": 200, \"shards\": 1}]"));
    assertThat(runUp(moved).standardError()).contains("active range");
    // Only its node finds that this store's option is unknown, after the others have started.
    ObjectNode added = original.deepCopy();
    added
        .withObject("/sources/south")
        .put("view", "SELECT id, * FROM orders WHERE region = 'S'")
        .withObject("/store/options")
        .put("unknown", true);
    // This edit is made in the deployed file, which then no longer fits the cluster file.
    ClusterFile.writeYaml(cluster.getDataDirectory().resolve("federation.yaml"), added);
    cluster.runCommand("cluster", "down").requireSuccess();
    assertThat(cluster.runCommand("cluster", "up").standardError()).contains("node south exited");

    runUp(original).requireSuccess();
    assertThat(listIds()).containsExactly("100", "1");
  }

  @Test
  void refusesAnOutdatedClientAndRestoresABackupFromBeforeTheEdit() throws Exception {
    runUp(original).requireSuccess();
    createOrder(1);
    String backup = cluster.resolvePath("backup").toString();
    cluster.runCommand("backup", "--output", backup).requireSuccess();
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").put("note", "VARCHAR?");
    runUp(edited).requireSuccess();
    createOrder(2);

    Path deployedFile = cluster.getDataDirectory().resolve("federation.yaml");
    ClusterFile.writeYaml(deployedFile, original);
    Path input =
        Files.writeString(
            cluster.resolvePath("orders.jsonl"), "{\"id\": 3, \"region\": \"N\", \"count\": 1}");
    assertThat(cluster.runCommand("import", input.toString()).standardError())
        .contains("federation file");
    assertThat(cluster.runCommand("backup", "--output", backup + "2").standardError())
        .contains("federation file");
    ClusterFile.writeYaml(deployedFile, edited);

    cluster.runCommand("cluster", "down").requireSuccess();
    Files.move(cluster.getDataDirectory().resolve("nodes"), cluster.resolvePath("nodes.old"));
    cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
    cluster.runCommand("cluster", "up", "--config", backup + "/federation.yaml").requireSuccess();
    assertThat(listIds()).containsExactly("1");
  }

  private Commands.Result runUp(ObjectNode federation) throws Exception {
    ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);
    return cluster.runUp("--no-warm-up");
  }

  private void createOrder(int id) throws IOException {
    ApiClient client = cluster.createClient(0);
    client.waitUntilSourcesAreReachable();
    client
        .sendAmendment("orders", id, Json.parse("{\"create\": {\"region\": \"N\", \"count\": 1}}"))
        .requireSuccess();
  }

  private List<String> listIds() throws IOException {
    ApiClient client = cluster.createClient(0);
    client.waitUntilSourcesAreReachable();
    return client.sendQuery("SELECT id FROM orders").getColumn("id");
  }
}
