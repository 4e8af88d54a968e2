package io.docfed.source.version;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.memory.MemoryPool;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.HeapBudget;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.Orders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a document whose before-images exceed the bytes of a window of {@link PatchedRows}. */
class LargeBeforeImagesTest {
  private static final Source SOURCE = Orders.createSource(1);
  private static final DocumentId ID = DocumentId.of(7);
  private static final RowProjection ALL_ITEMS =
      RowProjection.of(Orders.ITEMS, Orders.ITEMS.fields());
  private static final int KEY_COUNT = 100;

  private final MemoryStore store = new MemoryStore();
  private VersionedStore versions = new VersionedStore(SOURCE, store, true);

  /** With {@link #modelItems}, the expected document after the last commit. */
  private Row modelHeader = Row.of(1L, "r", 0L);

  private final SortedMap<Long, Row> modelItems = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedDocumentIsReadInBoundedWindowsAndLinearTime(boolean hasDescendingParts) {
    String text = "x".repeat(50_000);
    LongStream.range(0, 600).forEach(key -> modelItems.put(key, Row.of(key, text, key)));
    importModel();
    List<RowChange> deletes =
        modelItems.values().stream().map(item -> new RowChange(1, item, null)).toList();
    List<List<RowChange>> parts =
        new ArrayList<>(Lists.partition(hasDescendingParts ? deletes.reversed() : deletes, 6));
    parts.addFirst(List.of(new RowChange(0, modelHeader, null)));
    List<StagedImage> images = new ArrayList<>();
    for (List<RowChange> part : parts) {
      images.add(versions.stageImage("image/" + images.size() + "/", new DocumentChange(ID, part)));
    }
    versions.deleteDocument(2, ID, images, JournalUpdate.NONE);
    AtomicInteger windowCount = new AtomicInteger();
    AtomicInteger partReadCount = new AtomicInteger();
    store.readHook = _ -> windowCount.incrementAndGet();
    store.journalScanHook = partReadCount::incrementAndGet;

    // Without an afterKey, a fetch counts all items.
    FetchResult result =
        versions.execute(
            new Subquery.Fetch(IdList.of(ID), List.of(ALL_ITEMS), null, 1),
            1,
            Deadline.createUnlimited());
    assertThat(result.getTotalCount(0, 0)).isEqualTo(600);
    assertThat(windowCount).as("windows for 30 MB of text").hasValueGreaterThan(10);
    assertThat(partReadCount.getAndSet(0)).isLessThan(2 * parts.size());

    result =
        versions.execute(
            new Subquery.Fetch(IdList.of(ID), List.of(ALL_ITEMS), 299L, 1),
            1,
            Deadline.createUnlimited());
    assertThat(result.readRows(0, 0, ALL_ITEMS)).containsExactly(modelItems.get(300L));
    assertThat(partReadCount).hasValueLessThan(parts.size() / 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneLargeChangeIsLoadedOnceForAllWindowsAndReads(boolean isDescending) {
    LongStream.range(0, 40_000)
        .forEach(key -> modelItems.put(key, Row.of(key, "x".repeat(20), key)));
    importModel();
    List<RowChange> deletes =
        modelItems.values().stream().map(item -> new RowChange(1, item, null)).toList();
    versions.apply(2, List.of(new DocumentChange(ID, isDescending ? deletes.reversed() : deletes)));
    // The record must be only in the journal, like one that exceeds the resident bytes.
    versions =
        new VersionedStore(
            SOURCE, store, new History(store, true, new HeapBudget(MemoryPool.createRoot(1))));
    AtomicInteger recordReadCount = new AtomicInteger();
    store.journalScanHook = recordReadCount::incrementAndGet;

    for (Long afterKey : Arrays.asList(null, 0L, 19_999L)) {
      FetchResult result =
          versions.execute(
              new Subquery.Fetch(IdList.of(ID), List.of(ALL_ITEMS), afterKey, 16 << 20),
              1,
              Deadline.createUnlimited());
      assertThat(result.readRows(0, 0, ALL_ITEMS))
          .isEqualTo(List.copyOf(modelItems.tailMap(afterKey == null ? 0 : afterKey + 1).values()));
    }

    // The collector may clear the shared copy.
    assertThat(recordReadCount).hasValueBetween(1, 4);
  }

  @Test
  void windowDecodesOnlyTheScatteredDeletesThatHaveAKeyInIt() {
    String text = "x".repeat(50_000);
    LongStream.range(0, 600).forEach(key -> modelItems.put(key, Row.of(key, text, key)));
    importModel();
    for (long key = 0; key < 300; key++) {
      List<RowChange> deletes =
          List.of(
              new RowChange(1, modelItems.get(key + 300), null),
              new RowChange(1, modelItems.get(key), null));
      versions.apply(key + 2, List.of(new DocumentChange(ID, deletes)));
    }
    // A reopened store reads the changes from the journal.
    versions = new VersionedStore(SOURCE, store, true);
    AtomicInteger revisionReadCount = new AtomicInteger();
    store.journalScanHook = revisionReadCount::incrementAndGet;

    FetchResult result =
        versions.execute(
            new Subquery.Fetch(IdList.of(ID), List.of(ALL_ITEMS), null, 1),
            1,
            Deadline.createUnlimited());
    assertThat(result.getTotalCount(0, 0)).isEqualTo(600);
    assertThat(revisionReadCount).hasValueBetween(1, 2 * modelItems.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everySnapshotMatchesTheModelWithRandomRowSizes(long seed) {
    Random random = new Random(seed);
    LongStream.range(0, KEY_COUNT).forEach(key -> modelItems.put(key, drawItem(random, key)));
    importModel();
    SortedMap<Long, Document> expectedBySnapshot = new TreeMap<>(Map.of(1L, copyModel()));
    for (long number = 2; number <= 6; number++) {
      versions.apply(number, amendModel(random));
      expectedBySnapshot.put(number, copyModel());
    }
    if (random.nextBoolean()) {
      versions = new VersionedStore(SOURCE, store, true);
    }
    expectedBySnapshot.forEach(
        (snapshot, expected) -> assertReads(random, expected, snapshot, PendingChanges.NONE));

    // A pending change gives the same rows before its commit and after later ones.
    List<DocumentChange> parts = amendModel(random);
    Document expected = copyModel();
    PendingChanges pending =
        new PendingChanges(6, Map.of(ID, List.of(PendingChange.collectParts(parts))));
    assertReads(random, expected, 7, pending);
    versions.apply(7, parts);
    versions.apply(8, amendModel(random));
    assertReads(random, expected, 7, pending);
  }

  private Document copyModel() {
    return new Document(ID, List.of(List.of(modelHeader), List.copyOf(modelItems.values())));
  }

  private void importModel() {
    try (BulkLoad load = store.beginLoad("import")) {
      load.add(copyModel());
      load.finish();
    }
    versions.attachImport(1, "import", JournalUpdate.NONE);
  }

  /** One item in 100 is larger than a window. */
  private static Row drawItem(Random random, long key) {
    int length =
        random.nextInt(100) == 0 ? 2_200_000 : random.nextInt(random.nextBoolean() ? 9 : 300_000);
    return Row.of(key, "c" + random.nextInt(2) + "x".repeat(length), random.nextLong());
  }

  /** Returns the parts of a random amendment, whose rows are in key order or shuffled. */
  private List<DocumentChange> amendModel(Random random) {
    Row header = modelHeader.with(Orders.TOTAL, random.nextLong());
    List<RowChange> rows = new ArrayList<>(List.of(new RowChange(0, modelHeader, header)));
    modelHeader = header;
    int maxKeyStep = 1 << random.nextInt(4);
    for (long key = 0; key < KEY_COUNT; key += 1 + random.nextInt(maxKeyStep)) {
      Row before = modelItems.get(key);
      Row after = before != null && random.nextInt(4) > 0 ? null : drawItem(random, key);
      modelItems.compute(key, (_, _) -> after);
      rows.add(new RowChange(1, before, after));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(rows, random);
    }
    return Lists.partition(rows, 1 << random.nextInt(8)).stream()
        .map(part -> new DocumentChange(ID, part))
        .toList();
  }

  private void assertReads(
      Random random, Document expected, long snapshot, PendingChanges pending) {
    ReadOptions options = new ReadOptions(Deadline.createUnlimited(), snapshot, IdList.EMPTY);
    Atom filtered = new Atom(Orders.ITEMS, List.of(new FieldFilter.Prefix(Orders.CODE, "c1")));
    for (Atom atom : List.of(Atom.of(Orders.HEADER), Atom.of(Orders.ITEMS), filtered)) {
      RowProjection projection =
          new RowProjection(atom, atom.fragment().fields(), Integer.MAX_VALUE);
      List<Row> rows = new ArrayList<>();
      for (boolean hasMore = true; hasMore; ) {
        Object afterKey = rows.isEmpty() ? null : rows.getLast().getKey();
        Subquery.Fetch fetch =
            new Subquery.Fetch(
                IdList.of(ID), List.of(projection), afterKey, random.nextInt(1, 8 << 20));
        FetchResult result = versions.executeWithOptions(fetch, options, pending);
        rows.addAll(result.readRows(0, 0, projection));
        hasMore = result.getTotalCount(0, 0) > result.getRowCount(0, 0);
      }
      List<Row> expectedRows =
          expected.getRows(atom.fragment()).stream().filter(atom::matches).toList();
      // Hash codes keep the texts out of a failure message.
      assertThat(Lists.transform(rows, Row::hashCode))
          .as("%s at snapshot %d", atom, snapshot)
          .isEqualTo(Lists.transform(expectedRows, Row::hashCode));
    }
  }
}
