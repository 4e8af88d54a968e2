package io.docfed.commitlog.raft;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createDeadline;
import static io.docfed.commitlog.raft.TestLogCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLogNodeTest {
  private static final long SNAPSHOT_INTERVAL_BYTES = 1 << 20;

  @TempDir Path root;
  private TestLogCluster cluster;
  private CommitLog log;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestLogCluster(root, SNAPSHOT_INTERVAL_BYTES);
    cluster.startAll();
    log = cluster.connect();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void clientOfAnEarlierDefinitionGetsNoSnapshot() {
    Deadline deadline = Deadline.createUnlimited();
    CommitLog earlier = cluster.connectAtVersion(1);
    assertThat(earlier.readSnapshot(deadline).number()).isZero();

    var _ = log.commitDefinition(2, new byte[1], DefinitionPrecondition.NONE, deadline);

    assertThatThrownBy(() -> earlier.readSnapshot(deadline))
        .isInstanceOf(DefinitionChangedException.class);
    assertThat(cluster.connectAtVersion(2).readSnapshot(deadline).number()).isEqualTo(1);
  }

  @Test
  void readsAndShrinksMetadataThatExceedsOneMessage() {
    Deadline deadline = Deadline.createUnlimited();
    int entryCount = 36;
    for (int i = 0; i < entryCount; i++) {
      log.putMetadata("user/" + i, new byte[960_000], deadline);
    }
    assertThat(log.readMetadata(deadline).size()).isEqualTo(entryCount);
    log.updateMetadata(_ -> Map.of("user/0", Optional.empty()), deadline);
    assertThat(cluster.connect().readMetadata(deadline).keySet())
        .hasSize(entryCount - 1)
        .doesNotContain("user/0");
  }

  @Test
  void keepsCommitsAndAmendmentIdsThroughLeaderLossAndFullRestart() throws IOException {
    assertThat(commitUpdate(log, "first", 1, "east")).isEqualTo(1);
    cluster.stopNode(cluster.waitForLeader());
    assertThat(commitUpdate(log, "second", 1, "west")).isEqualTo(2);
    cluster.stopAll();
    cluster.startAll();

    assertThat(log.readSnapshot(createDeadline()).lastCommitByShard()).containsExactly(1, 2);
    assertThat(commitUpdate(log, "first", 1, "east")).isEqualTo(1);
    assertThat(listAmendmentIds()).containsExactly("first", "second");
  }

  @Test
  void everyReadSeesTheWritesAcknowledgedBeforeIt() throws Exception {
    CommitLog otherClient = cluster.connect();
    AtomicLong acknowledged = new AtomicLong();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writer =
          threads.submit(
              () -> {
                for (int i = 0; i < 200; i++) {
                  acknowledged.set(commitUpdate(log, "a" + i, i, "east"));
                }
              });
      Callable<Boolean> reader =
          () -> {
            while (!writer.isDone()) {
              long minimum = acknowledged.get();
              assertThat(otherClient.readSnapshot(createDeadline()).number())
                  .isGreaterThanOrEqualTo(minimum);
            }
            return true;
          };
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(8, reader))) {
        result.get();
      }
      writer.get();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberWithLostDiskDoesNotElectMemberThatLacksCommit(boolean empty) throws IOException {
    commitUpdate(log, "first", 1, "east");
    int holder = cluster.waitForLeader();
    int rolledBackNode = (holder + 1) % 3;
    int lagging = (holder + 2) % 3;
    Path oldDisk = root.resolve("old");
    cluster.stopNode(rolledBackNode);
    FileUtils.copyDirectory(cluster.getDirectory(rolledBackNode).toFile(), oldDisk.toFile());
    cluster.startNode(rolledBackNode);
    waitUntil(cluster.getNode(rolledBackNode)::isReady);
    cluster.stopNode(lagging);
    commitUpdate(log, "second", 1, "east");
    cluster.stopAll();
    cluster.eraseNode(rolledBackNode);
    if (!empty) {
      Files.move(oldDisk, cluster.getDirectory(rolledBackNode));
    }

    // These two are a majority, and plain Raft would continue without the second commit.
    cluster.startNode(rolledBackNode);
    cluster.startNode(lagging);
    assertThatThrownBy(() -> cluster.connect().readSnapshot(Deadline.afterMillis(2500)))
        .isInstanceOf(DocfedException.class);
    assertThat(cluster.getNode(rolledBackNode).isReady()).isFalse();

    cluster.startNode(holder);
    waitUntil(
        () -> cluster.getNode(rolledBackNode).isReady() && cluster.getNode(lagging).isReady());
    cluster.stopNode(holder);
    assertThat(listAmendmentIds()).containsExactly("first", "second");
  }

  @Test
  void compactsRaftLogAndInstallsMultiChunkSnapshotOnEmptyMember() throws IOException {
    Random random = new Random(1);
    int chunkCount = 80;
    List<String> texts = new ArrayList<>();
    List<ChangePart> parts = new ArrayList<>();
    // The entries add up to more than one entry may hold, and do not compress.
    for (int i = 0; i < chunkCount; i++) {
      byte[] randomBytes = new byte[180_000];
      random.nextBytes(randomBytes);
      texts.add(Base64.getEncoder().encodeToString(randomBytes));
      ShardChange change = TestAmendments.createChange("east", 1, texts.getLast());
      parts.add(log.uploadChunk(0, change, createDeadline()));
    }
    AmendmentBatch.Member member =
        TestAmendments.createMember(
            "large", AmendmentInfo.Kind.CREATE, 0, parts.toArray(ChangePart[]::new));
    log.commitAmendments(
        new AmendmentBatch(DocumentId.of(1), 0, List.of(member)), createDeadline());
    for (int i = 0; i < 3; i++) {
      waitUntilCompacted(cluster.getNode(i));
    }

    // Every copy is replaced, one at a time, so the result comes only from installed snapshots.
    for (int i = 0; i < 3; i++) {
      cluster.stopNode(i);
      cluster.eraseNode(i);
      cluster.startNode(i);
      waitUntil(cluster.getNode(i)::isReady);
    }
    cluster.stopAll();
    cluster.startAll();

    Commit.Amendment commit = log.findAmendment("large", createDeadline());
    assertThat(commit.changes())
        .map(change -> change.change().rows().getFirst().after().get(1))
        .containsExactlyElementsOf(texts);
  }

  @Test
  void installedSnapshotIsKeptOnlyUntilTheNextOne() throws IOException {
    int leaderIndex = cluster.waitForLeader();
    int emptiedIndex = (leaderIndex + 1) % 3;
    cluster.stopNode(emptiedIndex);
    cluster.eraseNode(emptiedIndex);
    appendLargeEntries(50);
    waitUntilCompacted(cluster.getNode(leaderIndex));
    waitUntilCompacted(cluster.getNode((leaderIndex + 2) % 3));
    cluster.startNode(emptiedIndex);
    waitUntil(cluster.getNode(emptiedIndex)::isReady);
    List<String> installedNames = listSnapshotNames(emptiedIndex);
    assertThat(installedNames).isNotEmpty();

    appendLargeEntries(50);
    waitUntil(() -> Collections.disjoint(listSnapshotNames(emptiedIndex), installedNames));

    cluster.stopNode(emptiedIndex);
    cluster.startNode(emptiedIndex);
    waitUntil(cluster.getNode(emptiedIndex)::isReady);
    assertThat(listSnapshotNames(emptiedIndex)).isNotEmpty();
  }

  private List<String> listSnapshotNames(int memberIndex) {
    File directory = new File(MemberOptions.getSnapshotUri(cluster.getDirectory(memberIndex)));
    return List.of(
        requireNonNull(
            directory.list((_, name) -> name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))));
  }

  @Test
  void leaderKeepsItsEntriesOnlyWhileAMemberCopiesItsSnapshot() throws Exception {
    int leaderIndex = cluster.waitForLeader();
    int slowIndex = (leaderIndex + 1) % 3;
    CommitLogNode leader = cluster.getNode(leaderIndex);
    cluster.stopNode(slowIndex);
    appendLargeEntries(50);
    waitUntilCompacted(leader);

    CompletableFuture<ServerCall> install = new CompletableFuture<>();
    Routes routes =
        new Routes().addInline(RaftMethod.INSTALL_SNAPSHOT.getNumber(), install::complete);
    try (Transport slowMember = new Transport(TestLogCluster.CREDENTIALS, 1)) {
      var _ = slowMember.listen(cluster.topology.getNode("log-" + slowIndex), routes);
      String uri =
          InstallSnapshotRequest.parseFrom(install.get(60, TimeUnit.SECONDS).getPayload()).getUri();
      GetFileRequest request =
          GetFileRequest.newBuilder()
              .setReaderId(Long.parseLong(uri.substring(uri.lastIndexOf('/') + 1)))
              .setFilename(Snapshot.JRAFT_SNAPSHOT_META_FILE)
              .setOffset(0)
              .setCount(1 << 20)
              .build();
      var _ =
          cluster
              .connectTo(leaderIndex)
              .call(
                  TrafficClass.BULK,
                  RaftMethod.GET_FILE.getNumber(),
                  request.toByteArray(),
                  createDeadline());

      appendLargeEntries(100);
      assertThat(leader.getStatus().raftEntryCount()).isGreaterThanOrEqualTo(100);
    }
    waitUntilCompacted(leader);
  }

  @Test
  void clientsRefuseLogThatLostOrReplacedCommits() throws IOException {
    commitUpdate(log, "first", 1, "east");
    LogPosition seen = log.readHead(createDeadline()).position();
    cluster.stopAll();
    for (int i = 0; i < 3; i++) {
      cluster.eraseNode(i);
    }
    cluster.startAll();
    CommitLog newClient = cluster.connect();

    assertThatThrownBy(() -> log.readHead(createDeadline()))
        .hasMessageContaining("ends at commit 0");
    assertThatThrownBy(() -> newClient.readCommits("east", seen, createDeadline()))
        .isInstanceOf(LogDivergedException.class);
    commitUpdate(newClient, "other", 1, "east");
    assertThatThrownBy(() -> log.readHead(createDeadline())).hasMessageContaining("differs");
    assertThatThrownBy(() -> newClient.readCommits("east", seen, createDeadline()))
        .isInstanceOf(LogDivergedException.class);
  }

  @Test
  void refusesMalformedAndOversizedEntriesWithoutAppendingThem() {
    Peer leader = cluster.connectTo(cluster.waitForLeader());
    assertThatThrownBy(
            () ->
                leader.call(TrafficClass.BULK, Methods.PROPOSE, new byte[] {99}, createDeadline()))
        .hasMessageContaining("unknown command tag 99");
    assertThatThrownBy(
            () -> log.putMetadata("key", new byte[LogMember.MAX_COMMAND_BYTES], createDeadline()))
        .hasMessageContaining("the limit is");
    assertThat(commitUpdate(log, "first", 1, "east")).isEqualTo(1);
  }

  @Test
  void corruptArchiveStopsNodeWithMessageAndEmptyDirectoryRecovers() throws Exception {
    commitUpdate(log, "first", 1, "east");
    waitUntil(() -> cluster.getNode(0).getStatus().commitNumber() == 1);
    cluster.stopNode(0);
    for (Path file : MoreFiles.listFiles(cluster.getDirectory(0).resolve("archive"))) {
      if (file.toString().endsWith(".sst")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
      }
    }

    assertThatThrownBy(() -> cluster.startNode(0))
        .hasMessageContainingAll("log-0", "checksum mismatch");
    cluster.eraseNode(0);
    cluster.startNode(0);
    waitUntil(() -> cluster.getNode(0).getStatus().commitNumber() == 1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 0.9})
  void flippedBitInTheRaftLogStopsTheStartAndNamesThePath(double offsetFraction) throws Exception {
    Path tableFile = flushRaftLog();
    cluster.stopNode(0);
    flipBit(tableFile, offsetFraction);

    assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining(tableFile.toString());
  }

  @Test
  void failedReadOfTheRaftLogIsReported() throws Exception {
    Path tableFile = flushRaftLog();
    cluster.stopNode(0);
    List<Throwable> failures = new ArrayList<>();
    RaftStorage factory = new RaftStorage(failures::add);
    LogStorage storage =
        factory.createLogStorage(tableFile.getParent().toString(), new RaftOptions());
    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId("test");
    options.setConfigurationManager(new ConfigurationManager());
    options.setLogEntryCodecFactory(factory.createLogEntryCodecFactory());
    assertThat(storage.init(options)).isTrue();

    flipBit(tableFile, 0.5);
    LongStream.rangeClosed(1, storage.getLastLogIndex()).forEach(storage::getEntry);
    storage.shutdown();
    assertThat(failures).isNotEmpty().allMatch(e -> e.getMessage().contains(tableFile.toString()));
  }

  /** Returns the table file into which a restart of node 0 has flushed its entries. */
  private Path flushRaftLog() throws IOException {
    Random random = new Random(1);
    for (int i = 0; i < 10; i++) {
      byte[] value = new byte[20_000];
      random.nextBytes(value);
      log.putMetadata("filler", value, createDeadline());
    }
    commitUpdate(log, "first", 1, "east");
    waitUntil(() -> cluster.getNode(0).getStatus().commitNumber() == 1);
    cluster.stopNode(0);
    cluster.startNode(0);
    return MoreFiles.listFiles(cluster.getDirectory(0).resolve("raft-log")).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  private static void flipBit(Path file, double offsetFraction) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * offsetFraction)] ^= 1;
    Files.write(file, bytes);
  }

  @Test
  void failedWriteStopsOnlyThatNode() throws Exception {
    // A file in the way of the snapshot directory fails writes as a full disk does.
    Path snapshots = cluster.getDirectory(0).resolve("raft-snapshot");
    MoreFiles.deleteRecursively(snapshots, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.createFile(snapshots);
    log.putMetadata("filler", new byte[2 << 20], createDeadline());

    assertThat(cluster.getNode(0).getFailure().get(60, TimeUnit.SECONDS))
        .hasMessageContainingAll("log-0", "Free disk space");
    assertThat(commitUpdate(log, "first", 1, "east")).isEqualTo(1);
  }

  @Test
  void restoredBackupContinuesTheSameLogAlsoOnMemberThatStartsEmpty() throws IOException {
    commitUpdate(log, "first", 1, "east");
    log.putMetadata("key", new byte[] {7}, createDeadline());
    log.putMetadata("removed", new byte[] {9}, createDeadline());
    LogPosition position = log.readHead(createDeadline()).position();
    Path backup = root.resolve("log.zip");
    cluster.writeBackup(backup);
    long lostNumber = commitUpdate(log, "later", 1, "east");
    cluster.stopAll();
    for (int i = 0; i < 3; i++) {
      cluster.eraseNode(i);
    }
    UnaryOperator<Map<String, byte[]>> editor =
        stored -> Map.of("key", stored.get("key"), "added", new byte[] {8});
    CommitLogBackup.restore(backup, cluster.topology, "log-0", cluster.getDirectory(0), editor);
    CommitLogBackup.restore(backup, cluster.topology, "log-1", cluster.getDirectory(1), editor);
    cluster.startAll();
    log = cluster.connect();

    assertThat(log.readHead(createDeadline()).position()).isEqualTo(position);
    assertThat(log.readMetadata(createDeadline()).get("key")).containsExactly(7);
    assertThat(log.readMetadata(createDeadline())).containsOnlyKeys("key", "added");
    long secondNumber = commitUpdate(log, "second", 1, "east");
    assertThat(secondNumber).isGreaterThan(lostNumber);
    assertThatThrownBy(() -> log.resolveSnapshot(lostNumber, createDeadline()))
        .hasMessageContaining("restored from a backup");
    assertThatThrownBy(() -> log.resolveSnapshot(secondNumber + 1, createDeadline()))
        .hasMessageContaining("does not exist");
    waitUntil(() -> cluster.getNode(2).getStatus().commitNumber() == secondNumber);
    assertThat(listAmendmentIds()).containsExactly("first", "second");

    byte[] bytes = Files.readAllBytes(backup);
    bytes[bytes.length / 2] ^= 1;
    Files.write(backup, bytes);
    Path target = root.resolve("target");
    assertThatThrownBy(
            () -> CommitLogBackup.restore(backup, cluster.topology, "log-0", target, editor))
        .hasMessageContaining("log.zip");
    assertThat(target).doesNotExist();
  }

  @Test
  void crashBetweenTheRenamesOfASnapshotLoadLeavesNoCopyOfTheArchive() throws IOException {
    commitUpdate(log, "first", 1, "east");
    cluster.stopNode(0);
    Path directory = cluster.getDirectory(0);
    Path replaced = Files.move(directory.resolve("archive"), directory.resolve("archive.old"));
    Path staged = Files.createDirectory(directory.resolve("archive.new"));

    cluster.startNode(0);

    waitUntil(() -> cluster.getNode(0).getStatus().commitNumber() == 1);
    assertThat(replaced).doesNotExist();
    assertThat(staged).doesNotExist();
  }

  @Test
  void refusesDirectoryOfAnotherMember() throws IOException {
    cluster.stopAll();
    cluster.eraseNode(0);
    Files.move(cluster.getDirectory(1), cluster.getDirectory(0));
    assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining("member log-1");
  }

  private void appendLargeEntries(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      log.putMetadata("filler", new byte[200_000], createDeadline());
    }
  }

  private void waitUntilCompacted(CommitLogNode node) {
    waitUntil(
        () -> {
          appendLargeEntries(1);
          return node.getStatus().raftEntryCount() < 40;
        });
  }

  private List<String> listAmendmentIds() {
    return log.readCommits(null, LogPosition.START, createDeadline()).commits().stream()
        .map(commit -> commit.amendments().getFirst().info().amendmentId())
        .toList();
  }
}
