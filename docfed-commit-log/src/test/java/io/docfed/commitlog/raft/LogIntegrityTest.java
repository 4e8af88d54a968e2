package io.docfed.commitlog.raft;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.raft.TestLogCluster.waitUntil;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.Deadline;
import io.docfed.storage.FileDamage;
import io.docfed.storage.RocksKeyValueStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Members whose directories are damaged, foreign or partly restored. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogIntegrityTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();

  @TempDir Path root;
  private TestLogCluster cluster;
  private CommitLog log;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestLogCluster(root, 1 << 20);
    startAll();
    commitUpdate(log, "first", 1, "east");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void memberWithDirectoryOfAnotherClusterStopsAndRecoversOnceEmptied() throws Exception {
    Path foreign = moveAllAway("foreign");
    startAll();
    commitUpdate(log, "own", 1, "east");
    cluster.stopNode(2);
    cluster.eraseNode(2);
    Files.move(foreign.resolve("log-2"), cluster.getDirectory(2));
    cluster.startNode(2);

    assertStopsAsForeign(2);
    assertThat(listAmendmentIds()).containsExactly("own");
    recoverFromEmptyDirectory(2);
  }

  /** With term 1, Raft takes the foreign entries for its own. With term 50, they replace those. */
  @ParameterizedTest
  @CsvSource({"false, 1, 0", "false, 50, 3", "true, 1, 3", "true, 50, 0", "true, 50, 200"})
  void memberWithUnflushedFormatOneDirectoryOfAnotherClusterStops(
      boolean isCompacted, long foreignTerm, int foreignCommitCount) throws Exception {
    if (isCompacted) {
      compactAll();
    }
    waitUntilAllHave(1);
    cluster.stopNode(2);
    cluster.eraseNode(2);
    new FormatOneLog("foreign", foreignTerm, foreignCommitCount).writeTo(cluster, 2);
    cluster.startNode(2);

    assertStopsAsForeign(2);
    assertThat(listAmendmentIds()).containsExactly("first");
    recoverFromEmptyDirectory(2);
  }

  @Test
  void foreignFormatOneDirectoryStopsAtTheUpgradeAndAnOldOneCatchesUp() throws Exception {
    moveAllAway("original");
    new FormatOneLog("own", 1, 2).writeTo(cluster, 0);
    new FormatOneLog("own", 1, 1).writeTo(cluster, 1);
    new FormatOneLog("foreign", 2, 3).writeTo(cluster, 2);
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      cluster.startNode(i);
    }
    assertStopsAsForeign(2);
    recoverFromEmptyDirectory(2);
    log = cluster.connect();
    assertThat(listAmendmentIds()).containsExactly("own-1", "own-2");

    // The others now have an id, and in the second pass they no longer have their first entries.
    for (int pass = 0; pass < 2; pass++) {
      cluster.stopNode(2);
      cluster.eraseNode(2);
      new FormatOneLog("own", 1, 1).writeTo(cluster, 2);
      cluster.startNode(2);
      waitUntilAllHave(2);
      compactAll();
    }
  }

  @Test
  void compactedForeignDirectoryCannotReplaceAFormatOneLogWithoutCommits() throws Exception {
    startWithTwoLogsWithoutCommits(new FormatOneLog("foreign", 2, 3));

    cluster.stopNode(2);
    cluster.eraseNode(2);
    cluster.startNode(2);
    waitUntil(cluster.getNode(2)::isReady);
    log = cluster.connect();
    assertThat(log.readMetadata(NO_DEADLINE)).containsOnlyKeys("own");
  }

  @Test
  void compactedDirectoryRecoversTwoOldOnesOnceOneIsEmptied() throws Exception {
    startWithTwoLogsWithoutCommits(new FormatOneLog("own", 1, 3));

    recoverFromEmptyDirectory(0);
    waitUntilAllHave(3);
  }

  @Test
  void compactedFormatOneDirectoryStopsBesideALongerLogWithoutCommits() throws Exception {
    moveAllAway("original");
    startAll();
    for (int i = 0; i < 20; i++) {
      log.putMetadata("own-" + i, new byte[1], NO_DEADLINE);
    }
    cluster.stopNode(2);
    cluster.eraseNode(2);
    new FormatOneLog("foreign", 1, 3).writeCompactedTo(cluster, 2);
    cluster.startNode(2);

    assertStopsAsForeign(2);
    commitUpdate(log, "own", 1, "east");
    recoverFromEmptyDirectory(2);
  }

  /** With term 1, Raft takes the foreign entries for its own. With term 2, their holder leads. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void foreignDirectoryWithoutCommitsStopsBesideCompactedLogsAndAnOldOneCatchesUp(
      long foreignTerm, boolean isCompacted) throws Exception {
    moveAllAway("original");
    new FormatOneLog("own", 1, 3).writeCompactedTo(cluster, 0);
    new FormatOneLog("own", 1, 3).writeCompactedTo(cluster, 1);
    if (isCompacted) {
      new FormatOneLog("foreign", foreignTerm, 4, 0).writeCompactedTo(cluster, 2);
    } else {
      new FormatOneLog("foreign", foreignTerm, 10, 0).writeTo(cluster, 2);
    }
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      cluster.startNode(i);
    }
    assertStopsAsForeign(2);

    cluster.stopNode(2);
    cluster.eraseNode(2);
    new FormatOneLog("own", 1, 0).writeTo(cluster, 2);
    cluster.startNode(2);
    waitUntilAllHave(3);
  }

  @Test
  void compactedLogWithoutCommitsJoinsUncompactedOnesOfItsCluster() throws Exception {
    moveAllAway("original");
    new FormatOneLog("own", 1, 3, 0).writeTo(cluster, 0);
    new FormatOneLog("own", 1, 10, 0).writeTo(cluster, 1);
    new FormatOneLog("own", 1, 10, 0).writeCompactedTo(cluster, 2);

    startAll();

    assertThat(commitUpdate(log, "own", 1, "east")).isEqualTo(1);
  }

  @Test
  void compactedForeignDirectoryWithoutCommitsCannotReplaceShorterLogs() throws Exception {
    startWithIncomparableLogs(new FormatOneLog("own", 1, 2), new FormatOneLog("foreign", 1, 10, 0));

    recoverFromEmptyDirectory(2);
    waitUntilAllHave(2);
  }

  private void startWithTwoLogsWithoutCommits(FormatOneLog compacted) throws IOException {
    startWithIncomparableLogs(new FormatOneLog("own", 1, 0), compacted);
  }

  /** Returns once all members report that they cannot tell which directory is wrong. */
  private void startWithIncomparableLogs(FormatOneLog majority, FormatOneLog compacted)
      throws IOException {
    moveAllAway("original");
    majority.writeTo(cluster, 0);
    majority.writeTo(cluster, 1);
    compacted.writeCompactedTo(cluster, 2);
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      cluster.startNode(i);
    }
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      CommitLogNode node = cluster.getNode(i);
      waitUntil(() -> node.isReady() || node.getStatus().reason().contains("another cluster"));
      assertThat(node.isReady()).isFalse();
      assertThat(node.getFailure()).isNotDone();
    }
  }

  @Test
  void memberWithoutIdIsForeignIfItHasAppliedMoreThanOneWithAnId() {
    RaftLogSummary withId = new RaftLogSummary(0, 10, new RecoveryGate.LogEnd(2, 10));
    RaftLogSummary longer = new RaftLogSummary(0, 500, new RecoveryGate.LogEnd(1, 500));

    assertThat(longer.contradicts(withId, /* otherHasId= */ true)).isTrue();
    assertThat(longer.contradicts(withId, /* otherHasId= */ false)).isFalse();
    assertThat(
            longer.contradicts(
                new RaftLogSummary(0, 0, RecoveryGate.LogEnd.EMPTY), /* otherHasId= */ true))
        .isFalse();
  }

  @Test
  void survivorOfEachEarlierHistoryCannotUndoARestore() throws Exception {
    Path backup = root.resolve("log.zip");
    cluster.writeBackup(backup);
    // The second survivor continues a restore of the same backup.
    for (String name : List.of("original", "restored")) {
      commitUpdate(log, "lost", 1, "east");
      Path old = moveAllAway(name);
      restoreNode(backup, 0);
      restoreNode(backup, 1);
      Files.move(old.resolve("log-2"), cluster.getDirectory(2));
      for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
        cluster.startNode(i);
      }

      assertStopsAsForeign(2);
      recoverFromEmptyDirectory(2);
      log = cluster.connect();
      assertThat(listAmendmentIds()).containsExactly("first");
    }
  }

  @Test
  void restoredMemberJoinsOnlyMembersThatWereRestoredFromTheSameBackup() throws Exception {
    Path backup = root.resolve("log.zip");
    cluster.writeBackup(backup);
    replaceWithRestoredNode(backup, 2);
    assertStopsAsForeign(2);

    moveAllAway("original");
    restoreNode(backup, 0);
    startAll();
    long number = commitUpdate(log, "second", 1, "east");
    waitUntilAllHave(number);
    replaceWithRestoredNode(backup, 2);
    waitUntilAllHave(number);
  }

  @Test
  void partlyRestoredDirectoryIsRefusedAtEveryStart() throws IOException {
    cluster.stopNode(2);
    cluster.eraseNode(2);
    Files.createDirectories(LogDirectory.getExtractedBackup(cluster.getDirectory(2)));
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> cluster.startNode(2)).hasMessageContaining("was interrupted");
    }
  }

  @Test
  void startFailsIfTheRaftLogCannotBeOpenedForWriting() throws IOException {
    cluster.stopNode(2);
    Path lock = cluster.getDirectory(2).resolve("raft-log/LOCK");
    Files.delete(lock);
    Files.createDirectory(lock);
    assertThatThrownBy(() -> cluster.startNode(2)).hasMessageContaining("Free disk space");

    Files.delete(lock);
    cluster.startNode(2);
    waitUntil(cluster.getNode(2)::isReady);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATE", "FLIP_BIT"})
  void leaderWithDamagedSnapshotStopsAndTheEmptyMemberRecovers(FileDamage damage) throws Exception {
    compactAll();
    // A snapshot that the last entries requested would replace the damaged one.
    cluster.restartWithSnapshotsDisabled();
    int leader = cluster.waitForLeader();
    int follower = (leader + 1) % 3;
    cluster.stopNode(follower);
    String pattern = damage == FileDamage.TRUNCATE ? "MANIFEST-.*" : ".*\\.sst";
    try (Stream<Path> files = Files.walk(cluster.getDirectory(leader).resolve("raft-snapshot"))) {
      damage.applyTo(
          files
              .filter(file -> file.getFileName().toString().matches(pattern))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow());
    }

    recoverFromEmptyDirectory(follower);
    // An election may have given the snapshot's transfer to the intact member.
    if (cluster.getNode(leader).getFailure().isDone()) {
      assertThat(cluster.getNode(leader).getFailure().get()).hasMessageContaining("is corrupt");
    } else {
      assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
    }
    assertThat(cluster.getNode(follower).getStatus().commitNumber()).isEqualTo(1);
  }

  @Test
  void leaderWhoseDiskStallsIsReplacedAndReturnsAfterwards() {
    int stalledIndex = cluster.waitForLeader();
    CommitLogNode stalled = cluster.getNode(stalledIndex);
    // No entry follows, so no real write ends this one.
    waitUntilAllHave(1);
    stalled.getDiskMonitor().beginApply(1);

    waitUntil(() -> cluster.waitForLeader() != stalledIndex);
    assertThat(commitUpdate(log, "second", 1, "east")).isEqualTo(2);
    assertThat(stalled.getStatus().ready()).isFalse();
    assertThat(stalled.getStatus().reason()).contains("its disk");

    stalled.getDiskMonitor().endApply();
    waitUntilAllHave(2);
    waitUntil(stalled::isReady);
  }

  /** Each start fails, or ends with the log's content. */
  @ParameterizedTest
  @EnumSource
  void noDamagedFileChangesTheHistory(FileDamage damage) throws Exception {
    compactAll();
    cluster.stopNode(2);
    cluster.startNode(2);
    long number = commitUpdate(log, "second", 1, "east");
    waitUntilAllHave(number);
    cluster.stopNode(2);
    Path directory = cluster.getDirectory(2);
    Path intact = Files.move(directory, root.resolve("intact"));
    number = commitUpdate(log, "third", 1, "east");

    for (Path file : FileDamage.listFiles(intact)) {
      FileUtils.copyDirectory(intact.toFile(), directory.toFile());
      damage.applyTo(directory.resolve(file));
      for (int startCount = 0; startCount < 2; startCount++) {
        boolean isCurrent = runUntilCurrent(2, number);
        assertThat(listOpenFiles(directory)).as("open after damage to %s", file).isEmpty();
        if (isCurrent) {
          assertThat(readArchivedIds(directory))
              .as("%s", file)
              .containsExactly("first", "second", "third");
        }
      }
      cluster.eraseNode(2);
    }
    assertThat(runUntilCurrent(2, number)).isTrue();
  }

  /** Starts and stops a member. Returns false if it refused its directory. */
  private boolean runUntilCurrent(int index, long number) {
    try {
      cluster.startNode(index);
    } catch (IOException _) {
      return false;
    }
    CommitLogNode node = cluster.getNode(index);
    waitUntil(() -> node.getFailure().isDone() || node.getStatus().commitNumber() == number);
    node.close();
    return !node.getFailure().isDone();
  }

  /** Returns this process's open files under directory, or none on a system without /proc. */
  private static List<Path> listOpenFiles(Path directory) throws IOException {
    Path realDirectory = directory.toRealPath();
    List<Path> files = new ArrayList<>();
    for (File descriptor : requireNonNullElse(new File("/proc/self/fd").listFiles(), new File[0])) {
      try {
        files.add(Files.readSymbolicLink(descriptor.toPath()));
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    return files.stream().filter(file -> file.startsWith(realDirectory)).toList();
  }

  private static List<String> readArchivedIds(Path directory) throws IOException {
    try (RocksKeyValueStore store =
        ArchiveStores.open(LogDirectory.getArchive(directory), _ -> {})) {
      Archive archive = new LogStateMachine(store).getArchive();
      return archive.listCommits(null, 0, 100).stream()
          .map(
              number ->
                  ((CommitRecord.Transaction) archive.readRecord(number).body())
                      .writes()
                      .getFirst()
                      .info()
                      .amendmentId())
          .toList();
    }
  }

  private void recoverFromEmptyDirectory(int index) throws IOException {
    cluster.stopNode(index);
    cluster.eraseNode(index);
    cluster.startNode(index);
    CommitLogNode node = cluster.getNode(index);
    waitUntil(
        () ->
            node.getFailure().isDone() || (node.isReady() && node.getStatus().commitNumber() > 0));
    assertThat(node.getFailure()).isNotDone();
  }

  private void assertStopsAsForeign(int index) throws Exception {
    assertThat(cluster.getNode(index).getFailure().get(60, TimeUnit.SECONDS))
        .hasMessageContaining("another history");
  }

  private void compactAll() {
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      CommitLogNode node = cluster.getNode(i);
      for (int entryCount = 0; entryCount < 20; entryCount++) {
        log.putMetadata("filler", new byte[200_000], NO_DEADLINE);
      }
      waitUntil(
          () -> {
            log.putMetadata("filler", new byte[200_000], NO_DEADLINE);
            return node.getStatus().raftEntryCount() < 15;
          });
    }
    waitUntil(
        () ->
            IntStream.range(0, 3)
                .noneMatch(
                    index ->
                        Files.exists(cluster.getDirectory(index).resolve("raft-snapshot/temp"))));
  }

  private void startAll() throws IOException {
    cluster.startAll();
    log = cluster.connect();
  }

  private void waitUntilAllHave(long number) {
    waitUntil(
        () ->
            IntStream.range(0, 3)
                .allMatch(index -> cluster.getNode(index).getStatus().commitNumber() == number));
  }

  private Path moveAllAway(String name) throws IOException {
    waitUntil(
        () ->
            IntStream.range(0, 3)
                .mapToObj(cluster::getNode)
                .allMatch(
                    node ->
                        node.getFailure().isDone()
                            || node.getStatus().commitNumber()
                                == log.readSnapshot(NO_DEADLINE).number()));
    cluster.stopAll();
    Path target = Files.createDirectory(root.resolve(name));
    for (int i = 0; i < TestLogCluster.MEMBER_COUNT; i++) {
      Files.move(cluster.getDirectory(i), target.resolve("log-" + i));
    }
    return target;
  }

  private void restoreNode(Path backup, int index) throws IOException {
    CommitLogBackup.restore(
        backup,
        cluster.topology,
        "log-" + index,
        cluster.getDirectory(index),
        UnaryOperator.identity());
  }

  private void replaceWithRestoredNode(Path backup, int index) throws IOException {
    cluster.stopNode(index);
    cluster.eraseNode(index);
    restoreNode(backup, index);
    cluster.startNode(index);
  }

  private List<String> listAmendmentIds() {
    return log.readCommits(null, LogPosition.START, NO_DEADLINE).commits().stream()
        .map(commit -> commit.amendments().getFirst().info().amendmentId())
        .toList();
  }
}
