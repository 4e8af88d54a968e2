package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Faults between an edit of the cluster file's log nodes and the commit of that change. */
class LogMemberEditTest {
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"order_id": "BIGINT"}, "fields": {"total": "INTEGER"},
       "sources": {"shop": {"view": "SELECT order_id, total FROM orders"}}}
      """;
  private static final int FIRST_ADDED_PORT_OFFSET = 60;

  @Test
  void editedMembersSurviveACrashAndALostDisk() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION))) {
      Path documents =
          Files.writeString(cluster.resolvePath("orders.jsonl"), "{\"order_id\": 1, \"total\": 7}");
      cluster.runUp("--import", documents.toString(), "--no-warm-up").requireSuccess();
      cluster.killNodes(List.of("commit-log-1", "commit-log-2", "commit-log-3"));
      replaceMember(cluster, 1, 4);
      replaceMember(cluster, 2, 5);
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/commit-log-3"));

      Path outgoing = cluster.getDataDirectory().resolve("nodes/commit-log-1");
      Path hidden = cluster.resolvePath("commit-log-1");
      Files.move(outgoing, hidden);
      Files.move(outgoing.resolveSibling("commit-log-2"), hidden.resolveSibling("commit-log-2"));
      // Only the other roles have a record now, as on new machines or under the systemd unit.
      Path record = cluster.getDataDirectory().resolve("log-members");
      Files.move(record, cluster.resolvePath("log-members"));
      assertNoNewLogBegins(cluster);

      cluster.killNodes(cluster.fetchStatus().keySet());
      Files.move(cluster.resolvePath("log-members"), record);
      assertNoNewLogBegins(cluster);

      Files.move(hidden, outgoing);
      Files.move(hidden.resolveSibling("commit-log-2"), outgoing.resolveSibling("commit-log-2"));
      cluster.runCommand("cluster", "start").requireSuccess();
      Polling.waitUntil(
          "the emptied member has caught up",
          () -> cluster.fetchStatus().get("commit-log-3").get("state").asText().equals("ready"));
      cluster.runCommand("cluster", "apply").requireSuccess();

      assertThat(outgoing).doesNotExist();
      Polling.waitUntil(
          "the mediator reaches the new members", () -> cluster.createClient(0).isHealthy());
      assertThat(cluster.createClient(0).sendQuery("SELECT total FROM orders").getColumn("total"))
          .containsExactly("7");
    }
  }

  private static void assertNoNewLogBegins(ProcessCluster cluster) throws Exception {
    cluster
        .runCommand("cluster", "start", "commit-log-3", "commit-log-4", "commit-log-5")
        .requireSuccess();
    AtomicReference<String> detail = new AtomicReference<>();
    Polling.waitUntil(
        "an added node has the answers of the other empty nodes",
        () -> {
          JsonNode status = cluster.fetchStatus().get("commit-log-4");
          detail.set(status.get("detail").asText());
          return status.get("state").asText().equals("ready") || detail.get().contains("new log");
        });
    assertThat(detail.get()).contains("it would begin a new log");
  }

  private static void replaceMember(ProcessCluster cluster, int number, int newNumber)
      throws IOException {
    Path file = cluster.getDataDirectory().resolve("cluster.yaml");
    int port = cluster.getFirstPort() + FIRST_ADDED_PORT_OFFSET + newNumber;
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst(
                "commit-log-" + number + "(:.*127.0.0.1:)\\d+",
                "commit-log-" + newNumber + "$1" + port));
  }
}
