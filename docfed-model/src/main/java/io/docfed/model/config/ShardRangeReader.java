package io.docfed.model.config;

import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Reads a source's {@code shards}, in a federation file or a cluster file. */
public final class ShardRangeReader {
  private ShardRangeReader() {}

  /** Reads a shard count, or a list of ranges, instead of those of {@code source}. */
  public static List<ShardRange> readRanges(ConfigNode node, Schema schema, Source source) {
    if (!node.isList()) {
      return ShardRange.createSingle(node.asInt(1, FederationLoader.MAX_SHARDS));
    }
    List<ShardRange> ranges = new ArrayList<>();
    for (ConfigNode entry : node.asList()) {
      entry.checkKeys("from", "shards", "replicas");
      ShardRange previous = ranges.isEmpty() ? null : ranges.getLast();
      long startId = entry.find("from").map(id -> (Long) id.parseAs(DataType.BIGINT)).orElse(0L);
      if (previous == null ? startId != 0 : startId <= previous.startId()) {
        throw entry.createError(
            "from is %d, expected %s"
                .formatted(
                    startId,
                    previous == null
                        ? "0 for the first range"
                        : "an id above " + previous.startId()));
      }
      ranges.add(
          new ShardRange(
              startId,
              previous == null ? 0 : previous.getEndShardNumber(),
              entry.get("shards").asInt(1, FederationLoader.MAX_SHARDS),
              entry
                  .find("replicas")
                  .map(count -> count.asInt(1, FederationLoader.MAX_REPLICAS))
                  .orElse(null)));
    }
    if (ranges.isEmpty() || ranges.getLast().getEndShardNumber() > FederationLoader.MAX_SHARDS) {
      throw node.createError(
          "expected ranges with 1.." + FederationLoader.MAX_SHARDS + " shards in all");
    }
    if (!supportsRanges(schema, source)) {
      throw node.createError(
          "a list of ranges needs a numeric identity and a writable embedded store");
    }
    return List.copyOf(ranges);
  }

  public static boolean supportsRanges(Schema schema, Source source) {
    return !schema.identityType().isText()
        && !source.store().getProperties().hasExternalDatabase()
        && !source.readOnly();
  }
}
