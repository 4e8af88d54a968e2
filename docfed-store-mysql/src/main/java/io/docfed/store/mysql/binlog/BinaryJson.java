package io.docfed.store.mysql.binlog;

import io.docfed.store.mysql.protocol.WireFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;

/** Prints MySQL's stored form of JSON with the values that a query of the column would show. */
final class BinaryJson {
  private static final int SMALL_OBJECT = 0;
  private static final int LARGE_OBJECT = 1;
  private static final int SMALL_ARRAY = 2;
  private static final int LARGE_ARRAY = 3;
  private static final int LITERAL = 4;
  private static final int INT16 = 5;
  private static final int UINT16 = 6;
  private static final int INT32 = 7;
  private static final int UINT32 = 8;
  private static final int INT64 = 9;
  private static final int UINT64 = 10;
  private static final int DOUBLE = 11;
  private static final int STRING = 12;
  private static final int OPAQUE = 15;
  private static final String[] LITERALS = {"null", "true", "false"};

  /** The server prints a smaller whole DOUBLE with ".0", and a larger one with an exponent. */
  private static final double MIN_EXPONENT_NUMBER = 1e15;

  private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

  private final ByteBuffer input;
  private final StringBuilder text = new StringBuilder();

  private BinaryJson(byte[] document) {
    input = WireFormat.wrapBytes(document);
  }

  static String formatDocument(byte[] document) throws IOException {
    // A NOT NULL column has no bytes if a lenient sql_mode has let an insert omit it.
    if (document.length == 0) {
      return "null";
    }
    BinaryJson json = new BinaryJson(document);
    json.appendValue(json.input.get());
    return json.text.toString();
  }

  private void appendValue(int type) throws IOException {
    switch (type) {
      case SMALL_OBJECT, LARGE_OBJECT, SMALL_ARRAY, LARGE_ARRAY ->
          appendContainer(
              type <= LARGE_OBJECT,
              type == SMALL_OBJECT || type == SMALL_ARRAY ? Short.BYTES : Integer.BYTES);
      case LITERAL -> text.append(LITERALS[input.get()]);
      case INT16 -> text.append(input.getShort());
      case UINT16 -> text.append(Short.toUnsignedInt(input.getShort()));
      case INT32 -> text.append(input.getInt());
      case UINT32 -> text.append(Integer.toUnsignedLong(input.getInt()));
      case INT64 -> text.append(input.getLong());
      case UINT64 -> text.append(Long.toUnsignedString(input.getLong()));
      case DOUBLE -> appendDouble(input.getDouble());
      case STRING -> appendString(WireFormat.readText(input, readLength()));
      case OPAQUE -> appendOpaque(WireFormat.readUnsignedByte(input));
      default -> throw new IOException("a JSON value has the unknown type " + type);
    }
  }

  /** A header of offsets precedes the keys and values, which may have gaps between them. */
  private void appendContainer(boolean isObject, int offsetBytes) throws IOException {
    int start = input.position();
    int count = readOffset(offsetBytes);
    int keyEntryBytes = isObject ? offsetBytes + Short.BYTES : 0;
    int keyEntries = start + 2 * offsetBytes;
    int valueEntries = keyEntries + count * keyEntryBytes;
    text.append(isObject ? '{' : '[');
    for (int index = 0; index < count; index++) {
      text.append(index == 0 ? "" : ", ");
      if (isObject) {
        input.position(keyEntries + index * keyEntryBytes);
        int keyOffset = readOffset(offsetBytes);
        int keyLength = readOffset(Short.BYTES);
        appendString(WireFormat.readText(input.position(start + keyOffset), keyLength));
        text.append(": ");
      }
      int type = input.position(valueEntries + index * (1 + offsetBytes)).get();
      boolean isInline = type >= LITERAL && type <= (offsetBytes == Short.BYTES ? UINT16 : UINT32);
      if (!isInline) {
        input.position(start + readOffset(offsetBytes));
      }
      appendValue(type);
    }
    text.append(isObject ? '}' : ']');
  }

  private int readOffset(int byteCount) {
    return (int) WireFormat.readLittleEndian(input, byteCount);
  }

  private long readLength() {
    long length = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = input.get();
      length |= (part & 0x7FL) << shift;
      if (part >= 0) {
        return length;
      }
    }
  }

  private void appendDouble(double value) {
    BigDecimal number = BigDecimal.valueOf(value).stripTrailingZeros();
    text.append(
        number.scale() <= 0 && Math.abs(value) < MIN_EXPONENT_NUMBER ? number.setScale(1) : number);
  }

  /** A value of another SQL type, with that type's code. */
  private void appendOpaque(int code) {
    long length = readLength();
    switch (code) {
      case 246 -> text.append(PackedDecimals.readText(input, input.get(), input.get()));
      case 10 -> appendString(PackedTimes.formatPackedDate(input.getLong()));
      case 11 -> appendString(PackedTimes.formatPackedTime(input.getLong(), PackedTimes.MAX_SCALE));
      case 7, 12 ->
          appendString(PackedTimes.formatPackedDateTime(input.getLong(), PackedTimes.MAX_SCALE));
      case 253 -> appendString(WireFormat.readText(input, length));
      default ->
          appendString(
              "base64:type"
                  + code
                  + ":"
                  + BASE64.encodeToString(WireFormat.readBytes(input, length)));
    }
  }

  private void appendString(String value) {
    text.append('"');
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character < ' ') {
        text.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        text.append(character == '"' || character == '\\' ? "\\" : "").append(character);
      }
    }
    text.append('"');
  }
}
