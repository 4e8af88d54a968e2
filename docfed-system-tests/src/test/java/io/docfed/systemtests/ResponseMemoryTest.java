package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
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

class ResponseMemoryTest {
  private static final int DOCUMENT_COUNT = 1000;
  private static final int CLIENT_COUNT = 100;
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"order_id": "BIGINT"},
       "fields": {"a": "VARCHAR", "b": "VARCHAR?", "c": "VARCHAR?", "d": "VARCHAR?"},
       "sources": {"shop_a": {"view": "SELECT order_id, a FROM orders"},
                   "shop_b": {"view": "SELECT order_id, b FROM orders"},
                   "shop_c": {"view": "SELECT order_id, c FROM orders"},
                   "shop_d": {"view": "SELECT order_id, d FROM orders"}},
       "materialized_views": {}}
      """;
  private static final String DOCUMENT =
      """
      {"order_id": %1$d, "a": "%1$3600d", "b": "%1$3600d", "c": "%1$3600d", "d": "%1$3600d"}\
      """;

  @Test
  void concurrentGroupingsFitTheHeapOfAMediator() throws Exception {
    String federation =
        """
        {"document": "orders", "identity": {"order_id": "BIGINT"}, "fields": {"note": "VARCHAR"},
         "sources": {"shop": {"view": "SELECT order_id, note FROM orders"}},
         "materialized_views": {}}
        """;
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(federation));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Path documents =
          Files.write(
              cluster.resolvePath("orders.jsonl"),
              IntStream.range(0, 50_000)
                  .mapToObj("{\"order_id\": %1$d, \"note\": \"%1$200d\"}"::formatted)
                  .toList());
      cluster
          .runUp("--import", documents.toString(), "--mediator-heap", "256m", "--no-warm-up")
          .requireSuccess();
      ApiClient client = cluster.createClient(0);
      ObjectNode query =
          ApiClient.createQuery(
                  "SELECT note, count(*) AS n FROM orders GROUP BY note ORDER BY n LIMIT 10")
              .put("timeout_ms", 120_000);
      Callable<ApiResponse> grouping = () -> client.sendQuery(query);

      for (Future<ApiResponse> response : clients.invokeAll(Collections.nCopies(40, grouping))) {
        assertThat(response.get().status()).as("%s", response.get().body()).isIn(200, 429);
      }

      assertThat(grouping.call().requireSuccess().get("rows")).hasSize(10);
      assertThat(cluster.getDataDirectory().resolve("logs/mediator-1.log"))
          .content()
          .doesNotContain("OutOfMemoryError");
    }
  }

  @Test
  void concurrentFetchesFromSeveralSourcesFitTheHeapOfAMediator() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Path documents =
          Files.write(
              cluster.resolvePath("orders.jsonl"),
              IntStream.range(0, DOCUMENT_COUNT).mapToObj(DOCUMENT::formatted).toList());
      cluster
          .runUp("--import", documents.toString(), "--mediator-heap", "256m", "--no-warm-up")
          .requireSuccess();
      ApiClient client = cluster.createClient(0);

      // A response for 300 documents is slightly larger than a heap region.
      for (int rowCount : new int[] {DOCUMENT_COUNT, 300}) {
        ObjectNode query =
            ApiClient.createQuery(
                    "SELECT length(a) + length(b) + length(c) + length(d) AS n FROM orders LIMIT "
                        + rowCount)
                .put("timeout_ms", 120_000);
        Callable<ApiResponse> search = () -> client.sendQuery(query);

        for (Future<ApiResponse> response :
            clients.invokeAll(Collections.nCopies(CLIENT_COUNT, search))) {
          assertThat(response.get().status()).as("%s", response.get().body()).isIn(200, 429);
        }
        assertThat(search.call().requireSuccess().get("rows")).hasSize(rowCount);
      }

      assertThat(cluster.getDataDirectory().resolve("logs/mediator-1.log"))
          .content()
          .doesNotContain("OutOfMemoryError");
    }
  }
}
