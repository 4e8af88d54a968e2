package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.SourceClient;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.MemoryStoreProvider;
import io.docfed.source.testing.Orders;
import io.docfed.source.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads while the store's writes are blocked, or advance only as far as a test permits. */
@Timeout(120)
class PendingCommitTest {
  private static final DocumentId ID = DocumentId.of(7);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** Exceeds one window of a patched read. */
  private static final int ITEM_COUNT = 10_000;

  private record ExpectedState(Snapshot snapshot, MemoryStore store) {}

  private final Semaphore writePermits = new Semaphore(0);
  private final List<ExpectedState> states = new ArrayList<>();
  private ShardCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new ShardCluster(directory, 1);
    cluster.amend(60);
    cluster.assertServesExpectedData();
    recordState();
  }

  @AfterEach
  void stopCluster() throws IOException {
    writePermits.release(1_000_000);
    cluster.close();
  }

  @Test
  void everySnapshotIsExactAtEachStageOfLargeAmendments() throws Exception {
    blockWrites();
    for (int round = 0; round < 3; round++) {
      commitLargeChange();
      commitSmallChanges();
    }
    // The three amendments have at least 100 chunks each, so the last remains unapplied.
    for (int step = 0; step < 8; step++) {
      awaitBlockedWrite();
      assertReadsAreExact();
      writePermits.release(35);
      assertReadsAreExact();
    }
    writePermits.release(1000);
    assertReadsAreExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everySnapshotIsExactDuringALargeDelete(boolean isDrop) throws Exception {
    commitLargeChange();
    cluster.amend(1);
    recordState();
    awaitAppliedCommits();
    blockWrites();
    commitChunked(
        createReplacement(null), isDrop ? AmendmentInfo.Kind.DROP : AmendmentInfo.Kind.UPDATE);
    for (int step = 0; step < 3; step++) {
      awaitBlockedWrite();
      assertReadsAreExact();
      writePermits.release(40);
    }
    commitLargeChange();
    writePermits.release(1000);
    assertReadsAreExact();
  }

  @Test
  void everySnapshotIsExactAfterACrashDuringALargeAmendment() throws Exception {
    blockWrites();
    commitLargeChange();
    commitSmallChanges();
    writePermits.release(50);
    awaitBlockedWrite();
    assertReadsAreExact();

    MemoryStore crashedStore = cluster.getStore(0).copy();
    writePermits.release(1000);
    cluster.nodes[0].close();
    MemoryStoreProvider.setStore(cluster.getDirectory(0).resolve("store"), crashedStore);
    cluster.startNode(0);
    ShardCluster.waitUntil(cluster.nodes[0]::isReady);
    ShardCluster.waitUntil(() -> cluster.sources.isReachable(cluster.shard));
    assertReadsAreExact();
  }

  @Test
  void onlyReadsWithinTheBoundsOfAnImportWaitForIt() throws Exception {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    DocumentId importedId = DocumentId.of(100);
    commitBlockedImport(importedId, deadline);

    CompletableFuture<SourceClient.Response<Long>> importedCount =
        cluster.send(
            new Subquery.Count(Selection.of().withRange(IdRange.atLeast(importedId))),
            deadline,
            false);
    assertReadIsExact(
        new Subquery.Count(Selection.of().withRange(IdRange.below(importedId))),
        new ExpectedState(cluster.readSnapshot(), states.getLast().store()));
    writePermits.release(1000);
    assertThat(deadline.await(importedCount).result()).isEqualTo(1);
  }

  @Test
  void documentsThatAnImportLacksDoNotWaitForIt() throws Exception {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    commitBlockedImport(IdRange.closed(DocumentId.of(0), DocumentId.of(200)), deadline);
    Snapshot snapshot = cluster.readSnapshot();
    List<CompletableFuture<SourceClient.Response<Long>>> importedCounts =
        Stream.of(
                Selection.of().withRange(IdRange.atLeast(DocumentId.of(99))),
                Selection.of().withIds(IdList.of(DocumentId.of(99), DocumentId.of(100))))
            .map(selection -> cluster.send(new Subquery.Count(selection), deadline, false))
            .toList();

    for (Selection selection :
        List.of(
            Selection.of().withIds(IdList.of(ID, DocumentId.of(101))),
            Selection.of().withRange(IdRange.below(DocumentId.of(100))))) {
      assertReadIsExact(
          new Subquery.Count(selection), new ExpectedState(snapshot, states.getLast().store()));
    }
    deadline.await(
        cluster.sources.prepare(cluster.shard, List.of(drawChange(ID)), snapshot, deadline));

    writePermits.release(1000);
    assertThat(importedCounts).map(count -> deadline.await(count).result()).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void preparesOtherDocumentsAfterTheirPendingChanges(boolean isImport) throws Exception {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    if (isImport) {
      commitBlockedImport(DocumentId.of(100), deadline);
    } else {
      blockWrites();
      commitLargeChange();
      awaitBlockedWrite();
    }
    List<Integer> dryRunSizes = new CopyOnWriteArrayList<>();
    cluster.getStore(0).dryRunHook = changes -> dryRunSizes.add(changes.size());
    int journalSize = cluster.getStore(0).getJournalSize();

    // This amendment read its snapshot before the large commit.
    deadline.await(
        cluster.sources.prepare(
            cluster.shard,
            List.of(drawChange(DocumentId.of(4))),
            states.getFirst().snapshot(),
            deadline));
    for (long id : new long[] {3, 4, 3, 3}) {
      LogHead head = cluster.log.readHead(deadline);
      DocumentChange change = drawChange(DocumentId.of(id));
      deadline.await(
          cluster.sources.prepare(cluster.shard, List.of(change), head.snapshot(), deadline));
      cluster.commitParts(
          head,
          change,
          List.of(ChangePart.encode(new ShardChange(cluster.shard.getName(), change))));
      recordState();
    }

    assertThat(dryRunSizes).containsExactly(1, 1, 1, 2, 3);
    assertThat(cluster.getStore(0).getJournalSize()).isEqualTo(journalSize + 5);
    writePermits.release(1_000_000);
    awaitAppliedCommits();
    assertThat(cluster.nodes[0].getStatus().intentCount()).isZero();
    assertReadIsExact(
        new Subquery.Count(Selection.of().withRange(IdRange.below(DocumentId.of(100)))),
        states.getLast());
  }

  @ParameterizedTest
  @ValueSource(strings = {"imported id", "large document", "constraint", "trigger", "refusal"})
  void dependentChangeIsTriedAgainAfterTheLargeCommit(String dependence) throws Exception {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    MemoryStore store = cluster.getStore(0);
    DocumentId id = dependence.equals("imported id") ? DocumentId.of(100) : ID;
    if (dependence.equals("large document")) {
      blockWrites();
      commitLargeChange();
      awaitBlockedWrite();
    } else {
      commitBlockedImport(DocumentId.of(100), deadline);
    }
    Snapshot snapshot = cluster.readSnapshot();
    store.dryRunHook =
        _ -> {
          if (store.getPosition() >= snapshot.number()) {
            throw new DocfedException(ErrorCode.INVALID_REQUEST, "refused after the commit");
          }
          if (dependence.equals("refusal")) {
            throw new DocfedException(ErrorCode.INVALID_REQUEST, "refused before the commit");
          }
        };
    if (dependence.equals("constraint")) {
      store.constraintValues = List.of(new ConstraintValue("unique", 1, "holder"));
    } else if (dependence.equals("trigger")) {
      store.changeDependence = ChangeDependence.ARBITRARY;
    }

    CompletableFuture<Void> prepared =
        cluster.sources.prepare(cluster.shard, List.of(drawChange(id)), snapshot, deadline);
    // This prepare follows the first through the node's queue.
    deadline.await(cluster.sources.prepare(cluster.shard, List.of(), snapshot, deadline));
    assertThat(prepared).isNotDone();
    writePermits.release(1_000_000);

    assertThatThrownBy(() -> deadline.await(prepared)).hasMessageContaining("refused after");
  }

  private DocumentChange drawChange(DocumentId id) {
    return cluster.orders.drawChange(
        id, id.equals(ID) ? null : states.getLast().store().findDocument(id));
  }

  private void commitBlockedImport(DocumentId importedId, Deadline deadline)
      throws InterruptedException {
    commitBlockedImport(IdRange.closed(importedId, importedId), deadline);
  }

  private void commitBlockedImport(IdRange idBounds, Deadline deadline)
      throws InterruptedException {
    ShardImport staging = cluster.sources.beginImport(cluster.shard, "large", deadline);
    try (BulkLoad load = staging.beginLoad()) {
      load.add(cluster.orders.drawDocument(100, 3));
      load.finish();
    }
    Map<String, byte[]> manifests = Map.of(cluster.shard.getName(), staging.finish());
    blockWrites();
    cluster.log.commitImport(
        "large", cluster.readSnapshot().number(), manifests, idBounds, _ -> false, deadline);
    awaitBlockedWrite();
  }

  /** Also makes the store apply every chunk in a write of its own, as an external database does. */
  private void blockWrites() {
    cluster.getStore(0).changeDependence = ChangeDependence.DOCUMENT;
    cluster.getStore(0).writeHook = writePermits::acquireUninterruptibly;
  }

  private void awaitBlockedWrite() throws InterruptedException {
    ShardCluster.waitUntil(
        () -> writePermits.availablePermits() == 0 && writePermits.hasQueuedThreads());
  }

  private void awaitAppliedCommits() throws InterruptedException {
    long lastCommit = cluster.readSnapshot().getLastCommit(cluster.shard);
    ShardCluster.waitUntil(() -> cluster.getStore(0).getPosition() >= lastCommit);
  }

  private void recordState() {
    states.add(new ExpectedState(cluster.readSnapshot(), cluster.copyExpectedData()));
  }

  /** Replaces the document, so that items are inserted, updated and deleted. */
  private void commitLargeChange() {
    List<Row> items =
        cluster
            .random
            .longs(0, ITEM_COUNT * 5 / 4)
            .distinct()
            .limit(ITEM_COUNT)
            .sorted()
            .mapToObj(cluster.orders::drawItem)
            .toList();
    commitChunked(
        createReplacement(new Document(ID, List.of(List.of(cluster.orders.drawHeader()), items))),
        AmendmentInfo.Kind.UPDATE);
  }

  /** Returns the change from the current document to the replacement, with rows in random order. */
  private DocumentChange createReplacement(@Nullable Document replacement) {
    List<RowChange> rows = new ArrayList<>();
    for (Fragment fragment : Orders.SCHEMA.fragments()) {
      Map<Object, Row> before = indexRows(states.getLast().store().findDocument(ID), fragment);
      indexRows(replacement, fragment)
          .forEach(
              (key, after) -> rows.add(new RowChange(fragment.index(), before.remove(key), after)));
      before.values().forEach(row -> rows.add(new RowChange(fragment.index(), row, null)));
    }
    Collections.shuffle(rows, cluster.random);
    return new DocumentChange(ID, rows);
  }

  private static Map<Object, Row> indexRows(@Nullable Document document, Fragment fragment) {
    Map<Object, Row> rowsByKey = new LinkedHashMap<>();
    if (document != null) {
      document
          .getRows(fragment)
          .forEach(row -> rowsByKey.put(fragment.isHeader() ? ID : row.getKey(), row));
    }
    return rowsByKey;
  }

  private void commitChunked(DocumentChange change, AmendmentInfo.Kind kind) {
    LogHead head = cluster.log.readHead(Deadline.createUnlimited());
    cluster.commitParts(head, change, cluster.uploadChange(head, change), kind);
    recordState();
  }

  /** Commits without a prepare at this node, as other replicas would allow. */
  private void commitSmallChanges() {
    for (int i = 0; i < 12; i++) {
      DocumentId id = i % 4 == 0 ? ID : DocumentId.of(cluster.random.nextInt(Orders.ID_COUNT));
      DocumentChange change =
          cluster.orders.drawChange(id, states.getLast().store().findDocument(id));
      cluster.commitParts(
          cluster.log.readHead(Deadline.createUnlimited()),
          change,
          List.of(ChangePart.encode(new ShardChange(cluster.shard.getName(), change))));
      recordState();
    }
  }

  private void assertReadsAreExact() {
    RowProjection items = RowProjection.of(Orders.ITEMS, Orders.ITEMS.fields());
    for (int i = 0; i < 40; i++) {
      assertReadIsExact(
          i < 2
              ? new Subquery.Fetch(IdList.of(ID), List.of(items), null, 16 << 20)
              : cluster.orders.drawSubquery(),
          i % 2 == 0 ? states.getLast() : states.get(cluster.random.nextInt(states.size())));
    }
  }

  private void assertReadIsExact(Subquery<?> subquery, ExpectedState state) {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    Object expected =
        new VersionedStore(cluster.shard.source(), state.store(), false)
            .execute(subquery, state.snapshot().number(), deadline);
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(state.snapshot(), deadline, false, 0);
    Object actual = deadline.await(cluster.sources.send(cluster.shard, subquery, options)).result();
    if (expected instanceof IdRange bounds) {
      assertThat(bounds.isEmpty() || bounds.span((IdRange) actual).equals(actual))
          .as("%s contains %s", actual, bounds)
          .isTrue();
    } else {
      assertThat(Orders.describeResult(subquery, actual))
          .as("%s at %d", subquery, state.snapshot().number())
          .isEqualTo(Orders.describeResult(subquery, expected));
    }
  }
}
