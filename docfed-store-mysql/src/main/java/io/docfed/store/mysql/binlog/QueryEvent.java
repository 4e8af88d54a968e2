package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A logged statement.
 *
 * @param databaseName the session's default database, or empty
 * @param text read as UTF-8, whatever the client's character set was
 * @param hasFailed whether it has taken effect only in part
 */
public record QueryEvent(
    String databaseName, String text, boolean hasFailed, boolean usesTemporaryTable) {
  private static final int THREAD_AND_DURATION_BYTES = 8;

  public static QueryEvent parse(BinlogEvent event) throws IOException {
    ByteBuffer body = event.body();
    WireFormat.skipBytes(body, THREAD_AND_DURATION_BYTES);
    int nameLength = WireFormat.readUnsignedByte(body);
    boolean hasFailed = body.getShort() != 0;
    WireFormat.skipBytes(body, WireFormat.readLittleEndian(body, Short.BYTES));
    String databaseName = WireFormat.readText(body, nameLength);
    WireFormat.skipBytes(body, 1);
    ByteBuffer text = event.readPayload();
    return new QueryEvent(
        databaseName,
        WireFormat.readText(text, text.remaining()),
        hasFailed,
        event.usesTemporaryTable());
  }
}
