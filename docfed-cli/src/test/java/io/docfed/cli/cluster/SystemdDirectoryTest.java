package io.docfed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node directories of the cluster directory that the systemd unit reads. */
class SystemdDirectoryTest {
  @TempDir Path root;

  @Test
  void unitDoesNotStartEmptyWhileTheClusterDirectoryHoldsItsData() throws IOException {
    ClusterDirectory cluster = createClusterDirectory();
    Path own = root.resolve("config/nodes/log");
    Files.createDirectories(own.resolve("data"));
    // systemd creates the state directory before it starts the node.
    Path state = Files.createDirectories(root.resolve("state/log"));
    assertThatThrownBy(() -> cluster.linkNodeDirectory("log", state))
        .hasMessageContaining(own + " has");

    Files.move(own.resolve("data"), state.resolve("data"));
    cluster.linkNodeDirectory("log", state);
    assertThat(cluster.getNodeDirectory("log")).isEqualTo(state);
  }

  @Test
  void stateDirectoryWithDataTakesPrecedence() throws IOException {
    Files.createDirectories(root.resolve("config/nodes/log/data"));
    Files.createDirectories(root.resolve("state/log/data"));

    assertThat(createClusterDirectory().getNodeDirectory("log"))
        .isEqualTo(root.resolve("state/log"));
  }

  @Test
  void restoreOnNewMachineRequiresTheStateDirectory() throws IOException {
    ClusterDirectory cluster = createClusterDirectory();
    Path state = root.resolve("state/log");
    assertThatThrownBy(() -> cluster.checkRestoreTargets(List.of("log")))
        .hasMessageContaining("install -d -o docfed -m 700 " + state);

    Files.createDirectories(state);
    cluster.checkRestoreTargets(List.of("log"));
    assertThat(cluster.getNodeDirectory("log")).isEqualTo(state);
  }

  @Test
  void restoreAfterClusterStartRequiresNoStateDirectory() throws IOException {
    ClusterDirectory cluster = createClusterDirectory();
    Files.createDirectories(cluster.getRunDirectory());

    cluster.checkRestoreTargets(List.of("log"));
    assertThat(cluster.getNodeDirectory("log")).isEqualTo(root.resolve("config/nodes/log"));
  }

  private ClusterDirectory createClusterDirectory() {
    return new ClusterDirectory(root.resolve("config"), root.resolve("state"), null);
  }
}
