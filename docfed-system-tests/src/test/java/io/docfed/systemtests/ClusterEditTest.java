package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Edits through {@code cluster up} and {@code cluster apply}, and the commands that follow one. */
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
    cluster.runCommand("cluster", "apply").requireSuccess();
    createOrder(100);
    cluster.runCommand("cluster", "down").requireSuccess();

    ObjectNode retyped = original.deepCopy();
    retyped.withObject("/fields").put("count", "DATE");
    assertThat(runUp(retyped).standardError()).contains("its type cannot change");
    ObjectNode moved = original.deepCopy();
    moved
        .withObject("/sources/north")
        .set("shards", Json.parse("[{\"shards\": 1}, {\"from\": 200, \"shards\": 1}]"));
    assertThat(runUp(moved).standardError()).contains("active range");

    ObjectNode added = original.deepCopy();
    added
        .withObject("/sources/south")
        .put("view", "SELECT id, * FROM orders WHERE region = 'S'")
        .withObject("/store/options")
        .put("unknown", true);
    // This edit is made in the deployed file, which then no longer fits the cluster file.
    ClusterFile.writeYaml(cluster.getDataDirectory().resolve("federation.yaml"), added);
    cluster.runCommand("cluster", "down").requireSuccess();
    assertThat(cluster.runCommand("cluster", "up").standardError()).contains("unknown");

    runUp(original).requireSuccess();
    assertThat(listIds()).containsExactly("100", "1");

    added.withObject("/sources/south").remove("store");
    Files.writeString(
        clusterFile,
        "  south: {role: source, source: south, address: \"127.0.0.1:%d\"}\n"
            .formatted(cluster.getFirstPort() + 95),
        StandardOpenOption.APPEND);
    assertThat(runApply(added).requireSuccess()).contains("add source south");
    assertThat(cluster.fetchStatus().get("south").get("address").asText())
        .endsWith(":" + (cluster.getFirstPort() + 95));
  }

  @Test
  void refusesAnApplyWhileAnotherRunsInItsDirectory() throws Exception {
    runUp(original).requireSuccess();
    ObjectNode edited = original.deepCopy();
    edited.withObject("/fields").put("note", "VARCHAR?");
    Path lockFile = cluster.getDataDirectory().resolve("run/change.lock");
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      var _ = channel.lock();
      assertThat(runApply(edited).standardError()).contains("another command is changing");
    }
    assertThat(runApply(edited).requireSuccess()).contains("Version 2 is active");
  }

  @Test
  void commandsUseTheActiveDefinitionAndRestoreABackupFromBeforeTheEdit() throws Exception {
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
            cluster.resolvePath("orders.jsonl"),
            "{\"id\": 3, \"region\": \"N\", \"count\": 1, \"note\": \"a\"}");
    cluster.runCommand("import", input.toString()).requireSuccess();
    cluster.runCommand("backup", "--output", backup + "2").requireSuccess();
    assertThat(Path.of(backup + "2", "federation.yaml")).content().contains("note");
    ClusterFile.writeYaml(deployedFile, edited);

    cluster.runCommand("cluster", "down").requireSuccess();
    Files.move(cluster.getDataDirectory().resolve("nodes"), cluster.resolvePath("nodes.old"));
    cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
    cluster.runCommand("cluster", "up", "--config", backup + "/federation.yaml").requireSuccess();
    assertThat(listIds()).containsExactly("1");

    try (ProcessCluster replacement = new ProcessCluster(original)) {
      String port = Integer.toString(replacement.getFirstPort());
      assertThat(replacement.runFailingCommand("recover", "--from", backup, "--port", port))
          .contains("no database has a record of the federation's sources");
    }
  }

  @Test
  void appliesListsAndRepeatsVersionsWithoutARestart() throws Exception {
    runUp(original).requireSuccess();
    createOrder(1);
    long pid = cluster.getPid("north");
    ObjectNode renamed = original.deepCopy();
    renamed.withObject("/fields").put("quantity", "INTEGER").remove("count");
    assertThat(runApply(renamed).standardError())
        .containsPattern("applied.yaml:\\d+.*renamed: \\{count: quantity}");
    renamed.putObject("renamed").put("count", "quantity");
    assertThat(runApply(renamed, "--dry-run").requireSuccess())
        .contains("rename field count to quantity");
    assertThat(queryOrders()).contains("\"count\":1");

    assertThat(runApply(renamed).requireSuccess()).contains("Version 2 is active");
    assertThat(queryOrders()).contains("\"quantity\":1");
    assertThat(runApply(renamed).requireSuccess()).contains("Nothing to change");
    cluster.runCommand("cluster", "apply", "--to-version", "1").requireSuccess();
    assertThat(queryOrders()).contains("\"count\":1");

    ObjectNode dropped = original.deepCopy();
    dropped.withObject("/fields").remove("count");
    assertThat(runApply(dropped).standardError()).contains("--yes");
    assertThat(queryOrders()).contains("\"count\":1");
    runApply(dropped, "--yes").requireSuccess();
    assertThat(queryOrders()).doesNotContain("count");
    assertThat(cluster.runCommand("cluster", "apply", "--to-version", "1").standardError())
        .contains("were discarded");

    assertThat(cluster.runCommand("cluster", "versions").requireSuccess())
        .containsPattern("Version 4, \\S+ \\(active\\)\\n  drop field count");
    assertThat(cluster.getPid("north")).isEqualTo(pid);
    cluster.runCommand("cluster", "down").requireSuccess();
    cluster.runCommand("cluster", "up", "--no-warm-up").requireSuccess();
    assertThat(queryOrders()).contains("\"region\":\"N\"").doesNotContain("count");
  }

  @Test
  void killedCommandLeavesTheOldDefinitionAndCanBeRepeated() throws Exception {
    runUp(original).requireSuccess();
    ObjectNode added = original.deepCopy();
    added.withObject("/sources/south").put("view", "SELECT id, * FROM orders WHERE region = 'S'");
    List<String> arguments =
        List.of(
            "cluster",
            "apply",
            "--data-dir",
            cluster.getDataDirectory().toString(),
            "--config",
            ClusterFile.writeYaml(cluster.resolvePath("applied.yaml"), added).toString());
    Process command =
        new ProcessBuilder(Commands.createJavaCommand(List.of(), Main.class, arguments))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    ApiClient client = cluster.createClient(0);
    try {
      Polling.waitUntil(
          "the command starts the added node",
          () -> Files.exists(cluster.getDataDirectory().resolve("logs/south.log")));
    } finally {
      command.destroyForcibly().waitFor();
    }

    JsonNode status = client.sendGet("/v1/cluster").requireSuccess().get("definition");
    assertThat(status.get("version").asInt()).isEqualTo(1);
    assertThat(status.at("/pending/steps").toString()).contains("add source south");
    createOrder(1);
    JsonNode create = Json.parse("{\"create\": {\"region\": \"S\", \"count\": 1}}");
    assertThat(client.sendAmendment("orders", 2, create).status()).isEqualTo(400);

    runApply(added).requireSuccess();
    client.sendAmendment("orders", 2, create).requireSuccess();
    assertThat(listIds()).containsExactly("2", "1");
  }

  private Commands.Result runApply(ObjectNode federation, String... options) throws Exception {
    Path file = ClusterFile.writeYaml(cluster.resolvePath("applied.yaml"), federation);
    return cluster.runCommand(
        ObjectArrays.concat(
            new String[] {"cluster", "apply", "--config", file.toString()}, options, String.class));
  }

  private String queryOrders() throws IOException {
    return cluster
        .createClient(0)
        .sendQuery("SELECT * FROM orders")
        .requireSuccess()
        .get("rows")
        .toString();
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
