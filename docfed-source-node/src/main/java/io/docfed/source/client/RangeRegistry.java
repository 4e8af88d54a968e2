package io.docfed.source.client;

import io.docfed.model.OutdatedMediatorException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The commit log's record of each source's ranges after the first. A range is reserved while its
 * nodes check that no earlier shard holds one of its ids, and active permanently afterwards.
 */
public final class RangeRegistry {
  private static final String KEY_PREFIX = "shard-range/";

  /** The token identifies a reservation, and is 0 once the range is active. */
  public record Entry(long startId, int shardCount, long token) {
    public static Entry createActive(ShardRange range) {
      return new Entry(range.startId(), range.shardCount(), 0);
    }

    public boolean isActive() {
      return token == 0;
    }

    public byte[] encode() {
      return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
          .putLong(startId)
          .putInt(shardCount)
          .putLong(token)
          .array();
    }
  }

  private RangeRegistry() {}

  public static String formatKey(Source source, int firstShardNumber) {
    return KEY_PREFIX + source.name() + "/" + firstShardNumber;
  }

  public static @Nullable Entry findEntry(
      Source source, int firstShardNumber, Map<String, byte[]> metadata) {
    byte[] bytes = metadata.get(formatKey(source, firstShardNumber));
    if (bytes == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new Entry(input.getLong(), input.getInt(), input.getLong());
  }

  /**
   * Returns whether the shard's range, as this process has configured it, may hold data. That
   * includes all earlier ranges, because a writer looks only at the range after its last.
   */
  public static boolean isActive(Shard shard, Map<String, byte[]> metadata) {
    return shard.source().ranges().stream()
        .takeWhile(range -> range.firstShardNumber() <= shard.number())
        .allMatch(range -> hasActiveEntry(shard.source(), range, metadata));
  }

  public static boolean hasActiveEntry(
      Source source, ShardRange range, Map<String, byte[]> metadata) {
    return range.firstShardNumber() == 0
        || Entry.createActive(range).equals(findEntry(source, range.firstShardNumber(), metadata));
  }

  /** Returns the shard's ids, without those of a range that this process lacks. */
  public static IdRange getWritableIds(Shard shard, Map<String, byte[]> metadata) {
    Entry next = findEntry(shard.source(), shard.getRange().getEndShardNumber(), metadata);
    return next == null
        ? shard.getIdRange()
        : shard.getIdRange().intersect(new IdRange(null, DocumentId.of(next.startId())));
  }

  /** Refuses to write those ids to the shard that belong to a range that this process lacks. */
  public static void checkWritable(Shard shard, IdRange ids, Map<String, byte[]> metadata) {
    Entry next = findEntry(shard.source(), shard.getRange().getEndShardNumber(), metadata);
    if (next != null
        && !ids.intersect(shard.getIdRange())
            .intersect(IdRange.atLeast(DocumentId.of(next.startId())))
            .isEmpty()) {
      throw new OutdatedMediatorException(List.of(shard.source().name()));
    }
  }

  /** Returns the names of the sources whose configured ranges contradict the active ones. */
  static List<String> listContradictedSources(Federation federation, Map<String, byte[]> metadata) {
    return federation.getShards().stream()
        .filter(
            shard -> {
              Entry entry =
                  findEntry(shard.source(), shard.getRange().firstShardNumber(), metadata);
              return entry != null
                  && entry.isActive()
                  && !hasActiveEntry(shard.source(), shard.getRange(), metadata);
            })
        .map(shard -> shard.source().name())
        .distinct()
        .toList();
  }
}
