package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** One item of an incremental backup: a commit, or data to which the preceding commit refers. */
public sealed interface ArchiveItem {
  /**
   * A record, as the archive stores it.
   *
   * @param liveSourceName the source whose capture has made the commit, or ""
   */
  record Committed(CommitRecord record, String liveSourceName) implements ArchiveItem {
    /** Returns why the commit cannot be replayed on a backup, or null. */
    public @Nullable String findReplayObstacle() {
      return switch (record.body()) {
        case CommitRecord.DocumentChanges _,
            CommitRecord.BulkCapture _,
            CommitRecord.Fence _,
            CommitRecord.DefinitionChange _ ->
            null;
        case CommitRecord.Import _ when !liveSourceName.isEmpty() ->
            "is the first load of the live source " + liveSourceName;
        case CommitRecord.Import imported ->
            imported.manifestsByShard().values().stream().anyMatch(manifest -> manifest.length == 0)
                ? "is an import whose documents only the replicas hold"
                : null;
        case CommitRecord.Baseline _, CommitRecord.UntypedImport _ ->
            "has accepted a database's own rows";
      };
    }
  }

  /** An entry of another table, such as a chunk or a large value. */
  record Data(KeyValueStore.Entry entry) implements ArchiveItem {}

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
