package io.docfed.store.postgresql;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.IdList;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.StoreWrite;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * One of a managed source's {@code stored_sums}: a direct-mapped table from a numeric id to the sum
 * of one field over the document's items, filled by reads. Thread-safe.
 */
final class SumCache {
  private static final long NO_ID = -1;
  private static final int MAX_SLOT_COUNT = 1 << 22;
  private static final int STAMP_COUNT = 1 << 12;

  private final Output.ItemSum output;
  private final long[] slotIds;
  private final long[] slotSums;

  /** The {@link #writeCount} of the last write to any id with this remainder. */
  private final long[] writeStamps = new long[STAMP_COUNT];

  private long writeCount;

  /** Holds at most maxBytes, at 16 bytes for each document. */
  SumCache(Output.ItemSum output, long maxBytes) {
    this.output = output;
    int slotCount = Math.clamp(maxBytes / (2 * Long.BYTES), 1, MAX_SLOT_COUNT);
    slotIds = new long[slotCount];
    slotSums = new long[slotCount];
    Arrays.fill(slotIds, NO_ID);
  }

  /** Returns a cache for each declared sum. Together they take at most a sixteenth of the heap. */
  static List<SumCache> createCaches(PostgresSettings settings) {
    Schema schema = settings.schema();
    List<Field> fields =
        schema.identityType().isText() ? List.of() : settings.getSource().store().storedSums();
    return fields.stream()
        .map(
            field ->
                new SumCache(
                    new Output.ItemSum(Atom.of(schema.getFragment(field.fragmentIndex())), field),
                    HeapShare.STORED_SUMS.getMaxBytes() / fields.size()))
        .toList();
  }

  /** Returns whether the subquery asks only for this sum, of all its bound ids. */
  boolean canAnswer(Subquery.Find find) {
    IdList ids = find.selection().ids();
    return ids != null
        && ids.size() <= find.limit()
        && find.selection().atoms().isEmpty()
        && find.outputs().equals(List.of(output));
  }

  /** Answers a subquery that {@link #canAnswer} accepts. The database computes uncached sums. */
  FindResult find(
      Subquery.Find find, IdList excludedIds, Function<Subquery.Find, FindResult> database) {
    Selection selection = find.selection();
    IdList ids =
        Objects.requireNonNull(selection.ids()).within(selection.range()).subtract(excludedIds);
    long[] sums = new long[ids.size()];
    boolean[] isCached = new boolean[ids.size()];
    long startCount = readSlots(ids, sums, isCached);
    IdList missingIds = ids.select(index -> !isCached[index]);
    if (missingIds.isEmpty()) {
      return new FindResult(ids, List.of(new Column(sums)));
    }
    FindResult computed =
        database.apply(
            new Subquery.Find(
                Selection.of().withIds(missingIds), find.order(), find.limit(), find.outputs()));
    fillSlots(computed, startCount);
    IdList foundIds = ids.subtract(missingIds).union(computed.ids());
    Column column = new Column(foundIds.size());
    int foundIndex = 0;
    int computedIndex = 0;
    for (int index = 0; foundIndex < foundIds.size(); index++) {
      if (isCached[index]) {
        column.setLong(foundIndex++, sums[index]);
      } else if (ids.getLong(index) == foundIds.getLong(foundIndex)) {
        column.set(foundIndex++, computed.columns().getFirst().get(computedIndex++));
      }
    }
    return new FindResult(foundIds, List.of(column));
  }

  /** Returns the current {@link #writeCount}. */
  private synchronized long readSlots(IdList ids, long[] sums, boolean[] isCached) {
    for (int index = 0; index < ids.size(); index++) {
      long id = ids.getLong(index);
      int slot = Math.floorMod(id, slotIds.length);
      isCached[index] = slotIds[slot] == id;
      sums[index] = slotSums[slot];
    }
    return writeCount;
  }

  /** Skips the documents written since startCount, whose computed sums may precede the write. */
  private synchronized void fillSlots(FindResult computed, long startCount) {
    Column sums = computed.columns().getFirst();
    for (int index = 0; index < sums.size(); index++) {
      long id = computed.ids().getLong(index);
      if (sums.isLong(index) && writeStamps[Math.floorMod(id, STAMP_COUNT)] <= startCount) {
        int slot = Math.floorMod(id, slotIds.length);
        slotIds[slot] = id;
        slotSums[slot] = sums.getLong(index);
      }
    }
  }

  /** Must be called after the write has committed, and before it returns. */
  synchronized void invalidate(StoreWrite write) {
    writeCount++;
    if (write.attachedImportId() != null) {
      Arrays.fill(writeStamps, writeCount);
      Arrays.fill(slotIds, NO_ID);
    }
    for (DocumentChange change : write.changes()) {
      long id = (Long) change.id().getStoredValue();
      writeStamps[Math.floorMod(id, STAMP_COUNT)] = writeCount;
      slotIds[Math.floorMod(id, slotIds.length)] = NO_ID;
    }
  }
}
