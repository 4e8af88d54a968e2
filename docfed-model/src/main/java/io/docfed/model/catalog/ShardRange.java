package io.docfed.model.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of a source's ids, which is striped over its own shards. It ends where the next begins.
 *
 * @param startId 0 for the first range, which is the only one if ids are text
 * @param firstShardNumber the number of shards in all earlier ranges
 * @param replicaCount overrides {@link Source#replicaCount}
 * @param splitNumbers the shards that their {@linkplain ShardLineage children} have replaced, in
 *     ascending order. Only the placement controller splits a shard, so no file lists them
 */
public record ShardRange(
    long startId,
    int firstShardNumber,
    int shardCount,
    @Nullable Integer replicaCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> splitNumbers) {
  public ShardRange(
      long startId, int firstShardNumber, int shardCount, @Nullable Integer replicaCount) {
    this(startId, firstShardNumber, shardCount, replicaCount, List.of());
  }

  /** Returns the ranges in which the children of the shard have replaced it. */
  public static List<ShardRange> splitShard(List<ShardRange> ranges, int number) {
    return ranges.stream()
        .map(
            range ->
                range.hasShard(number)
                    ? new ShardRange(
                        range.startId,
                        range.firstShardNumber,
                        range.shardCount,
                        range.replicaCount,
                        Stream.concat(range.splitNumbers.stream(), Stream.of(number))
                            .sorted()
                            .toList())
                    : range)
        .toList();
  }

  /** Returns the shards that hold the ids, each root's descendants at its position. */
  public static List<Integer> listShardNumbers(List<ShardRange> ranges) {
    return ranges.stream()
        .flatMap(
            range ->
                IntStream.range(range.firstShardNumber, range.getEndShardNumber())
                    .boxed()
                    .flatMap(range::listLeaves))
        .toList();
  }

  private Stream<Integer> listLeaves(int number) {
    return splitNumbers.contains(number)
        ? Stream.of(0, 1).flatMap(bit -> listLeaves(ShardLineage.getChild(number, bit)))
        : Stream.of(number);
  }

  /** Returns the shard that this range's statistics are sampled from. */
  @JsonIgnore
  public int getFirstLeafNumber() {
    return listLeaves(firstShardNumber).findFirst().orElseThrow();
  }

  /** Returns whether the shard's root is one of this range. */
  public boolean hasShard(int number) {
    int root = ShardLineage.getRoot(number);
    return root >= firstShardNumber && root < getEndShardNumber();
  }

  /** Returns the shard that holds the stripe, which for a text id is its hash. */
  int getShardNumber(long stripe) {
    return splitNumbers.isEmpty() ? getRootNumber(stripe) : descend(stripe, splitNumbers::contains);
  }

  /**
   * Returns whether the shard or its descendants hold the stripe, whichever shards are split now.
   */
  boolean covers(int number, long stripe) {
    return number
        == (ShardLineage.isRoot(number)
            ? getRootNumber(stripe)
            : descend(
                stripe,
                ancestor -> ShardLineage.getDepth(ancestor) < ShardLineage.getDepth(number)));
  }

  private int getRootNumber(long stripe) {
    return firstShardNumber + (shardCount == 1 ? 0 : Math.floorMod(stripe, shardCount));
  }

  private int descend(long stripe, IntPredicate isSplit) {
    int number = getRootNumber(stripe);
    for (long bits = Math.floorDiv(stripe, shardCount); isSplit.test(number); bits >>= 1) {
      number = ShardLineage.getChild(number, (int) (bits & 1));
    }
    return number;
  }

  /** Returns the layout in which all ids are striped over all shards. */
  public static List<ShardRange> createSingle(int shardCount) {
    return List.of(new ShardRange(0, 0, shardCount, null));
  }

  /** Returns the number of roots in this range and all earlier ones. */
  @JsonIgnore
  public int getEndShardNumber() {
    return firstShardNumber + shardCount;
  }

  /** Returns whether both assign the same ids to the same roots. */
  public boolean hasSameShards(ShardRange other) {
    return startId == other.startId
        && firstShardNumber == other.firstShardNumber
        && shardCount == other.shardCount;
  }

  @Override
  public String toString() {
    return "{from: %s, shards: %s%s}"
        .formatted(startId, shardCount, replicaCount == null ? "" : ", replicas: " + replicaCount);
  }
}
