package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  @Test
  void scalingAndRestartOfEveryOtherNodeFailNoRequestToAMediator() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(new CustomsConfig(CheckedWorkload.PORT_COUNT).toTree())) {
      cluster.runUp().requireSuccess();
      Set<String> initialNames = cluster.fetchStatus().keySet();

      CheckedWorkload.runDuring(
          cluster.createClient(0),
          cluster.resolvePath("history.jsonl.gz"),
          () -> {
            cluster
                .runCommand("cluster", "scale", "--mediators", "2", "--replicas", "2")
                .requireSuccess();
            assertThat(cluster.fetchStatus())
                .containsKeys("mediator-2", "tariff.r1")
                .allSatisfy((_, node) -> assertThat(node.get("state").asText()).isEqualTo("ready"));

            Stream<String> otherNodes =
                cluster.fetchStatus().keySet().stream()
                    .filter(name -> !name.equals("mediator-1"))
                    .sorted();
            cluster
                .runCommand(
                    Stream.concat(Stream.of("cluster", "restart"), otherNodes)
                        .toArray(String[]::new))
                .requireSuccess();

            return cluster
                .runCommand("cluster", "scale", "--mediators", "1", "--replicas", "1")
                .requireSuccess();
          });

      assertThat(cluster.fetchStatus().keySet()).isEqualTo(initialNames);
      assertThat(cluster.getDataDirectory().resolve("nodes/tariff.r1")).doesNotExist();
    }
  }
}
