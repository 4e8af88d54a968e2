package io.docfed.commitlog.raft;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createDeadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessFaultTest {
  @TempDir Path root;

  /** An election's six fsyncs take longer than the longest vote timeout, which is 4.4 s. */
  @Test
  void electsALeaderAlthoughEveryFsyncIsSlow() throws Exception {
    try (LogProcesses cluster = new LogProcesses(root)) {
      cluster.startAll();
      CommitLog log = cluster.connect();
      long firstNumber = commitUpdate(log, "before", 1, "east");
      for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
        assumeTrue(cluster.delayFsyncs(i, Duration.ofSeconds(1)), "strace cannot attach");
      }
      int oldLeader = cluster.waitForLeader();
      cluster.killNode(oldLeader);

      assertThat(cluster.waitForLeader()).isNotEqualTo(oldLeader);
      assertThat(commitUpdate(log, "after", 1, "east")).isEqualTo(firstNumber + 1);
    }
  }

  @Test
  void leaderKeepsItsTermWhileItsOnlyFollowerIsSlow() throws Exception {
    try (LogProcesses cluster = new LogProcesses(root)) {
      cluster.startAll();
      CommitLog log = cluster.connect();
      int stoppedIndex = (cluster.waitForLeader() + 1) % 3;
      cluster.killNode(stoppedIndex);
      commitUpdate(log, "first", 1, "east");
      int leader = cluster.waitForLeader();
      int follower = 3 - leader - stoppedIndex;
      long term = cluster.getTerm(leader);
      Deadline stepDown = Deadline.afterMillis(MemberOptions.STEP_DOWN_MILLIS);
      commitUpdate(log, "before", 1, "east");

      cluster.sendSignal(follower, "STOP");
      Thread.sleep(3L * ElectionBackoff.MIN_TIMEOUT_MILLIS);
      cluster.sendSignal(follower, "CONT");

      commitUpdate(log, "after", 1, "east");
      long laterTerm = cluster.getTerm(leader);
      assumeTrue(!stepDown.isExpired(), "the machine has lengthened the pause");
      assertThat(laterTerm).isEqualTo(term);
    }
  }

  @Test
  void pausedAndDeposedLeaderServesNoStaleReadAndKilledNodesLoseNothing() throws Exception {
    try (LogProcesses cluster = new LogProcesses(root);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.startAll();
      CommitLog writer = cluster.connect();
      long lastNumber = 0;
      for (int round = 0; round < 3; round++) {
        int oldLeader = cluster.waitForLeader();
        CommitLog reader = cluster.connect();
        LogPosition position = reader.readHead(createDeadline()).position();
        CommitLog follower = cluster.connect();
        follower.readHead(createDeadline());
        cluster.sendSignal(oldLeader, "STOP");
        lastNumber = commitUpdate(writer, "round" + round, 1, "east");

        // The follower's poll leaves the paused leader by itself.
        assertThat(follower.readCommits("east", position, createDeadline()).commits()).hasSize(1);
        // This read is queued at the old leader, which answers before it learns of the new term.
        int others = (oldLeader + 1) % 3;
        cluster.sendSignal(others, "STOP");
        cluster.sendSignal((others + 1) % 3, "STOP");
        Future<Snapshot> read = threads.submit(() -> reader.readSnapshot(createDeadline()));
        cluster.sendSignal(oldLeader, "CONT");
        Thread.sleep(300);
        assertThat(read.isDone() ? read.get().number() : null)
            .as("the read without a majority, after commit %d", lastNumber)
            .isNull();
        cluster.sendSignal(others, "CONT");
        cluster.sendSignal((others + 1) % 3, "CONT");
        assertThat(read.get().number()).isEqualTo(lastNumber);
        cluster.waitUntilReady();
      }

      for (int i = 0; i < 3; i++) {
        cluster.killNode(i);
      }
      cluster.startAll();
      assertThat(cluster.connect().readSnapshot(createDeadline()).number()).isEqualTo(lastNumber);
    }
  }
}
