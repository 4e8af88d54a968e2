package io.docfed.cli.plan;

import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.config.ShardRangeReader;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Divides a source with many shards into ranges. A page's ids are close together, so it then needs
 * few shards. See journal/shard-ranges.md.
 *
 * @param largestId of the data that the sizes describe, or 0 if it is unknown
 * @param newestReplicaCount for the last range, which gets most of the traffic
 * @param shardsPerRange by source name. Fewer put more load on the newest range's shards, and more
 *     add calls to every page
 */
record RangePolicy(
    Schema schema,
    long largestId,
    @Nullable Integer newestReplicaCount,
    Map<String, Integer> shardsPerRange) {
  private static final int DEFAULT_SHARDS_PER_RANGE = 8;

  static RangePolicy read(ConfigNode root, Schema schema) {
    long largestId =
        root.find("largest_id").map(id -> (Long) id.parseAs(DataType.BIGINT)).orElse(0L);
    Map<String, Integer> shardsPerRange = new HashMap<>();
    root.getMap("sources")
        .forEach(
            (name, entry) ->
                readCount(entry, "shards_per_range", FederationLoader.MAX_SHARDS, largestId)
                    .ifPresent(count -> shardsPerRange.put(name, count)));
    return new RangePolicy(
        schema,
        largestId,
        readCount(root, "newest_replicas", FederationLoader.MAX_REPLICAS, largestId).orElse(null),
        shardsPerRange);
  }

  private static Optional<Integer> readCount(
      ConfigNode parent, String key, int maxCount, long largestId) {
    Optional<ConfigNode> count = parent.find(key);
    if (count.isPresent() && largestId <= 0) {
      throw count.get().createError(key + " needs a positive largest_id");
    }
    return count.map(node -> node.asInt(1, maxCount));
  }

  /** Returns ranges in which each shard gets the same number of ids. */
  List<ShardRange> chooseRanges(Source source, int shardCount) {
    int rangeCount =
        shardCount / shardsPerRange.getOrDefault(source.name(), DEFAULT_SHARDS_PER_RANGE);
    long stripesPerShard = (largestId >> Source.STRIPE_BITS) / shardCount;
    if (rangeCount < 2
        || stripesPerShard <= 0
        || !ShardRangeReader.supportsRanges(schema, source)) {
      return ShardRange.createSingle(shardCount);
    }
    List<ShardRange> ranges = new ArrayList<>();
    for (int index = 0; index < rangeCount; index++) {
      int firstNumber = shardCount * index / rangeCount;
      ranges.add(
          new ShardRange(
              (stripesPerShard * firstNumber) << Source.STRIPE_BITS,
              firstNumber,
              shardCount * (index + 1) / rangeCount - firstNumber,
              index == rangeCount - 1 ? newestReplicaCount : null));
    }
    return ranges;
  }
}
