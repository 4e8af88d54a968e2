package io.docfed.source.retention;

import io.docfed.model.catalog.ShardLineage;
import java.util.List;
import java.util.Map;

/**
 * The commit up to which captured changes may expire.
 *
 * @param obstacle what keeps older changes than the sources' history_retention, or empty
 */
public record RetentionLimit(long number, String obstacle) {
  /**
   * Returns the limit that one mirror's shard sets. The log must continue from the last backup, or
   * else from a second replica. An only replica can be loaded again from its database.
   *
   * @param positionsByReplica for each replica, a commit up to which it durably has all of the
   *     shard's, or 0 if it does not answer
   */
  static RetentionLimit computeForShard(
      String shardName, Map<String, Long> positionsByReplica, LastBackup backup) {
    List<Map.Entry<String, Long>> replicas =
        positionsByReplica.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .toList();
    boolean hasBackup =
        backup.shardNames().stream().anyMatch(name -> ShardLineage.inherits(shardName, name));
    Map.Entry<String, Long> needed = replicas.get(hasBackup || replicas.size() == 1 ? 0 : 1);
    return hasBackup && backup.snapshot() <= needed.getValue()
        ? new RetentionLimit(
            backup.snapshot(),
            "the last backup is at snapshot %d; run `docfed backup`".formatted(backup.snapshot()))
        : new RetentionLimit(
            needed.getValue(), "node %s is not ready, or is behind".formatted(needed.getKey()));
  }
}
