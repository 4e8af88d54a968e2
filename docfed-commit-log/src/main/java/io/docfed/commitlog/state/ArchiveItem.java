package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** One item of an incremental backup: a commit, or data to which the preceding commit refers. */
public sealed interface ArchiveItem {
  /** A record, as the archive stores it. */
  record Committed(CommitRecord record) implements ArchiveItem {}

  /** A chunk or a large value. */
  record Data(KeyValueStore.Entry entry) implements ArchiveItem {}

  default byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeBoolean(this instanceof Committed);
    switch (this) {
      case Committed(CommitRecord record) -> output.writeByteArray(record.encode());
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
        ? new Committed(CommitRecord.decode(input.readByteArray()))
        : new Data(new KeyValueStore.Entry(input.readByteArray(), input.readByteArray()));
  }

  /** Returns why the commit cannot be replayed on a backup, or null. */
  static @Nullable String findReplayObstacle(CommitRecord.Body body) {
    return switch (body) {
      case CommitRecord.Transaction _, CommitRecord.Fence _ -> null;
      case CommitRecord.Import imported ->
          imported.manifestsByShard().values().stream().anyMatch(manifest -> manifest.length == 0)
              ? "is an import whose documents only the replicas hold"
              : null;
      case CommitRecord.DefinitionChange _ -> "has changed the cluster's definition";
      case CommitRecord.Capture _, CommitRecord.BulkCapture _ -> "is a change of a live source";
      case CommitRecord.Baseline _, CommitRecord.UntypedImport _ ->
          "has accepted a database's own rows";
    };
  }
}
