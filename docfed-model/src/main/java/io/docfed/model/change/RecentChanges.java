package io.docfed.model.change;

import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids that the newest commits changed. A reader of one id range learns from it which commits it
 * need not wait for.
 *
 * @param changedIds for each of the consecutive commits that end at lastNumber, a range that
 *     contains its ids
 */
public record RecentChanges(long lastNumber, List<IdRange> changedIds) {
  public static final RecentChanges NONE = new RecentChanges(0, List.of());

  /** More than the commits of one follower's poll, half a second, at the highest commit rate. */
  private static final int CAPACITY = 2048;

  /** Returns the changes up to {@code newLastNumber}, whose last commits changed {@code added}. */
  public RecentChanges append(long newLastNumber, List<IdRange> added) {
    List<IdRange> all = new ArrayList<>(changedIds.size() + added.size());
    if (newLastNumber - added.size() == lastNumber) {
      all.addAll(changedIds);
    }
    all.addAll(added);
    return new RecentChanges(
        newLastNumber, all.subList(Math.max(0, all.size() - CAPACITY), all.size()));
  }

  /** As {@link Snapshot#getLastCommit(IdRange)}, but stops the search at {@code minNumber}. */
  long findLastCommit(IdRange range, long minNumber, long snapshot) {
    long unknownNumber = lastNumber - changedIds.size();
    long number = snapshot;
    while (number > Math.max(minNumber, unknownNumber)
        && number <= lastNumber
        && changedIds.get((int) (number - unknownNumber - 1)).intersect(range).isEmpty()) {
      number--;
    }
    return number;
  }
}
