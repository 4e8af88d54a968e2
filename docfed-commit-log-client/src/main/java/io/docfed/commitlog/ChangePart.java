package io.docfed.commitlog;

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
    }
    return 0;
  }

  default void write(ByteWriter output) {
    output.writeString(shardName());
    output.writeBoolean(this instanceof Inline);
    switch (this) {
      case Inline inline -> output.writeByteArray(inline.bytes());
      case Chunk chunk -> {
        output.writeVarLong(chunk.readSnapshot());
        output.writeVarLong(chunk.nonce());
      }
    }
  }

  static ChangePart read(ByteReader input) {
    String shardName = input.readString();
    return input.readBoolean()
        ? new Inline(shardName, input.readByteArray())
        : new Chunk(shardName, input.readVarLong(), input.readVarLong());
  }

  /** A {@link DocumentChange} inside the commit. */
  record Inline(String shardName, byte[] bytes) implements ChangePart {}

  /** An uploaded {@link DocumentChange}. Unless committed, it expires with readSnapshot. */
  record Chunk(String shardName, long readSnapshot, long nonce) implements ChangePart {}
}
