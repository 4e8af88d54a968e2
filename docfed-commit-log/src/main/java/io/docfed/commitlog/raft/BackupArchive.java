package io.docfed.commitlog.raft;

import io.docfed.commitlog.RecordStore;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveReplay;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.ZipOutputStream;

/** Reads the commits of a {@link CommitLogBackup} file without restoring a member. */
public final class BackupArchive implements AutoCloseable {
  private final Path scratchDirectory;
  private final RocksKeyValueStore store;
  private final LogStateMachine stateMachine;

  /** Extracts the file into scratchDirectory, which is replaced now and deleted by close. */
  public BackupArchive(Path file, Path scratchDirectory) throws IOException {
    this.scratchDirectory = scratchDirectory;
    DurableFiles.deleteDirectory(scratchDirectory);
    Path extracted = Files.createDirectories(scratchDirectory.resolve("extracted"));
    try {
      CommitLogBackup.extractFiles(file, extracted);
    } catch (IOException e) {
      DurableFiles.deleteDirectory(scratchDirectory);
      throw new IOException("cannot restore " + file + ": " + e.getMessage(), e);
    }
    store = ArchiveStores.open(scratchDirectory.resolve("archive"), _ -> {});
    store.restoreCheckpoint(extracted);
    stateMachine = new LogStateMachine(store);
  }

  public Archive getArchive() {
    return stateMachine.getArchive();
  }

  ArchiveReplay createReplay() {
    return stateMachine.createReplay();
  }

  /** Replaces the metadata by the map that the editor returns for it. */
  public void editMetadata(UnaryOperator<Map<String, byte[]>> editor) {
    CommitLogBackup.editMetadata(stateMachine, editor);
  }

  /** Replaces all records of the {@link RecordStore} whose keys start with an ASCII prefix. */
  public void replaceRecords(String prefix, Map<String, byte[]> records) {
    stateMachine.createReplay().replaceRecords(prefix, records);
  }

  /** Writes the current content as a {@link CommitLogBackup} file. */
  public void writeBackup(Path file) throws IOException {
    Path checkpoint = scratchDirectory.resolve("checkpoint");
    store.createCheckpoint(checkpoint);
    try (ZipOutputStream zip =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      CommitLogBackup.addFiles(checkpoint, zip);
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
    DurableFiles.deleteDirectory(scratchDirectory);
  }
}
