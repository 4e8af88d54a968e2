package io.docfed.source.retention;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The newest complete backup, as the commit log's metadata records it. */
public record LastBackup(long snapshot, Set<String> shardNames) {
  public static final LastBackup NONE = new LastBackup(0, Set.of());

  private static final String KEY = "last-backup";

  public static LastBackup read(Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY);
    if (encoded == null) {
      return NONE;
    }
    ByteReader input = new ByteReader(encoded);
    return new LastBackup(
        input.readVarLong(), Set.copyOf(Codecs.readList(input, ByteReader::readString)));
  }

  /** Lets the log expire changes up to this backup, unless it has a newer one. */
  public void writeTo(CommitLog log, Deadline deadline) {
    log.updateMetadata(
        metadata ->
            read(metadata).snapshot > snapshot ? Map.of() : Map.of(KEY, Optional.of(encode())),
        deadline);
  }

  /**
   * Returns a restored log's metadata with this record, unless it has one. The log's copy in a
   * cluster's first backup has none, and would expire the changes that follow that backup.
   */
  public Map<String, byte[]> addIfAbsent(Map<String, byte[]> metadata) {
    Map<String, byte[]> edited = new HashMap<>(metadata);
    edited.putIfAbsent(KEY, encode());
    return edited;
  }

  private byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(snapshot);
    Codecs.writeList(output, new TreeSet<>(shardNames), (name, _) -> output.writeString(name));
    return output.toByteArray();
  }
}
