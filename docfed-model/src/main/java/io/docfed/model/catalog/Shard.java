package io.docfed.model.catalog;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;

/**
 * One part of a source's documents.
 *
 * @param index the position in {@link Federation#shards}. Not stable across configurations:
 *     anything stored uses the name
 * @param number the position among the shards of the source
 */
public record Shard(int index, Source source, int number) {
  /** Does not change when a range is added. */
  public String getName() {
    return number == 0 && getRange().shardCount() == 1
        ? source.name()
        : source.name() + ".s" + number;
  }

  /** Returns the source of a {@link #getName}. A source's name has no period. */
  public static String parseSourceName(String shardName) {
    int end = shardName.indexOf('.');
    return end < 0 ? shardName : shardName.substring(0, end);
  }

  public ShardRange getRange() {
    return source.ranges().get(getRangeIndex());
  }

  /** Returns the ids of the shard's range, of which it holds every n-th stripe. */
  public IdRange getIdRange() {
    List<ShardRange> ranges = source.ranges();
    int index = getRangeIndex();
    return new IdRange(
        index == 0 ? null : DocumentId.of(ranges.get(index).startId()),
        index == ranges.size() - 1 ? null : DocumentId.of(ranges.get(index + 1).startId()));
  }

  /** Returns whether the range contains no id that this shard could hold. */
  public boolean isOutside(IdRange ids) {
    return source.ranges().size() > 1 && getIdRange().intersect(ids).isEmpty();
  }

  /** Names the shard's ids in stored data. Does not change when a range is added. */
  public String describeIds() {
    ShardRange range = getRange();
    return "shard "
        + number
        + " of "
        + range.getEndShardNumber()
        + (range.startId() == 0 ? "" : " from id " + range.startId());
  }

  private int getRangeIndex() {
    int index = 0;
    while (number >= source.ranges().get(index).getEndShardNumber()) {
      index++;
    }
    return index;
  }

  /** Returns whether the id is assigned to this shard, whether or not its document exists. */
  public boolean covers(DocumentId id) {
    return source.getShardNumber(id) == number;
  }

  /** Returns those of the ids that this shard {@link #covers}. */
  public IdList selectIds(IdList ids) {
    return ids.select(index -> covers(ids.get(index)));
  }

  @Override
  public String toString() {
    return getName();
  }
}
