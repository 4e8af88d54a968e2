package io.docfed.cli.backup;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.model.DocfedException;
import io.docfed.storage.DataFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a series of backups current. The increments of one backup continue until those of the next
 * have passed them, and only then does the next get its manifest. So the newest complete backup
 * always reaches furthest.
 *
 * @param interval between increments
 * @param fullInterval the age at which a backup gets a successor, as it also does after an edit of
 *     the federation or an upgrade. With null, it gets one only if its increments need that
 */
record ContinuousBackup(
    Path dataDirectory,
    BackupLocation location,
    FullBackup fullBackup,
    Duration interval,
    @Nullable Duration fullInterval) {
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  /** A full backup that lacks only its manifest, and its increments. */
  private record Successor(FullBackup.Pending pending, IncrementalBackup increments) {}

  /** Throws if the first backup fails, or the commit log is not that of the series. */
  void runUntilStopped() throws IOException, InterruptedException {
    location.checkSeries();
    continueUntilStopped(location.findNewestBackup());
  }

  /** Begins with a full backup if first is null. */
  void continueUntilStopped(@Nullable BackupDirectory first)
      throws IOException, InterruptedException {
    try (StatusReporter reporter = new StatusReporter(dataDirectory, interval)) {
      reporter.start();
      BackupDirectory backup =
          first != null ? first : fullBackup.writeBackup(location::claimNextOfSeries);
      IncrementalBackup increments = new IncrementalBackup(dataDirectory, backup, null);
      while (true) {
        try (IncrementalBackup current = increments) {
          increments = addCommitsUntilReplaced(current, reporter);
        }
      }
    }
  }

  /** Saves the commits so far, and returns the backup that has them. Throws at any failure. */
  BackupDirectory saveCommits(BackupDirectory backup) throws IOException, InterruptedException {
    try (IncrementalBackup increments = new IncrementalBackup(dataDirectory, backup, null)) {
      new CoverageRecord(dataDirectory, location).writeCoverage(increments.addCommits());
      if (!increments.needsFullBackup()) {
        return backup;
      }
    } catch (CommitArchiver.BackupEndedException e) {
      reportEnd(e);
    }
    return fullBackup.withPredecessor(backup).writeBackup(location::claimNextOfSeries);
  }

  private static void reportEnd(CommitArchiver.BackupEndedException end) {
    System.err.println(end.getMessage() + ". The commits are not saved until that is complete");
  }

  /** Returns the increments of the backup's successor, which is complete. */
  private IncrementalBackup addCommitsUntilReplaced(
      IncrementalBackup increments, StatusReporter reporter)
      throws IOException, InterruptedException {
    Instant dueTime =
        fullInterval == null ? Instant.MAX : findDueTime(increments.getBackup(), fullInterval);
    Future<Successor> successor = null;
    boolean hasEnded = false;
    while (true) {
      if (successor != null && successor.isDone()) {
        Successor next = getSuccessor(successor);
        if (tryComplete(next)) {
          return next.increments();
        }
      }
      try {
        CommitSegments.Coverage coverage =
            hasEnded ? null : increments.addCommitsUnlessUnavailable();
        if (coverage != null) {
          new CoverageRecord(dataDirectory, location).writeCoverage(coverage);
          reporter.setCoverage(coverage, increments.getGapReason());
        }
      } catch (CommitArchiver.BackupEndedException e) {
        reportEnd(e);
        reporter.setGapReason(String.valueOf(e.getMessage()));
        hasEnded = true;
      }
      if (successor == null
          && (hasEnded
              || increments.needsFullBackup()
              || (fullInterval != null && increments.hasLaterFederation())
              || Instant.now().isAfter(dueTime))) {
        successor = startSuccessor(increments.getBackup());
      }
      Thread.sleep(interval);
    }
  }

  /** The increments of earlier formats lack the accounts, and may lack attempts of live sources. */
  private static Instant findDueTime(BackupDirectory backup, Duration maxAge) throws IOException {
    return backup.readFormatVersion() < DataFormat.VERSION
        ? Instant.EPOCH
        : backup.readTime().plus(maxAge);
  }

  /** Runs between two increments of the predecessor. Returns false during an outage. */
  private static boolean tryComplete(Successor successor) throws IOException {
    if (!tryCatchUp(successor.increments())) {
      return false;
    }
    try {
      successor.pending().completeBackup();
      return true;
    } catch (IOException | DocfedException e) {
      System.err.printf("warning: no full backup at %s: %s%n", Instant.now(), e.getMessage());
      return false;
    }
  }

  private static boolean tryCatchUp(IncrementalBackup increments) throws IOException {
    try {
      return increments.addCommitsUnlessUnavailable() != null;
    } catch (CommitArchiver.BackupEndedException _) {
      // So have the predecessor's increments, and the next increment reports it.
      return true;
    }
  }

  private Future<Successor> startSuccessor(BackupDirectory backup) {
    FutureTask<Successor> task =
        new FutureTask<>(
            () -> {
              FullBackup.Pending pending = writeFilesWithRetries(backup);
              IncrementalBackup increments =
                  new IncrementalBackup(dataDirectory, pending.backup(), pending.position());
              // The commits since its start may be many, and must not delay the predecessor's.
              while (!tryCatchUp(increments)) {
                Thread.sleep(interval);
              }
              return new Successor(pending, increments);
            });
    Thread.ofPlatform().name("full-backup").daemon().start(task);
    return task;
  }

  private static Successor getSuccessor(Future<Successor> finished) throws IOException {
    if (finished.state() == Future.State.SUCCESS) {
      return finished.resultNow();
    }
    Throwable cause = finished.exceptionNow();
    Throwables.throwIfUnchecked(cause);
    throw new IOException(cause.getMessage(), cause);
  }

  private FullBackup.Pending writeFilesWithRetries(BackupDirectory backup)
      throws InterruptedException {
    Duration delay = interval;
    while (true) {
      try {
        return fullBackup.withPredecessor(backup).writeWithoutManifest(location::claimNextOfSeries);
      } catch (CommitArchiver.OtherHistoryException e) {
        throw e;
      } catch (IOException | DocfedException | CommandException e) {
        System.err.printf("warning: no full backup at %s: %s%n", Instant.now(), e.getMessage());
      }
      Thread.sleep(delay);
      delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
    }
  }
}
