package io.docfed.source.wire;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * One message of a load. The next is sent only after this one was acknowledged.
 *
 * @param loadId distinguishes the parallel loads of an import
 * @param sequence counts from 0, so that a node that restarted refuses the rest of the load
 * @param documents a chunk of a {@link DocumentEncoder}, or empty to finish the load
 */
public record LoadChunk(String importId, long loadId, int sequence, byte[] documents) {
  public byte[] encode() {
    ByteWriter output = new ByteWriter(documents.length + 128);
    output.writeString(importId);
    output.writeVarLong(loadId);
    output.writeVarLong(sequence);
    output.writeByteArray(documents);
    return output.toByteArray();
  }

  public static LoadChunk decode(byte[] payload) {
    ByteReader input = new ByteReader(payload);
    return new LoadChunk(
        input.readString(), input.readVarLong(), input.readVarInt(), input.readByteArray());
  }
}
