package io.docfed.source.node;

import static io.docfed.source.node.ShardCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Peer;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.client.ShardExport;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.StoreWrite;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.MemoryStoreProvider;
import io.docfed.source.testing.OrderGenerator;
import io.docfed.source.testing.Orders;
import io.docfed.source.version.VersionedStore;
import io.docfed.source.wire.SubqueryCodec;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SourceNodeTest {
  private static final Subquery.Count COUNT = new Subquery.Count(Selection.of());

  @TempDir Path directory;
  private ShardCluster cluster;

  private void startCluster(int replicaCount) throws Exception {
    cluster = new ShardCluster(directory, replicaCount);
    importDocuments("first", 0, Orders.ID_COUNT);
    cluster.amend(5);
  }

  private void importDocuments(String importId, int firstId, int count) {
    cluster.importDocuments(
        importId,
        LongStream.range(firstId, firstId + count)
            .mapToObj(id -> cluster.orders.drawDocument(id, 4))
            .toList());
  }

  private ShardImport stageLoadedImport(String importId) {
    ShardImport staging =
        cluster.sources.beginImport(cluster.shard, importId, Deadline.createUnlimited());
    BulkLoad load = staging.beginLoad();
    load.add(cluster.orders.drawDocument(100, 1));
    load.finish();
    return staging;
  }

  private ShardImport stageGeneratedImport(String importId) {
    ShardImport staging =
        cluster.sources.beginImport(cluster.shard, importId, Deadline.createUnlimited());
    staging.generate(OrderGenerator.NAME, Map.of(), _ -> {});
    return staging;
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  private void assertUnreachable(Runnable action, String reason) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            DocfedException.class,
            failure -> assertThat(failure.getUnreachableSources()).containsExactly("shop"));
  }

  /** Leaves the only node stopped, with a store that lacks the last missingCount amendments. */
  private MemoryStore stopNodeWithOldStore(int missingCount) throws Exception {
    startCluster(1);
    cluster.nodes[0].close();
    MemoryStore oldStore = cluster.getStore(0).copy();
    restartAndAwait(0);
    cluster.amend(missingCount);
    cluster.nodes[0].close();
    MemoryStoreProvider.setStore(cluster.getDirectory(0).resolve("store"), oldStore);
    return oldStore;
  }

  private void restartAndAwait(int index) throws Exception {
    cluster.startNode(index);
    waitUntil(cluster.nodes[index]::isReady);
  }

  @Test
  void appliesTransactionsOfSeveralDocumentsAlsoAfterARestart() throws Exception {
    startCluster(1);
    for (int i = 0; i < 30; i++) {
      cluster.commitTransaction(2 + i % 7, i % 3 == 0);
      cluster.assertServesExpectedData();
    }
    cluster.nodes[0].close();
    for (int i = 0; i < 30; i++) {
      cluster.commitTransaction(2 + i % 7, i % 5 == 0);
    }
    restartAndAwait(0);
    cluster.assertServesExpectedData();
  }

  @Test
  void intentsOfRefusedAmendmentsExpireAlthoughNothingCommits() throws Exception {
    startCluster(1);
    LogHead head = cluster.log.readHead(Deadline.createUnlimited());
    DocumentChange change = cluster.prepareChange(head.snapshot());
    cluster
        .sources
        .prepare(
            cluster.shard,
            Collections.nCopies(200_000, new DocumentChange(change.id(), List.of())),
            head.snapshot(),
            Deadline.createUnlimited())
        .get();

    waitUntil(() -> cluster.nodes[0].getStatus().intentCount() == 0);

    AmendmentInfo info =
        new AmendmentInfo("late", HashCode.fromInt(0), AmendmentInfo.Kind.UPDATE, "test", null);
    List<ChangePart> parts =
        List.of(ChangePart.encode(new ShardChange(cluster.shard.getName(), change)));
    AmendmentBatch late =
        new AmendmentBatch(
            change.id(),
            head.snapshot().number(),
            List.of(new AmendmentBatch.Member(info, head.epoch(), parts)));
    assertThat(cluster.log.commitAmendments(late, Deadline.createUnlimited()))
        .isEqualTo(new Decision.Conflict());
    cluster.amend(1);
    cluster.assertServesExpectedData();
  }

  @Test
  void finishedImportWithoutAnImporterIsAbandonedAfterAnother() throws Exception {
    startCluster(1);
    Map<String, byte[]> manifests =
        Map.of(cluster.shard.getName(), stageLoadedImport("interrupted").finish());
    importDocuments("repeated", 100, 1);
    waitUntil(
        () -> cluster.nodes[0].getStatus().appliedCommit() == cluster.readSnapshot().number());

    waitUntil(() -> cluster.getStore(0).getStagedImports().isEmpty());

    assertThatThrownBy(
            () ->
                cluster.log.commitImport(
                    "interrupted",
                    cluster.readSnapshot().number(),
                    manifests,
                    _ -> false,
                    Deadline.createUnlimited()))
        .hasMessageContaining("abandoned");
    cluster.assertServesExpectedData();
  }

  @Test
  void readsAndAmendmentsContinueDuringARollingRestart() throws Exception {
    startCluster(2);
    for (int round = 0; round < 4; round++) {
      cluster.nodes[round % 2].close();
      cluster.amend(10);
      cluster.assertServesExpectedData();
      restartAndAwait(round % 2);
    }
    cluster.nodes[0].close();
    cluster.nodes[1].close();
    assertUnreachable(() -> cluster.execute(COUNT), "is unreachable");
    assertUnreachable(() -> cluster.amend(1), "is unreachable");
    assertThat(cluster.sources.isReachable(cluster.shard)).isFalse();
  }

  @Test
  void intentNeedsTwoOfThreeReplicas() throws Exception {
    startCluster(3);
    cluster.nodes[0].close();
    cluster.amend(1);
    cluster.nodes[1].close();
    assertUnreachable(() -> cluster.amend(1), "is unreachable");
    cluster.assertServesExpectedData();
  }

  @Test
  void writeOfAUniqueValueNeedsBothOfTwoReplicas() throws Exception {
    startCluster(2);
    for (int i = 0; i < 2; i++) {
      cluster.getStore(i).constraintValues = List.of(new ConstraintValue("index", 1, "row"));
    }
    cluster.amend(1);
    importDocuments("second", 100, 1);
    cluster.nodes[0].close();
    assertUnreachable(() -> cluster.amend(1), "is unreachable");
    assertUnreachable(() -> importDocuments("third", 101, 1), "shop-0 is unreachable");
    cluster.assertServesExpectedData();
  }

  /** Unlike a loaded import, a generated one needs both replicas only for its unique values. */
  @Test
  void generatedImportOfAUniqueValueNeedsBothOfTwoReplicas() throws Exception {
    cluster = new ShardCluster(directory, 2);
    cluster.getStore(1).constraintValues = List.of(new ConstraintValue("index", 1, "row"));
    cluster.nodes[0].close();
    assertUnreachable(stageGeneratedImport("generated")::finish, "needs 2 replicas");
  }

  @Test
  void concurrentRequestsGenerateAnImportOnce() throws Exception {
    cluster = new ShardCluster(directory, 1);
    ShardImport first = stageGeneratedImport("shared");
    ShardImport second;
    // A second run of the generator would now give another checksum.
    OrderGenerator.SEED_OFFSET.set(1);
    try {
      second = stageGeneratedImport("shared");
    } finally {
      OrderGenerator.SEED_OFFSET.set(0);
    }
    assertThat(second.finish()).isEqualTo(first.finish());
  }

  @Test
  void oneOfTwoReplicasRegeneratesAnImportThatItMissed() throws Exception {
    cluster = new ShardCluster(directory, 2);
    cluster.nodes[0].close();
    Map<String, byte[]> manifests =
        Map.of(cluster.shard.getName(), stageGeneratedImport("missed").finish());
    cluster.log.commitImport("missed", 0, manifests, _ -> false, Deadline.createUnlimited());
    cluster.nodes[1].close();
    restartAndAwait(0);
    assertThat(cluster.execute(COUNT)).isEqualTo(Orders.ID_COUNT);
  }

  @Test
  void replicaWhoseGeneratorHasChangedCopiesTheOriginalImport() throws Exception {
    cluster = new ShardCluster(directory, 2);
    Map<String, byte[]> manifests =
        Map.of(cluster.shard.getName(), stageGeneratedImport("original").finish());
    cluster.log.commitImport("original", 0, manifests, _ -> false, Deadline.createUnlimited());
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(
                RowProjection.of(Orders.SCHEMA.getHeader(), Orders.SCHEMA.getHeader().fields())),
            null,
            1 << 20);
    byte[] expected = SubqueryCodec.encodeResult(cluster.execute(fetch));
    cluster.emptyDisk(0);
    OrderGenerator.SEED_OFFSET.set(1);
    try {
      restartAndAwait(0);
    } finally {
      OrderGenerator.SEED_OFFSET.set(0);
    }
    cluster.nodes[1].close();
    assertThat(SubqueryCodec.encodeResult(cluster.execute(fetch))).isEqualTo(expected);
  }

  @Test
  void oldDiskAnswersNothingUntilItHasCaughtUp() throws Exception {
    var _ = stopNodeWithOldStore(20);
    cluster.logReachable = false;
    cluster.startNode(0);
    assertUnreachable(() -> cluster.execute(COUNT), "recovering");
    cluster.logReachable = true;
    waitUntil(cluster.nodes[0]::isReady);
    cluster.assertServesExpectedData();
  }

  @Test
  void replayAppliesManyCommitsInOneStoreWrite() throws Exception {
    MemoryStore oldStore = stopNodeWithOldStore(100);
    AtomicInteger writeCount = new AtomicInteger();
    oldStore.writeHook = writeCount::incrementAndGet;
    restartAndAwait(0);
    cluster.assertServesExpectedData();
    assertThat(writeCount).hasValueBetween(1, 25);
  }

  @Test
  void emptyDiskCopiesAReplicaWhileAmendmentsCommit() throws Exception {
    startCluster(2);
    importDocuments("many", 100, 5000);
    cluster.importDocuments("large", List.of(cluster.orders.drawDocument(50, 600_000)));
    cluster.emptyDisk(0);
    cluster.startNode(0);
    while (!cluster.nodes[0].isReady()) {
      cluster.amend(1);
    }
    cluster.nodes[1].close();
    cluster.assertServesExpectedData();
  }

  @Test
  void emptyReplicaDoesNotCopyAPeerWithUnmappedData() throws Exception {
    startCluster(2);
    cluster.getStore(1).unmappedNames = List.of("orders.memo");
    cluster.emptyDisk(0);
    cluster.startNode(0);
    SourceNode node = cluster.nodes[0];
    waitUntil(() -> node.isReady() || node.getStatus().reason().contains("orders.memo"));
    assertThat(cluster.getStore(0).getPosition()).isZero();

    cluster.getStore(1).unmappedNames = List.of();
    waitUntil(node::isReady);
  }

  @Test
  void emptyReplicaCopiesTheDocumentsThatItsPeerAdopted() throws Exception {
    cluster = new ShardCluster(directory, 2);
    cluster.nodes[0].close();
    cluster.nodes[1].close();
    cluster.log = InMemoryCommitLogs.create(cluster.federation, cluster.clockMillis::get);
    MemoryStore ownerStore = cluster.getStore(1);
    try (BulkLoad load = ownerStore.beginLoad("owner")) {
      load.add(cluster.orders.drawDocument(7, 4));
      load.finish();
    }
    ownerStore.write(new StoreWrite(0, List.of(), "owner", Map.of(), List.of(), false));
    restartAndAwait(1);

    restartAndAwait(0);

    assertThat(cluster.getStore(0).findDocument(DocumentId.of(7))).isNotNull();
  }

  @Test
  void nodeRefusesALogThatLacksItsPartlyAppliedCommit() throws Exception {
    startCluster(1);
    cluster.assertServesExpectedData();
    cluster.nodes[0].close();
    DocumentChange part = cluster.orders.drawChange(DocumentId.of(1000), null);
    Iterable<DocumentChange> failingParts =
        Iterables.transform(
            List.of(Optional.of(part), Optional.<DocumentChange>empty()), Optional::orElseThrow);
    VersionedStore versions = new VersionedStore(cluster.shard.source(), cluster.getStore(0), true);
    assertThatThrownBy(() -> versions.apply(7, failingParts))
        .isInstanceOf(NoSuchElementException.class);

    cluster.startNode(0);

    SourceNode node = cluster.nodes[0];
    waitUntil(() -> node.isReady() || node.getStatus().reason().contains("has seen commit 7"));
    assertThat(node.isReady()).isFalse();
  }

  @Test
  void replicaThatMissedAnImportCopiesItsPeer() throws Exception {
    startCluster(3);
    cluster.nodes[0].close();
    importDocuments("missed", 100, 10);
    cluster.emptyDisk(2);
    restartAndAwait(0);
    cluster.nodes[1].close();
    cluster.assertServesExpectedData();
  }

  @Test
  void importNeedsBothOfTwoReplicasAndAnAmendmentNeedsOne() throws Exception {
    startCluster(2);
    ShardImport staging = stageLoadedImport("interrupted");
    cluster.nodes[0].close();
    assertUnreachable(staging::finish, "shop");
    assertUnreachable(() -> importDocuments("single-copy", 100, 10), "shop");
    cluster.amend(1);
    cluster.assertServesExpectedData();
  }

  @Test
  void nodeThatCannotReachTheLogDoesNotAcknowledgeAnImport() throws Exception {
    startCluster(1);
    cluster.logReachable = false;
    assertThatThrownBy(() -> importDocuments("unconfirmed", 100, 1))
        .hasMessageContaining("cut off");
  }

  @Test
  void lostLastReplicaIsRecoveredOnlyFromABackup() throws Exception {
    startCluster(1);
    LogHead head = cluster.log.readHead(Deadline.createUnlimited());
    cluster.amend(10);
    Path file = directory.resolve("backup");
    Peer peer = cluster.transport.connect(cluster.topology.getNode("shop-0"));
    try (ShardExport export = ShardExport.open(peer, cluster.shard, head.snapshot())) {
      ShardBackup.write(StoredObject.ofFile(file), cluster.shard, head.position(), export);
    }
    cluster.emptyDisk(0);
    cluster.startNode(0);
    waitUntil(() -> cluster.nodes[0].getStatus().reason().contains("backup"));
    assertUnreachable(() -> cluster.execute(COUNT), "lacks the documents imported by commit 1");

    cluster.nodes[0].close();
    ShardBackup.verify(StoredObject.ofFile(file), cluster.shard);
    ShardBackup.restore(
        StoredObject.ofFile(file), Orders.SCHEMA, cluster.shard, cluster.getDirectory(0));
    restartAndAwait(0);
    cluster.assertServesExpectedData();

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> ShardBackup.verify(StoredObject.ofFile(file), cluster.shard))
        .hasMessageContaining("cannot be used");
  }

  @Test
  void nodePartitionedFromTheLogRefusesSnapshotsThatItLacks() throws Exception {
    startCluster(1);
    cluster.assertServesExpectedData();
    cluster.logReachable = false;
    cluster.amend(1);
    assertUnreachable(() -> cluster.execute(COUNT), "cannot get commit 7");
    cluster.logReachable = true;
    cluster.assertServesExpectedData();
  }

  @Test
  void nodeRefusesALogThatLostCommits() throws Exception {
    startCluster(1);
    cluster.assertServesExpectedData();
    CommitLog original = cluster.log;
    cluster.log = InMemoryCommitLogs.create(cluster.federation);
    waitUntil(() -> !cluster.nodes[0].isReady());
    assertUnreachable(() -> cluster.execute(COUNT), "this node has seen commit 6");
    original.close();
  }

  @Test
  void failedDiskStopsTheNodeWithItsReason() throws Exception {
    startCluster(1);
    cluster.getStore(0).writeHook =
        () -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        };
    assertUnreachable(() -> cluster.amend(1), "No space left on device");
    assertUnreachable(() -> cluster.execute(COUNT), "No space left on device");
    Peer peer = cluster.transport.connect(cluster.topology.getNode("shop-0"));
    assertThat(SourceNodeStatus.fetch(peer, Deadline.createUnlimited()).state())
        .isEqualTo(SourceNodeStatus.State.FAILED);
  }

  @Test
  void intentsAndBeforeImagesExpireAtTheHorizon() throws Exception {
    startCluster(1);
    cluster.assertServesExpectedData();
    assertThat(cluster.nodes[0].getStatus().intentCount()).isZero();
    for (int i = 0; i < 20; i++) {
      cluster.prepareChange(cluster.readSnapshot());
    }
    assertThat(cluster.nodes[0].getStatus().intentCount()).isEqualTo(20);
    while (cluster.nodes[0].getStatus().intentCount() > 0
        || cluster.nodes[0].getStatus().oldestSnapshot() < 6) {
      cluster.clockMillis.addAndGet(TimeUnit.MINUTES.toMillis(1));
      cluster.importDocuments("at-" + cluster.clockMillis, List.of());
      Thread.sleep(20);
    }
    assertThat(cluster.nodes[0].getStatus().revisionCount()).isZero();
    cluster.assertServesExpectedData();
  }

  @Test
  void importThatARestartInterruptedCannotFinishAndIsDeleted() throws Exception {
    startCluster(1);
    ShardImport staging = stageLoadedImport("interrupted");
    cluster.nodes[0].close();
    restartAndAwait(0);
    assertThat(cluster.getStore(0).getStagedImports()).isEmpty();
    assertUnreachable(staging::finish, "missed a part");
  }

  @Test
  void cancellationAndDeadlinesReachABlockedStore() throws Exception {
    startCluster(1);
    cluster.assertServesExpectedData();
    cluster.getStore(0).readHook =
        options -> {
          while (true) {
            options.deadline().check();
            LockSupport.parkNanos(1_000_000);
          }
        };
    Deadline deadline = Deadline.createUnlimited();
    List<Runnable> cancellations = List.of(deadline::cancel, cluster.sources::close);
    CompletableFuture<?> cancelled = cluster.send(COUNT, Deadline.createUnlimited(), false);
    waitUntil(() -> cluster.nodes[0].getStatus().activeRequestCount() == 1);
    cancelled.cancel(false);
    assertThat(cluster.send(COUNT, Deadline.afterMillis(100), false))
        .failsWithin(Duration.ofMinutes(1));
    waitUntil(() -> cluster.nodes[0].getStatus().activeRequestCount() == 0);
    for (Runnable cancellation : cancellations) {
      CompletableFuture<?> call = cluster.send(COUNT, deadline, false);
      waitUntil(() -> cluster.nodes[0].getStatus().activeRequestCount() == 1);
      cancellation.run();
      waitUntil(() -> cluster.nodes[0].getStatus().activeRequestCount() == 0);
      assertThat(call).failsWithin(Duration.ofMinutes(1));
      deadline = Deadline.createUnlimited();
    }
  }

  @Test
  void blockedBulkSubqueriesDoNotQueueInteractiveOnes() throws Exception {
    startCluster(1);
    CountDownLatch release = new CountDownLatch(1);
    cluster.getStore(0).readHook =
        _ -> {
          if (Thread.currentThread().getName().startsWith("bulk")) {
            Uninterruptibles.awaitUninterruptibly(release);
          }
        };
    List<CompletableFuture<?>> bulkCalls = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      bulkCalls.add(cluster.send(COUNT, Deadline.createUnlimited(), true));
    }
    waitUntil(() -> cluster.nodes[0].getStatus().activeRequestCount() == 200);
    cluster.amend(3);
    cluster.assertServesExpectedData();
    assertThat(bulkCalls).noneMatch(CompletableFuture::isDone);
    release.countDown();
    bulkCalls.forEach(CompletableFuture::join);
  }

  @Test
  void slowReplicaIsHedgedAndThenCancelled() throws Exception {
    startCluster(2);
    cluster.assertServesExpectedData();
    for (int slowIndex = 0; slowIndex < 2; slowIndex++) {
      SourceNode slowNode = cluster.nodes[slowIndex];
      waitUntil(() -> slowNode.getStatus().appliedCommit() == 6);
      CountDownLatch reached = new CountDownLatch(1);
      cluster.getStore(slowIndex).readHook =
          options -> {
            reached.countDown();
            options.deadline().await(new CompletableFuture<>());
          };
      cluster.nodes[1 - slowIndex].close();
      CompletableFuture<?> blocked = cluster.send(COUNT, Deadline.createUnlimited(), true);
      reached.await();
      restartAndAwait(1 - slowIndex);
      blocked.cancel(false);
      cluster.assertServesExpectedData();
      waitUntil(() -> slowNode.getStatus().activeRequestCount() == 0);
      cluster.getStore(slowIndex).readHook = _ -> {};
    }
  }
}
