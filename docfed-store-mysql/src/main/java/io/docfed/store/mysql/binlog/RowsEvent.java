package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The images of some inserted, updated or deleted rows of one table. An update has the old image
 * and then the new one.
 */
public final class RowsEvent {
  private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 0x2;

  private final boolean checksForeignKeys;
  private final int columnCount;
  private final BitSet firstColumns;
  private final BitSet secondColumns;
  private final ByteBuffer rows;
  private boolean isAtSecondImage;

  public static long getTableId(BinlogEvent event) {
    return WireFormat.readLittleEndian(event.body().duplicate(), TableMap.TABLE_ID_BYTES);
  }

  public RowsEvent(BinlogEvent event) throws IOException {
    ByteBuffer body = event.body().position(TableMap.TABLE_ID_BYTES);
    checksForeignKeys = (body.getShort() & NO_FOREIGN_KEY_CHECKS_FLAG) == 0;
    boolean isVersion2 = (event.code() >= 30 && event.code() <= 39) || event.code() >= 169;
    if (isVersion2) {
      WireFormat.skipBytes(body, WireFormat.readLittleEndian(body, Short.BYTES) - Short.BYTES);
    }
    columnCount = (int) WireFormat.readPackedInteger(body);
    firstColumns = readBits(body, columnCount);
    secondColumns =
        event.getType() == EventType.UPDATE_ROWS ? readBits(body, columnCount) : firstColumns;
    rows = event.readPayload();
  }

  private static BitSet readBits(ByteBuffer input, int bitCount) {
    return BitSet.valueOf(WireFormat.readBytes(input, Math.ceilDiv(bitCount, Byte.SIZE)))
        .get(0, bitCount);
  }

  /** Returns whether the session's foreign keys were enforced, and their actions have run. */
  public boolean checksForeignKeys() {
    return checksForeignKeys;
  }

  /** Returns whether all images have the column. */
  public boolean hasColumn(int columnIndex) {
    return firstColumns.get(columnIndex) && secondColumns.get(columnIndex);
  }

  public boolean hasImage() {
    return rows.hasRemaining();
  }

  /**
   * Returns the next image's cells by column index. Those that are not in decodedColumns are null.
   */
  public byte[][] readImage(List<CellFormat> formats, List<Column> columns, BitSet decodedColumns)
      throws IOException {
    BitSet present = isAtSecondImage ? secondColumns : firstColumns;
    isAtSecondImage = !isAtSecondImage;
    BitSet nulls = readBits(rows, present.cardinality());
    byte[][] cells = new byte[columnCount][];
    for (int index = present.nextSetBit(0), rank = 0;
        index >= 0;
        index = present.nextSetBit(index + 1), rank++) {
      if (nulls.get(rank)) {
        continue;
      }
      if (decodedColumns.get(index)) {
        cells[index] = formats.get(index).readCell(rows, columns.get(index));
      } else {
        formats.get(index).skipCell(rows);
      }
    }
    return cells;
  }
}
