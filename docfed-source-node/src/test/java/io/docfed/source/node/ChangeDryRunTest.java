package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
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
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.client.ShardImport;
import io.docfed.source.node.prepare.ChangeDryRuns;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.Orders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store's dry run of the changes that a node prepares. */
@Timeout(120)
class ChangeDryRunTest {
  private final Deadline deadline = Deadline.createUnlimited();
  private ShardCluster cluster;
  private MemoryStore store;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new ShardCluster(directory, 1);
    store = cluster.getStore(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  /**
   * Makes the store refuse a dry run of more than one change, as if each took the last item in
   * stock.
   */
  private void acceptOneChange(ChangeDependence dependence) {
    store.changeDependence = dependence;
    store.dryRunHook =
        changes -> {
          if (changes.size() > 1) {
            throw new DocfedException(ErrorCode.INVALID_REQUEST, "out of stock");
          }
        };
  }

  private DocumentChange createDocument(long id) {
    return cluster.orders.drawChange(DocumentId.of(id), null);
  }

  private void prepare(Snapshot snapshot, DocumentChange... changes) {
    deadline.await(cluster.sources.prepare(cluster.shard, List.of(changes), snapshot, deadline));
  }

  private void commit(LogHead head, DocumentChange change) {
    cluster.commitParts(
        head, change, List.of(ChangePart.encode(new ShardChange(cluster.shard.getName(), change))));
  }

  @Test
  void triesABatchInOneDryRun() {
    acceptOneChange(ChangeDependence.VALUES);
    assertThatThrownBy(() -> prepare(cluster.readSnapshot(), createDocument(1), createDocument(1)))
        .hasMessageContaining("out of stock");
    prepare(cluster.readSnapshot(), createDocument(1));
  }

  @Test
  void triesDependentChunksInOneDryRun() {

    acceptOneChange(ChangeDependence.DOCUMENT);
    Document document = cluster.orders.drawDocument(7, 300);
    DocumentChange change =
        new DocumentChange(
            document.id(),
            Lists.transform(
                document.getRows(Orders.ITEMS),
                row -> new RowChange(Orders.ITEMS.index(), null, row)));
    LogHead head = cluster.log.readHead(deadline);
    List<ChangePart> parts = cluster.uploadChange(head, change);
    Runnable prepare =
        () ->
            deadline.await(
                cluster.sources.prepareUploaded(
                    cluster.shard, change.id(), parts, head.snapshot(), deadline));
    assertThatThrownBy(prepare::run).hasMessageContaining("out of stock");
    store.dryRunHook = _ -> {};
    prepare.run();
  }

  @Test
  void triesChangeAfterUndecidedOnesUntilTheyHaveCommittedOrBeenFenced() throws Exception {
    acceptOneChange(ChangeDependence.ARBITRARY);
    LogHead head = cluster.log.readHead(deadline);
    DocumentChange first = createDocument(1);
    prepare(head.snapshot(), first);
    assertThatThrownBy(() -> prepare(head.snapshot(), createDocument(2)))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getMessage()).contains("amendments in progress", "out of stock"));
    commit(head, first);
    // This one is abandoned.
    prepare(cluster.readSnapshot(), createDocument(2));
    ShardCluster.waitUntil(
        () -> {
          try {
            prepare(cluster.readSnapshot(), createDocument(3));
            return true;
          } catch (DocfedException _) {
            return false;
          }
        });
  }

  @Test
  void leavesOutdatedChangeToTheLog() {
    LogHead head = cluster.log.readHead(deadline);
    commit(head, createDocument(1));
    cluster.assertServesExpectedData();
    acceptOneChange(ChangeDependence.VALUES);
    prepare(head.snapshot(), createDocument(1), createDocument(1));
    assertThatThrownBy(() -> prepare(cluster.readSnapshot(), createDocument(1), createDocument(1)))
        .hasMessageContaining("out of stock");
  }

  @Test
  void replaysDependentCommitsSingly() throws Exception {
    store.changeDependence = ChangeDependence.ARBITRARY;
    cluster.nodes[0].close();
    for (long id = 1; id <= 5; id++) {
      commit(cluster.log.readHead(deadline), createDocument(id));
    }
    Set<Long> positions = ConcurrentHashMap.newKeySet();
    store.writeHook = () -> positions.add(store.getPosition());
    cluster.startNode(0);
    ShardCluster.waitUntil(cluster.nodes[0]::isReady);
    assertThat(positions).contains(1L, 2L, 3L, 4L);
  }

  @Test
  void answersEveryReadWhileTheStoreRefusesACommit() throws Exception {
    commit(cluster.log.readHead(deadline), createDocument(1));
    cluster.assertServesExpectedData();
    store.dryRunHook =
        _ -> {
          throw new DocfedException(ErrorCode.INVALID_REQUEST, "new constraint");
        };
    store.writeHook =
        () -> {
          throw new DocfedException(ErrorCode.SOURCE_ERROR, "new constraint");
        };
    commit(cluster.log.readHead(deadline), createDocument(2));
    commit(cluster.log.readHead(deadline), createDocument(3));
    ShardCluster.waitUntil(() -> canCountDocument(2) && canCountDocument(3));
    cluster.assertServesExpectedData();
    assertThat(store.count(Selection.of(), ReadOptions.createLatest(deadline))).isEqualTo(1);
    assertThatThrownBy(() -> prepare(cluster.readSnapshot(), createDocument(4)))
        .hasMessageContaining("shop");

    store.writeHook = () -> {};
    store.dryRunHook = _ -> {};
    ShardCluster.waitUntil(() -> canCountDocument(3) && cluster.nodes[0].isReady());
    cluster.assertServesExpectedData();
  }

  private boolean canCountDocument(long id) {
    try {
      assertThat(
              cluster.execute(
                  new Subquery.Count(Selection.of().withIds(IdList.of(DocumentId.of(id))))))
          .isEqualTo(1);
      return true;
    } catch (DocfedException _) {
      return false;
    }
  }

  /** Makes the store refuse a change of laterId in a dry run that has changed earlierId. */
  private void refuseSequence(long earlierId, long laterId) {
    store.changeDependence = ChangeDependence.ARBITRARY;
    store.dryRunHook =
        changes -> {
          List<DocumentId> ids = changes.stream().map(DocumentChange::id).toList();
          int index = ids.indexOf(DocumentId.of(earlierId));
          if (index >= 0 && index < ids.lastIndexOf(DocumentId.of(laterId))) {
            throw new DocfedException(ErrorCode.INVALID_REQUEST, "out of stock");
          }
        };
  }

  @Test
  void triesChangeBeforeUndecidedOnes() {
    refuseSequence(2, 1);
    prepare(cluster.readSnapshot(), createDocument(1));

    assertThatThrownBy(() -> prepare(cluster.readSnapshot(), createDocument(2)))
        .hasMessageContaining("out of stock");
  }

  private void prepareChunks(LogHead head, long id) {
    Document document = cluster.orders.drawDocument(id, 300);
    DocumentChange change =
        new DocumentChange(
            document.id(),
            Lists.transform(
                document.getRows(Orders.ITEMS),
                row -> new RowChange(Orders.ITEMS.index(), null, row)));
    deadline.await(
        cluster.sources.prepareUploaded(
            cluster.shard,
            change.id(),
            cluster.uploadChange(head, change),
            head.snapshot(),
            deadline));
  }

  @Test
  void triesChangeAfterUndecidedChunks() {
    refuseSequence(7, 2);
    cluster.sources.leaseUploaded(cluster.shard, DocumentId.of(7), deadline);
    prepareChunks(cluster.log.readHead(deadline), 7);

    assertThatThrownBy(() -> prepare(cluster.readSnapshot(), createDocument(2)))
        .hasMessageContaining("out of stock");
    prepare(cluster.readSnapshot(), createDocument(3));
  }

  @Test
  void waitsForTheFenceOfDiscardedChunks() {
    refuseSequence(7, 2);
    LogHead head = cluster.log.readHead(deadline);
    DocumentChange change = createDocument(7);
    List<ChangePart> parts = cluster.uploadChange(head, change);
    cluster.sources.leaseUploaded(cluster.shard, change.id(), deadline);
    deadline.await(
        cluster.sources.prepareUploaded(
            cluster.shard, change.id(), parts, head.snapshot(), deadline));
    cluster.log.discardChunks(parts, deadline);

    List<ErrorCode> errorCodes = new ArrayList<>();
    while (true) {
      try {
        prepare(cluster.readSnapshot(), createDocument(2));
        break;
      } catch (DocfedException e) {
        errorCodes.add(e.getCode());
      }
    }
    assertThat(errorCodes).doesNotContain(ErrorCode.SNAPSHOT_EXPIRED);
    assertThat(cluster.readSnapshot().number()).isGreaterThan(head.snapshot().number());
  }

  @Test
  void fencesChunksWithoutALeaseInsteadOfRepeatingThem() throws Exception {
    refuseSequence(7, 2);
    LogHead head = cluster.log.readHead(deadline);
    prepareChunks(head, 7);
    Set<DocumentId> triedIds = ConcurrentHashMap.newKeySet();
    store.dryRunHook = changes -> changes.forEach(change -> triedIds.add(change.id()));

    ShardCluster.waitUntil(() -> startPrepare(3).handle((_, failure) -> failure == null).join());

    assertThat(triedIds).containsExactly(DocumentId.of(3));
    assertThat(cluster.readSnapshot().number()).isGreaterThan(head.snapshot().number());
  }

  @Test
  void largeChangeIsAbandonedOnceAllItsLeasesAreCancelled() {
    ChangeDryRuns dryRuns = new ChangeDryRuns(store);
    DocumentId id = DocumentId.of(7);
    List<Deadline> leases = List.of(Deadline.createUnlimited(), Deadline.createUnlimited());
    leases.forEach(lease -> dryRuns.recordLease(id, lease));
    dryRuns.addLargeUndecided(id, 0, List.of(createDocument(7)), 0);

    leases.getFirst().cancel();
    assertThat(dryRuns.hasAbandonedLargeChange(DocumentId.of(2))).isFalse();
    leases.getLast().cancel();
    assertThat(dryRuns.hasAbandonedLargeChange(DocumentId.of(2))).isTrue();
    assertThat(dryRuns.hasAbandonedLargeChange(id)).isFalse();
  }

  @Test
  void fencesChunksFromBeforeARestartBeforeItAcceptsAChange() throws Exception {
    refuseSequence(7, 2);
    LogHead head = cluster.log.readHead(deadline);
    prepareChunks(head, 7);
    restartNode();

    ShardCluster.waitUntil(() -> startPrepare(3).handle((_, failure) -> failure == null).join());

    assertThat(cluster.readSnapshot().number()).isGreaterThan(head.snapshot().number());
  }

  private void restartNode() throws Exception {
    cluster.nodes[0].close();
    cluster.startNode(0);
    ShardCluster.waitUntil(cluster.nodes[0]::isReady);
  }

  private CompletableFuture<Void> startPrepare(long id) {
    return cluster.sources.prepare(
        cluster.shard, List.of(createDocument(id)), cluster.readSnapshot(), deadline);
  }

  private ShardImport stageImport(long id) {
    ShardImport staging = cluster.sources.beginImport(cluster.shard, "import", deadline);
    BulkLoad load = staging.beginLoad();
    load.add(cluster.orders.drawDocument(id, 1));
    load.finish();
    return staging;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsNoChangeWhileACheckedImportCanCommit(boolean restartsNode) throws Exception {
    store.changeDependence = ChangeDependence.ARBITRARY;
    var _ = stageImport(7).finish();
    if (restartsNode) {
      restartNode();
    }

    // The import's lease is not renewed.
    ShardCluster.waitUntil(() -> startPrepare(2).handle((_, failure) -> failure == null).join());

    assertThat(store.getStagedImports()).isEmpty();
  }

  @Test
  void acceptsNoImportWhileAPreparedChangeCanCommit() {
    store.changeDependence = ChangeDependence.ARBITRARY;
    Snapshot snapshot = cluster.readSnapshot();
    prepare(snapshot, createDocument(2));

    byte[] manifest = stageImport(7).finish();

    long fenceNumber = cluster.readSnapshot().number();
    assertThat(fenceNumber).isGreaterThan(snapshot.number());
    cluster.log.commitImport(
        "import", fenceNumber, Map.of(cluster.shard.getName(), manifest), _ -> false, deadline);
    prepare(cluster.readSnapshot(), createDocument(2));
  }

  @Test
  void fencesAPreparedChangeWhenTheRulesChange() throws Exception {
    Snapshot snapshot = cluster.readSnapshot();
    prepare(snapshot, createDocument(1));

    store.ruleVersion = 1;

    ShardCluster.waitUntil(() -> cluster.readSnapshot().number() > snapshot.number());
    cluster.amend(1);
    cluster.assertServesExpectedData();
  }

  @ParameterizedTest
  @ValueSource(strings = {"amendment", "trigger", "chunks", "import"})
  void invalidatesLostReservationsBeforeItIsReady(String writeKind) throws Exception {
    if (writeKind.equals("trigger")) {
      store.changeDependence = ChangeDependence.ARBITRARY;
    } else {
      store.constraintValues = List.of(new ConstraintValue("unique", 1, "holder"));
    }
    LogHead head = cluster.log.readHead(deadline);
    switch (writeKind) {
      case "chunks" -> prepareChunks(head, 1);
      case "import" -> stageImport(1).finish();
      default -> prepare(head.snapshot(), createDocument(1));
    }

    cluster.emptyDisk(0);
    cluster.startNode(0);
    ShardCluster.waitUntil(cluster.nodes[0]::isReady);

    assertThat(cluster.readSnapshot().number()).isGreaterThan(head.snapshot().number());
    assertThat(
            ReservationRegistry.getInvalidationId(
                cluster.shard, cluster.log.readMetadata(deadline)))
        .isNotEmpty();
    cluster.amend(1);
    cluster.assertServesExpectedData();
  }

  @Test
  void restartCommitsNoFenceIfTheShardHasReservedNothing() throws Exception {
    cluster.amend(1);
    long headNumber = cluster.readSnapshot().number();

    restartNode();

    assertThat(cluster.readSnapshot().number()).isEqualTo(headNumber);
  }
}
