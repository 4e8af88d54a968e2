package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SnapshotCopyMonitorTest {
  private static final long SNAPSHOT_INDEX = 100;

  private final AtomicLong appliedIndex = new AtomicLong(5);
  private final AtomicBoolean areMembersReachable = new AtomicBoolean();
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final SnapshotCopyMonitor monitor =
      new SnapshotCopyMonitor(
          () -> 30 << 20, () -> 10, appliedIndex::get, areMembersReachable::get, failure::complete);

  @Test
  void copyContinuesWhileAnotherMemberIsUnreachable() {
    monitor.startMonitoring(SNAPSHOT_INDEX).run();
    assertThat(failure).isNotDone();

    areMembersReachable.set(true);
    monitor.startMonitoring(SNAPSHOT_INDEX).run();
    assertThat(failure).isDone();
  }

  @Test
  void copyIsLowOnSpaceUntilItsSnapshotIsLoaded() {
    assertThat(monitor.isCopyLowOnSpace()).isFalse();

    monitor.startMonitoring(SNAPSHOT_INDEX).run();
    assertThat(monitor.isCopyLowOnSpace()).isTrue();

    appliedIndex.set(SNAPSHOT_INDEX);
    assertThat(monitor.isCopyLowOnSpace()).isFalse();
  }
}
