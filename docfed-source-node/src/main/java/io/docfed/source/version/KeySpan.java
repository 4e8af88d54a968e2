package io.docfed.source.version;

import io.docfed.model.change.RowChange;
import io.docfed.model.value.Values;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a large change to one collection, so that reads of other keys can skip it. */
record KeySpan(int fragmentIndex, Object minKey, Object maxKey) {
  private static final int MIN_SUMMARIZED_ROW_COUNT = 64;

  /** Returns null for few rows, and for rows of several fragments. */
  static @Nullable KeySpan summarize(List<RowChange> rows) {
    if (rows.size() < MIN_SUMMARIZED_ROW_COUNT) {
      return null;
    }
    int fragmentIndex = rows.getFirst().fragmentIndex();
    if (rows.stream().anyMatch(row -> row.fragmentIndex() != fragmentIndex)) {
      return null;
    }
    List<Object> keys = rows.stream().map(RowChange::getKey).toList();
    return new KeySpan(
        fragmentIndex,
        Collections.min(keys, Values::compare),
        Collections.max(keys, Values::compare));
  }
}
