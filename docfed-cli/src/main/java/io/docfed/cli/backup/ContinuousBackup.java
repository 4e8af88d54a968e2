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
 * @param fullInterval the age at which a backup gets a successor
 */
record ContinuousBackup(
    Path dataDirectory,
    BackupLocation location,
    FullBackup fullBackup,
    Duration interval,
    Duration fullInterval) {
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** Throws if the first backup fails, or the commit log is not that of the series. */
  void runUntilStopped() throws IOException, InterruptedException {
    location.checkSeries();
    BackupDirectory backup = location.findBackup(RestorePoint.END);
    if (backup == null) {
      backup = fullBackup.writeBackup(location::claimNextOfSeries);
    }
    Instant time = backup.readTime();
    while (true) {
      backup = addCommitsUntilReplaced(backup, time.plus(fullInterval));
      time = Instant.now();
    }
  }

  /** Returns the backup's successor. */
  private BackupDirectory addCommitsUntilReplaced(BackupDirectory backup, Instant replacementTime)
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
        if (successor == null && Instant.now().isAfter(replacementTime)) {
          successor = startFullBackup();
        }
        Thread.sleep(interval);
      }
    } catch (CommitArchiver.BackupEndedException e) {
      System.err.println(e.getMessage() + ". The commits are not saved until that is complete");
    }
    return awaitBackup(successor);
  }

  private Future<BackupDirectory> startFullBackup() {
    FutureTask<BackupDirectory> task = new FutureTask<>(this::writeBackupWithRetries);
    Thread.ofPlatform().name("full-backup").daemon().start(task);
    return task;
  }

  private BackupDirectory awaitBackup(@Nullable Future<BackupDirectory> started)
      throws InterruptedException {
    try {
      return started == null ? writeBackupWithRetries() : started.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(Throwables.getRootCause(e));
    }
  }

  private BackupDirectory writeBackupWithRetries() throws InterruptedException {
    Duration delay = interval;
    while (true) {
      try {
        return fullBackup.writeBackup(location::claimNextOfSeries);
      } catch (IOException | DocfedException | CommandException e) {
        System.err.printf("warning: no full backup at %s: %s%n", Instant.now(), e.getMessage());
      }
      Thread.sleep(delay);
      delay = delay.compareTo(MAX_RETRY_DELAY) < 0 ? delay.multipliedBy(2) : delay;
    }
  }
}
