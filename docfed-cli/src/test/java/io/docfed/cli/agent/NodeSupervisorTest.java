package io.docfed.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.definition.Release;
import io.docfed.definition.placement.PlacementState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSupervisorTest {
  private static final String LAUNCHER_PROPERTY = "docfed.launcher";
  private static final String NODES =
      """
      nodes:
        log-1: {role: commit-log, address: "127.0.0.1:1"}
        log-2: {role: commit-log, address: "127.0.0.1:2"}
        log-3: {role: commit-log, address: "127.0.0.1:3"}
      """;

  @TempDir private Path root;

  @AfterEach
  void clearLauncher() {
    System.clearProperty(LAUNCHER_PROPERTY);
  }

  @Test
  void agentBeginsARunningRolloutAgainIfItsLauncherLeadsToAnotherRelease() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    Files.writeString(
        directory.getClusterFile(), ClusterDirectory.formatPreamble("0".repeat(64)) + NODES);
    ClusterConfig config = ClusterConfig.loadWithoutFederation(directory.getClusterFile());
    Files.createDirectories(directory.getRunDirectory());
    Files.createDirectories(directory.getLogFile("any").getParent());
    new OutdatedProcesses(1, List.of()).write(directory);
    Path launcher = Files.createSymbolicLink(root.resolve("docfed"), Path.of("/bin/true"));
    System.setProperty(LAUNCHER_PROPERTY, launcher.toString());
    PlacementState placement =
        new PlacementState(
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            PlacementState.RepairSettings.DEFAULT,
            "",
            false,
            new PlacementState.Rollout(1, true, List.of(), Release.FEATURE_LEVEL - 1));
    NodeSupervisor supervisor = new NodeSupervisor(directory, "spare", _ -> false);
    assertThat(supervisor.reconcile(config, placement).rolloutNumber()).isEqualTo(1);

    Files.delete(launcher);
    Files.createSymbolicLink(launcher, Path.of("/bin/sleep"));

    assertThat(supervisor.reconcile(config, placement).rolloutNumber()).isZero();
  }
}
