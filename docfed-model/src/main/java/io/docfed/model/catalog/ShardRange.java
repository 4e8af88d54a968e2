package io.docfed.model.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range of a source's ids, which is striped over its own shards. It ends where the next begins.
 *
 * @param startId 0 for the first range, which is the only one if ids are text
 * @param firstShardNumber the number of shards in all earlier ranges
 * @param replicaCount overrides {@link Source#replicaCount}
 */
public record ShardRange(
    long startId, int firstShardNumber, int shardCount, @Nullable Integer replicaCount) {
  /** Returns the layout in which all ids are striped over all shards. */
  public static List<ShardRange> createSingle(int shardCount) {
    return List.of(new ShardRange(0, 0, shardCount, null));
  }

  /** Returns the number of shards in this range and all earlier ones. */
  @JsonIgnore
  public int getEndShardNumber() {
    return firstShardNumber + shardCount;
  }

  /** Returns whether both assign the same ids to the same shards. */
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
