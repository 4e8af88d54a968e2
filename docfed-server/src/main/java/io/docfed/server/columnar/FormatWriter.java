package io.docfed.server.columnar;

import io.docfed.model.io.ByteReader;
import java.io.IOException;

/** Writes rows in one format. Closing it frees memory and writes nothing. */
interface FormatWriter extends AutoCloseable {
  /** Consumes the values of one row, which {@link ValueCodec} has written. */
  void appendRow(ByteReader input);

  /** Ends a batch of at least one row, and may write the buffered rows. */
  void endBatch() throws IOException;

  /** Returns an upper estimate of the memory that the writer needs for its buffered rows. */
  long estimateMemoryBytes();

  /** Writes what marks the output as complete. Follows the end of the last batch. */
  void finish() throws IOException;

  @Override
  void close();
}
