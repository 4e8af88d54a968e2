package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void mediatorIsHealthyOnlyAfterItsSampleSearches(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      ApiClient small =
          new ApiClient(cluster.startServer("{warm_up_ms: 60000}"), TestCluster.ADMIN_TOKEN);
      assertThat(small.post("/v1/warm-up", "{}").getOk().path("statement_count").asInt()).isZero();
      var _ =
          cluster
              .admin
              .post(
                  "/v1/imports",
                  LongStream.range(10_000, 30_000)
                      .mapToObj(
                          """
                          {"order_id": %d, "region": "N", "customer": "c", "total": 1.50, "urgent": true, \
                          "placed_at": "2026-01-01T00:00:00Z", "reviews": [{"review_number": 1, "verdict": "BAD"}]}"""
                              ::formatted)
                      .collect(Collectors.joining("\n")))
              .getOk();

      LogHead head = cluster.log.readHead(Deadline.createUnlimited());
      ClientServer server = cluster.startServer("{warm_up_ms: 3000}");
      ApiClient client = new ApiClient(server, TestCluster.ADMIN_TOKEN);

      assertThat(server.isHealthy()).isFalse();
      await().until(server::isHealthy);
      assertThat(client.post("/v1/warm-up", "{}").getOk().path("statement_count").asInt())
          .isPositive();
      assertThat(cluster.log.readHead(Deadline.createUnlimited()))
          .as("the log after the warm-up's amendments")
          .extracting(LogHead::position, LogHead::epoch)
          .containsExactly(head.position(), head.epoch());
    }
  }
}
