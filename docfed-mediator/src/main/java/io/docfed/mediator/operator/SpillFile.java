package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A temporary file of tuples or other records. */
public final class SpillFile implements AutoCloseable {
  private static final int CHUNK_BYTES = 32 << 10;

  private final RecordSpool tuples;
  private long tupleCount;

  public SpillFile(Path directory) {
    tuples = new RecordSpool(directory, CHUNK_BYTES);
  }

  /** Returns the number of bytes written. */
  public int append(@Nullable Object[] tuple) {
    tupleCount++;
    return appendRecord(output -> SqlValueCodec.writeAll(output, tuple));
  }

  /** Appends tuples that {@link #readBlock} reads together. Returns the number of bytes written. */
  @CanIgnoreReturnValue
  public int appendBlock(List<@Nullable Object[]> block) {
    return appendRecord(
        output -> {
          output.writeVarLong(block.size());
          block.forEach(tuple -> SqlValueCodec.writeAll(output, tuple));
        });
  }

  public List<@Nullable Object[]> readBlock(long offset) {
    return readRecordAt(
        offset,
        input -> {
          List<@Nullable Object[]> block = new ArrayList<>();
          for (int count = input.readVarInt(); count > 0; count--) {
            block.add(SqlValueCodec.readAll(input));
          }
          return block;
        });
  }

  /** Like {@link #append}, for a file that is read only by {@link #readRecordAt}. */
  public int appendRecord(Consumer<ByteWriter> encoder) {
    long previousByteCount = getByteCount();
    try {
      tuples.appendRecord(encoder);
    } catch (IOException e) {
      throw createError(e);
    }
    return (int) (getByteCount() - previousByteCount);
  }

  public <T> T readRecordAt(long offset, Function<ByteReader, T> decoder) {
    try {
      return tuples.readRecordAt(offset, decoder);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public void flush() {
    try {
      tuples.flush();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public long getByteCount() {
    return tuples.getByteCount();
  }

  public Iterator<@Nullable Object[]> read() {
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
