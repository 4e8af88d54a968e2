package io.docfed.model.change;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that the newest commits changed. A reader of one id range learns from it which commits it
 * need not wait for. Immutable.
 */
public final class RecentChanges {
  public static final RecentChanges NONE =
      new RecentChanges(0, new IdRange[0], new long[0], new IdList[0]);

  /** More than the commits of one follower's poll, half a second, at the highest commit rate. */
  private static final int CAPACITY = 2048;

  private static final int MAX_ENUMERATED_COUNT = 1024;

  private final long lastNumber;

  /** For each of the consecutive commits that end at lastNumber, a range that contains its ids. */
  private final IdRange[] changedIds;

  /** Two inclusive numeric bounds for each range, so that a scan follows no references. */
  private final long[] bounds;

  /** The exact ids of those commits that have several, where they are known. */
  private final @Nullable IdList[] idLists;

  private RecentChanges(
      long lastNumber, IdRange[] changedIds, long[] bounds, @Nullable IdList[] idLists) {
    this.idLists = idLists;
    this.lastNumber = lastNumber;
    this.changedIds = changedIds;
    this.bounds = bounds;
  }

  /** Returns the changes up to {@code newLastNumber}, whose last commits changed {@code added}. */
  public RecentChanges append(long newLastNumber, List<IdRange> added) {
    return append(newLastNumber, added, Map.of());
  }

  /** Also takes the exact ids of some of those commits, by their numbers. */
  public RecentChanges append(
      long newLastNumber, List<IdRange> added, Map<Long, IdList> idsByCommit) {
    int addedCount = Math.min(added.size(), CAPACITY);
    int retainedCount =
        newLastNumber - added.size() == lastNumber
            ? Math.min(changedIds.length, CAPACITY - addedCount)
            : 0;
    int start = changedIds.length - retainedCount;
    int end = changedIds.length + addedCount;
    IdRange[] newIds = Arrays.copyOfRange(changedIds, start, end);
    long[] newBounds = Arrays.copyOfRange(bounds, 2 * start, 2 * end);
    @Nullable IdList[] newLists = Arrays.copyOfRange(idLists, start, end);
    int index = retainedCount;
    for (IdRange range : added.subList(added.size() - addedCount, added.size())) {
      newIds[index] = range;
      newLists[index] = idsByCommit.get(newLastNumber - (newIds.length - 1 - index));
      newBounds[2 * index] = getMinId(range);
      newBounds[2 * index + 1] = getMaxId(range);
      index++;
    }
    return new RecentChanges(newLastNumber, newIds, newBounds, newLists);
  }

  public long getLastNumber() {
    return lastNumber;
  }

  /**
   * Returns a superset of the ids that the commit changed, or null if that is unknown or large. A
   * commit with empty bounds can change what any read returns, as a first adoption does.
   */
  public @Nullable IdList findChangedIds(long number) {
    long age = lastNumber - number;
    if (age < 0 || age >= changedIds.length) {
      return null;
    }
    int index = changedIds.length - 1 - (int) age;
    return idLists[index] != null ? idLists[index] : enumerateIds(changedIds[index]);
  }

  private static @Nullable IdList enumerateIds(IdRange range) {
    DocumentId first = range.start();
    if (first instanceof DocumentId.Numeric(long start)
        && range.end() instanceof DocumentId.Numeric(long end)
        && start < end
        && end - start <= MAX_ENUMERATED_COUNT) {
      return IdList.wrap(LongStream.range(start, end).toArray(), 0, (int) (end - start));
    }
    return first != null && Objects.equals(first.getSuccessor(), range.end())
        ? IdList.of(first)
        : null;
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
