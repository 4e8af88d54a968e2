package io.docfed.source.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.memory.MemoryPool;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.HeapBudget;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.Orders;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionedStoreTest {
  private static final Source SOURCE = Orders.createSource(1);

  private final Random random = new Random(1);
  private final Orders orders = new Orders(random);
  private final List<MemoryStore> statesBySnapshot = new ArrayList<>();
  private MemoryStore store;
  private VersionedStore versions;
  private boolean isDurable;
  private boolean writing;
  private long residentBytes = 1 << 20;

  private void openStore(boolean durable) {
    isDurable = durable;
    store = new MemoryStore();
    versions = openVersions(durable);
    statesBySnapshot.clear();
    statesBySnapshot.add(store.copy());
  }

  private VersionedStore openVersions(boolean durable) {
    return new VersionedStore(
        SOURCE,
        store,
        new History(store, durable, new HeapBudget(MemoryPool.createRoot(residentBytes))));
  }

  private void commitImport(List<Document> documents) {
    try (BulkLoad load = store.beginLoad("import")) {
      documents.forEach(load::add);
      load.finish();
    }
    versions.attachImport(statesBySnapshot.size(), "import", JournalUpdate.NONE);
    statesBySnapshot.add(store.copy());
  }

  private void commitChanges(List<DocumentChange> changes) {
    versions.apply(statesBySnapshot.size(), changes);
    statesBySnapshot.add(store.copy());
  }

  /** Commits changes to two documents in one write. A copy of the store applies them one by one. */
  /** Changes documents in ascending order, as a bulk capture does, so that they form groups. */
  private void commitManyDocuments() {
    writing = true;
    MemoryStore expected = store.copy();
    List<DocumentChange> changes =
        random
            .ints(12, 0, Orders.ID_COUNT)
            .distinct()
            .sorted()
            .mapToObj(DocumentId::of)
            .map(id -> orders.drawChange(id, expected.findDocument(id)))
            .toList();
    long number = statesBySnapshot.size();
    new VersionedStore(SOURCE, expected, false).apply(number, changes);
    statesBySnapshot.add(expected);
    store.writeHook = () -> assertReadsSnapshot(orders.drawSubquery(), (int) number - 1);
    versions.apply(number, changes);
    store.writeHook = () -> {};
    writing = false;
  }

  @Test
  void expiryDeletesEveryRevisionOfAGroup() {
    openStore(true);
    commitManyDocuments();
    int revisionCount = versions.getRevisionCount();
    versions = new VersionedStore(SOURCE, store, true);
    assertThat(versions.getRevisionCount()).isEqualTo(revisionCount).isGreaterThan(1);
    versions.expire(1);
    assertThat(versions.getRevisionCount()).isZero();
    assertThat(new VersionedStore(SOURCE, store, true).getRevisionCount()).isZero();
  }

  private void commitRandomBatch() {
    writing = true;
    MemoryStore expected = store.copy();
    VersionedStore expectedVersions = new VersionedStore(SOURCE, expected, false);
    int[] ids = random.ints(2, 0, Orders.ID_COUNT).toArray();
    SortedMap<Long, List<DocumentChange>> changesByNumber = new TreeMap<>();
    for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
      long number = statesBySnapshot.size();
      List<DocumentChange> changes =
          random
              .ints(2, 0, ids.length)
              .mapToObj(index -> DocumentId.of(ids[index]))
              .distinct()
              .toList()
              .stream()
              .map(id -> orders.drawChange(id, expected.findDocument(id)))
              .toList();
      changesByNumber.put(number, changes);
      expectedVersions.apply(number, changes);
      statesBySnapshot.add(expected.copy());
    }
    versions.applyBatch(changesByNumber, JournalUpdate.NONE);
    writing = false;
  }

  /** Deletes the document if it is stored, and else creates it, from staged data. */
  private void commitWholeDocument(long numericId) {
    DocumentId id = DocumentId.of(numericId);
    long number = statesBySnapshot.size();
    Document stored = store.findDocument(id);
    if (stored == null) {
      try (BulkLoad load = store.beginLoad("document")) {
        load.add(orders.drawDocument(numericId, random.nextInt(5)));
        load.finish();
      }
      versions.attachDocument(number, id, "document", JournalUpdate.NONE);
    } else {
      List<StagedImage> images = new ArrayList<>();
      for (Fragment fragment : Orders.SCHEMA.fragments()) {
        List<RowChange> deletes =
            Lists.transform(
                stored.getRows(fragment), row -> new RowChange(fragment.index(), row, null));
        images.add(
            versions.stageImage(
                "image/" + number + "/" + fragment.index(), new DocumentChange(id, deletes)));
      }
      versions.deleteDocument(number, id, images, JournalUpdate.NONE);
    }
    statesBySnapshot.add(store.copy());
  }

  private void commitRandomWrite() {
    writing = true;
    if (random.nextInt(15) == 0) {
      commitImport(
          LongStream.range(0, Orders.ID_COUNT)
              .filter(id -> store.findDocument(DocumentId.of(id)) == null && random.nextBoolean())
              .mapToObj(id -> orders.drawDocument(id, random.nextInt(5)))
              .toList());
    } else if (isDurable && random.nextInt(5) == 0) {
      commitWholeDocument(random.nextInt(Orders.ID_COUNT));
    } else {
      DocumentId id = DocumentId.of(random.nextInt(Orders.ID_COUNT));
      commitChanges(List.of(orders.drawChange(id, store.findDocument(id))));
    }
    writing = false;
  }

  private void assertReadsSnapshot(Subquery<?> subquery, int snapshot) {
    MemoryStore state = statesBySnapshot.get(snapshot);
    Object expected =
        new VersionedStore(SOURCE, state, false)
            .execute(subquery, snapshot, Deadline.createUnlimited());
    Object actual = versions.execute(subquery, snapshot, Deadline.createUnlimited());
    if (actual instanceof IdRange bounds) {
      assertThat(bounds.span((IdRange) expected))
          .as("%s at %d", subquery, snapshot)
          .satisfiesAnyOf(
              span -> assertThat(span).isEqualTo(bounds),
              span -> assertThat(span.isEmpty()).isTrue());
    } else {
      assertThat(Orders.describeResult(subquery, actual))
          .as("%s at %d", subquery, snapshot)
          .isEqualTo(Orders.describeResult(subquery, expected));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 4000, 1})
  void everySnapshotIsExactWhileCommitsAreAppliedDuringReads(long maxResidentBytes) {
    residentBytes = maxResidentBytes;
    for (int round = 0; round < 300; round++) {
      boolean durable = round % 2 == 0;
      openStore(durable);
      int writeInverseProbability = 2 << random.nextInt(7);
      store.readHook =
          _ -> {
            if (!writing
                && statesBySnapshot.size() < 400
                && random.nextInt(writeInverseProbability) == 0) {
              commitRandomWrite();
            }
          };
      for (int step = 0; step < 60; step++) {
        commitRandomWrite();
        if (random.nextInt(8) == 0) {
          commitRandomBatch();
        }
        if (random.nextInt(8) == 0) {
          commitManyDocuments();
        }
        if (durable && random.nextInt(20) == 0) {
          versions = openVersions(true);
        }
        int age = random.nextInt(Math.min(statesBySnapshot.size(), 1 << random.nextInt(8)));
        assertReadsSnapshot(orders.drawSubquery(), statesBySnapshot.size() - 1 - age);
      }
    }
  }

  @Test
  void evictedRevisionsExpireWithTheirRecords() {
    residentBytes = 4000;
    openStore(true);
    for (int step = 0; step < 300; step++) {
      commitRandomWrite();
    }
    int horizon = statesBySnapshot.size() / 2;
    int revisionCount = versions.getRevisionCount();

    versions.expire(horizon);

    assertThat(versions.getRevisionCount())
        .isLessThan(revisionCount)
        .isEqualTo(openVersions(true).getRevisionCount());
    for (int snapshot = horizon; snapshot < statesBySnapshot.size(); snapshot++) {
      assertReadsSnapshot(orders.drawSubquery(), snapshot);
    }
    versions.expire(Long.MAX_VALUE);
    assertThat(openVersions(true).getRevisionCount()).isZero();
  }

  @Test
  void onlyTheFirstChangeOfADocumentAfterAnImportReadsTheStore() {
    openStore(true);
    DocumentId id = DocumentId.of(7);
    commitImport(List.of(orders.drawDocument(7, 3)));
    AtomicInteger readCount = new AtomicInteger();
    store.readHook = _ -> readCount.incrementAndGet();
    commitChanges(List.of(orders.drawChange(id, store.findDocument(id))));
    assertThat(readCount.getAndSet(0)).isPositive();
    for (int step = 0; step < 20; step++) {
      commitChanges(List.of(orders.drawChange(id, store.findDocument(id))));
    }
    assertThat(readCount).hasValue(0);
  }

  @Test
  void firstChangeOfADocumentNeedsFewReadsAfterManyImports() {
    openStore(true);
    for (int id = 0; id < 300; id++) {
      commitImport(List.of(orders.drawDocument(id, 1)));
    }
    versions.expire(10);
    AtomicInteger readCount = new AtomicInteger();
    store.readHook = _ -> readCount.incrementAndGet();
    for (int numericId : List.of(0, 9, 10, 11, 150, 298, 299, 300)) {
      DocumentId id = DocumentId.of(numericId);
      readCount.set(0);
      commitChanges(List.of(orders.drawChange(id, store.findDocument(id))));
      assertThat(readCount).hasValueLessThanOrEqualTo(numericId < 10 ? 1 : 11);
    }
    for (int snapshot = 10; snapshot < statesBySnapshot.size(); snapshot++) {
      assertReadsSnapshot(new Subquery.Count(Selection.of()), snapshot);
    }
  }

  @Test
  void largeDocumentIsReadInWindowsAfterMostOfItChanged() {
    openStore(true);
    Document document = orders.drawDocument(7, 60_000);
    commitImport(List.of(document));
    List<RowChange> rows =
        document.getRows(Orders.ITEMS).stream()
            .filter(_ -> random.nextInt(4) > 0)
            .map(
                item ->
                    new RowChange(
                        1,
                        item,
                        random.nextBoolean() ? null : orders.drawItem((Long) item.getKey())))
            .toList();
    commitChanges(
        Lists.partition(rows, 10_000).stream()
            .map(part -> new DocumentChange(document.id(), part))
            .toList());

    RowProjection projection = RowProjection.of(Orders.ITEMS, Orders.ITEMS.fields());
    List<Row> read = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      Object afterKey = read.isEmpty() ? null : read.getLast().getKey();
      Subquery.Fetch fetch =
          new Subquery.Fetch(IdList.of(document.id()), List.of(projection), afterKey, 100_000);
      FetchResult result = versions.execute(fetch, 1, Deadline.createUnlimited());
      assertThat(result.getByteCount()).isLessThan(100_100);
      read.addAll(result.readRows(0, 0, projection));
      hasMore = result.getTotalCount(0, 0) > result.getRowCount(0, 0);
    }
    assertThat(read).isEqualTo(document.getRows(Orders.ITEMS));
  }

  @Test
  void interruptedCommitStaysInvisibleAndContinuesAfterARestart() {
    openStore(true);
    Document document = orders.drawDocument(1, 3);
    commitImport(List.of(document));
    List<DocumentChange> parts =
        document.getRows(Orders.ITEMS).stream()
            .map(item -> new DocumentChange(document.id(), List.of(new RowChange(1, item, null))))
            .toList();
    Iterable<DocumentChange> failing =
        () -> IntStream.range(0, 3).mapToObj(i -> parts.subList(0, 2).get(i)).iterator();
    assertThatThrownBy(() -> versions.apply(2, failing))
        .isInstanceOf(IndexOutOfBoundsException.class);

    versions = new VersionedStore(SOURCE, store, true);
    Subquery<?> itemCount =
        new Subquery.Find(
            Selection.of(),
            Order.IDENTITY_ASCENDING,
            9,
            List.of(new Output.ItemCount(Atom.of(Orders.ITEMS))));
    assertThat(versions.getPosition()).isEqualTo(1);
    assertThat(store.findDocument(document.id()).getRows(Orders.ITEMS)).hasSize(2);
    assertReadsSnapshot(itemCount, 1);
    commitChanges(parts);
    assertThat(versions.getRevisionCount()).isEqualTo(3);
    assertThat(store.findDocument(document.id()).getRows(Orders.ITEMS)).isEmpty();
    assertReadsSnapshot(itemCount, 1);
  }

  @Test
  void expiryDeletesBeforeImagesAndRefusesTheirSnapshots() {
    openStore(true);
    for (int i = 0; i < 100; i++) {
      commitRandomWrite();
    }
    Subquery<?> count = new Subquery.Count(Selection.of());
    try (VersionedStore.Pin pin = versions.pin(40)) {
      versions.expire(80);
      assertReadsSnapshot(count, (int) pin.getSnapshot());
    }
    versions.expire(80);
    versions = new VersionedStore(SOURCE, store, true);
    assertReadsSnapshot(count, 80);
    assertThatThrownBy(() -> versions.execute(count, 79, Deadline.createUnlimited()))
        .hasMessageContaining("expired");

    store.readHook = _ -> versions.expire(100);
    assertThatThrownBy(() -> versions.execute(count, 90, Deadline.createUnlimited()))
        .hasMessageContaining("expired");
    assertThat(store.getJournalSize()).isEqualTo(1);
    assertReadsSnapshot(count, 100);
  }
}
