package io.docfed.source.wire;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.function.Consumer;

/**
 * Writes documents as a sequence of chunks, which may end after any row. A chunk is a sequence of
 * records: 0 and an id begin a document, and a fragment index plus one precedes each of its rows.
 */
public final class DocumentEncoder {
  static final int DOCUMENT_TAG = 0;
  private static final int CHUNK_BYTES = 256 << 10;

  private final ByteWriter chunk = new ByteWriter();
  private final Consumer<byte[]> chunkConsumer;

  public DocumentEncoder(Consumer<byte[]> chunkConsumer) {
    this.chunkConsumer = chunkConsumer;
  }

  public void writeDocument(Document document) {
    beginDocument(document.id());
    for (int fragmentIndex = 0; fragmentIndex < document.rowsByFragment().size(); fragmentIndex++) {
      for (Row row : document.rowsByFragment().get(fragmentIndex)) {
        writeRow(fragmentIndex, row);
      }
    }
  }

  public void beginDocument(DocumentId id) {
    chunk.writeVarLong(DOCUMENT_TAG);
    id.write(chunk);
  }

  /** Writes the next row of a fragment, in key order. */
  public void writeRow(int fragmentIndex, Row row) {
    chunk.writeVarLong(fragmentIndex + 1L);
    row.write(chunk);
    if (chunk.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  public int getPendingBytes() {
    return chunk.size();
  }

  /** Emits the last chunk. */
  public void flush() {
    if (chunk.size() > 0) {
      byte[] bytes = chunk.toByteArray();
      chunk.setSize(0);
      chunkConsumer.accept(bytes);
    }
  }
}
