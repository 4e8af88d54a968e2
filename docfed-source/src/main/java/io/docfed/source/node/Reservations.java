package io.docfed.source.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.UniqueValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The unique values that intents hold. A store checks each change against committed rows only, so
 * two concurrent changes could otherwise both commit one value, and the second never be applied.
 * Thread-safe.
 */
final class Reservations {
  private record Key(String indexName, long hash) {
    Key(UniqueValue value) {
      this(value.indexName(), value.hash());
    }
  }

  /** Values that the store's own index protects from a position on. */
  private record Release(long position, List<UniqueValue> values) {}

  private final Map<Key, Multiset<String>> rowsByKey = new HashMap<>();
  private final Queue<Release> releases = new ArrayDeque<>();
  private final List<UniqueValue> settledValues = new ArrayList<>();

  /**
   * Throws INVALID_REQUEST if one of the values is reserved for another row.
   *
   * @param checkedPosition the store's position before it checked the change that has the values
   */
  synchronized void checkAvailable(List<UniqueValue> values, long checkedPosition) {
    removeReleased(checkedPosition);
    for (UniqueValue value : values) {
      Multiset<String> rows = rowsByKey.get(new Key(value));
      if (rows != null && !rows.contains(value.row())) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "another amendment has reserved a conflicting value of the constraint "
                + value.indexName());
      }
    }
  }

  /** Returns the values that the store does not itself protect at checkedPosition. */
  synchronized List<UniqueValue> listValues(long checkedPosition) {
    removeReleased(checkedPosition);
    List<UniqueValue> values = new ArrayList<>();
    rowsByKey.forEach(
        (key, rows) ->
            rows.elementSet()
                .forEach(row -> values.add(new UniqueValue(key.indexName(), key.hash(), row))));
    return values;
  }

  synchronized void reserve(List<UniqueValue> values) {
    for (UniqueValue value : values) {
      rowsByKey.computeIfAbsent(new Key(value), _ -> HashMultiset.create(1)).add(value.row());
    }
  }

  /** Marks the values of an intent that has committed, or never will. */
  synchronized void settle(List<UniqueValue> values) {
    settledValues.addAll(values);
  }

  /**
   * Releases the settled values for the changes that are checked from this position on. The store
   * must have reached the log's head, because a batch's first commit settles all its intents.
   */
  synchronized void releaseSettled(long position) {
    if (!settledValues.isEmpty()) {
      releases.add(new Release(position, List.copyOf(settledValues)));
      settledValues.clear();
    }
  }

  private void removeReleased(long checkedPosition) {
    while (!releases.isEmpty() && releases.element().position() <= checkedPosition) {
      releases.remove().values().forEach(this::removeValue);
    }
  }

  private void removeValue(UniqueValue value) {
    rowsByKey.computeIfPresent(
        new Key(value),
        (_, rows) -> {
          rows.remove(value.row());
          return rows.isEmpty() ? null : rows;
        });
  }
}
