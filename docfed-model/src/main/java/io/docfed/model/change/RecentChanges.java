package io.docfed.model.change;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ids that the newest commits changed. A reader of one id range learns from it which commits it
 * need not wait for. Immutable.
 */
public final class RecentChanges {
  public static final RecentChanges NONE = new RecentChanges(0, new IdRange[0], new long[0]);

  /** More than the commits of one follower's poll, half a second, at the highest commit rate. */
  private static final int CAPACITY = 2048;

  private final long lastNumber;

  /** For each of the consecutive commits that end at lastNumber, a range that contains its ids. */
  private final IdRange[] changedIds;

  /** Two inclusive numeric bounds for each range, so that a scan follows no references. */
  private final long[] bounds;

  private RecentChanges(long lastNumber, IdRange[] changedIds, long[] bounds) {
    this.lastNumber = lastNumber;
    this.changedIds = changedIds;
    this.bounds = bounds;
  }

  /** Returns the changes up to {@code newLastNumber}, whose last commits changed {@code added}. */
  public RecentChanges append(long newLastNumber, List<IdRange> added) {
    int addedCount = Math.min(added.size(), CAPACITY);
    int retainedCount =
        newLastNumber - added.size() == lastNumber
            ? Math.min(changedIds.length, CAPACITY - addedCount)
            : 0;
    int start = changedIds.length - retainedCount;
    int end = changedIds.length + addedCount;
    IdRange[] newIds = Arrays.copyOfRange(changedIds, start, end);
    long[] newBounds = Arrays.copyOfRange(bounds, 2 * start, 2 * end);
    int index = retainedCount;
    for (IdRange range : added.subList(added.size() - addedCount, added.size())) {
      newIds[index] = range;
      newBounds[2 * index] = getMinId(range);
      newBounds[2 * index + 1] = getMaxId(range);
      index++;
    }
    return new RecentChanges(newLastNumber, newIds, newBounds);
  }

  public long getLastNumber() {
    return lastNumber;
  }

  /**
   * Returns null unless the commit is known to change exactly one document. A commit with empty
   * bounds can change what reads return too, as a first adoption or a raised version floor does.
   */
  public @Nullable DocumentId findOnlyChangedId(long number) {
    long age = lastNumber - number;
    if (age < 0 || age >= changedIds.length) {
      return null;
    }
    IdRange range = changedIds[changedIds.length - 1 - (int) age];
    DocumentId first = range.start();
    return first != null && Objects.equals(first.getSuccessor(), range.end()) ? first : null;
  }

  /** As {@link Snapshot#getLastCommit(IdRange)}, but stops the search at {@code minNumber}. */
  long findLastCommit(IdRange range, long minNumber, long snapshot) {
    long unknownNumber = lastNumber - changedIds.length;
    if (snapshot <= Math.max(minNumber, unknownNumber) || snapshot > lastNumber) {
      return snapshot;
    }
    long minId = getMinId(range);
    long maxId = getMaxId(range);
    int index = (int) (snapshot - unknownNumber - 1);
    int minIndex = (int) Math.max(0, minNumber - unknownNumber);
    while (index >= minIndex
        && (Math.max(minId, bounds[2 * index]) > Math.min(maxId, bounds[2 * index + 1])
            || changedIds[index].intersect(range).isEmpty())) {
      index--;
    }
    return unknownNumber + 1 + index;
  }

  private static long getMinId(IdRange range) {
    return range.start() instanceof DocumentId.Numeric(long start) ? start : Long.MIN_VALUE;
  }

  private static long getMaxId(IdRange range) {
    return range.end() instanceof DocumentId.Numeric(long end) ? end - 1 : Long.MAX_VALUE;
  }
}
