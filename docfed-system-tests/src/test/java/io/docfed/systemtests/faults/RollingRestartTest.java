package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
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
                .runCommand(
                    "cluster", "scale", "--mediators", "2", "--replicas", "2", "--log-nodes", "5")
                .requireSuccess();
            assertThat(cluster.fetchStatus())
                .containsKeys("mediator-2", "tariff.r1", "commit-log-5")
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
                .runCommand(
                    "cluster", "scale", "--mediators", "1", "--replicas", "1", "--log-nodes", "3")
                .requireSuccess();
          });

      assertThat(cluster.fetchStatus().keySet()).isEqualTo(initialNames);
      assertThat(cluster.getDataDirectory().resolve("nodes/tariff.r1")).doesNotExist();
      assertThat(cluster.getDataDirectory().resolve("nodes/commit-log-5")).doesNotExist();

      Path clusterFile = cluster.getDataDirectory().resolve("cluster.yaml");
      Files.writeString(
          clusterFile,
          Files.readString(clusterFile)
              .replace("commit-log-1", "spare")
              .replace(":" + (cluster.getFirstPort() + 60), ":" + (cluster.getFirstPort() + 65)));
      cluster.runCommand("cluster", "apply").requireSuccess();
      assertThat(cluster.fetchStatus())
          .containsKey("spare")
          .allSatisfy((_, node) -> assertThat(node.get("state").asText()).isEqualTo("ready"));
      assertThat(cluster.fetchStatus().values())
          .filteredOn(node -> node.get("detail").asText().equals("leader"))
          .hasSize(1);
      assertThat(cluster.getDataDirectory().resolve("nodes/commit-log-1")).doesNotExist();
    }
  }
}
