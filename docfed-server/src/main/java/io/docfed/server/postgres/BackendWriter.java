package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.io.ByteWriter;
import io.docfed.planner.sql.SqlException;
import io.docfed.server.net.BufferPool;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.net.LingeringClose;
import io.docfed.server.request.ActiveRequest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Encodes a session's messages to the client, and sends them with flow control. */
final class BackendWriter {
  /** The buffer, which grows by doubling, and the previous flush. */
  private static final long BUFFER_COPY_COUNT = 3;

  /** How long a flush waits for the client with a buffer that does not fit the memory budget. */
  private static final Duration UNRESERVED_FLUSH_TIMEOUT = Duration.ofSeconds(2);

  /** A smaller buffer is the normal overhead of an active connection. */
  private static final int MIN_RESERVED_BUFFER_BYTES = 8 << 10;

  private final Channel channel;
  private final ConnectionMemory memory;
  private final BufferPool buffers;
  private final List<ActiveRequest> answeredRequests = new ArrayList<>();
  private CompletableFuture<Boolean> lastFlush = CompletableFuture.completedFuture(true);
  private @Nullable ByteWriter buffer;
  private int messageStart;

  BackendWriter(Channel channel, BufferPool buffers) {
    this(channel, buffers, new ConnectionMemory(0));
  }

  BackendWriter(Channel channel, BufferPool buffers, ConnectionMemory memory) {
    this.memory = memory;
    this.channel = channel;
    this.buffers = buffers;
  }

  ByteWriter getBuffer() {
    if (buffer == null) {
      buffer = buffers.acquire();
    }
    return buffer;
  }

  BackendWriter begin(char type) {
    getBuffer().writeByte(type);
    messageStart = getBuffer().size();
    return addInt(0);
  }

  @CanIgnoreReturnValue
  BackendWriter addByte(char value) {
    getBuffer().writeByte(value);
    return this;
  }

  @CanIgnoreReturnValue
  BackendWriter addShort(int value) {
    getBuffer().writeByte(value >> 8);
    getBuffer().writeByte(value);
    return this;
  }

  @CanIgnoreReturnValue
  BackendWriter addInt(int value) {
    return addShort(value >> 16).addShort(value);
  }

  @CanIgnoreReturnValue
  BackendWriter addString(String value) {
    getBuffer().writeBytes(value.replace('\0', '\uFFFD').getBytes(UTF_8));
    return addByte('\0');
  }

  void end() {
    setInt(messageStart, getBuffer().size() - messageStart);
  }

  /** Overwrites four bytes that have not been sent yet. */
  void setInt(int position, int value) {
    ByteBuffer.wrap(getBuffer().getArray()).putInt(position, value);
  }

  void writeEmpty(char type) {
    begin(type).end();
  }

  void writeCommandComplete(String tag) {
    begin('C').addString(tag).end();
  }

  void writeParameterStatus(String name, String value) {
    begin('S').addString(name).addString(value).end();
  }

  /** Writes RowDescription, or NoData for a statement without a result. */
  void writeRowDescription(@Nullable List<Column> columns, boolean[] formats) {
    if (columns == null) {
      writeEmpty('n');
      return;
    }
    boolean[] binary = FrontendMessage.expandFormats(formats, columns.size());
    begin('T').addShort(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      PostgresType type = column.type();
      addString(column.name())
          .addInt(0)
          .addShort(0)
          .addInt(type.getOid())
          .addShort(type.getLength());
      addInt(column.modifier()).addShort(binary[i] ? 1 : 0);
    }
    end();
  }

  void writeError(String severity, DocfedException failure) {
    beginReport('E', severity, PostgresException.getSqlState(failure), failure.getMessage());
    if (failure instanceof SqlException positioned) {
      addByte('P').addString(Integer.toString(positioned.getPosition()));
    }
    if (failure.getCode() == ErrorCode.SOURCE_UNREACHABLE
        || failure.getCode() == ErrorCode.SOURCE_STALE) {
      addByte('H').addString("SET allow_partial = on accepts an answer without these sources.");
    }
    addByte('\0').end();
  }

  void writeWarning(String message) {
    beginReport('N', "WARNING", "01000", message);
    addByte('\0').end();
  }

  void writeNotice(String message) {
    beginReport('N', "NOTICE", "00000", message);
    addByte('\0').end();
  }

  private void beginReport(char type, String severity, String sqlState, String message) {
    begin(type).addByte('S').addString(severity).addByte('V').addString(severity);
    addByte('C').addString(sqlState).addByte('M').addString(message);
  }

  /** Frees the request's slot now, and finishes it once the client has taken what is buffered. */
  void finishAfterFlush(ActiveRequest request) {
    request.getTicket().finishWork(getBuffer().size());
    answeredRequests.add(request);
  }

  /** Flushes if the buffer is large, as when a client sends many statements before it reads. */
  void flushIfFull() {
    if (buffer != null
        && (buffer.size() >= ClientOutput.CHUNK_BYTES || answeredRequests.size() > 16)) {
      flush(false);
    }
  }

  /** Disconnects a client that does not read, if the memory budget cannot hold its output. */
  private void awaitLastFlush() {
    try (MemoryReservation reservation = memory.createReservation()) {
      if (!lastFlush.isDone() && getBuffer().size() >= MIN_RESERVED_BUFFER_BYTES) {
        reservation.setByteCount(BUFFER_COPY_COUNT * getBuffer().size());
      }
      lastFlush.join();
    } catch (DocfedException _) {
      if (!lastFlush
          .completeOnTimeout(false, UNRESERVED_FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join()) {
        ClientOutput.closeChannel(channel);
      }
    }
  }

  /** Sends the buffer, once the client has taken the previous flush, and returns it to the pool. */
  void flush(boolean thenClose) {
    if (buffer == null && !thenClose) {
      return;
    }
    awaitLastFlush();
    ByteBuf content = ClientOutput.drainBuffer(channel, getBuffer());
    buffers.release(getBuffer());
    buffer = null;
    List<ActiveRequest> requests = List.copyOf(answeredRequests);
    answeredRequests.clear();
    CompletableFuture<Boolean> flushed = new CompletableFuture<>();
    lastFlush = flushed;
    ClientOutput.write(
        channel,
        List.of(content),
        written -> {
          flushed.complete(written);
          requests.forEach(ActiveRequest::finish);
          if (thenClose && written) {
            LingeringClose.closeChannel(channel);
          } else if (thenClose) {
            ClientOutput.closeChannel(channel);
          }
        });
  }
}
