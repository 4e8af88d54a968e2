package io.docfed.commitlog.raft;

import static io.docfed.commitlog.raft.TestLogCluster.MEMBER_COUNT;
import static io.docfed.commitlog.raft.TestLogCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.BaseEncoding;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TestAmendments;
import io.docfed.model.Deadline;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose disks have little free space. */
@Timeout(300)
class DiskSpaceTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final int MEBIBYTE = 1 << 20;

  @TempDir Path root;
  private final byte[] chunk = new byte[MEBIBYTE];
  private TestLogCluster cluster;
  private CommitLog log;

  @BeforeEach
  void startCluster() throws IOException {
    new Random(1).nextBytes(chunk);
    cluster = new TestLogCluster(root, 128 * MEBIBYTE);
    cluster.startAll();
    log = cluster.connect();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void deletedChunksReleaseTheirDiskSpaceOnEveryMember() throws IOException {
    ImportChunkId keptId = new ImportChunkId("kept", "east", 0);
    log.uploadImportChunk(keptId, chunk, NO_DEADLINE);
    var _ = log.commitImport("kept", 0, Map.of(), _ -> false, NO_DEADLINE);
    ShardChange change =
        TestAmendments.createChange("east", 1, BaseEncoding.base64().encode(chunk));
    List<ChangePart> parts = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      log.uploadImportChunk(new ImportChunkId("refused", "east", index), chunk, NO_DEADLINE);
      parts.add(log.uploadChunk(1, change, NO_DEADLINE));
    }
    assertThat(log.abandonImport("refused", NO_DEADLINE)).isZero();
    log.discardChunks(parts, NO_DEADLINE);

    for (int index = 0; index < MEMBER_COUNT; index++) {
      File directory = cluster.getDirectory(index).toFile();
      setFreeMebibytes(index, 50);
      waitUntil(() -> sumFileBytes(new File(directory, "archive")) < 4 * MEBIBYTE);
      waitUntil(() -> sumFileBytes(new File(directory, "raft-snapshot")) < 4 * MEBIBYTE);
      // The write-ahead log and one table file may remain.
      waitUntil(() -> sumFileBytes(new File(directory, "raft-log")) < 56 * MEBIBYTE);
    }

    // A recovering member compares its log with the last entry of the leader's.
    assertThat(cluster.getNode(cluster.waitForLeader()).getStatus().raftEntryCount()).isPositive();
    cluster.stopAll();
    cluster.eraseNode(0);
    cluster.startAll();
    assertThat(log.readImportChunk(keptId, NO_DEADLINE)).isEqualTo(chunk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotOfTheLastEntryIsReplacedAfterACompaction(boolean isLeader) {
    log.uploadImportChunk(new ImportChunkId("kept", "east", 0), chunk, NO_DEADLINE);
    var _ = log.commitImport("kept", 0, Map.of(), _ -> false, NO_DEADLINE);
    for (int index = 0; index < 8; index++) {
      log.uploadImportChunk(new ImportChunkId("refused", "east", index), chunk, NO_DEADLINE);
    }
    int memberIndex = (cluster.waitForLeader() + (isLeader ? 0 : 1)) % MEMBER_COUNT;
    File snapshots = cluster.getDirectory(memberIndex).resolve("raft-snapshot").toFile();
    // No compaction fits. The first deletion flushes the chunks, and each causes a snapshot.
    setFreeMebibytes(memberIndex, 1);
    for (String importId : List.of("empty", "refused")) {
      long previousIndex = readSnapshotIndex(snapshots);
      assertThat(log.abandonImport(importId, NO_DEADLINE)).isZero();
      waitUntil(() -> readSnapshotIndex(snapshots) > previousIndex);
    }

    setFreeMebibytes(memberIndex, 50);

    waitUntil(() -> sumFileBytes(snapshots) < 4 * MEBIBYTE);
  }

  @Test
  void raftLogKeepsTheEntriesThatAStoppedMemberNeeds() throws IOException {
    cluster.stopNode(2);
    for (int index = 0; index < 20; index++) {
      log.uploadImportChunk(new ImportChunkId("refused", "east", index), new byte[1], NO_DEADLINE);
    }
    assertThat(log.abandonImport("refused", NO_DEADLINE)).isZero();
    setFreeMebibytes(0, 50);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
    assertThat(cluster.getNode(0).getStatus().raftEntryCount()).isGreaterThan(20);

    cluster.startNode(2);
    waitUntil(() -> cluster.getNode(0).getStatus().raftEntryCount() < 20);
  }

  @Test
  void archiveIsNotCompactedWhileTheDiskIsNearlyFull() {
    ImportChunkId keptId = new ImportChunkId("kept", "east", 0);
    log.uploadImportChunk(keptId, chunk, NO_DEADLINE);
    var _ = log.commitImport("kept", 0, Map.of(), _ -> false, NO_DEADLINE);
    File archive = new File(cluster.getDirectory(0).toFile(), "archive");
    setFreeMebibytesAndAwaitThrottle(1);

    assertCompactionAwaitsFreeSpace(archive);
    assertThat(log.readImportChunk(keptId, NO_DEADLINE)).isEqualTo(chunk);
  }

  @Test
  void noCompactionStartsThatCouldFillTheDiskBeforeItsAbort() {
    for (int index = 0; index < 40; index++) {
      log.uploadImportChunk(new ImportChunkId("kept", "east", index), chunk, NO_DEADLINE);
    }
    var _ = log.commitImport("kept", 0, Map.of(), _ -> false, NO_DEADLINE);
    File archive = new File(cluster.getDirectory(0).toFile(), "archive");
    // The reclaimer flushes all chunks.
    setFreeMebibytes(0, 1024);
    assertThat(log.abandonImport("refused", NO_DEADLINE)).isZero();
    waitUntil(() -> sumFileBytes(new File(archive, "../raft-snapshot")) > 40 * MEBIBYTE);
    setFreeMebibytesAndAwaitThrottle(60);

    assertCompactionAwaitsFreeSpace(archive);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberDeletesItsOutdatedDataIfTheSnapshotDoesNotFit(boolean stopsOtherFollower)
      throws IOException {
    waitUntil(() -> cluster.getNode(2).getStatus().raftEntryCount() > 0);
    cluster.stopNode(2);
    // The Raft log is truncated at the second snapshot.
    for (int index = 0; index < 270; index++) {
      log.uploadImportChunk(
          new ImportChunkId("kept", "east", index), new byte[MEBIBYTE], NO_DEADLINE);
    }
    var _ = log.commitImport("kept", 0, Map.of(), _ -> false, NO_DEADLINE);
    waitUntil(
        () ->
            cluster.getNode(0).getStatus().raftEntryCount() < 200
                && cluster.getNode(1).getStatus().raftEntryCount() < 200);
    // No copy starts before every member has answered.
    cluster.stopNode(1);
    AtomicInteger startCount = new AtomicInteger();
    CommitLogSupervisor.NodeStarter starter =
        gate -> {
          if (startCount.incrementAndGet() > 1) {
            assertThat(cluster.getDirectory(2).resolve("archive")).doesNotExist();
            if (stopsOtherFollower) {
              cluster.stopNode(1 - cluster.waitForLeader());
            }
          }
          cluster.startNode(2, gate);
          return cluster.getNode(2);
        };

    try (CommitLogSupervisor supervisor =
        new CommitLogSupervisor(cluster.getDirectory(2), starter)) {
      setFreeMebibytes(2, 10);
      cluster.startNode(1);

      waitUntil(supervisor::isReady);
      assertThat(TestAmendments.commitUpdate(log, "next", 1, "east")).isEqualTo(2);
      assertThat(startCount).hasValue(2);
      assertThat(supervisor.getFailure()).isNotDone();
    }
  }

  @Test
  void startCompletesAnInterruptedDeletionOfOutdatedData() throws IOException {
    cluster.stopNode(2);
    Path directory = cluster.getDirectory(2);
    Path marker = Files.createFile(directory.resolve("DELETING"));
    Files.delete(directory.resolve("archive/CURRENT"));

    cluster.startNode(2);

    waitUntil(cluster.getNode(2)::isReady);
    assertThat(marker).doesNotExist();
  }

  @Test
  void uploadIsRefusedIfAFollowerIsFull() {
    setFreeMebibytes((cluster.waitForLeader() + 1) % MEMBER_COUNT, 10);
    ImportChunkId id = new ImportChunkId("import", "east", 0);

    waitUntil(
        () ->
            String.valueOf(
                    catchThrowable(() -> log.uploadImportChunk(id, new byte[1], NO_DEADLINE)))
                .contains("disk is too full"));
    log.renewImportLease("import", NO_DEADLINE);
  }

  @Test
  void importNeedsRoomForTheChunksOfAllItsShards() {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      setFreeMebibytes(index, 100);
    }
    ImportChunkId eastId = new ImportChunkId("import", "east", 19);
    ImportChunkId westId = new ImportChunkId("import", "west", 19);

    // A new leader learns each shard's size from its next chunk.
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 3; i++) {
                log.uploadImportChunk(eastId, chunk, NO_DEADLINE);
                log.uploadImportChunk(westId, chunk, NO_DEADLINE);
              }
            })
        .hasMessageContaining("disk is too full");
    log.uploadImportChunk(new ImportChunkId("other", "east", 19), chunk, NO_DEADLINE);
  }

  @Test
  void leaseOfAnImportExpiresSoonerIfSpaceIsLow() {
    Map<String, Long> renewalMillisById =
        Map.of("old", 0L, "killed", 3_600_000L, "running", 3_650_000L);

    assertThat(ImportLeases.listExpiredImports(renewalMillisById, 3_660_000, () -> 10L << 30))
        .containsExactly("old");
    assertThat(ImportLeases.listExpiredImports(renewalMillisById, 3_660_000, () -> 1L << 30))
        .containsExactlyInAnyOrder("old", "killed");
  }

  private void setFreeMebibytes(int index, long count) {
    cluster.getNode(index).getMemberDisks().setFreeBytesSupplier(() -> count * MEBIBYTE);
  }

  private void setFreeMebibytesAndAwaitThrottle(long count) {
    AtomicInteger throttleReadCount = new AtomicInteger();
    cluster
        .getNode(0)
        .getMemberDisks()
        .setFreeBytesSupplier(
            () -> {
              if (Thread.currentThread().getName().equals("compaction-throttle")) {
                throttleReadCount.incrementAndGet();
              }
              return count * MEBIBYTE;
            });
    // The throttle has acted on its first reading when it takes the second.
    waitUntil(() -> throttleReadCount.get() >= 2);
  }

  private void assertCompactionAwaitsFreeSpace(File archive) {
    // Each deletion flushes one file. RocksDB would compact at 4 files.
    int initialFileCount = countTableFiles(archive);
    for (int count = 1; count <= 6; count++) {
      assertThat(log.abandonImport("refused-" + count, NO_DEADLINE)).isZero();
      int expectedFileCount = initialFileCount + count;
      waitUntil(() -> countTableFiles(archive) >= expectedFileCount);
    }

    // Above the reclaimer's limit, so only an automatic compaction can merge the files.
    setFreeMebibytes(0, 4096);
    waitUntil(() -> countTableFiles(archive) < 4);
  }

  /** Returns the last Raft index of the newest snapshot in directory, or 0. */
  private static long readSnapshotIndex(File directory) {
    return Arrays.stream(requireNonNull(directory.list((_, name) -> name.startsWith("snapshot_"))))
        .mapToLong(name -> Long.parseLong(name.substring("snapshot_".length())))
        .max()
        .orElse(0);
  }

  private static int countTableFiles(File directory) {
    return requireNonNull(directory.list((_, name) -> name.endsWith(".sst"))).length;
  }

  /** Tolerates files that are deleted concurrently. */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(DiskSpaceTest::sumFileBytes).sum();
  }
}
