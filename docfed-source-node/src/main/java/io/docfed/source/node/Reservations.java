package io.docfed.source.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.ConstraintValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The constraint values that intents hold. A store checks each change against committed rows only,
 * so two concurrent changes could otherwise both commit one value, and the second never be applied.
 * Thread-safe.
 */
final class Reservations {
  private record Key(String constraintName, long hash) {
    Key(ConstraintValue value) {
      this(value.constraintName(), value.hash());
    }
  }

  /** Values that the store's own constraints protect from a position on. */
  private record Release(long position, List<ConstraintValue> values) {}

  private final Map<Key, Multiset<String>> holdersByKey = new HashMap<>();
  private final Queue<Release> releases = new ArrayDeque<>();
  private final List<ConstraintValue> decidedValues = new ArrayList<>();

  /**
   * Throws INVALID_REQUEST if one of the values is reserved for another holder.
   *
   * @param checkedPosition the store's position before it checked the change that has the values
   */
  synchronized void checkAvailable(List<ConstraintValue> values, long checkedPosition) {
    removeReleased(checkedPosition);
    for (ConstraintValue value : values) {
      Multiset<String> holders = holdersByKey.get(new Key(value));
      if (holders != null && !holders.contains(value.holder())) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "another amendment has reserved a conflicting value of the constraint "
                + value.constraintName());
      }
    }
  }

  /** Returns the values that the store does not itself protect at checkedPosition. */
  synchronized List<ConstraintValue> listValues(long checkedPosition) {
    removeReleased(checkedPosition);
    List<ConstraintValue> values = new ArrayList<>();
    holdersByKey.forEach(
        (key, holders) ->
            holders
                .elementSet()
                .forEach(
                    holder ->
                        values.add(new ConstraintValue(key.constraintName(), key.hash(), holder))));
    return values;
  }

  synchronized void reserve(List<ConstraintValue> values) {
    for (ConstraintValue value : values) {
      holdersByKey.computeIfAbsent(new Key(value), _ -> HashMultiset.create(1)).add(value.holder());
    }
  }

  /** Marks the values of an intent that has committed, or never will. */
  synchronized void markDecided(List<ConstraintValue> values) {
    decidedValues.addAll(values);
  }

  /**
   * Releases the decided values for the changes that are checked from this position on. The store
   * must have reached the log's head, because a batch's first commit decides all its intents.
   */
  synchronized void releaseDecided(long position) {
    if (!decidedValues.isEmpty()) {
      releases.add(new Release(position, List.copyOf(decidedValues)));
      decidedValues.clear();
    }
  }

  private void removeReleased(long checkedPosition) {
    while (!releases.isEmpty() && releases.element().position() <= checkedPosition) {
      releases.remove().values().forEach(this::removeValue);
    }
  }

  private void removeValue(ConstraintValue value) {
    holdersByKey.computeIfPresent(
        new Key(value),
        (_, holders) -> {
          holders.remove(value.holder());
          return holders.isEmpty() ? null : holders;
        });
  }
}
