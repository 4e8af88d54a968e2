package io.docfed.source.version;

import com.google.common.collect.Comparators;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys of a large change in one fragment, so that reads of other keys can skip it. */
record KeySpan(int fragmentIndex, Object minKey, Object maxKey) {
  private static final int MIN_SUMMARIZED_ROW_COUNT = 64;
  private static final int MIN_SUMMARIZED_ITEM_BYTES = 4 << 10;

  /** Returns one span for each fragment of the rows, or null if the items are few and small. */
  static @Nullable List<KeySpan> summarize(List<RowChange> rows) {
    if (rows.size() < MIN_SUMMARIZED_ROW_COUNT
        && estimateItemBytes(rows) < MIN_SUMMARIZED_ITEM_BYTES) {
      return null;
    }
    Map<Integer, KeySpan> spansByFragmentIndex = new HashMap<>();
    for (RowChange row : rows) {
      Object key = PatchedRows.getKey(row);
      spansByFragmentIndex.merge(
          row.fragmentIndex(), new KeySpan(row.fragmentIndex(), key, key), KeySpan::mergeSpan);
    }
    return List.copyOf(spansByFragmentIndex.values());
  }

  private static long estimateItemBytes(List<RowChange> rows) {
    return rows.stream()
        .filter(row -> row.fragmentIndex() != Schema.HEADER_INDEX)
        .mapToLong(RowChange::estimateBytes)
        .sum();
  }

  private KeySpan mergeSpan(KeySpan other) {
    return new KeySpan(
        fragmentIndex,
        Comparators.min(minKey, other.minKey, Values::compare),
        Comparators.max(maxKey, other.maxKey, Values::compare));
  }
}
