package io.docfed.source.version;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.docfed.model.change.RowChange;
import io.docfed.model.expression.SqlValues;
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
  private static final int SPAN_BYTES = 32;
  private static final int MIN_ITEM_TO_SPAN_RATIO = 256;

  /**
   * Returns null if the items are few and small. Otherwise returns one span for each fragment, or
   * for each row if those spans, which stay on the heap, are much smaller than the items.
   */
  static @Nullable List<KeySpan> summarize(List<RowChange> rows) {
    long itemBytes = estimateItemBytes(rows);
    if (rows.size() < MIN_SUMMARIZED_ROW_COUNT && itemBytes < MIN_SUMMARIZED_ITEM_BYTES) {
      return null;
    }
    List<KeySpan> spans = Lists.transform(rows, KeySpan::createRowSpan);
    long spanBytes =
        spans.stream().mapToLong(span -> SPAN_BYTES + SqlValues.estimateBytes(span.minKey)).sum();
    return spanBytes * MIN_ITEM_TO_SPAN_RATIO <= itemBytes
        ? List.copyOf(spans)
        : mergeByFragment(spans);
  }

  /** Returns one span for each fragment. */
  static List<KeySpan> mergeByFragment(List<KeySpan> spans) {
    Map<Integer, KeySpan> spansByFragmentIndex = new HashMap<>();
    spans.forEach(span -> spansByFragmentIndex.merge(span.fragmentIndex, span, KeySpan::mergeSpan));
    return List.copyOf(spansByFragmentIndex.values());
  }

  static KeySpan createRowSpan(RowChange row) {
    Object key = PatchedRows.getKey(row);
    return new KeySpan(row.fragmentIndex(), key, key);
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
