package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commits of a member's whole Raft log. After a start, the archive lacks the last ones
 * until a leader confirms them, so this applies those entries to a copy of it. Thread-safe.
 */
final class RaftLogReplay {
  private record Refusal(LogPosition position, RecoveryGate.LogEnd logEnd) {}

  private final RaftStorage storage;
  private final RocksKeyValueStore store;
  private final Supplier<Archive> archiveSupplier;
  private final Path scratchDirectory;

  /** A waiting member repeats its question. */
  private @Nullable Refusal lastRefusal;

  RaftLogReplay(
      RaftStorage storage,
      RocksKeyValueStore store,
      Supplier<Archive> archiveSupplier,
      Path directory) {
    this.storage = storage;
    this.store = store;
    this.archiveSupplier = archiveSupplier;
    scratchDirectory = LogDirectory.getScratch(directory).resolve("replay");
  }

  /** Returns whether this member would have the commit if all its entries were committed. */
  synchronized boolean holdsCommit(LogPosition position) {
    Refusal refusal = new Refusal(position, storage.readLogEnd());
    if (refusal.equals(lastRefusal)) {
      return false;
    }
    boolean holdsCommit = readArchiveAt(position.number(), archive -> archive.contains(position));
    lastRefusal = holdsCommit ? null : refusal;
    return holdsCommit;
  }

  EntryDigest readDigest(long index) {
    return EntryDigest.of(storage.findEntry(index));
  }

  /** Returns the last commit that this member has applied, or that a leader had by its entries. */
  synchronized LogPosition findCommittedPosition() {
    long number = 0;
    for (long index = storage.getLastLogIndex(); index > 0; index--) {
      LogEntry entry = storage.findEntry(index);
      if (entry == null || entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        number = entry == null ? 0 : CommandEntry.decode(entry.getData()).time().appliedNumber();
        break;
      }
    }
    return readArchiveAt(number, archive -> archive.getState().getPosition());
  }

  /** Reads the first state that has reached commitNumber, or else that after the last entry. */
  private <T> T readArchiveAt(long commitNumber, Function<Archive, T> reader) {
    Archive current = archiveSupplier.get();
    if (current.getLastCommit(null) >= commitNumber) {
      return reader.apply(current);
    }
    try {
      DurableFiles.deleteDirectory(scratchDirectory);
      Path checkpoint = Files.createDirectories(scratchDirectory).resolve("checkpoint");
      store.createCheckpoint(checkpoint);
      try (RocksKeyValueStore copy =
          ArchiveStores.open(scratchDirectory.resolve("archive"), _ -> {})) {
        copy.restoreCheckpoint(checkpoint);
        LogStateMachine machine = new LogStateMachine(copy);
        applyEntries(machine, commitNumber);
        return reader.apply(machine.getArchive());
      } finally {
        DurableFiles.deleteDirectory(scratchDirectory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyEntries(LogStateMachine machine, long commitNumber) {
    for (long index = machine.getArchive().getState().getAppliedIndex() + 1;
        machine.getArchive().getLastCommit(null) < commitNumber;
        index++) {
      LogEntry entry = storage.findEntry(index);
      if (entry == null) {
        return;
      }
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        CommandEntry decoded = CommandEntry.decode(entry.getData());
        var _ = machine.apply(index, decoded.time(), decoded.command());
      }
    }
  }
}
