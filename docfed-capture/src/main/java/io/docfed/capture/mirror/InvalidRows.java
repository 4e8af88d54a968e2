package io.docfed.capture.mirror;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.UnlistedRows;
import io.docfed.model.change.RowKey;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The invalid rows of a mirror while a batch changes them. */
final class InvalidRows {
  /** A longer text counts as unknown, which keeps the condition small. */
  private static final int MAX_TEXT_LENGTH = 64;

  /** Beyond this estimated heap size of their values, further headers keep only their ids. */
  private static final long MAX_VALUE_BYTES = 4 << 20;

  private final NavigableMap<RowKey, InvalidRow> rowsByKey = new TreeMap<>();
  private final Map<Integer, UnlistedRows> unlistedByFragment = new TreeMap<>();

  InvalidRows(MirrorCondition condition) {
    addAll(condition);
  }

  boolean containsKey(RowKey key) {
    return rowsByKey.containsKey(key);
  }

  /** Returns whether the key was listed. */
  @CanIgnoreReturnValue
  boolean removeRow(RowKey key) {
    return rowsByKey.remove(key) != null;
  }

  /** Returns whether any key was listed. */
  @CanIgnoreReturnValue
  boolean removeRows(Predicate<RowKey> isRemoved) {
    return rowsByKey.keySet().removeIf(isRemoved);
  }

  void addRow(
      RowKey key, CapturedRow row, List<Field> fields, String problem, boolean hasSharedId) {
    if (rowsByKey.size() == MirrorCondition.MAX_INVALID_ROWS) {
      addUnlisted(UnlistedRows.of(key, hasSharedId));
      return;
    }
    Row values = row.values();
    Set<Integer> unknownFields = new HashSet<>();
    for (Field field : fields) {
      // Readers evaluate conditions only on headers.
      if (!key.isHeader()
          || !row.isKnown(field)
          || field.equals(Schema.VERSION_FIELD)
          || (values.get(field) instanceof String text && text.length() > MAX_TEXT_LENGTH)) {
        unknownFields.add(field.index());
        values = values.with(field, null);
      }
    }
    rowsByKey.put(key, new InvalidRow(key, values, unknownFields, problem, hasSharedId));
  }

  private void addUnlisted(UnlistedRows rows) {
    unlistedByFragment.merge(rows.fragmentIndex(), rows, UnlistedRows::union);
  }

  void addAll(MirrorCondition other) {
    other.invalidRows().forEach(row -> rowsByKey.put(row.key(), row));
    other.unlistedRows().forEach(this::addUnlisted);
    while (rowsByKey.size() > MirrorCondition.MAX_INVALID_ROWS) {
      InvalidRow last = rowsByKey.pollLastEntry().getValue();
      addUnlisted(UnlistedRows.of(last.key(), last.hasSharedId()));
    }
  }

  MirrorCondition toCondition(boolean isAvailable) {
    List<InvalidRow> rows = new ArrayList<>();
    long byteCount = 0;
    for (InvalidRow row : rowsByKey.values()) {
      byteCount += row.values().estimateBytes();
      boolean keepsValues =
          byteCount <= MAX_VALUE_BYTES || rows.size() < MirrorCondition.MAX_FORMAT_3_ROWS;
      rows.add(keepsValues ? row : removeValues(row));
    }
    return new MirrorCondition(isAvailable, rows, List.copyOf(unlistedByFragment.values()));
  }

  private static InvalidRow removeValues(InvalidRow row) {
    Set<Integer> unknownFields = new HashSet<>(row.unknownFields());
    IntStream.range(0, row.values().size()).forEach(unknownFields::add);
    return new InvalidRow(row.key(), Row.of(), unknownFields, row.problem(), row.hasSharedId());
  }
}
