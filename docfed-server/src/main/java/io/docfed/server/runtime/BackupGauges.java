package io.docfed.server.runtime;

import com.google.common.base.Suppliers;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.server.request.ServerMetrics;
import io.docfed.source.backup.BackupStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Publishes the {@link BackupStatus}. Only a scrape calls the commit log. */
public final class BackupGauges {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private BackupGauges() {}

  /** The values are NaN without a continuous backup, and while the commit log is unavailable. */
  public static void registerGauges(ServerMetrics metrics, CommitLog log) {
    Supplier<Optional<BackupStatus>> status =
        Suppliers.memoizeWithExpiration(() -> readStatus(log), MAX_AGE);
    metrics.registerBackupGauge(
        "age.seconds",
        () ->
            status
                .get()
                .map(known -> (System.currentTimeMillis() - known.coveredMillis()) / 1e3)
                .orElse(Double.NaN));
    metrics.registerBackupGauge(
        "gap",
        () ->
            status
                .get()
                .map(known -> known.findGap(System.currentTimeMillis()) == null ? 0.0 : 1.0)
                .orElse(Double.NaN));
  }

  private static Optional<BackupStatus> readStatus(CommitLog log) {
    try {
      return Optional.ofNullable(BackupStatus.find(log, Deadline.after(READ_TIMEOUT)));
    } catch (DocfedException _) {
      return Optional.empty();
    }
  }
}
