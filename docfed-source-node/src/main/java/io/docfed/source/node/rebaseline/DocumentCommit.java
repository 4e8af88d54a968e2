package io.docfed.source.node.rebaseline;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/** What one commit, an amendment or an import, has written to one document. */
public record DocumentCommit(long commitNumber, DocumentId id) {
  void write(ByteWriter output) {
    output.writeVarLong(commitNumber);
    id.write(output);
  }

  static DocumentCommit read(ByteReader input) {
    return new DocumentCommit(input.readVarLong(), DocumentId.read(input));
  }
}
