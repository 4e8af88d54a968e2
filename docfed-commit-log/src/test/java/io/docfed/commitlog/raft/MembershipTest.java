package io.docfed.commitlog.raft;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createDeadline;
import static io.docfed.commitlog.raft.TestLogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final long SNAPSHOT_INTERVAL_BYTES = 16 << 10;

  @TempDir Path root;
  private TestLogCluster cluster;
  private CommitLog log;
  private LogMembers members;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestLogCluster(root, SNAPSHOT_INTERVAL_BYTES);
    cluster.startAll();
    log = cluster.connect();
    members = cluster.connectToMembers();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void fiveMembersSurviveADeadOneAndTheRestartOfTheOthers() throws IOException {
    commitUpdates(0, 300);
    Topology five = cluster.selectNodes(0, 1, 2, 3, 4);
    cluster.startNode(3, five);
    cluster.startNode(4, five);
    waitUntil(() -> cluster.getNode(3).getStatus().term() > 0);
    assertThat(cluster.getNode(3).isReady()).isFalse();
    changeMembers(five);
    waitUntilReady(0, 1, 2, 3, 4);

    cluster.stopNode(0);
    commitUpdates(300, 310);
    // Its cluster file lists only the first three members.
    cluster.stopNode(1);
    cluster.eraseNode(1);
    cluster.startNode(1);
    waitUntilReady(1);
    waitUntil(() -> cluster.getNode(1).getStatus().commitNumber() == 310);

    cluster.stopAll();
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.startNode(3, five);
    waitUntil(() -> cluster.getNode(1).getStatus().reason().matches(".*log-0.*log-4.*"));
    assertThat(cluster.getNode(1).isReady()).isFalse();
    cluster.startNode(4, five);
    waitUntilReady(1, 2, 3, 4);
    assertThat(commitUpdate(log, "last", 1, "east")).isEqualTo(311);
  }

  @Test
  void clientsFollowTheReplacementOfEveryMemberDuringWrites() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    CommitLog reader = cluster.connect();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Long> writer =
          threads.submit(
              () -> {
                long number = 0;
                while (!isStopped.get()) {
                  number = commitUpdate(log, "a" + number, 1, "east");
                  assertThat(reader.readSnapshot(createDeadline()).number()).isEqualTo(number);
                }
                return number;
              });
      try {
        for (int removed = 0; removed < 3; removed++) {
          Topology target = cluster.selectNodes(removed + 1, removed + 2, removed + 3);
          cluster.startNode(removed + 3, target);
          changeMembers(target);
          cluster.stopNode(removed);
          waitUntilReady(removed + 1, removed + 2, removed + 3);
        }
      } finally {
        isStopped.set(true);
      }
      // The new client's topology has only former members.
      assertThat(writer.get()).isEqualTo(cluster.connect().readSnapshot(createDeadline()).number());
    }
  }

  @Test
  void deadMemberIsReplacedUnderAnotherName() throws IOException {
    commitUpdates(0, 5);
    cluster.stopNode(2);
    Topology target = cluster.selectNodes(0, 1, 3);
    cluster.startNode(3, target);
    changeMembers(target);

    cluster.stopNode(0);
    assertThat(commitUpdate(log, "after", 1, "east")).isEqualTo(6);
    cluster.stopNode(1);
    cluster.startNode(0);
    cluster.startNode(1);
    waitUntilReady(0, 1, 3);
    cluster.startNode(2);
    assertThat(commitUpdate(log, "last", 1, "east")).isEqualTo(7);
    assertThat(cluster.getNode(2).isReady()).isFalse();
  }

  @Test
  void refusesChangesThatWouldEndangerTheLog() throws IOException {
    assertThatThrownBy(() -> changeMembers(cluster.selectNodes(0, 1)))
        .hasMessageContaining("needs 3 or 5 members");
    assertThatThrownBy(() -> changeMembers(cluster.selectNodes(3, 4, 5)))
        .hasMessageContaining("must remain");
    assertThatThrownBy(
            () ->
                members.changeMembers(
                    cluster.selectNodes(0, 1, 3).nodes(), Deadline.afterMillis(2000)))
        .hasMessageContaining("[log-3] do not answer");
    cluster.stopNode(1);
    cluster.startNode(3, cluster.selectNodes(0, 1, 3));
    assertThatThrownBy(() -> changeMembers(cluster.selectNodes(0, 1, 3)))
        .hasMessageContaining("[log-1] do not answer");

    assertThat(members.readMembers(createDeadline()).nodes()).isEqualTo(cluster.topology.nodes());
    assertThat(commitUpdate(log, "after", 1, "east")).isEqualTo(1);
  }

  private void changeMembers(Topology target) {
    members.changeMembers(target.nodes(), Deadline.after(Duration.ofSeconds(90)));
    assertThat(members.readMembers(createDeadline()).nodes()).isEqualTo(target.nodes());
  }

  private void commitUpdates(int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      assertThat(commitUpdate(log, i + "x".repeat(200), i, "east")).isEqualTo(i + 1);
    }
  }

  private void waitUntilReady(int... indexes) {
    waitUntil(() -> IntStream.of(indexes).allMatch(index -> cluster.getNode(index).isReady()));
  }
}
