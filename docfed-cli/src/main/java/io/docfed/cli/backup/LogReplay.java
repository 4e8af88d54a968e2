package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import io.docfed.capture.Checkpoint;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.raft.BackupArchive;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.mediator.alert.SearchRecords;
import io.docfed.model.catalog.Federation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Appends a backup's increments, up to a point, to a local copy of its commit log. For one use. */
final class LogReplay {
  private final BackupDirectory backup;
  private final RestorePoint point;
  private final boolean endsAtUnloggedImport;
  private final List<UnloggedRows> unloggedRows = new ArrayList<>();
  private final NavigableMap<Long, ClusterDefinition> definitionsByCommit = new TreeMap<>();
  private @Nullable UnloggedRows omittedImport;

  /** With endsAtUnloggedImport, the log ends before an import that the increments do not hold. */
  LogReplay(BackupDirectory backup, RestorePoint point, boolean endsAtUnloggedImport) {
    this.backup = backup;
    this.point = point;
    this.endsAtUnloggedImport = endsAtUnloggedImport;
  }

  /** Writes the log's file into scratchDirectory. */
  RestoredLog createLog(Path scratchDirectory) throws IOException {
    CommitSegments segments = backup.getSegments();
    // Read first, because a running command may add files.
    CommitSegments.Coverage coverage = segments.readCoverage();
    Path file = backup.fetchLogFile(scratchDirectory);
    try (BackupArchive log = new BackupArchive(file, scratchDirectory.resolve("archive"))) {
      long firstNumber = log.getArchive().getLastCommit(null);
      checkFollows(log.getArchive().findRecord(firstNumber));
      boolean hasStopped =
          segments.replayCommits(log, this::includesCommit, Checkpoint::invalidate);
      long lastNumber = log.getArchive().getLastCommit(null);
      checkReached(lastNumber, hasStopped, coverage);
      checkNoAttemptIsDivided(log.getArchive());
      restoreMaps(log, lastNumber);
      SavedDefinition definition =
          new SavedDefinition(backup, log.getArchive().getState().getDefinitionVersion());
      SavedDefinition.Placement placement = restorePlacement(log, definition);
      addAdoptedRows(log.getArchive().readMetadata());
      if (coverage != null || lastNumber != firstNumber) {
        log.writeBackup(file);
      }
      return new RestoredLog(
          file,
          lastNumber,
          coverage != null && !hasStopped
              ? coverage.time()
              : findTime(log.getArchive(), lastNumber),
          placement == null ? PlacementFile.read(backup.getPlacementFile()) : placement.file(),
          new RestoredDefinition(
              backup,
              placement == null ? backup.getFederationFile() : definition.getFederationFile(),
              Iterables.getLast(definitionsByCommit.values(), null)),
          List.copyOf(unloggedRows),
          omittedImport);
    }
  }

  private Instant findTime(Archive archive, long number) throws IOException {
    CommitRecord record = archive.findRecord(number);
    return record == null ? backup.readLogEnd().time() : Instant.ofEpochMilli(record.wallMillis());
  }

  private void checkFollows(@Nullable CommitRecord first) {
    if (first != null && !point.includesCommit(first)) {
      throw new CommandException(
          "--until precedes the backup, whose earliest point is snapshot %d, at %s"
              .formatted(first.position().number(), Instant.ofEpochMilli(first.wallMillis())));
    }
  }

  private boolean includesCommit(ArchiveItem.Committed commit) {
    if (!point.includesCommit(commit.record())) {
      return false;
    }
    UnloggedRows rows = UnloggedRows.find(commit);
    if (rows != null && rows.isImport() && endsAtUnloggedImport) {
      omittedImport = rows;
      return false;
    }
    if (rows != null) {
      unloggedRows.add(rows);
    }
    if (commit.record().body() instanceof CommitRecord.DefinitionChange change) {
      definitionsByCommit.put(
          commit.record().position().number(), ClusterDefinition.decode(change.definition()));
    }
    return true;
  }

  private void checkReached(
      long lastNumber, boolean hasStopped, CommitSegments.@Nullable Coverage coverage) {
    Long snapshot = point.snapshot();
    Instant time = point.time();
    if (coverage != null
        && !hasStopped
        && lastNumber < coverage.lastNumber()
        && !Long.valueOf(lastNumber).equals(snapshot)) {
      throw new CommandException(
          "%s lacks its last files: it ends at snapshot %d, expected %d. Pass --until %d to `docfed restore` to restore what it has"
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
                  lastNumber, coveredTime == null ? "" : ", and is complete until " + coveredTime));
    }
  }

  /** A live database holds all amendments of an attempt, and its ledger cannot tell them apart. */
  private static void checkNoAttemptIsDivided(Archive archive) {
    CommittedAttempt attempt = archive.getExport().findDividedAttempt();
    if (attempt != null) {
      long lastNumber = attempt.firstNumber() + attempt.amendmentCount() - 1;
      throw new CommandException(
          "snapshot %d is among the commits %d to %d, which a live source's database has written as one transaction; pass --until %d or --until %d"
              .formatted(
                  archive.getLastCommit(null),
                  attempt.firstNumber(),
                  lastNumber,
                  attempt.firstNumber() - 1,
                  lastNumber));
    }
  }

  private void restoreMaps(BackupArchive log, long lastNumber) throws IOException {
    Map<String, byte[]> metadata =
        backup.getMetadataVersions().findVersion(lastNumber, point.time());
    if (metadata != null) {
      log.editMetadata(_ -> metadata);
    }
    Map<String, byte[]> searches = backup.getSearchVersions().findVersion(lastNumber, point.time());
    if (searches != null) {
      log.replaceRecords(SearchRecords.KEY_PREFIX, searches);
    }
  }

  /**
   * Gives the log the controller's state of its active version. Returns null if the full backup has
   * that state.
   */
  private SavedDefinition.@Nullable Placement restorePlacement(
      BackupArchive log, SavedDefinition definition) throws IOException {
    SavedDefinition.Placement placement = definition.findPlacement();
    if (placement == null && !definitionsByCommit.isEmpty()) {
      throw new CommandException(
          "%s lacks the files of version %d of the definition, which its increments hold"
              .formatted(backup, definition.version()));
    }
    if (placement != null && placement.state() != null) {
      PlacementState state = placement.state();
      log.editMetadata(
          metadata -> PlacementLog.restoreState(metadata, state, placement.hostNames()));
    }
    return placement;
  }

  private void addAdoptedRows(Map<String, byte[]> metadata) throws IOException {
    Federation earlier = null;
    for (Map.Entry<Long, ClusterDefinition> entry : definitionsByCommit.entrySet()) {
      if (!entry.getValue().wasMadeByController()) {
        Federation later = entry.getValue().createFederation();
        UnloggedRows rows =
            UnloggedRows.findAdopted(
                entry.getKey(),
                earlier == null ? backup.readFederation() : earlier,
                later,
                metadata);
        if (rows != null) {
          unloggedRows.add(rows);
        }
        earlier = later;
      }
    }
    unloggedRows.sort(Comparator.comparingLong(UnloggedRows::number));
  }
}
