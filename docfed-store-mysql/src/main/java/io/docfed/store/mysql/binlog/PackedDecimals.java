package io.docfed.store.mysql.binlog;

import com.google.common.base.Strings;
import io.docfed.store.mysql.protocol.WireFormat;
import java.math.BigDecimal;
import java.nio.ByteBuffer;

/**
 * The stored form of a DECIMAL: big-endian groups of nine digits, counted from the point. The first
 * bit is set unless the number is negative, in which case all bits are inverted.
 */
final class PackedDecimals {
  private static final int GROUP_DIGITS = 9;
  private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};

  private PackedDecimals() {}

  static int computeByteCount(int precision, int scale) {
    return countBytes(precision - scale) + countBytes(scale);
  }

  private static int countBytes(int digitCount) {
    return digitCount / GROUP_DIGITS * Integer.BYTES
        + BYTES_BY_DIGIT_COUNT[digitCount % GROUP_DIGITS];
  }

  static String readText(ByteBuffer input, int precision, int scale) {
    byte[] bytes = WireFormat.readBytes(input, computeByteCount(precision, scale));
    boolean isNegative = bytes[0] >= 0;
    bytes[0] ^= Byte.MIN_VALUE;
    for (int index = 0; isNegative && index < bytes.length; index++) {
      bytes[index] = (byte) ~bytes[index];
    }
    ByteBuffer groups = ByteBuffer.wrap(bytes);
    StringBuilder text = new StringBuilder(isNegative ? "-0" : "0");
    int integerDigitCount = precision - scale;
    appendGroup(text, groups, integerDigitCount % GROUP_DIGITS);
    for (int count = integerDigitCount / GROUP_DIGITS; count > 0; count--) {
      appendGroup(text, groups, GROUP_DIGITS);
    }
    text.append('.');
    for (int remaining = scale; remaining > 0; remaining -= GROUP_DIGITS) {
      appendGroup(text, groups, Math.min(remaining, GROUP_DIGITS));
    }
    return new BigDecimal(text.toString()).toPlainString();
  }

  private static void appendGroup(StringBuilder text, ByteBuffer groups, int digitCount) {
    if (digitCount > 0) {
      text.append(
          Strings.padStart(
              Long.toString(WireFormat.readBigEndian(groups, BYTES_BY_DIGIT_COUNT[digitCount])),
              digitCount,
              '0'));
    }
  }
}
