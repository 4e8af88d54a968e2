package io.docfed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalLayoutTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      sources:
        shop: {view: "SELECT * FROM orders"}
      """;

  @Test
  void keepsEveryPortAfterTheFirstLogMemberWasRemoved(@TempDir Path directory) {
    Federation federation = FederationLoader.parse(FEDERATION);
    List<NodeConfig> nodes =
        new LocalLayout(7400, 1, null, null, null, 2, null, 5)
            .createNodes(federation, null).stream()
                .filter(node -> !Set.of("commit-log-1", "commit-log-5").contains(node.getName()))
                .toList();
    ClusterConfig config =
        ClusterConfig.parse(
            directory.resolve("cluster.yaml"),
            ClusterDirectory.formatPreamble("0".repeat(64))
                + ClusterConfig.formatPlacement(federation, nodes),
            "federation.yaml",
            FEDERATION);

    assertThat(LocalLayout.keepNodes(config).createNodes(federation, config)).isEqualTo(nodes);
  }
}
