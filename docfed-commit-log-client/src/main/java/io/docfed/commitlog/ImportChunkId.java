package io.docfed.commitlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/** Names one chunk of the documents that an import brings to a shard. The index counts from 0. */
public record ImportChunkId(String importId, String shardName, long index) {
  public void write(ByteWriter output) {
    output.writeString(importId);
    output.writeString(shardName);
    output.writeVarLong(index);
  }

  public static ImportChunkId read(ByteReader input) {
    return new ImportChunkId(input.readString(), input.readString(), input.readVarLong());
  }
}
