package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;

/** One item of an incremental backup: a commit, or data to which the preceding commit refers. */
public sealed interface ArchiveItem {
  /**
   * A record, as the archive stores it.
   *
   * @param liveSourceName the source whose capture has made the commit, or ""
   */
  record Committed(CommitRecord record, String liveSourceName) implements ArchiveItem {}

  /** An entry of another table, such as a chunk or a large value. */
  record Data(KeyValueStore.Entry entry) implements ArchiveItem {}

  /** Returns the item that gives the preceding commit's live source a checkpoint of its capture. */
  static ArchiveItem createCheckpoint(String sourceName, byte[] checkpoint) {
    return new Data(new KeyValueStore.Entry(Table.CAPTURES.createKey(sourceName), checkpoint));
  }

  default byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeBoolean(this instanceof Committed);
    switch (this) {
      case Committed(CommitRecord record, String liveSourceName) -> {
        output.writeByteArray(record.encode());
        output.writeString(liveSourceName);
      }
      case Data(KeyValueStore.Entry entry) -> {
        output.writeByteArray(entry.key());
        output.writeByteArray(requireNonNull(entry.value()));
      }
    }
    return output.toByteArray();
  }

  static ArchiveItem decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return input.readBoolean()
        ? new Committed(
            CommitRecord.decode(input.readByteArray()),
            input.getRemaining() > 0 ? input.readString() : "")
        : new Data(new KeyValueStore.Entry(input.readByteArray(), input.readByteArray()));
  }
}
