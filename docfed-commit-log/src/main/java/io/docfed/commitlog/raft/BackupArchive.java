package io.docfed.commitlog.raft;

import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the commits of a {@link CommitLogBackup} file without restoring a member. */
public final class BackupArchive implements AutoCloseable {
  private final Path scratchDirectory;
  private final RocksKeyValueStore store;
  private final Archive archive;

  /** Extracts the file into scratchDirectory, which is replaced now and deleted by close. */
  public BackupArchive(Path file, Path scratchDirectory) throws IOException {
    this.scratchDirectory = scratchDirectory;
    DurableFiles.deleteDirectory(scratchDirectory);
    Path extracted = Files.createDirectories(scratchDirectory.resolve("extracted"));
    try {
      CommitLogBackup.extractFiles(file, extracted);
    } catch (IOException e) {
      DurableFiles.deleteDirectory(scratchDirectory);
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
    store = ArchiveStores.open(scratchDirectory.resolve("archive"), _ -> {});
    store.restoreCheckpoint(extracted);
    archive = new LogStateMachine(store).getArchive();
  }

  public Archive getArchive() {
    return archive;
  }

  @Override
  public void close() throws IOException {
    store.close();
    DurableFiles.deleteDirectory(scratchDirectory);
  }
}
