package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Stopwatch;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The commands that stop nodes let a mediator finish its drain. */
class MediatorStopTest {
  private static final Duration DRAIN_GRACE = Duration.ofSeconds(26);
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      sources:
        shop: {view: "SELECT id, total FROM orders"}
      """;

  @Test
  void stopWaitsForALongDrainGrace() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster((ObjectNode) new YAMLMapper().readTree(FEDERATION))) {
      cluster.runUp().requireSuccess();
      Path clusterFile = cluster.getDataDirectory().resolve("cluster.yaml");
      Files.writeString(
          clusterFile,
          Files.readString(clusterFile).replaceAll("(?m)^mediator:.*\n", "")
              + "mediator: {warm_up_ms: 0, drain_grace_ms: %d}\n"
                  .formatted(DRAIN_GRACE.toMillis()));
      cluster.runUp().requireSuccess();

      try (Connection _ = cluster.openConnection()) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        cluster.runCommand("cluster", "stop", "mediator-1").requireSuccess();
        assertThat(stopwatch.elapsed()).isGreaterThan(DRAIN_GRACE);
      }
    }
  }
}
