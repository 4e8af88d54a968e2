package io.docfed.source.node.prepare;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.source.store.ConstraintValue;
import java.io.Serial;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The constraint values that intents hold. A store checks each change against committed rows only,
 * so two concurrent changes could otherwise both commit one value, and the second never be applied.
 * Thread-safe.
 */
public final class Reservations {
  private record Key(String constraintName, long hash) {
    Key(ConstraintValue value) {
      this(value.constraintName(), value.hash());
    }
  }

  /** Values that the store's own constraints protect from a position on. */
  private record Release(long position, List<HeldValues> values) {}

  private record HeldValues(DocumentId id, List<ConstraintValue> values) {}

  /** A refusal that holds only until another amendment has committed or expired. */
  public static final class ReservedValueException extends DocfedException {
    @Serial private static final long serialVersionUID = 1;

    /** Completes when the write should be tried again. If null, the caller backs off. */
    final transient @Nullable CompletableFuture<?> wakeUp;

    private ReservedValueException(String message) {
      this(message, null);
    }

    private ReservedValueException(String message, @Nullable CompletableFuture<?> wakeUp) {
      super(ErrorCode.OVERLOADED, message);
      this.wakeUp = wakeUp;
    }

    static ReservedValueException createForComputation(CompletableFuture<?> wakeUp) {
      return new ReservedValueException(
          "the source computes values from other rows, so it takes one amendment at a time, and others are in progress",
          wakeUp);
    }

    public static ReservedValueException createForTriggers(String otherWrite) {
      return new ReservedValueException(
          otherWrite + " is in progress, after which the source's triggers may refuse this write");
    }
  }

  private final Map<Key, Map<DocumentId, Multiset<String>>> holdersByKey = new HashMap<>();
  private final Queue<Release> releases = new ArrayDeque<>();
  private final List<HeldValues> decidedValues = new ArrayList<>();

  /**
   * Throws {@link ReservedValueException} if another document has reserved one of the values for
   * another holder. Two attempts on one document never both commit from one state.
   *
   * @param checkedPosition the store's position before it checked the change that has the values
   */
  synchronized void checkAvailable(
      DocumentId id, List<ConstraintValue> values, long checkedPosition) {
    removeReleased(checkedPosition);
    for (ConstraintValue value : values) {
      holdersByKey
          .getOrDefault(new Key(value), Map.of())
          .forEach(
              (otherId, holders) -> {
                if (!otherId.equals(id) && holders.count(value.holder()) < holders.size()) {
                  throw new ReservedValueException(
                      "another amendment has reserved a conflicting value of the constraint "
                          + value.constraintName());
                }
              });
    }
  }

  /** Returns the values that the store does not itself protect at checkedPosition. */
  synchronized List<ConstraintValue> listValues(long checkedPosition) {
    removeReleased(checkedPosition);
    List<ConstraintValue> values = new ArrayList<>();
    holdersByKey.forEach(
        (key, holders) ->
            holders.values().stream()
                .flatMap(own -> own.elementSet().stream())
                .distinct()
                .forEach(
                    holder ->
                        values.add(new ConstraintValue(key.constraintName(), key.hash(), holder))));
    return values;
  }

  synchronized void reserve(DocumentId id, List<ConstraintValue> values) {
    for (ConstraintValue value : values) {
      holdersByKey
          .computeIfAbsent(new Key(value), _ -> HashMap.newHashMap(1))
          .computeIfAbsent(id, _ -> HashMultiset.create(1))
          .add(value.holder());
    }
  }

  /** Marks the values of an intent that has committed, or never will. */
  synchronized void markDecided(DocumentId id, List<ConstraintValue> values) {
    if (!values.isEmpty()) {
      decidedValues.add(new HeldValues(id, values));
    }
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
      releases
          .remove()
          .values()
          .forEach(held -> held.values().forEach(value -> removeValue(held.id(), value)));
    }
  }

  private void removeValue(DocumentId id, ConstraintValue value) {
    holdersByKey.computeIfPresent(
        new Key(value),
        (_, holders) -> {
          holders.computeIfPresent(
              id,
              (_, own) -> {
                own.remove(value.holder());
                return own.isEmpty() ? null : own;
              });
          return holders.isEmpty() ? null : holders;
        });
  }
}
