package io.docfed.source.wire;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of a file import whose documents the commit log holds. A log chunk is a part of a
 * {@link DocumentEncoder}'s chunk, after a byte that says whether it is the last part.
 */
public record LoggedImport(long chunkCount, long documentCount) {
  /** A {@link GeneratedImport} starts with the length of a name, which is not empty. */
  private static final int TAG = 0;

  /** A large row must not exceed the limit of a log entry, or delay amendments for long. */
  private static final int MAX_PART_BYTES = 1 << 20;

  /** Returns the log chunks of one chunk of a {@link DocumentEncoder}. */
  public static List<byte[]> splitChunk(byte[] documents) {
    List<byte[]> parts = new ArrayList<>();
    for (int offset = 0; offset < documents.length; offset += MAX_PART_BYTES) {
      int length = Math.min(MAX_PART_BYTES, documents.length - offset);
      byte[] part = new byte[1 + length];
      part[0] = (byte) (offset + length == documents.length ? 1 : 0);
      System.arraycopy(documents, offset, part, 1, length);
      parts.add(part);
    }
    return parts;
  }

  /** Gives the consumer the messages of a load with the shard's documents, and its empty end. */
  public void readLoad(
      CommitLog log,
      String importId,
      String shardName,
      Deadline deadline,
      Consumer<LoadChunk> consumer) {
    ByteArrayOutputStream documents = new ByteArrayOutputStream();
    int sequence = 0;
    for (long index = 0; index < chunkCount; index++) {
      byte[] part = log.readImportChunk(new ImportChunkId(importId, shardName, index), deadline);
      documents.write(part, 1, part.length - 1);
      if (part[0] != 0) {
        consumer.accept(new LoadChunk(importId, 0, sequence++, documents.toByteArray()));
        documents.reset();
      }
    }
    consumer.accept(new LoadChunk(importId, 0, sequence, new byte[0]));
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeByte(TAG);
    output.writeVarLong(chunkCount);
    output.writeVarLong(documentCount);
    return output.toByteArray();
  }

  /** Returns null for any other kind of manifest. */
  public static @Nullable LoggedImport tryDecode(byte[] manifest) {
    ByteReader input = new ByteReader(manifest);
    return manifest.length > 0 && input.readByte() == TAG
        ? new LoggedImport(input.readVarLong(), input.readVarLong())
        : null;
  }
}
