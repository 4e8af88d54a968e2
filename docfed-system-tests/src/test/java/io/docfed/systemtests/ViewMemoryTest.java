package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewMemoryTest {
  private static final int DOCUMENT_COUNT = 2000;
  private static final int CLIENT_COUNT = 32;
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"order_id": "BIGINT"}, "fields": {"note": "VARCHAR"},
       "sources": {"shop": {"view": "SELECT order_id, note FROM orders"}},
       "materialized_views": {"all_orders": {"fields": ["*"]}}}
      """;

  @Test
  void concurrentResidualSearchesFitTheHeapOfAViewNode() throws Exception {
    assertConcurrentAnswers(
        "SELECT count(*) AS n FROM orders WHERE note LIKE '%77.%'", DOCUMENT_COUNT / 100);
  }

  @Test
  void concurrentFetchesFitTheHeapOfAViewNode() throws Exception {
    assertConcurrentAnswers(
        "SELECT order_id AS n, note FROM orders ORDER BY order_id DESC LIMIT 800",
        DOCUMENT_COUNT - 1);
  }

  /** {@code expected} is the column {@code n} of each answer's first row. */
  private static void assertConcurrentAnswers(String sql, int expected) throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Path documents =
          Files.write(
              cluster.resolvePath("orders.jsonl"),
              IntStream.range(0, DOCUMENT_COUNT)
                  .mapToObj(id -> "{\"order_id\": %d, \"note\": \"%5000d.\"}".formatted(id, id))
                  .toList());
      cluster
          .runUp("--import", documents.toString(), "--view-nodes", "1", "--no-warm-up")
          .requireSuccess();
      Path clusterFile = cluster.getDataDirectory().resolve("cluster.yaml");
      String settings =
          Files.readString(clusterFile).replace("role: view,", "role: view, heap: 96m,");
      assertThat(settings).contains("96m");
      Files.writeString(clusterFile, settings);
      cluster.runCommand("cluster", "restart", "view-1").requireSuccess();
      cluster.runCommand("view", "list", "--wait").requireSuccess();
      ApiClient client = cluster.createClient(0);
      Callable<Integer> search =
          () ->
              client
                  .sendQuery(ApiClient.createQuery(sql).put("timeout_ms", 120_000))
                  .requireSuccess()
                  .at("/rows/0/n")
                  .asInt();

      for (Future<Integer> count : clients.invokeAll(Collections.nCopies(CLIENT_COUNT, search))) {
        assertThat(count.get()).isEqualTo(expected);
      }

      assertThat(cluster.getDataDirectory().resolve("logs/view-1.log"))
          .content()
          .doesNotContain("OutOfMemoryError");
    }
  }
}
