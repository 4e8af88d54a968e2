package io.docfed.view.load;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One part of an import's documents for one view in one process.
 *
 * @param contentHash identifies the sender's definition of the view
 * @param range the messages together have every document of the view with an id in it
 * @param sequenceNumber counts from 0. A receiver that misses one refuses the rest
 * @param documents a chunk of a {@link DocumentEncoder}
 * @param omittedIds in the last message, the documents that were too large to send. Else null
 */
public record StagingMessage(
    String importId,
    String viewName,
    long contentHash,
    IdRange range,
    int sequenceNumber,
    byte[] documents,
    @Nullable IdList omittedIds) {
  static final int METHOD = 303;

  /** Request: an import id. */
  static final int DISCARD_METHOD = 304;

  void write(ByteWriter output) {
    output.writeString(importId);
    output.writeString(viewName);
    output.writeSignedVarLong(contentHash);
    range.write(output);
    output.writeVarLong(sequenceNumber);
    output.writeByteArray(documents);
    output.writeBoolean(omittedIds != null);
    if (omittedIds != null) {
      omittedIds.write(output);
    }
  }

  static StagingMessage read(ByteReader input) {
    return new StagingMessage(
        input.readString(),
        input.readString(),
        input.readSignedVarLong(),
        IdRange.read(input),
        input.readVarInt(),
        input.readByteArray(),
        input.readBoolean() ? IdList.read(input) : null);
  }
}
