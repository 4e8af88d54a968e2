package io.docfed.mediator.load;

import io.docfed.model.value.Document;
import java.io.IOException;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads input sequentially, and splits it into batches that any thread can parse. */
interface DocumentInput extends AutoCloseable {
  /** Input that is held in memory and not parsed yet. */
  interface Batch {
    int getByteCount();

    /**
     * Passes each valid document with its line to {@code sink}, and throws at the first invalid
     * one.
     */
    void parseDocuments(ObjLongConsumer<Document> sink);
  }

  /** Returns the name of the file that the documents' lines refer to. */
  String getFileName();

  /** Returns null at the end of the input. */
  @Nullable Batch readBatch() throws IOException;

  @Override
  void close() throws IOException;
}
