package io.docfed.commitlog;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.List;

/** An encoded {@link ShardChange}, or a reference to one that was uploaded ahead of its commit. */
public sealed interface ChangePart {
  String shardName();

  static Inline encode(ShardChange change) {
    ByteWriter output = new ByteWriter();
    change.change().write(output);
    return new Inline(change.shardName(), output.toByteArray());
  }

  /** Returns a number that identifies the parts of one upload, or 0 if all are inline. */
  static long findUploadId(List<ChangePart> parts) {
    for (ChangePart part : parts) {
      if (part instanceof Chunk chunk) {
        return chunk.nonce();
      }
      if (part instanceof Captured captured) {
        return captured.chunkId().importId().hashCode() | 1;
      }
    }
    return 0;
  }

  default void write(ByteWriter output) {
    output.writeString(shardName());
    switch (this) {
      case Chunk chunk -> {
        output.writeByte(0);
        output.writeVarLong(chunk.readSnapshot());
        output.writeVarLong(chunk.nonce());
      }
      case Inline inline -> {
        output.writeByte(1);
        output.writeByteArray(inline.bytes());
      }
      case Captured captured -> {
        output.writeByte(2);
        captured.chunkId().write(output);
        captured.documentId().write(output);
      }
    }
  }

  static ChangePart read(ByteReader input) {
    String shardName = input.readString();
    return switch (input.readByte()) {
      case 0 -> new Chunk(shardName, input.readVarLong(), input.readVarLong());
      case 1 -> new Inline(shardName, input.readByteArray());
      case 2 -> new Captured(ImportChunkId.read(input), DocumentId.read(input));
      default ->
          throw new IllegalArgumentException("unknown tag of a change at shard " + shardName);
    };
  }

  /** A {@link DocumentChange} inside the commit. */
  record Inline(String shardName, byte[] bytes) implements ChangePart {}

  /** One document's rows in a chunk of a bulk capture. Only a document's history has such parts. */
  record Captured(ImportChunkId chunkId, DocumentId documentId) implements ChangePart {
    @Override
    public String shardName() {
      return chunkId.shardName();
    }
  }

  /** An uploaded {@link DocumentChange}. Unless committed, it expires with readSnapshot. */
  record Chunk(String shardName, long readSnapshot, long nonce) implements ChangePart {}
}
