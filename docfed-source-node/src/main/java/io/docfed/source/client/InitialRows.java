package io.docfed.source.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Shard;
import java.util.Map;

/**
 * The commit log's record of the rows that an external shard began with: their checksum, in one
 * write-once entry for each generation. Only a shard that no query has seen gets another
 * generation.
 */
public final class InitialRows {
  private static final String KEY_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "adopted/";

  private InitialRows() {}

  public static String formatKey(Shard shard, int generation) {
    return KEY_PREFIX + shard.getName() + "/" + generation;
  }

  /** Returns the last generation, or 0 if the shard has adopted no rows yet. */
  public static int getGeneration(Shard shard, Map<String, byte[]> metadata) {
    int generation = 0;
    while (metadata.containsKey(formatKey(shard, generation + 1))) {
      generation++;
    }
    return generation;
  }
}
