package io.docfed.mediator.search;

import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import java.util.ArrayList;
import java.util.List;

/** Walks the identity in windows, and stops as soon as the caller has enough matches. */
final class IdentityOrderStream implements MatchStream {
  private final WindowIterator windows;
  private final boolean descending;

  private IdList pendingIds = IdList.EMPTY;

  IdentityOrderStream(Search search, boolean descending) {
    windows = new WindowIterator(search, descending, null);
    this.descending = descending;
  }

  @Override
  public List<Scan.Position> next(int count, long expectedCount) {
    while (pendingIds.size() < count && windows.hasNext()) {
      pendingIds =
          pendingIds.union(windows.next(expectedCount - pendingIds.size(), pendingIds).ids());
    }
    int consumedCount = Math.min(count, pendingIds.size());
    List<Scan.Position> positions = new ArrayList<>(consumedCount);
    for (int i = 0; i < consumedCount; i++) {
      positions.add(
          new Scan.Position(null, pendingIds.get(descending ? pendingIds.size() - 1 - i : i)));
    }
    pendingIds = pendingIds.limit(pendingIds.size() - consumedCount, !descending);
    return positions;
  }
}
