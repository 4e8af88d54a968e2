package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The groupings stay below the thresholds of heavy work for most of their time, so only the
 * mediator's own classification can keep them from filling the interactive slots.
 */
class GroupingOverloadTest {
  private static final int DOCUMENT_COUNT = 300_000;
  private static final int KIND_COUNT = 50;
  private static final int GROUPINGS_PER_SECOND = 30;
  private static final int DURATION_SECONDS = 20;
  private static final int GROUPINGS_PER_LOOKUP = 3;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"order_id": "BIGINT"}, "fields": {"kind": "INTEGER"},
       "collections": {"items": {"n": "INTEGER", "price": "BIGINT"}},
       "sources": {
         "shop": {"view": "SELECT order_id, kind FROM orders"},
         "goods": {"view": "SELECT order_id, items FROM orders", "capabilities": {"equality": ["price"]}}}}
      """;
  private static final String GROUPING_SQL =
      "SELECT o.kind, count(*), sum(price), avg(n) FROM orders o JOIN items USING (order_id) GROUP BY 1";

  private final Multiset<Integer> groupingStatuses = ConcurrentHashMultiset.create();
  private final Multiset<Integer> lookupStatuses = ConcurrentHashMultiset.create();

  @Test
  void overloadOfGroupingsIsRefusedInsteadOfTimingOut() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION))) {
      Path documents =
          Files.write(
              cluster.resolvePath("orders.jsonl"),
              IntStream.range(0, DOCUMENT_COUNT)
                  .mapToObj(
                      id ->
                          "{\"order_id\": %d, \"kind\": %d, \"items\": [{\"n\": 1, \"price\": %d}]}"
                              .formatted(id, id % KIND_COUNT, id % 100))
                  .toList());
      // The rate must exceed the mediator's capacity on any machine.
      cluster.setEnvironment(
          "DOCFED_MEDIATOR_JAVA_OPTIONS",
          "-XX:ActiveProcessorCount=2 -Djdk.virtualThreadScheduler.parallelism=2");
      cluster.runUp("--import", documents.toString(), "--no-warm-up").requireSuccess();
      ApiClient client = cluster.createClient(0);
      for (int i = 0; i < 3; i++) {
        client
            .sendQuery(ApiClient.createQuery(GROUPING_SQL).put("timeout_ms", 60_000))
            .requireSuccess();
      }
      sendOverload(client, client.createAnalyst("other", "order_id >= 0"));
    }

    assertThat(groupingStatuses.elementSet()).contains(200, 429).isSubsetOf(200, 429, 504);
    assertThat(groupingStatuses.count(504))
        .as("the timeouts among %s", groupingStatuses)
        .isLessThanOrEqualTo(groupingStatuses.count(200));
    assertThat(lookupStatuses.elementSet()).containsExactly(200);
  }

  private void sendOverload(ApiClient client, ApiClient otherUser) throws Exception {
    RateLimiter arrivals = RateLimiter.create(GROUPINGS_PER_SECOND);
    List<Future<?>> requests = new ArrayList<>();
    try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < GROUPINGS_PER_SECOND * DURATION_SECONDS; i++) {
        arrivals.acquire();
        requests.add(senders.submit(() -> sendGrouping(client)));
        if (i % GROUPINGS_PER_LOOKUP == 0) {
          requests.add(
              senders.submit(
                  () ->
                      lookupStatuses.add(
                          sendQuery(otherUser, "SELECT * FROM orders WHERE order_id = 7")
                              .status())));
        }
      }
      for (Future<?> request : requests) {
        request.get();
      }
    }
  }

  private void sendGrouping(ApiClient client) {
    ApiResponse response = sendQuery(client, GROUPING_SQL);
    groupingStatuses.add(response.status());
    if (response.status() == 200) {
      assertThat(response.body().get("rows")).hasSize(KIND_COUNT);
    }
  }

  private static ApiResponse sendQuery(ApiClient client, String sql) {
    return client.sendQuery(ApiClient.createQuery(sql).put("timeout_ms", TIMEOUT_MILLIS));
  }
}
