package io.docfed.capture.mirror;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.change.RowKey;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The invalid rows of a mirror while a batch changes them. */
final class InvalidRows {
  /** A longer text counts as unknown, which keeps the condition small. */
  private static final int MAX_TEXT_LENGTH = 64;

  private final NavigableMap<RowKey, InvalidRow> rowsByKey = new TreeMap<>();
  private boolean hasUnlistedRows;

  InvalidRows(MirrorCondition condition) {
    condition.invalidRows().forEach(row -> rowsByKey.put(row.key(), row));
    hasUnlistedRows = condition.hasUnlistedRows();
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
      hasUnlistedRows = true;
      return;
    }
    Row values = row.values();
    Set<Integer> unknownFields = new HashSet<>();
    for (Field field : fields) {
      if (!row.isKnown(field)
          || field.equals(Schema.VERSION_FIELD)
          || (values.get(field) instanceof String text && text.length() > MAX_TEXT_LENGTH)) {
        unknownFields.add(field.index());
        values = values.with(field, null);
      }
    }
    rowsByKey.put(key, new InvalidRow(key, values, unknownFields, problem, hasSharedId));
  }

  void addAll(MirrorCondition other) {
    other.invalidRows().forEach(row -> rowsByKey.put(row.key(), row));
    hasUnlistedRows |=
        other.hasUnlistedRows() || rowsByKey.size() > MirrorCondition.MAX_INVALID_ROWS;
    while (rowsByKey.size() > MirrorCondition.MAX_INVALID_ROWS) {
      rowsByKey.pollLastEntry();
    }
  }

  MirrorCondition toCondition(boolean isAvailable) {
    return new MirrorCondition(isAvailable, List.copyOf(rowsByKey.values()), hasUnlistedRows);
  }
}
