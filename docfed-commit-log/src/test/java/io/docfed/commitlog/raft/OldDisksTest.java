package io.docfed.commitlog.raft;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createDeadline;
import static io.docfed.commitlog.raft.TestLogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.client.CommitWitness;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.storage.DurableFiles;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Of five members, 0, 1 and 2 have committed what 3 and 4 lack. Then 0 and 1 get earlier copies of
 * their directories, and all are stopped.
 */
class OldDisksTest {
  private static final int LAST_COMMIT = 5;

  @TempDir Path root;
  @AutoClose private TestLogCluster cluster;
  private Topology members;
  private CommitWitness witness;
  private CommitLog log;

  @BeforeEach
  void commitAndReplaceTwoDisks() throws IOException {
    cluster = new TestLogCluster(root, Long.MAX_VALUE);
    members = cluster.selectNodes(0, 1, 2, 3, 4);
    witness = new CommitWitness(root);
    log = cluster.connectWithWitness(witness);
    startNodes(members, 0, 1, 2, 3, 4);
    waitUntilReady(0, 1, 2, 3, 4);
    assertThat(commitUpdate(log, "a1", 1, "east")).isEqualTo(1);
    waitUntil(
        () ->
            IntStream.range(0, 5)
                .allMatch(i -> cluster.getNode(i).getStatus().commitNumber() == 1));
    cluster.stopAll();
    copyDirectory(cluster.getDirectory(0), root.resolve("old-0"));
    copyDirectory(cluster.getDirectory(1), root.resolve("old-1"));
    startNodes(members, 0, 1, 2, 3, 4);
    waitUntilReady(0, 1, 2, 3, 4);
    cluster.stopNode(3);
    cluster.stopNode(4);
    for (int number = 2; number <= LAST_COMMIT; number++) {
      assertThat(commitUpdate(log, "a" + number, 1, "east")).isEqualTo(number);
    }
    waitUntil(() -> cluster.getNode(2).getStatus().commitNumber() == LAST_COMMIT);
    cluster.stopAll();
    // As after a crash, the archive of member 2 lacks commits that its Raft log has.
    copyArchive(root.resolve("old-0"), cluster.getDirectory(2));
    for (int index = 0; index < 2; index++) {
      cluster.eraseNode(index);
      copyDirectory(root.resolve("old-" + index), cluster.getDirectory(index));
    }
  }

  @Test
  @SuppressWarnings("try") // The server is only held.
  void membersWaitForTheCommitThatARestartedNodeHasSeen() throws IOException {
    witness.saveNumber();
    Topology.Node mediator =
        new Topology.Node(
            "mediator-1", Topology.Role.MEDIATOR, null, 0, "127.0.0.1", TestPorts.allocatePort());
    Topology nodes =
        new Topology(Stream.concat(members.nodes().stream(), Stream.of(mediator)).toList());
    try (RpcServer _ = cluster.listenAsWitness(mediator, new CommitWitness(root))) {
      startNodes(nodes, 0, 1, 3, 4);
      for (int index : List.of(0, 1, 3, 4)) {
        assertRefusesToJoin(index, "mediator-1 has seen commit " + LAST_COMMIT);
      }

      startNodes(nodes, 2);
      waitUntilReady(0, 1, 2, 3, 4);
      assertThat(commitUpdate(log, "next", 1, "east")).isEqualTo(LAST_COMMIT + 1);

      // Current disks need no fifth member, although their archives lack the last commits.
      cluster.stopAll();
      for (int index : List.of(0, 1, 3, 4)) {
        copyArchive(root.resolve("old-0"), cluster.getDirectory(index));
      }
      startNodes(nodes, 0, 1, 3, 4);
      waitUntilReady(0, 1, 3, 4);
    }
  }

  @Test
  void intactMemberKeepsItsCommitsAfterAnElectionWithoutAWitness() throws IOException {
    startNodes(members, 0, 1, 3, 4);
    waitUntilReady(0, 1, 3, 4);

    startNodes(members, 2);
    assertRefusesToJoin(2, "it holds the acknowledged commit");
    assertThatThrownBy(() -> log.abortUnlessCommitted("a2", createDeadline()))
        .isInstanceOf(LogDivergedException.class);

    cluster.stopAll();
    for (int index : List.of(0, 1, 3, 4)) {
      cluster.eraseNode(index);
    }
    startNodes(members, 0, 1, 2, 3, 4);
    waitUntilReady(0, 1, 2, 3, 4);
    assertThat(commitUpdate(log, "next", 1, "east")).isEqualTo(LAST_COMMIT + 1);
  }

  private void assertRefusesToJoin(int index, String expectedReason) {
    CommitLogNode node = cluster.getNode(index);
    waitUntil(() -> node.isReady() || node.getStatus().reason().contains(expectedReason));
    assertThat(node.isReady()).isFalse();
  }

  private void startNodes(Topology clusterFile, int... indexes) throws IOException {
    for (int index : indexes) {
      cluster.startNode(index, clusterFile);
    }
  }

  private void waitUntilReady(int... indexes) {
    waitUntil(() -> IntStream.of(indexes).allMatch(index -> cluster.getNode(index).isReady()));
  }

  private static void copyArchive(Path sourceMember, Path targetMember) throws IOException {
    DurableFiles.deleteDirectory(LogDirectory.getArchive(targetMember));
    copyDirectory(LogDirectory.getArchive(sourceMember), LogDirectory.getArchive(targetMember));
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
