package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A logged statement.
 *
 * @param databaseName the session's default database, or empty
 * @param text read as UTF-8, whatever the client's character set was
 * @param sqlMode the bits of the session's sql_mode
 * @param hasFailed whether it has taken effect only in part
 */
public record QueryEvent(
    String databaseName, String text, long sqlMode, boolean hasFailed, boolean usesTemporaryTable) {
  private static final int THREAD_AND_DURATION_BYTES = 8;
  private static final int FLAGS_CODE = 0;
  private static final int SQL_MODE_CODE = 1;
  private static final long ANSI_QUOTES = 1 << 2;
  private static final long NO_BACKSLASH_ESCAPES = 1 << 20;

  public static QueryEvent parse(BinlogEvent event) throws IOException {
    ByteBuffer body = event.body();
    WireFormat.skipBytes(body, THREAD_AND_DURATION_BYTES);
    int nameLength = WireFormat.readUnsignedByte(body);
    boolean hasFailed = body.getShort() != 0;
    long sqlMode =
        readSqlMode(WireFormat.readBytes(body, WireFormat.readLittleEndian(body, Short.BYTES)));
    String databaseName = WireFormat.readText(body, nameLength);
    WireFormat.skipBytes(body, 1);
    ByteBuffer text = event.readPayload();
    return new QueryEvent(
        databaseName,
        WireFormat.readText(text, text.remaining()),
        sqlMode,
        hasFailed,
        event.usesTemporaryTable());
  }

  /** The status variables begin with the session's flags, and then its sql_mode. */
  private static long readSqlMode(byte[] statusVariables) {
    ByteBuffer variables = ByteBuffer.wrap(statusVariables);
    while (variables.hasRemaining()) {
      int code = variables.get();
      if (code != FLAGS_CODE) {
        return code == SQL_MODE_CODE ? WireFormat.readLittleEndian(variables, Long.BYTES) : 0;
      }
      WireFormat.skipBytes(variables, Integer.BYTES);
    }
    return 0;
  }

  /** Returns whether a backslash escapes the next character after the opening quote. */
  public boolean hasBackslashEscapes(char quote) {
    return (sqlMode & NO_BACKSLASH_ESCAPES) == 0
        && (quote == '\'' || (quote == '"' && (sqlMode & ANSI_QUOTES) == 0));
  }
}
