package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands report a node that exits at its start, with its reason. */
class NodeExitTest {
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"id": "BIGINT"}, "fields": {"total": "BIGINT"},
       "sources": {"shop": {"view": "SELECT * FROM orders", "store": {"type": "postgresql"}}}}
      """;

  @Test
  void startFailsAndStatusNamesTheCauseUntilItIsRemoved() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      ObjectNode options =
          Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres"));
      ObjectNode federation = Json.parseObject(FEDERATION);
      federation
          .withObject("/sources/shop/store")
          .set("options", options.put("create_tables", true));
      Path passwordFile = postgres.getServer().getPasswordFile();
      try (ProcessCluster cluster = new ProcessCluster(federation)) {
        cluster.runUp("--no-warm-up").requireSuccess();
        cluster.runCommand("cluster", "stop", "shop").requireSuccess();
        Path movedFile = Files.move(passwordFile, cluster.resolvePath("password"));

        Commands.Result result = cluster.runCommand("cluster", "start", "shop");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.standardOutput()).isEmpty();
        assertThat(result.standardError()).contains("node shop exited", passwordFile.toString());
        assertThat(getDetail(cluster)).startsWith("exited: ").contains(passwordFile.toString());

        Files.move(movedFile, passwordFile);
        cluster.startNode("shop");
        cluster.killNodes(List.of("shop"));
        assertThat(getDetail(cluster)).isEqualTo("no process");
      }
    }
  }

  private static String getDetail(ProcessCluster cluster) throws Exception {
    return cluster.fetchStatus().get("shop").get("detail").asText();
  }
}
