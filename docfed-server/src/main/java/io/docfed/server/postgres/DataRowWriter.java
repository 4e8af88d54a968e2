package io.docfed.server.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.query.QueryResult;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.server.net.ClientOutput;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one result as DataRow messages or in COPY's binary format, in bounded memory.
 *
 * <p>A message starts with its length. A row too large to buffer is therefore produced twice, at
 * the same snapshot: once to measure it, and once to stream it.
 */
final class DataRowWriter implements RowWriter {
  static final int MAX_BUFFERED_ROW_BYTES = 512 << 10;

  /** PostgreSQL's own limit, and so the most that clients accept. */
  private static final long MAX_ROW_BYTES = (1 << 30) - 1;

  private static final byte[] NO_PREFIX = {};

  private final BackendWriter writer;
  private final Runnable chunkSender;
  private final ValueEncoder encoder;
  private final PostgresType[] types;
  private final boolean[] binary;
  private final long[] lengths;
  private final JsonSink sink = new RowSink();
  private char messageType = 'D';

  /** The bytes before the next row in its message. */
  private byte[] prefix = NO_PREFIX;

  private boolean streaming;
  private int rowStart;

  /** The bytes of the current row that have left the buffer, whether dropped or sent. */
  private long removedBytes;

  /** The chunk sender sends and clears the writer's buffer, or does nothing. */
  DataRowWriter(
      BackendWriter writer,
      List<Column> columns,
      boolean[] formats,
      ValueEncoder encoder,
      Runnable chunkSender) {
    this.writer = writer;
    this.encoder = encoder;
    this.chunkSender = chunkSender;
    types = columns.stream().map(Column::type).toArray(PostgresType[]::new);
    binary = FrontendMessage.expandFormats(formats, types.length);
    lengths = new long[types.length];
  }

  /** Writes CopyData messages instead. Clients expect the file's header in the first row's. */
  @CanIgnoreReturnValue
  DataRowWriter useCopyData(byte[] header) {
    messageType = 'd';
    prefix = header;
    return this;
  }

  @Override
  public boolean isInsideMessage() {
    return streaming;
  }

  @Override
  public void writeRow(IntFunction<@Nullable Object> values) {
    ByteWriter buffer = writer.getBuffer();
    rowStart = buffer.size();
    try {
      long length = writeMessage(values, 0);
      if (removedBytes > 0) {
        buffer.setSize(rowStart);
        streamRow(values, length);
      }
    } catch (RuntimeException | Error e) {
      buffer.setSize(streaming ? 0 : rowStart);
      throw e;
    }
    prefix = NO_PREFIX;
    if (buffer.size() >= ClientOutput.CHUNK_BYTES) {
      chunkSender.run();
    }
  }

  private void streamRow(IntFunction<@Nullable Object> values, long length) {
    if (length > MAX_ROW_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a row of "
              + length
              + " bytes exceeds the protocol's 1 GiB; SET max_collection_size, or use HTTP");
    }
    streaming = true;
    writeMessage(values, length);
    streaming = false;
  }

  /** Returns the message's length. While streaming, all lengths are known from the first pass. */
  @CanIgnoreReturnValue
  private long writeMessage(IntFunction<@Nullable Object> values, long knownLength) {
    removedBytes = 0;
    ByteWriter buffer = writer.getBuffer();
    int messageStart = buffer.size() + 1;
    writer.addByte(messageType).addInt((int) knownLength);
    buffer.writeBytes(prefix);
    writer.addShort(types.length);
    for (int i = 0; i < types.length; i++) {
      int lengthPosition = buffer.size();
      writer.addInt((int) lengths[i]);
      long length = writeValue(i, values.apply(i));
      if (streaming && length != lengths[i]) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "a source's data changed while a row was sent: column %d has %d bytes instead of %d"
                .formatted(i + 1, length, lengths[i]));
      }
      lengths[i] = length;
      if (!streaming && removedBytes == 0) {
        writer.setInt(lengthPosition, (int) length);
      }
    }
    long length = removedBytes + buffer.size() - messageStart;
    if (!streaming && removedBytes == 0) {
      writer.setInt(messageStart, (int) length);
    }
    return length;
  }

  private long writeValue(int index, @Nullable Object value) {
    if (value == null) {
      return ValueEncoder.NULL_LENGTH;
    }
    ByteWriter buffer = writer.getBuffer();
    long start = removedBytes + buffer.size();
    if (value instanceof QueryResult.JsonValue json) {
      if (binary[index]) {
        buffer.writeByte(ValueEncoder.JSONB_VERSION);
      }
      json.write(sink);
    } else {
      buffer.writeBytes(
          binary[index]
              ? encoder.encodeBinary(types[index], value)
              : encoder.encodeText(types[index], value));
      sink.flushIfFull();
    }
    return removedBytes + buffer.size() - start;
  }

  private final class RowSink implements JsonSink {
    @Override
    public ByteWriter getBuffer() {
      return writer.getBuffer();
    }

    @Override
    public void flushIfFull() {
      ByteWriter buffer = getBuffer();
      if (streaming && buffer.size() >= ClientOutput.CHUNK_BYTES) {
        int size = buffer.size();
        chunkSender.run();
        removedBytes += size - buffer.size();
      } else if (!streaming && buffer.size() - rowStart > MAX_BUFFERED_ROW_BYTES) {
        removedBytes += buffer.size() - rowStart;
        buffer.setSize(rowStart);
      }
    }
  }
}
