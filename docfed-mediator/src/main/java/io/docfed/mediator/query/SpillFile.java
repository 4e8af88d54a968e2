package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A temporary file of tuples or other records. */
final class SpillFile implements AutoCloseable {
  private static final int CHUNK_BYTES = 32 << 10;

  private final RecordSpool tuples;
  private long tupleCount;

  SpillFile(Path directory) {
    tuples = new RecordSpool(directory, CHUNK_BYTES);
  }

  /** Returns the number of bytes written. */
  int append(@Nullable Object[] tuple) {
    tupleCount++;
    return appendRecord(output -> SqlValueCodec.writeAll(output, tuple));
  }

  /** Like {@link #append}, for a file that is read only by {@link #readRecordAt}. */
  int appendRecord(Consumer<ByteWriter> encoder) {
    long previousByteCount = getByteCount();
    try {
      tuples.appendRecord(encoder);
    } catch (IOException e) {
      throw createError(e);
    }
    return (int) (getByteCount() - previousByteCount);
  }

  <T> T readRecordAt(long offset, Function<ByteReader, T> decoder) {
    try {
      return tuples.readRecordAt(offset, decoder);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  void flush() {
    try {
      tuples.flush();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  long getByteCount() {
    return tuples.getByteCount();
  }

  Iterator<@Nullable Object[]> read() {
    RecordSpool.Reader reader = tuples.openReader();
    return new AbstractIterator<>() {
      private long remainingCount = tupleCount;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        try {
          return remainingCount-- == 0 ? endOfData() : reader.readRecord(SqlValueCodec::readAll);
        } catch (IOException e) {
          throw createError(e);
        }
      }
    };
  }

  @Override
  public void close() {
    try {
      tuples.close();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static DocfedException createError(IOException cause) {
    return new DocfedException(
        ErrorCode.INTERNAL, "the mediator cannot use its directory for large sorts", cause);
  }
}
