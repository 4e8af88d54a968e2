package io.docfed.commitlog.state;

import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far the captured changes have expired.
 *
 * @param number readers get none of those up to this commit
 * @param deletedNumber those up to this commit are no longer stored
 * @param lastCommitByShard for each shard that has had a capture, its last commit up to number, or
 *     0
 */
record Expiry(long number, long deletedNumber, Map<String, Long> lastCommitByShard) {
  static final Expiry NONE = new Expiry(0, 0, Map.of());

  /** Returns the least position after which a follower of the shard, or of all, lacks no commit. */
  long getOldestPosition(@Nullable String shardName) {
    return shardName != null
        ? ShardLineage.findMaxValue(lastCommitByShard, shardName)
        : lastCommitByShard.values().stream().reduce(0L, Math::max);
  }

  Expiry addShards(Set<String> shardNames) {
    if (lastCommitByShard.keySet().containsAll(shardNames)) {
      return this;
    }
    Map<String, Long> lastCommits = new TreeMap<>(lastCommitByShard);
    shardNames.forEach(name -> lastCommits.putIfAbsent(name, 0L));
    return new Expiry(number, deletedNumber, lastCommits);
  }

  void write(ByteWriter output) {
    output.writeVarLong(number);
    output.writeVarLong(deletedNumber);
    Codecs.writeMap(output, lastCommitByShard, ByteWriter::writeVarLong);
  }

  static Expiry read(ByteReader input) {
    return new Expiry(
        input.readVarLong(), input.readVarLong(), Codecs.readMap(input, ByteReader::readVarLong));
  }
}
