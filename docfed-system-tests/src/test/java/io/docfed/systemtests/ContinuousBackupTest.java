package io.docfed.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.rpc.Topology;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Continuous and incremental backups across changes of the definition, on real processes. */
class ContinuousBackupTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      sources:
        shop: {view: "SELECT id, total FROM orders"}
      """;

  private static final long FIRST_ID_OF_ADDED_RANGE = 1 << 20;
  private static final int FIRST_ADDED_PORT_OFFSET = 71;
  private static final int MORE_THAN_PIPE_BYTES = 1 << 19;

  private ProcessCluster cluster;
  private String series;

  @Test
  void definitionChangeStartsTheNextBackupAndTheLossOfAllDisksKeepsLaterCommits() throws Exception {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    try (ProcessCluster started = new ProcessCluster(federation)) {
      cluster = started;
      series = cluster.resolvePath("series").toString();
      cluster.runUp("--no-warm-up").requireSuccess();
      String single = cluster.resolvePath("single").toString();
      cluster.runCommand("backup", "--output", single).requireSuccess();
      Process backup =
          cluster.startCommand("backup", "--continuous", "--every", "1", "--output", series);
      long beforeEdit;
      try {
        waitUntilArchived(createOrder(1));
        beforeEdit = createOrder(2);
        federation.withObject("/fields").put("note", "VARCHAR?");
        federation.withObject("/sources/shop").put("view", "SELECT id, total, note FROM orders");
        runImportAndBackupAcrossEdit(3, federation);
        Polling.waitUntil(
            "the next backup is complete",
            () ->
                cluster
                    .runCommand("restore", "--from", series, "--print", "federation.yaml")
                    .standardOutput()
                    .contains("note"));
        waitUntilArchived(createOrder(4));
      } finally {
        backup.destroyForcibly().waitFor();
      }
      commitSplitAndRollover();
      cluster.runCommand("backup", "--incremental", "--output", single).requireSuccess();
      assertThat(listSuccessors(single)).isEmpty();
      deleteAllNodes();

      assertThat(MoreFiles.listFiles(Path.of(series))).hasSizeGreaterThan(1);
      assertThat(
              cluster
                  .runCommand(
                      "restore",
                      "--from",
                      series,
                      "--until",
                      "" + beforeEdit,
                      "--print",
                      "federation.yaml")
                  .requireSuccess())
          .contains("total")
          .doesNotContain("note");
      restoreAllOrders(single);
      assertThat(cluster.fetchStatus()).containsKeys("shop.h0", "shop.h1", "shop.s1");
      createOrder(FIRST_ID_OF_ADDED_RANGE);
      deleteAllNodes();
      restoreAllOrders(series);

      addIncrementAfterDroppedField(backUpBesideImports(), federation);
      loseAllDisksWhileAFullBackupIsPending();
    }
  }

  /** Returns the backup's location. */
  private String backUpBesideImports() throws Exception {
    String output = cluster.resolvePath("busy").toString();
    Process backup = cluster.startCommand("backup", "--output", output);
    ApiClient client = cluster.createClient(0);
    for (long id = 100; backup.isAlive(); id++) {
      client.sendPost("/v1/imports", "{\"id\": %d, \"total\": 1}".formatted(id)).requireSuccess();
    }
    assertThat(backup.exitValue()).as("the exit code of a backup beside imports").isZero();
    return output;
  }

  private void addIncrementAfterDroppedField(String backup, ObjectNode federation)
      throws Exception {
    federation.withObject("/fields").remove("note");
    federation.withObject("/sources/shop").put("view", "SELECT id, total FROM orders");
    applyDefinition(federation);
    long lastNumber = createOrder(5);
    cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
    assertThat(listSuccessors(backup)).hasSize(1);
    assertThat(
            cluster
                .runCommand("restore", "--from", backup, "--print", "backup.properties")
                .requireSuccess())
        .contains("snapshot=" + lastNumber + "\n");
  }

  /** The series has ended at the dropped field, and the nodes then start empty. */
  private void loseAllDisksWhileAFullBackupIsPending() throws Exception {
    List<Path> completeBackups = listSuccessors(series);
    cluster.killNodes(List.of("shop"));
    Process backup =
        cluster.startCommand("backup", "--continuous", "--every", "1", "--output", series);
    try {
      Path output = cluster.resolvePath("background.log");
      Polling.waitUntil(
          "the full backup fails", () -> Files.readString(output).contains("no full backup"));
      deleteAllNodes();
      cluster.runCommand("cluster", "start").requireSuccess();
      Polling.waitUntil(
          "the command has reached the empty cluster",
          () -> !backup.isAlive() || !listSuccessors(series).equals(completeBackups));
      assertThat(listSuccessors(series)).isEqualTo(completeBackups);
      assertThat(output).content().contains("the commit log lacks the backup's commit");
    } finally {
      backup.destroyForcibly().waitFor();
    }
  }

  private void deleteAllNodes() throws Exception {
    cluster.killNodes(
        Maps.filterValues(cluster.fetchStatus(), node -> node.hasNonNull("pid")).keySet());
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
  }

  private void applyDefinition(ObjectNode federation) throws Exception {
    ClusterFile.writeYaml(cluster.getDataDirectory().resolve("federation.yaml"), federation);
    cluster.runCommand("cluster", "apply", "--yes").requireSuccess();
  }

  /** Both commands read a definition, and then wait for a pipe until the edit is active. */
  private void runImportAndBackupAcrossEdit(long id, ObjectNode federation) throws Exception {
    Path keyFile = cluster.resolvePath("backup.key");
    Path output = cluster.resolvePath("interrupted");
    String key = Base64.getEncoder().encodeToString(new byte[32]);
    Commands.runChecked("mkfifo", keyFile.toString());
    Process backup =
        cluster.startCommand(
            "backup", "--output", output.toString(), "--encryption-key-file", keyFile.toString());
    Process load = cluster.startCommand("import", "-");
    try (OutputStream documents = load.getOutputStream()) {
      Files.writeString(keyFile, key);
      Polling.waitUntil("the backup has begun", () -> Files.exists(output));
      documents.write("{\"id\": %d, \"total\": 1}".formatted(id).getBytes(UTF_8));
      documents.write("\n".repeat(MORE_THAN_PIPE_BYTES).getBytes(UTF_8));
      documents.flush();
      try (Writer keyPipe = Files.newBufferedWriter(keyFile)) {
        applyDefinition(federation);
        Files.delete(keyFile);
        Files.writeString(keyFile, key);
        keyPipe.write(key);
      }
      assertThat(backup.waitFor()).as("the backup's exit code").isZero();
    }
    assertThat(load.waitFor()).as("the import's exit code").isZero();
  }

  /** Commits the version as the controller does, but starts none of its nodes. */
  private void commitSplitAndRollover() throws Exception {
    ClusterConfig config = ClusterConfig.load(cluster.getDataDirectory().resolve("cluster.yaml"));
    try (ClusterConnection connection = new ClusterConnection(config);
        CommitLog log =
            CommitLogs.connectWithoutFederation(config.getTopology(), connection.getTransport())) {
      ClusterDefinition active = new DefinitionLog(log).findActive(Deadline.createUnlimited());
      List<ShardRange> ranges =
          new ArrayList<>(ShardRange.splitShard(active.rangesBySource().get("shop"), 0));
      ranges.add(new ShardRange(FIRST_ID_OF_ADDED_RANGE, 1, 1, null));
      List<Topology.Node> nodes = new ArrayList<>(active.nodes());
      nodes.removeIf(node -> node.role() == Topology.Role.SOURCE);
      int[] shardNumbers = {ShardLineage.getChild(0, 0), ShardLineage.getChild(0, 1), 1};
      for (int i = 0; i < shardNumbers.length; i++) {
        nodes.add(
            new Topology.Node(
                ShardLineage.formatName("shop", ranges, shardNumbers[i]),
                Topology.Role.SOURCE,
                "shop",
                shardNumbers[i],
                "127.0.0.1",
                cluster.getFirstPort() + FIRST_ADDED_PORT_OFFSET + i));
      }
      ClusterDefinition next =
          active.createSuccessor(nodes, Map.of("shop", ranges), List.of(), Instant.now());
      assertThat(
              log.commitDefinition(
                  next.version(),
                  next.encode(),
                  DefinitionPrecondition.NONE,
                  Deadline.createUnlimited()))
          .isInstanceOf(Decision.Accepted.class);
    }
  }

  private static List<Path> listSuccessors(String backup) throws IOException {
    return MoreFiles.listFiles(Path.of(backup)).stream()
        .filter(path -> Files.exists(path.resolve("backup.properties")))
        .toList();
  }

  private void restoreAllOrders(String location) throws Exception {
    cluster.runCommand("restore", "--from", location, "--all").requireSuccess();
    cluster.runCommand("cluster", "start").requireSuccess();
    cluster.runCommand("cluster", "status", "--wait").requireSuccess();
    assertThat(
            cluster
                .createClient(0)
                .sendQuery("SELECT id, note FROM orders ORDER BY id")
                .getColumn("id"))
        .containsExactly("1", "2", "3", "4");
  }

  /** Returns the commit number. */
  private long createOrder(long id) throws Exception {
    return cluster
        .createClient(0)
        .sendAmendment("orders", id, Json.parse("{\"create\": {\"total\": 1}}"))
        .requireSuccess()
        .get("version")
        .asLong();
  }

  private void waitUntilArchived(long number) {
    Polling.waitUntil(
        "the series reaches " + number,
        () ->
            cluster
                .runCommand("restore", "--from", series, "--print", "commits/covered-until")
                .standardOutput()
                .endsWith(" " + number + "\n"));
  }
}
