package io.docfed.source.backup;

import io.docfed.commitlog.CommitLog;
import io.docfed.definition.StoredJson;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a running backup command last reported to the commit log. Its JSON encoding is a stored
 * format.
 *
 * @param reportMillis the time of the report, which the command repeats while it runs
 * @param coveredMillis every commit that was acknowledged before this time is saved. Before the
 *     command's first increment, the time of its start
 * @param lastNumber the last saved commit, or 0 before the command's first increment
 * @param gapReason why a restore would lack more than the last interval, or ""
 */
public record BackupStatus(
    long reportMillis, long coveredMillis, long lastNumber, long intervalMillis, String gapReason) {
  private static final String KEY = "backup/status";

  /** A command that has not reported for this long has stopped. */
  private static final Duration LEASE_DURATION = Duration.ofMinutes(10);

  /** A command that has not reported for this long is no longer expected to run. */
  private static final Duration RETENTION = Duration.ofDays(7);

  /** Increments are overdue this long after their interval. It exceeds that of the reports. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(60);

  /** Returns null unless a command has been adding increments within the last week. */
  public static @Nullable BackupStatus find(CommitLog log, Deadline deadline) {
    byte[] encoded = log.getRecords().readValue(KEY, deadline);
    BackupStatus status = encoded == null ? null : StoredJson.decode(encoded, BackupStatus.class);
    return status != null && status.wasReportedWithin(RETENTION) ? status : null;
  }

  /** Returns whether a command is adding increments, which can hold only what the log holds. */
  public static boolean isCommandRunning(CommitLog log, Deadline deadline) {
    BackupStatus status = find(log, deadline);
    return status != null && status.wasReportedWithin(LEASE_DURATION);
  }

  private boolean wasReportedWithin(Duration duration) {
    return System.currentTimeMillis() - reportMillis < duration.toMillis();
  }

  public void writeTo(CommitLog log, Deadline deadline) {
    var _ =
        log.getRecords()
            .tryWrite("", null, Map.of(KEY, Optional.of(StoredJson.encode(this))), deadline);
  }

  /** Returns why a restore at nowMillis would lack more than the last interval, or null. */
  public @Nullable String findGap(long nowMillis) {
    if (nowMillis - reportMillis > MAX_DELAY.toMillis()) {
      return "its command has not reported since " + Instant.ofEpochMilli(reportMillis);
    }
    if (!gapReason.isEmpty()) {
      return gapReason;
    }
    return nowMillis - coveredMillis > intervalMillis + MAX_DELAY.toMillis()
        ? "it has added no increment since " + Instant.ofEpochMilli(coveredMillis)
        : null;
  }
}
