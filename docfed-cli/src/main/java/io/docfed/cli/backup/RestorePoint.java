package io.docfed.cli.backup;

import com.google.common.primitives.Longs;
import io.docfed.capture.Checkpoint;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.raft.BackupArchive;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.storage.StoredObject;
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

  /**
   * The commit log at the point, and the files that describe its active definition.
   *
   * @param file the log's, which may still have to be fetched
   */
  record RestoredLog(
      LogFile file, String snapshot, PlacementFile placement, StoredObject federationFile) {}

  /** Provides a local copy of a log's file. */
  interface LogFile {
    Path fetchPath() throws IOException;
  }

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

  /** Writes the log's file into scratchDirectory. */
  RestoredLog createLog(BackupDirectory backup, Path scratchDirectory) throws IOException {
    CommitSegments segments = backup.getSegments();
    // Read first, because a running command may add files.
    CommitSegments.Coverage coverage = segments.readCoverage();
    if (equals(END) && coverage == null && segments.listFiles().isEmpty()) {
      return describeBackedUpLog(
          backup, () -> backup.fetchLogFile(scratchDirectory), backup.readSnapshot());
    }
    Path file = backup.fetchLogFile(scratchDirectory);
    try (BackupArchive log = new BackupArchive(file, scratchDirectory.resolve("archive"))) {
      long firstVersion = log.getArchive().getState().getDefinitionVersion();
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
      RestoredLog restored = restoreDefinition(backup, log, firstVersion, file);
      log.writeBackup(file);
      return restored;
    }
  }

  private static RestoredLog describeBackedUpLog(
      BackupDirectory backup, LogFile file, String snapshot) throws IOException {
    return new RestoredLog(
        file, snapshot, PlacementFile.read(backup.getPlacementFile()), backup.getFederationFile());
  }

  /** Gives the log the controller's state of its active version, which no commit holds. */
  private static RestoredLog restoreDefinition(
      BackupDirectory backup, BackupArchive log, long firstVersion, Path file) throws IOException {
    String snapshot = Long.toString(log.getArchive().getLastCommit(null));
    SavedDefinition definition =
        new SavedDefinition(backup, log.getArchive().getState().getDefinitionVersion());
    SavedDefinition.Placement placement = definition.findPlacement();
    if (placement == null) {
      if (definition.version() != firstVersion) {
        throw new CommandException(
            "%s lacks the files of version %d of the definition, which its increments hold"
                .formatted(backup, definition.version()));
      }
      return describeBackedUpLog(backup, () -> file, snapshot);
    }
    PlacementState state = placement.state();
    if (state != null) {
      log.editMetadata(
          metadata -> PlacementLog.restoreState(metadata, state, placement.hostNames()));
    }
    return new RestoredLog(() -> file, snapshot, placement.file(), definition.getFederationFile());
  }

  private boolean includesCommit(CommitRecord record) {
    return (snapshot == null || record.position().number() <= snapshot)
        && (time == null || record.wallMillis() <= time.toEpochMilli());
  }
}
