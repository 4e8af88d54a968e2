package io.docfed.view.follow;

import static java.util.Objects.requireNonNull;

import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest updates of an open gap's document, which bring a fetched copy up to date. Without
 * them, the gap of a document that changes during every fetch would never close.
 */
final class GapUpdates {
  private static final int MAX_UPDATE_COUNT = 64;
  private static final int MAX_ITEM_COUNT = 256;

  private final Deque<DocumentUpdate> updates = new ArrayDeque<>(0);
  private int itemCount;

  /** A fetch at an older snapshot lacks a commit that has no element in updates. */
  private long minSnapshot;

  GapUpdates(long minSnapshot) {
    this.minSnapshot = minSnapshot;
  }

  void requireFetchAt(long number) {
    minSnapshot = number;
    updates.clear();
    itemCount = 0;
  }

  void addUpdate(DocumentUpdate update) {
    if (update.needsFetch() || update.isOutsideView() || update.isCreation()) {
      requireFetchAt(update.getCommitNumber());
      return;
    }
    updates.addLast(update);
    itemCount += update.countItemChanges();
    while (updates.size() > MAX_UPDATE_COUNT || itemCount > MAX_ITEM_COUNT) {
      itemCount -= updates.getFirst().countItemChanges();
      minSnapshot = updates.removeFirst().getCommitNumber();
    }
  }

  /** Returns the last commit after which the document may have left the view's filter, or 0. */
  long findLastRemoval() {
    return updates.stream()
        .filter(DocumentUpdate::mayStopMatchingFilter)
        .mapToLong(DocumentUpdate::getCommitNumber)
        .max()
        .orElse(0);
  }

  /**
   * Returns the inserts of the document as of the last update, or null if it must be fetched again.
   *
   * @param inserts the document at the snapshot, or none if it did not belong in the view
   */
  @Nullable List<RowChange> applyUpdates(DocumentId id, List<RowChange> inserts, long snapshot) {
    List<DocumentUpdate> later =
        updates.stream().filter(update -> update.getCommitNumber() > snapshot).toList();
    if (snapshot < minSnapshot
        || (inserts.isEmpty() && later.stream().anyMatch(DocumentUpdate::mayEnterView))) {
      return null;
    }
    if (inserts.isEmpty() || later.isEmpty()) {
      return inserts;
    }
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    inserts.forEach(
        insert -> rows.put(RowKey.ofChange(id, insert), requireNonNull(insert.after())));
    for (DocumentUpdate update : later) {
      for (RowChange change : update.listChanges(rows.get(RowKey.ofHeader(id)))) {
        rows.compute(RowKey.ofChange(id, change), (_, _) -> change.after());
      }
    }
    return rows.entrySet().stream()
        .map(row -> new RowChange(row.getKey().fragmentIndex(), null, row.getValue()))
        .toList();
  }
}
