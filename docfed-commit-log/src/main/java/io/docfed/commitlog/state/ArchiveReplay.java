package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Appends the items of an {@link ArchiveExport} to a copy of the log that no member uses yet. */
public final class ArchiveReplay {
  private final KeyValueStore store;
  private final LogStateMachine machine;
  private ArchiveItem.@Nullable Committed lastCommit;

  ArchiveReplay(KeyValueStore store, LogStateMachine machine) {
    this.store = store;
    this.machine = machine;
  }

  /** Returns false if the item is a commit, and not this log's next one. */
  public boolean tryReplayItem(ArchiveItem item) {
    switch (item) {
      case ArchiveItem.Data(KeyValueStore.Entry entry) -> replayData(entry);
      case ArchiveItem.Committed commit -> {
        CommitRecord record = commit.record();
        lastCommit = commit;
        machine.applyReplay(
            record.wallMillis(),
            transition -> transition.replayCommit(record, commit.liveSourceName()));
        return machine.getArchive().getState().position.equals(record.position());
      }
    }
    return true;
  }

  private void replayData(KeyValueStore.Entry entry) {
    String sourceName = requireNonNull(lastCommit).liveSourceName();
    CommitRecord record = lastCommit.record();
    byte[] value = requireNonNull(entry.value());
    if (Arrays.equals(entry.key(), Table.CAPTURES.createKey(sourceName))) {
      editCaptures(captures -> captures.replayCheckpoint(sourceName, value));
      return;
    }
    List<KeyValueStore.Entry> writes = new ArrayList<>(List.of(entry));
    if (Arrays.equals(
        entry.key(), CaptureArchive.createConditionKey(sourceName, record.position().number()))) {
      editCaptures(captures -> captures.replayCondition(sourceName));
    } else if (record.body() instanceof CommitRecord.BulkCapture && value.length > 0) {
      ImportChunkId id = ImportChunkId.read(new ByteReader(entry.key(), 1, entry.key().length - 1));
      for (DocumentWrite write : DocumentWrite.readList(new ByteReader(value))) {
        writes.add(CaptureArchive.createBulkChangeEntry(write, id));
      }
    }
    store.write(writes);
  }

  /**
   * Ends the replay. The records lack capture's checkpoints, so those are now older than the
   * mirrors.
   *
   * @param checkpointInvalidator returns a checkpoint from which capture resynchronizes
   */
  public void finishReplay(UnaryOperator<byte[]> checkpointInvalidator) {
    if (lastCommit != null) {
      editCaptures(captures -> captures.replaceCheckpoints(checkpointInvalidator));
      machine.reload();
    }
  }

  /** Replaces all of the {@link StoredRecords} whose keys start with an ASCII prefix. */
  public void replaceRecords(String prefix, Map<String, byte[]> records) {
    List<KeyValueStore.Entry> writes = new ArrayList<>();
    for (byte[] key :
        store.scanKeys(
            StoredRecords.createKey(prefix),
            StoredRecords.createKey(prefix + Character.MAX_VALUE),
            false,
            Integer.MAX_VALUE)) {
      writes.add(new KeyValueStore.Entry(key, null));
    }
    records.forEach(
        (key, value) -> writes.add(new KeyValueStore.Entry(StoredRecords.createKey(key), value)));
    store.write(writes);
  }

  private void editCaptures(Consumer<CaptureTransition> edit) {
    machine.applyReplay(0, transition -> edit.accept(transition.createCaptureTransition()));
  }
}
