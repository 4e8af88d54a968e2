package io.docfed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that run outside their cluster's directory. */
class NodeLinkTest {
  @TempDir Path root;

  @Test
  void commandsUseTheDirectoryInWhichTheNodeRan() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(root.resolve("config"));
    cluster.linkNodeDirectory("log", root.resolve("state/log"));

    assertThat(cluster.getNodeDirectory("log")).isEqualTo(root.resolve("state/log"));
    assertThat(cluster.getNodeDirectory("other")).isEqualTo(root.resolve("config/nodes/other"));
  }

  @Test
  void nodeDoesNotStartEmptyBesideItsRestoredDirectory() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(root.resolve("config"));
    Path restored = cluster.getNodeDirectory("log");
    Files.createDirectories(restored.resolve("data"));
    Path state = root.resolve("state");
    assertThatThrownBy(() -> cluster.linkNodeDirectory("log", state))
        .hasMessageContaining(restored + " has");

    Files.move(restored, state);
    cluster.linkNodeDirectory("log", state);
    assertThat(cluster.getNodeDirectory("log")).isEqualTo(state);
  }
}
