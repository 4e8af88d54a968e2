package io.docfed.cli.backup;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.raft.BackupArchive;
import io.docfed.model.id.DocumentId;
import io.docfed.source.node.recovery.SurvivingLog;
import java.io.IOException;
import java.nio.file.Path;

/** The commits of a backup. */
final class BackupLog implements SurvivingLog, AutoCloseable {
  private final BackupArchive backup;

  BackupLog(Path logFile, Path scratchDirectory) throws IOException {
    backup = new BackupArchive(logFile, scratchDirectory);
  }

  @Override
  public long getHeadNumber() {
    return backup.getArchive().getLastCommit(null);
  }

  @Override
  public boolean containsPosition(LogPosition position) {
    return backup.getArchive().contains(position);
  }

  @Override
  public long findLastAmendment(DocumentId id) {
    return backup.getArchive().findVersion(id, getHeadNumber());
  }

  @Override
  public boolean containsAmendment(String amendmentId) {
    return backup.getArchive().findAmendment(amendmentId) != 0;
  }

  @Override
  public void close() throws IOException {
    backup.close();
  }
}
