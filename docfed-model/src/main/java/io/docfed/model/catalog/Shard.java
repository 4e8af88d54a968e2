package io.docfed.model.catalog;

import com.google.common.collect.Lists;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;

/**
 * One part of a source's documents.
 *
 * @param index the position in {@link Federation#shards}. Not stable across configurations:
 *     anything stored uses the name
 * @param number identifies it among the shards of the source: see {@link ShardLineage}
 */
public record Shard(int index, Source source, int number) {
  /** Does not change when a range is added. */
  public String getName() {
    return ShardLineage.formatName(source.name(), source.ranges(), number);
  }

  /**
   * Returns this shard, its parent, and so on to its root. The ancestors have this shard's index.
   */
  public List<Shard> listLineage() {
    List<Shard> lineage = Lists.newArrayList(this);
    while (!ShardLineage.isRoot(lineage.getLast().number)) {
      lineage.add(new Shard(index, source, ShardLineage.getParent(lineage.getLast().number)));
    }
    return lineage;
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
        + ShardLineage.getRoot(number)
        + ShardLineage.formatPath(number)
        + " of "
        + range.getEndShardNumber()
        + (range.startId() == 0 ? "" : " from id " + range.startId());
  }

  private int getRangeIndex() {
    int index = 0;
    while (!source.ranges().get(index).hasShard(number)) {
      index++;
    }
    return index;
  }

  /** Returns whether the id is assigned to this shard, whether or not its document exists. */
  public boolean covers(DocumentId id) {
    return id instanceof DocumentId.Numeric numeric
        ? covers(numeric.value())
        : source.ranges().getFirst().covers(number, Source.hashText(id));
  }

  public boolean covers(long id) {
    return source.getRange(id).covers(number, id >>> Source.STRIPE_BITS);
  }

  /**
   * Returns whether an ancestor's document goes to this shard. Unlike {@link #covers}, this does
   * not change when a range is added, which may take ids that the lineage's history has.
   */
  public boolean inheritsId(DocumentId id) {
    return id instanceof DocumentId.Numeric numeric
        ? getRange().covers(number, numeric.value() >>> Source.STRIPE_BITS)
        : covers(id);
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
