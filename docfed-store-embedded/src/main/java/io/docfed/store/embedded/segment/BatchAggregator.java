package io.docfed.store.embedded.segment;

import io.docfed.model.schema.Field;
import io.docfed.model.subquery.GroupTotals;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link RowGrouping} in one segment, a column of a batch of rows at a time. The codes
 * of a row's keys are the digits of one number, so a value is decoded only once for each group. For
 * one thread.
 */
public final class BatchAggregator {
  /** A batch's rows, codes and groups stay in the first-level cache. */
  public static final int BATCH_SIZE = 512;

  /** Up to this many possible keys, and four for each expected row, a key is its group's number. */
  private static final int MAX_DIRECT_KEY_COUNT = 1 << 17;

  private static final int DIRECT_KEYS_PER_ROW = 4;
  private static final int MIN_HASHED_CAPACITY = 64;
  private static final long MAX_CODE = 1L << 62;

  private record Input(CodedColumn column, boolean isHeaderField) {
    long getRadix() {
      return column.maxCode() + (column.hasNulls() ? 2 : 1);
    }
  }

  /** Both are null to count rows. */
  private record Measure(@Nullable Input input, @Nullable MeasureAccumulator accumulator) {}

  private final Table table;
  private final @Nullable Table headers;
  private final List<Input> keys;
  private final List<Measure> measures;
  private final GroupTotals totals;

  /** Null if each key is its group's number. */
  private final @Nullable Long2IntOpenHashMap groupsByKey;

  private final LongArrayList hashedKeys = new LongArrayList();
  private final long[] batchKeys = new long[BATCH_SIZE];
  private final long[] codes = new long[BATCH_SIZE];
  private final int[] groups = new int[BATCH_SIZE];
  private long[] rowCounts = {};

  private BatchAggregator(
      Table table,
      @Nullable Table headers,
      List<Input> keys,
      List<Measure> measures,
      long directKeyCount,
      GroupTotals totals) {
    this.table = table;
    this.headers = headers;
    this.keys = keys;
    this.measures = measures;
    this.totals = totals;
    groupsByKey = directKeyCount > 0 ? null : new Long2IntOpenHashMap();
    resize(directKeyCount > 0 ? (int) directKeyCount : MIN_HASHED_CAPACITY);
  }

  /**
   * Returns null if a field has no codes, or if a code or a combined key could overflow.
   *
   * @param table holds the grouping's rows
   */
  public static @Nullable BatchAggregator tryCreate(
      RowGrouping grouping,
      Table table,
      @Nullable Table headers,
      long expectedRowCount,
      GroupTotals totals) {
    List<Input> keys = new ArrayList<>();
    long keyCount = 1;
    for (Field field : grouping.keyFields()) {
      Input key = findInput(field, table, headers);
      if (key != null && grouping.dayFields().contains(field)) {
        key = new Input(key.column().truncateToDays(), key.isHeaderField());
      }
      if (key == null || key.getRadix() > MAX_CODE / keyCount) {
        return null;
      }
      keys.add(key);
      keyCount *= key.getRadix();
    }
    List<Measure> measures = new ArrayList<>();
    for (RowGrouping.Measure measure : grouping.measures()) {
      Input input = measure.field() == null ? null : findInput(measure.field(), table, headers);
      if (input == null && measure.field() != null) {
        return null;
      }
      measures.add(
          new Measure(
              input,
              input == null ? null : new MeasureAccumulator(measure.function(), input.column())));
    }
    boolean isDirect =
        keyCount
            <= Math.min(
                Math.min(MAX_DIRECT_KEY_COUNT, DIRECT_KEYS_PER_ROW * expectedRowCount),
                (long) DIRECT_KEYS_PER_ROW * totals.getMaxGroupCount());
    boolean readsHeaders =
        !grouping.rows().fragment().isHeader() && grouping.listFields().getFirst().isHeaderField();
    return new BatchAggregator(
        table, readsHeaders ? headers : null, keys, measures, isDirect ? keyCount : 0, totals);
  }

  private static @Nullable Input findInput(Field field, Table table, @Nullable Table headers) {
    Table holder = field.isHeaderField() ? headers : table;
    CodedColumn column =
        holder == null || (field.isHeaderField() && !holder.hasOneRowPerDocument())
            ? null
            : CodedColumn.of(holder.getColumn(field));
    // A column without values has the largest code -1.
    return column == null || Long.compareUnsigned(column.maxCode(), MAX_CODE) > 0
        ? null
        : new Input(column, field.isHeaderField());
  }

  /** Returns whether {@link #add} uses its ordinals. */
  public boolean needsOrdinals() {
    return headers != null;
  }

  /**
   * Adds up to {@link #BATCH_SIZE} ascending rows.
   *
   * @param ordinals each row's document
   */
  public void add(int[] rows, int[] ordinals, int count) {
    if (count == 0 || totals.hasOverflowed()) {
      return;
    }
    table.getRowSection().verifyAscendingRows(rows, count);
    if (headers != null) {
      headers.getRowSection().verifyAscendingRows(ordinals, count);
    }

    if (!keys.isEmpty() || groupsByKey != null) {
      computeKeys(rows, ordinals, count);
      assignGroups(count);
    }
    countRows(count);
    for (Measure measure : measures) {
      if (measure.input() != null
          && measure.accumulator() != null
          && measure.accumulator().needsCodes()) {
        readCodes(measure.input(), rows, ordinals, count, codes);
        measure.accumulator().add(codes, groups, count);
      }
    }
    if (hashedKeys.size() > totals.getMaxGroupCount()) {
      totals.markOverflowed();
    }
  }

  private void readCodes(Input input, int[] rows, int[] ordinals, int count, long[] target) {
    if (headers != null && input.isHeaderField()) {
      input.column().read(ordinals, count, false, target);
    } else {
      input.column().read(rows, count, rows[count - 1] - rows[0] == count - 1, target);
    }
  }

  private void computeKeys(int[] rows, int[] ordinals, int count) {
    for (int index = 0; index < keys.size(); index++) {
      Input key = keys.get(index);
      readCodes(key, rows, ordinals, count, index == 0 ? batchKeys : codes);
      long radix = key.getRadix();
      for (int i = 0; index > 0 && i < count; i++) {
        batchKeys[i] = batchKeys[i] * radix + codes[i];
      }
    }
  }

  private void assignGroups(int count) {
    if (groupsByKey == null) {
      for (int i = 0; i < count; i++) {
        groups[i] = (int) batchKeys[i];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      int group = groupsByKey.getOrDefault(batchKeys[i], -1);
      if (group < 0) {
        group = hashedKeys.size();
        groupsByKey.put(batchKeys[i], group);
        hashedKeys.add(batchKeys[i]);
      }
      groups[i] = group;
    }
    if (hashedKeys.size() > rowCounts.length) {
      resize(2 * hashedKeys.size());
    }
  }

  private void countRows(int count) {
    long[] counts = rowCounts;
    if (keys.isEmpty()) {
      counts[0] += count;
      return;
    }
    for (int i = 0; i < count; i++) {
      counts[groups[i]]++;
    }
  }

  private void resize(int groupCapacity) {
    rowCounts = Arrays.copyOf(rowCounts, groupCapacity);
    for (Measure measure : measures) {
      if (measure.accumulator() != null) {
        measure.accumulator().resize(groupCapacity);
      }
    }
  }

  /** Decodes the groups, and adds them to the totals. */
  public void finish() {
    for (int group = 0; group < rowCounts.length && !totals.hasOverflowed(); group++) {
      if (rowCounts[group] > 0) {
        totals.add(decodeGroup(group));
        SegmentRead.getCurrent().validateIfLarge();
      }
    }
  }

  private Row decodeGroup(int group) {
    @Nullable Object[] values = new Object[keys.size() + measures.size()];
    long digits = groupsByKey == null ? group : hashedKeys.getLong(group);
    for (int i = keys.size() - 1; i >= 0; i--) {
      values[i] = keys.get(i).column().decode(digits % keys.get(i).getRadix());
      digits /= keys.get(i).getRadix();
    }
    for (int i = 0; i < measures.size(); i++) {
      MeasureAccumulator accumulator = measures.get(i).accumulator();
      values[keys.size() + i] =
          accumulator == null
              ? (Object) rowCounts[group]
              : accumulator.getResult(group, rowCounts[group]);
    }
    return new Row(values);
  }
}
