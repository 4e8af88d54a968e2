package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.protocol.OversizedPacketException;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.InflaterInputStream;

/**
 * One event.
 *
 * @param origin the second of its creation and the server's id
 * @param endOffset the low 32 bits of the offset after it, or 0 if the server has omitted that
 * @param checksum 0 within a compressed transaction
 * @param body is consumed by reading it
 */
public record BinlogEvent(
    long origin, int code, int byteCount, int endOffset, int flags, int checksum, ByteBuffer body) {
  static final int HEADER_BYTES = 19;
  static final int SIZE_OFFSET = 9;

  private static final int CODE_OFFSET = 4;
  private static final int SERVER_ID_OFFSET = 5;
  private static final int END_OFFSET_OFFSET = 13;
  private static final int FLAGS_OFFSET = 17;
  private static final int TEMPORARY_TABLE_FLAG = 0x4;
  private static final int ARTIFICIAL_FLAG = 0x20;
  private static final int IGNORABLE_FLAG = 0x80;
  private static final int FIRST_COMPRESSED_CODE = 165;
  private static final int LENGTH_BYTES_MASK = 0x7;

  /** Parses an event of the stream, and verifies its checksum. */
  public static BinlogEvent parseChecked(ByteBuffer bytes) throws IOException {
    int length = bytes.limit() - Integer.BYTES;
    BinlogEvent event = parse(bytes, length, bytes.getInt(length));
    CRC32 computed = new CRC32();
    computed.update(bytes.slice(0, length));
    // The server changes fields of a format description when it sends one.
    if ((int) computed.getValue() != event.checksum
        && event.getType() != EventType.FORMAT_DESCRIPTION) {
      throw new IOException("an event has a wrong checksum");
    }
    return event;
  }

  static BinlogEvent parse(ByteBuffer bytes, int length, int checksum) {
    return new BinlogEvent(
        (long) bytes.getInt(0) << Integer.SIZE
            | Integer.toUnsignedLong(bytes.getInt(SERVER_ID_OFFSET)),
        Byte.toUnsignedInt(bytes.get(CODE_OFFSET)),
        bytes.getInt(SIZE_OFFSET),
        bytes.getInt(END_OFFSET_OFFSET),
        bytes.getShort(FLAGS_OFFSET),
        checksum,
        bytes.slice(HEADER_BYTES, length - HEADER_BYTES).order(bytes.order()));
  }

  public EventType getType() {
    EventType type = EventType.forCode(code);
    return type == EventType.UNKNOWN && (flags & IGNORABLE_FLAG) != 0
        ? EventType.INFORMATIONAL
        : type;
  }

  /** Returns whether the server has made the event up for this stream. */
  public boolean isArtificial() {
    return (flags & ARTIFICIAL_FLAG) != 0 || endOffset == 0;
  }

  public boolean usesTemporaryTable() {
    return (flags & TEMPORARY_TABLE_FLAG) != 0;
  }

  /** Returns the rest of the body, which MariaDB's log_bin_compress may have compressed. */
  ByteBuffer readPayload() throws IOException {
    if (code < FIRST_COMPRESSED_CODE) {
      return body;
    }
    long length = WireFormat.readBigEndian(body, body.get() & LENGTH_BYTES_MASK);
    if (length > OversizedPacketException.MAX_BYTES) {
      throw new OversizedPacketException();
    }
    try (InputStream input = new InflaterInputStream(openRemainingBytes())) {
      return WireFormat.wrapBytes(input.readNBytes((int) length));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The array's offset is added.
  InputStream openRemainingBytes() {
    return new ByteArrayInputStream(
        body.array(), body.arrayOffset() + body.position(), body.remaining());
  }
}
