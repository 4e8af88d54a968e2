package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cluster commands beside a node that a supervisor such as systemd has started. */
class SupervisedNodeTest {
  private static final String NODE = "mediator-1";
  private static final String FEDERATION =
      """
      {"document": "orders", "identity": {"id": "BIGINT"}, "fields": {"total": "BIGINT"},
       "sources": {"shop": {"view": "SELECT * FROM orders"}}}
      """;

  @Test
  void commandsReportTheNodeAndDoNotClaimToStopIt() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster((ObjectNode) Json.parse(FEDERATION))) {
      cluster.runUp("--no-warm-up").requireSuccess();
      cluster.runCommand("cluster", "stop", NODE).requireSuccess();
      Path logFile = cluster.resolvePath("supervised.log");
      Process process = startNode(cluster.getDataDirectory(), logFile);
      try {
        Polling.waitUntil(
            "the node has started", () -> Files.readString(logFile).contains("started with pid"));

        assertRefused(cluster.runCommand("cluster", "restart", NODE), process);
        assertRefused(cluster.runCommand("cluster", "stop", NODE), process);
        assertThat(cluster.runCommand("cluster", "start", NODE).requireSuccess())
            .contains("already running");
        cluster.runCommand("cluster", "status", "--wait").requireSuccess();
        assertRefused(cluster.runCommand("cluster", "down"), process);
        assertThat(cluster.getPid(NODE)).isEqualTo(process.pid());
        assertThat(cluster.fetchStatus().get("shop").get("state").asText()).isEqualTo("down");
      } finally {
        process.destroyForcibly().waitFor();
      }
      cluster.runCommand("cluster", "down").requireSuccess();
    }
  }

  private static Process startNode(Path directory, Path logFile) throws IOException {
    List<String> arguments =
        List.of(
            "node",
            "--config",
            directory.resolve("cluster.yaml").toString(),
            "--name",
            NODE,
            "--data-dir",
            directory.resolve("nodes").resolve(NODE).toString());
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-Ddocfed.test.logLevel=INFO",
                Main.class.getName()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
    // ProcessHandle reads 4,096 bytes of a command line, which the tests' class path would exceed.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  private static void assertRefused(Commands.Result result, Process process) {
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.standardError()).contains(NODE + " (pid " + process.pid() + ")", "systemctl");
  }
}
