package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Names the table of the following row events.
 *
 * @param columnBytes see {@link #readFormats}
 */
public record TableMap(long tableId, TableName name, ByteBuffer columnBytes) {
  static final int TABLE_ID_BYTES = 6;

  public static TableMap parse(BinlogEvent event) {
    ByteBuffer body = event.body();
    long tableId = WireFormat.readLittleEndian(body, TABLE_ID_BYTES);
    WireFormat.skipBytes(body, Short.BYTES);
    return new TableMap(tableId, new TableName(readName(body), readName(body)), body);
  }

  private static String readName(ByteBuffer body) {
    String name = WireFormat.readText(body, WireFormat.readUnsignedByte(body));
    WireFormat.skipBytes(body, 1);
    return name;
  }

  /** Call it once, and only for a table of interest: another may have unknown types. */
  public List<CellFormat> readFormats() throws IOException {
    byte[] codes = WireFormat.readBytes(columnBytes, WireFormat.readPackedInteger(columnBytes));
    var _ = WireFormat.readPackedInteger(columnBytes);
    List<CellFormat> formats = new ArrayList<>(codes.length);
    for (byte code : codes) {
      formats.add(CellFormat.read(Byte.toUnsignedInt(code), columnBytes));
    }
    return formats;
  }
}
