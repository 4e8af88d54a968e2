package io.docfed.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;

/**
 * How far the increments at a location have reached, in a file of the directory from which they
 * were added. It reveals a storage that has returned to an earlier state.
 */
record CoverageRecord(Path dataDirectory, BackupLocation location) {
  private Path getFile() {
    return dataDirectory
        .resolve("backup-coverage")
        .resolve(Hashing.sha256().hashString(location.formatRoot(), UTF_8).toString());
  }

  /** Call this once the storage has the coverage. Does nothing in a read-only directory. */
  void writeCoverage(CommitSegments.Coverage coverage) {
    try {
      DurableFiles.createPrivateDirectory(getFile().resolveSibling(""));
      DurableFiles.writeString(getFile(), coverage.format());
    } catch (IOException _) {
      // An earlier record remains true, and the increments matter more.
    }
  }

  /** Throws if the backup ends before the recorded increments, and is no later backup. */
  void checkReached(BackupDirectory backup) throws IOException {
    CommitSegments.Coverage recorded = CommitSegments.Coverage.read(StoredObject.ofFile(getFile()));
    if (recorded == null || backup.readTime().isAfter(recorded.time())) {
      return;
    }
    CommitSegments.Coverage stored = backup.getSegments().readCoverage();
    long lastNumber =
        Math.max(backup.readLogEnd().number(), stored == null ? 0 : stored.lastNumber());
    if (lastNumber < recorded.lastNumber()
        && (stored == null || stored.time().isBefore(recorded.time()))) {
      throw new CommandException(
          "%s reaches only snapshot %d, but had reached %d at %s, so it has lost files. Provide a later copy of it, or delete %s to accept it"
              .formatted(
                  location.formatRoot(),
                  lastNumber,
                  recorded.lastNumber(),
                  recorded.time(),
                  getFile()));
    }
  }
}
