package io.docfed.cli.backup;

import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.source.backup.BackupStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Keeps the commit log's {@link BackupStatus} current, also during a full backup. Thread-safe. */
final class StatusReporter implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);

  private final Path dataDirectory;
  private final Duration interval;
  private final Semaphore changeSignal = new Semaphore(0);
  private final CountDownLatch firstAttempt = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("backup-status").daemon().unstarted(this::runReports);
  private CommitSegments.Coverage coverage = new CommitSegments.Coverage(Instant.now(), 0);
  private String gapReason = "the command has not added its first increment";

  StatusReporter(Path dataDirectory, Duration interval) {
    this.dataDirectory = dataDirectory;
    this.interval = interval;
  }

  /** Returns after the first report has been tried, so that later imports go through the log. */
  void start() throws InterruptedException {
    thread.start();
    firstAttempt.await();
  }

  /** Records an increment, and the reason of a gap that remains, or "". */
  synchronized void setCoverage(CommitSegments.Coverage reached, String remainingGap) {
    coverage = reached;
    setGapReason(remainingGap);
  }

  synchronized void setGapReason(String reason) {
    if (!reason.equals(gapReason)) {
      gapReason = reason;
      changeSignal.release();
    }
  }

  private synchronized BackupStatus createStatus() {
    return new BackupStatus(
        System.currentTimeMillis(),
        coverage.time().toEpochMilli(),
        coverage.lastNumber(),
        interval.toMillis(),
        gapReason);
  }

  private void runReports() {
    try {
      while (true) {
        try {
          reportUntilFailure();
        } catch (IOException | DocfedException | CommandException _) {
          // The increments fail for the same cause, and print it. The status shows its own age.
        } finally {
          firstAttempt.countDown();
        }
        Thread.sleep(interval.compareTo(REPORT_INTERVAL) < 0 ? interval : REPORT_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The command has ended.
    }
  }

  private void reportUntilFailure() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory);
        CommitLog log =
            CommitLogs.connectWithoutFederation(
                cluster.getConfig().getTopology(), cluster.getConnection().getTransport())) {
      while (true) {
        changeSignal.drainPermits();
        createStatus().writeTo(log, Deadline.after(LOG_TIMEOUT));
        firstAttempt.countDown();
        var _ = changeSignal.tryAcquire(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
