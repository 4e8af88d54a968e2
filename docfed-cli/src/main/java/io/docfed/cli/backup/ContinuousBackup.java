package io.docfed.cli.backup;

import com.google.common.base.Throwables;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.raft.CommitArchiver;
import io.docfed.model.DocfedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a series of backups current. The increments of one backup continue while the next is taken,
 * unless a commit has ended them.
 *
 * @param interval between increments
 * @param fullInterval the age at which a backup gets a successor, as it also does after an edit of
 *     the federation. With null, it gets one only after a commit that its increments cannot hold
 */
record ContinuousBackup(
    Path dataDirectory,
    BackupLocation location,
    FullBackup fullBackup,
    Duration interval,
    @Nullable Duration fullInterval) {
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** Throws if the first backup fails, or the commit log is not that of the series. */
  void runUntilStopped() throws IOException, InterruptedException {
    location.checkSeries();
    BackupDirectory backup = location.findBackup(RestorePoint.END);
    if (backup == null) {
      backup = fullBackup.writeBackup(location::claimNextOfSeries);
    }
    continueUntilStopped(backup);
  }

  void continueUntilStopped(BackupDirectory first) throws IOException, InterruptedException {
    BackupDirectory backup = first;
    Instant time = backup.readTime();
    while (true) {
      backup = addCommitsUntilReplaced(backup, time);
      time = Instant.now();
    }
  }

  /** Saves the commits so far, and returns the backup that has them. Throws at any failure. */
  BackupDirectory saveCommits(BackupDirectory backup) throws IOException, InterruptedException {
    try (IncrementalBackup increments = new IncrementalBackup(dataDirectory, backup)) {
      increments.addCommits();
      return backup;
    } catch (CommitArchiver.BackupEndedException e) {
      reportEnd(e);
      return writeSuccessor(backup);
    }
  }

  private BackupDirectory writeSuccessor(BackupDirectory backup)
      throws IOException, InterruptedException {
    return fullBackup.withPredecessor(backup).writeBackup(location::claimNextOfSeries);
  }

  private static void reportEnd(CommitArchiver.BackupEndedException end) {
    System.err.println(end.getMessage() + ". The commits are not saved until that is complete");
  }

  /** Returns the backup's successor. */
  private BackupDirectory addCommitsUntilReplaced(BackupDirectory backup, Instant backupTime)
      throws IOException, InterruptedException {
    Future<BackupDirectory> successor = null;
    try (IncrementalBackup increments = new IncrementalBackup(dataDirectory, backup)) {
      while (true) {
        // The last increment covers the time up to the successor's completion.
        boolean isReplaced = successor != null && successor.isDone();
        increments.addCommitsUnlessUnavailable();
        if (isReplaced) {
          break;
        }
        if (successor == null
            && fullInterval != null
            && (increments.hasLaterFederation()
                || Instant.now().isAfter(backupTime.plus(fullInterval)))) {
          successor = startSuccessor(backup);
        }
        Thread.sleep(interval);
      }
    } catch (CommitArchiver.BackupEndedException e) {
      reportEnd(e);
    }
    return successor == null ? writeSuccessorWithRetries(backup) : awaitBackup(successor);
  }

  private Future<BackupDirectory> startSuccessor(BackupDirectory backup) {
    FutureTask<BackupDirectory> task = new FutureTask<>(() -> writeSuccessorWithRetries(backup));
    Thread.ofPlatform().name("full-backup").daemon().start(task);
    return task;
  }

  private static BackupDirectory awaitBackup(Future<BackupDirectory> started)
      throws InterruptedException {
    try {
      return started.get();
    } catch (ExecutionException e) {
      Throwable cause = Throwables.getRootCause(e);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }

  private BackupDirectory writeSuccessorWithRetries(BackupDirectory backup)
      throws InterruptedException {
    Duration delay = interval;
    while (true) {
      try {
        return writeSuccessor(backup);
      } catch (CommitArchiver.OtherHistoryException e) {
        throw e;
      } catch (IOException | DocfedException | CommandException e) {
        System.err.printf("warning: no full backup at %s: %s%n", Instant.now(), e.getMessage());
      }
      Thread.sleep(delay);
      delay = delay.compareTo(MAX_RETRY_DELAY) < 0 ? delay.multipliedBy(2) : delay;
    }
  }
}
