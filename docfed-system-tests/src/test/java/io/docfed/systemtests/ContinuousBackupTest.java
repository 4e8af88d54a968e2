package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** {@code docfed backup --continuous} on real processes. */
class ContinuousBackupTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      sources:
        shop: {view: "SELECT id, total FROM orders"}
      """;

  private ProcessCluster cluster;
  private String series;

  @Test
  void definitionChangeStartsTheNextBackupAndTheLossOfAllDisksKeepsLaterCommits() throws Exception {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    try (ProcessCluster started = new ProcessCluster(federation)) {
      cluster = started;
      series = cluster.resolvePath("series").toString();
      cluster.runUp("--no-warm-up").requireSuccess();
      Process backup =
          cluster.startCommand("backup", "--continuous", "--every", "1", "--output", series);
      long beforeEdit;
      try {
        waitUntilArchived(createOrder(1));
        beforeEdit = createOrder(2);
        federation.withObject("/fields").put("note", "VARCHAR?");
        federation.withObject("/sources/shop").put("view", "SELECT id, total, note FROM orders");
        ClusterFile.writeYaml(cluster.getDataDirectory().resolve("federation.yaml"), federation);
        cluster.runCommand("cluster", "apply").requireSuccess();
        waitUntilArchived(createOrder(3));
        waitUntilArchived(createOrder(4));
      } finally {
        backup.destroyForcibly().waitFor();
      }
      cluster.killNodes(cluster.fetchStatus().keySet());
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));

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
      cluster.runCommand("restore", "--from", series, "--all").requireSuccess();
      cluster.runCommand("cluster", "start").requireSuccess();
      cluster.runCommand("cluster", "status", "--wait").requireSuccess();
      assertThat(
              cluster
                  .createClient(0)
                  .sendQuery("SELECT id, note FROM orders ORDER BY id")
                  .getColumn("id"))
          .containsExactly("1", "2", "3", "4");
    }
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
