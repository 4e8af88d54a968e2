package io.docfed.cli.backup;

import com.google.common.primitives.Longs;
import io.docfed.capture.Checkpoint;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.raft.BackupArchive;
import io.docfed.commitlog.raft.CommitSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore of the whole cluster ends: at a snapshot, at a time, or else at the backup's last
 * commit.
 */
record RestorePoint(@Nullable Long snapshot, @Nullable Instant time) {
  static final RestorePoint END = new RestorePoint(null, null);

  /** A log's file, and its last commit. */
  record RestoredLog(Path file, long snapshot) {}

  /** Parses the value of {@code --until}, which is null without that option. */
  static RestorePoint parse(@Nullable String text) {
    Long snapshot = text == null ? null : Longs.tryParse(text);
    if (text == null || snapshot != null) {
      return new RestorePoint(snapshot, null);
    }
    try {
      return new RestorePoint(null, OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    } catch (DateTimeParseException _) {
      throw new CommandException(
          "--until is "
              + text
              + ", expected a snapshot number or a time with its offset, such as 2027-01-10T08:30:00Z");
    }
  }

  /** Returns whether the point is certainly not before the backup's earliest one. */
  boolean isAtOrAfter(BackupDirectory backup) throws IOException {
    return (snapshot == null || snapshot >= backup.readLogEnd())
        && (time == null || !time.isBefore(backup.readTime()));
  }

  /**
   * Returns null if the backup's own log is the result. Otherwise writes one into scratchDirectory.
   */
  @Nullable RestoredLog createLog(BackupDirectory backup, Path scratchDirectory)
      throws IOException {
    CommitSegments segments = backup.getSegments();
    // Read first, because a running command may add files.
    CommitSegments.Coverage coverage = segments.readCoverage();
    if (equals(END) && coverage == null && segments.listFiles().isEmpty()) {
      return null;
    }
    Path file = backup.fetchLogFile(scratchDirectory);
    try (BackupArchive log = new BackupArchive(file, scratchDirectory.resolve("archive"))) {
      long firstNumber = log.getArchive().getLastCommit(null);
      CommitRecord first = firstNumber == 0 ? null : log.getArchive().readRecord(firstNumber);
      if (first != null && !includesCommit(first)) {
        throw new CommandException(
            "--until precedes the backup, whose earliest point is snapshot %d, at %s"
                .formatted(firstNumber, Instant.ofEpochMilli(first.wallMillis())));
      }
      boolean hasStopped =
          segments.replayCommits(log, this::includesCommit, Checkpoint::invalidate);
      long lastNumber = log.getArchive().getLastCommit(null);
      if (coverage != null
          && !hasStopped
          && lastNumber < coverage.lastNumber()
          && !Long.valueOf(lastNumber).equals(snapshot)) {
        throw new CommandException(
            "%s lacks its last files: it ends at snapshot %d, expected %d. Pass --until %d to restore what it has"
                .formatted(backup, lastNumber, coverage.lastNumber(), lastNumber));
      }
      Instant coveredTime = coverage == null ? null : coverage.time();
      boolean isReached =
          snapshot != null
              ? snapshot == lastNumber
              : time == null || hasStopped || (coveredTime != null && !time.isAfter(coveredTime));
      if (!isReached) {
        throw new CommandException(
            "the backup does not reach --until: it ends at snapshot %d%s. Omit the option to restore all of it"
                .formatted(
                    lastNumber,
                    coveredTime == null ? "" : ", and is complete until " + coveredTime));
      }
      log.writeBackup(file);
      return new RestoredLog(file, lastNumber);
    }
  }

  private boolean includesCommit(CommitRecord record) {
    return (snapshot == null || record.position().number() <= snapshot)
        && (time == null || record.wallMillis() <= time.toEpochMilli());
  }
}
