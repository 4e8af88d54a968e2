package io.docfed.store.mysql.binlog;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.ByteStreams;
import io.docfed.store.mysql.protocol.OversizedPacketException;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The events of a transaction that MySQL has compressed. They are decompressed one at a time. */
public final class TransactionPayload implements Closeable {
  private static final int END_OF_FIELDS = 0;
  private static final int COMPRESSION_FIELD = 2;
  private static final int ZSTD = 0;

  private final InputStream input;

  public TransactionPayload(BinlogEvent event) throws IOException {
    ByteBuffer body = event.body();
    boolean isCompressed = false;
    for (long field = WireFormat.readPackedInteger(body);
        field != END_OF_FIELDS;
        field = WireFormat.readPackedInteger(body)) {
      byte[] value = WireFormat.readBytes(body, WireFormat.readPackedInteger(body));
      isCompressed |= field == COMPRESSION_FIELD && value[0] == ZSTD;
    }
    input =
        isCompressed
            ? new BufferedInputStream(new ZstdInputStream(event.openRemainingBytes()))
            : event.openRemainingBytes();
  }

  /** Returns null after the last event. */
  public @Nullable BinlogEvent readEvent() throws IOException {
    byte[] header = input.readNBytes(BinlogEvent.HEADER_BYTES);
    if (header.length == 0) {
      return null;
    }
    int length = WireFormat.wrapBytes(header).getInt(BinlogEvent.SIZE_OFFSET);
    if (Integer.toUnsignedLong(length) > OversizedPacketException.MAX_BYTES) {
      throw new OversizedPacketException();
    }
    byte[] bytes = Arrays.copyOf(header, length);
    ByteStreams.readFully(input, bytes, header.length, length - header.length);
    return BinlogEvent.parse(WireFormat.wrapBytes(bytes), length, 0);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
