package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.server.runtime.ClusterMonitor;
import io.docfed.server.warmup.StartupProbe;
import io.docfed.view.node.ViewMonitor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "ready ready down, 20 20 down, false",
    "ready down recovering, 20 20 20, true",
    "ready ready ready, 20 down down, true",
    "ready ready ready, 20 20 9, true"
  })
  void clusterIsStartingWhileMostNodesAreNotReadyOrAViewNodeIsNew(
      String sourceStates, String viewReadySeconds, boolean expected) {
    ClusterMonitor.State state =
        new ClusterMonitor.State(
            1L,
            Stream.of(sourceStates.split(" "))
                .map(name -> new ClusterMonitor.SourceNodeState("n", "s", 0, name, "", 0L, 0L, 0L))
                .toList(),
            List.of());
    List<Optional<Duration>> readyTimes =
        Stream.of(viewReadySeconds.split(" "))
            .map(text -> Optional.ofNullable(Longs.tryParse(text)).map(Duration::ofSeconds))
            .toList();
    ViewMonitor views = Reflection.newProxy(ViewMonitor.class, (_, _, _) -> readyTimes);

    assertThat(new StartupProbe(() -> state, views, Duration.ofSeconds(10)).getAsBoolean())
        .isEqualTo(expected);
  }
}
