package io.docfed.mediator.read;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.function.Consumer;

/** Keeps a further projection of each scanned document, in the state that the scan has read. */
public interface DocumentRetainer {
  /** Restores a document, which may refer to the input's array. */
  interface Decoder {
    AssembledDocument read(DocumentId id, ByteReader input);
  }

  Projection getProjection();

  /** The decoder is the same for all documents of a scan. */
  void retain(DocumentId id, Consumer<ByteWriter> encoder, Decoder decoder);
}
