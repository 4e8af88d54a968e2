package io.docfed.store.mysql.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * How a row event stores one column.
 *
 * @param code the type's code
 * @param byteCount that of the value, or of its length if hasLength is true
 * @param precision the digits of a DECIMAL
 * @param scale the digits after the point, also of a second
 */
public record CellFormat(int code, int byteCount, boolean hasLength, int precision, int scale) {
  private static final int ENUM_CODE = 247;
  private static final int SET_CODE = 248;
  private static final int MAX_SHORT_TEXT_BYTES = 255;
  private static final int YEAR_BASE = 1900;

  /**
   * Reads the column's metadata from a table map. The codes of mappable types are those of
   * ColumnType.
   */
  static CellFormat read(int code, ByteBuffer metadata) throws IOException {
    return switch (code) {
      case 1, 13 -> createFixed(code, 1);
      case 2 -> createFixed(code, 2);
      case 9, 10, 11 -> createFixed(code, 3);
      case 3, 7 -> createFixed(code, 4);
      case 8, 12 -> createFixed(code, 8);
      case 4, 5 -> createFixed(code, metadata.get());
      case 16 -> createFixed(code, (metadata.get() > 0 ? 1 : 0) + metadata.get());
      case 17 -> createTemporal(code, 4, metadata.get());
      case 18 -> createTemporal(code, 5, metadata.get());
      case 19 -> createTemporal(code, 3, metadata.get());
      case 246 -> {
        int precision = metadata.get();
        int scale = metadata.get();
        yield new CellFormat(
            code, PackedDecimals.computeByteCount(precision, scale), false, precision, scale);
      }
      // VARCHAR, and MariaDB's compressed one.
      case 15, 141 -> createText(code, (int) WireFormat.readLittleEndian(metadata, Short.BYTES));
      // MariaDB's compressed BLOB, VECTOR, JSON, BLOB and GEOMETRY.
      case 140, 242, 245, 252, 255 -> new CellFormat(code, metadata.get(), true, 0, 0);
      case 254 -> {
        int realCode = WireFormat.readUnsignedByte(metadata);
        int length = WireFormat.readUnsignedByte(metadata);
        // Two inverted bits of a CHAR's real code extend its length.
        yield realCode == ENUM_CODE || realCode == SET_CODE
            ? createFixed(code, length)
            : createText(code, (~realCode & 0x30) << 4 | length);
      }
      default -> throw new IOException("a column has the unknown type " + code);
    };
  }

  private static CellFormat createFixed(int code, int byteCount) {
    return new CellFormat(code, byteCount, false, 0, 0);
  }

  private static CellFormat createTemporal(int code, int wholeByteCount, int scale) {
    return new CellFormat(
        code, wholeByteCount + PackedTimes.countFractionBytes(scale), false, 0, scale);
  }

  private static CellFormat createText(int code, int maxByteCount) {
    return new CellFormat(code, maxByteCount > MAX_SHORT_TEXT_BYTES ? 2 : 1, true, 0, 0);
  }

  private long readLength(ByteBuffer row) {
    return hasLength ? WireFormat.readLittleEndian(row, byteCount) : byteCount;
  }

  void skipCell(ByteBuffer row) {
    WireFormat.skipBytes(row, readLength(row));
  }

  /** Returns the {@linkplain Column cell}, or the stored bytes if no field can map the type. */
  byte[] readCell(ByteBuffer row, Column column) throws IOException {
    return switch (column.type()) {
      case CHAR, VARCHAR, TEXT, OTHER -> WireFormat.readBytes(row, readLength(row));
      default -> readText(row, column).getBytes(UTF_8);
    };
  }

  private String readText(ByteBuffer row, Column column) throws IOException {
    return switch (column.type()) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> {
        long value = WireFormat.readLittleEndian(row, byteCount);
        int unusedBitCount = Long.SIZE - Byte.SIZE * byteCount;
        yield column.isUnsigned()
            ? Long.toUnsignedString(value)
            : Long.toString(value << unusedBitCount >> unusedBitCount);
      }
      case YEAR -> {
        int value = WireFormat.readUnsignedByte(row);
        yield Integer.toString(value == 0 ? 0 : YEAR_BASE + value);
      }
      case BIT -> Long.toUnsignedString(WireFormat.readBigEndian(row, byteCount));
      case ENUM, SET -> Long.toUnsignedString(WireFormat.readLittleEndian(row, byteCount));
      case DECIMAL -> PackedDecimals.readText(row, precision, scale);
      case FLOAT -> Double.toString(row.getFloat());
      case DOUBLE -> Double.toString(row.getDouble());
      case DATE -> PackedTimes.readDate(row);
      case DATETIME -> PackedTimes.readDateTime(row, scale);
      case TIMESTAMP -> PackedTimes.readTimestamp(row, scale);
      case TIME -> PackedTimes.readTime(row, scale);
      case JSON -> BinaryJson.formatDocument(WireFormat.readBytes(row, readLength(row)));
      default ->
          throw new IllegalArgumentException(
              "column %s has no ASCII cell".formatted(column.name()));
    };
  }
}
