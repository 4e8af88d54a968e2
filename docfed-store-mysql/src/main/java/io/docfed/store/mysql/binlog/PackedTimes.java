package io.docfed.store.mysql.binlog;

import com.google.common.base.Strings;
import io.docfed.store.mysql.protocol.WireFormat;
import java.nio.ByteBuffer;

/**
 * Prints stored dates and times as the server does, also those that no calendar has. A
 * <em>packed</em> value has the microseconds in its low 24 bits, and the other fields above them.
 */
final class PackedTimes {
  private static final int FRACTION_BITS = 24;
  private static final int TIME_BITS = 17;
  private static final int MONTH_VALUE_COUNT = 13;
  private static final int[] MICROSECONDS_BY_BYTE_COUNT = {0, 10_000, 100, 1};

  static final int MAX_SCALE = 6;

  private PackedTimes() {}

  static int countFractionBytes(int scale) {
    return (scale + 1) / 2;
  }

  static String readDate(ByteBuffer input) {
    long value = WireFormat.readLittleEndian(input, 3);
    return formatDate(value >> 9, value >> 5 & 0xF, value & 0x1F);
  }

  static String readDateTime(ByteBuffer input, int scale) {
    return formatPackedDateTime(readPacked(input, 5, scale), scale);
  }

  static String readTime(ByteBuffer input, int scale) {
    return formatPackedTime(readPacked(input, 3, scale), scale);
  }

  static String readTimestamp(ByteBuffer input, int scale) {
    long seconds = WireFormat.readBigEndian(input, Integer.BYTES);
    int byteCount = countFractionBytes(scale);
    return seconds
        + formatFraction(
            WireFormat.readBigEndian(input, byteCount) * MICROSECONDS_BY_BYTE_COUNT[byteCount],
            scale);
  }

  /** The whole and the fractional bytes are one number, whose first bit is inverted. */
  private static long readPacked(ByteBuffer input, int wholeByteCount, int scale) {
    int fractionBitCount = Byte.SIZE * countFractionBytes(scale);
    int byteCount = wholeByteCount + countFractionBytes(scale);
    long value = WireFormat.readBigEndian(input, byteCount) - (1L << (Byte.SIZE * byteCount - 1));
    long magnitude = value < 0 ? -value : value;
    long microseconds =
        (magnitude & ((1L << fractionBitCount) - 1))
            * MICROSECONDS_BY_BYTE_COUNT[countFractionBytes(scale)];
    return Long.signum(value) * (magnitude >> fractionBitCount << FRACTION_BITS | microseconds);
  }

  static String formatPackedDate(long packed) {
    long yearAndMonth = packed >> (FRACTION_BITS + TIME_BITS + 5);
    return formatDate(
        yearAndMonth / MONTH_VALUE_COUNT,
        yearAndMonth % MONTH_VALUE_COUNT,
        packed >> (FRACTION_BITS + TIME_BITS) & 0x1F);
  }

  static String formatPackedDateTime(long packed, int scale) {
    return formatPackedDate(packed)
        + " "
        + formatPackedTime(packed & ((1L << (FRACTION_BITS + TIME_BITS)) - 1), scale);
  }

  static String formatPackedTime(long packed, int scale) {
    if (packed < 0) {
      return "-" + formatPackedTime(-packed, scale);
    }
    long whole = packed >> FRACTION_BITS;
    return padNumber(whole >> 12, 2)
        + ":"
        + padNumber(whole >> 6 & 0x3F, 2)
        + ":"
        + padNumber(whole & 0x3F, 2)
        + formatFraction(packed & ((1 << FRACTION_BITS) - 1), scale);
  }

  private static String formatDate(long year, long month, long day) {
    return padNumber(year, 4) + "-" + padNumber(month, 2) + "-" + padNumber(day, 2);
  }

  private static String formatFraction(long microseconds, int scale) {
    return scale == 0 ? "" : "." + padNumber(microseconds, MAX_SCALE).substring(0, scale);
  }

  private static String padNumber(long number, int digitCount) {
    return Strings.padStart(Long.toString(number), digitCount, '0');
  }
}
