package io.docfed.systemtests.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.CustomsConfig;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs on live sources with views, because only such a cluster has every metric. */
class MonitoringFilesTest {
  private static final Pattern METRIC = Pattern.compile("\\b(docfed|process)_[a-z_]+");

  @Test
  void alertsAndDashboardUseOnlyMetricsThatAMediatorHas() throws Exception {
    try (LiveCluster cluster = LiveCluster.start()) {
      cluster.assertMirrorsEqualDatabases();
      ApiClient client = cluster.getClient();
      String metrics;
      try (InputStream body =
          client.openStream(client.createRequest("/v1/metrics").build()).body()) {
        metrics = new String(body.readAllBytes(), UTF_8);
      }

      assertThat(metrics)
          .containsPattern("docfed_source_ready\\{node=.*,shard=\"0\",source=")
          .contains("operation=\"query\",outcome=\"OK\"");
      for (String name : List.of("alerts.yaml", "dashboard.json")) {
        String text =
            Files.readString(
                CustomsConfig.REPOSITORY.resolve("distribution/monitoring").resolve(name));
        assertThat(METRIC.matcher(text).results().map(result -> result.group()).distinct())
            .hasSizeGreaterThan(5)
            .allSatisfy(metric -> assertThat(metrics).containsPattern("(?m)^" + metric + "[{ ]"));
      }
    }
  }
}
