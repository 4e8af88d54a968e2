package io.docfed.server.postgres;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one result in bounded memory. */
interface RowWriter {
  /** Creates the writer of one batch of rows. */
  interface Factory {
    /** The chunk sender sends and clears the session's buffer. */
    RowWriter create(Runnable chunkSender);
  }

  /** The function returns the value at a column index. */
  void writeRow(IntFunction<@Nullable Object> values);

  /** Returns whether a failure left part of a message sent, after which no error can follow. */
  boolean isInsideMessage();
}
