package io.docfed.source.client;

import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * The part of a shard that a child's learner copies.
 *
 * @param childNumber the shard whose ids to send
 * @param isAddedOnly whether to omit the documents that the preceding snapshot has
 */
public record ExportScope(int childNumber, IdRange ids, boolean isAddedOnly) {
  void write(ByteWriter output) {
    output.writeVarLong(childNumber);
    ids.write(output);
    output.writeBoolean(isAddedOnly);
  }

  public static ExportScope read(ByteReader input) {
    return new ExportScope(input.readVarInt(), IdRange.read(input), input.readBoolean());
  }
}
