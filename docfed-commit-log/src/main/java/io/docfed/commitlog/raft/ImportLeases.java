package io.docfed.commitlog.raft;

import io.docfed.commitlog.CommitLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Decides which imports have lost their importer, so that the leader abandons their chunks. */
final class ImportLeases {
  /** The source nodes delete the staged data after the same time. */
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private static final Duration LOW_SPACE_TIMEOUT =
      CommitLog.IMPORT_RENEWAL_INTERVAL.multipliedBy(6);

  private ImportLeases() {}

  /**
   * Returns the ids of the imports whose lease has expired at logMillis.
   *
   * @param renewalMillisById the log's time at each pending import's last chunk
   */
  static List<String> listExpiredImports(
      Map<String, Long> renewalMillisById, long logMillis, LongSupplier freeBytesSupplier) {
    if (renewalMillisById.isEmpty()) {
      return List.of();
    }
    Duration timeout =
        freeBytesSupplier.getAsLong() < SpaceReclaimer.LOW_FREE_BYTES ? LOW_SPACE_TIMEOUT : TIMEOUT;
    return renewalMillisById.entrySet().stream()
        .filter(entry -> logMillis - entry.getValue() > timeout.toMillis())
        .map(Map.Entry::getKey)
        .toList();
  }
}
