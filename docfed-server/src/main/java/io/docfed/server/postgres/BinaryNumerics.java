package io.docfed.server.postgres;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * PostgreSQL's binary format of numeric: groups of four decimal digits, and the first one's weight.
 */
final class BinaryNumerics {
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_GROUP_DIGITS = 4;
  private static final int MAX_NUMERIC_GROUPS = 500;
  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);

  private BinaryNumerics() {}

  static byte[] encodeNumeric(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int fractionGroupCount = Math.ceilDiv(scale, NUMERIC_GROUP_DIGITS);
    BigInteger remaining =
        value.abs().setScale(fractionGroupCount * NUMERIC_GROUP_DIGITS).unscaledValue();
    Deque<Short> groups = new ArrayDeque<>();
    while (remaining.signum() > 0) {
      BigInteger[] parts = remaining.divideAndRemainder(NUMERIC_BASE);
      groups.addFirst(parts[1].shortValue());
      remaining = parts[0];
    }
    int weight = groups.isEmpty() ? 0 : groups.size() - fractionGroupCount - 1;
    ByteBuffer output =
        ByteBuffer.allocate(Short.BYTES * (4 + groups.size()))
            .putShort((short) groups.size())
            .putShort((short) weight)
            .putShort((short) (value.signum() < 0 ? NUMERIC_NEGATIVE : 0))
            .putShort((short) scale);
    groups.forEach(output::putShort);
    return output.array();
  }

  static BigDecimal decodeNumeric(ByteBuffer input) {
    int groupCount = input.getShort();
    int weight = input.getShort();
    int sign = input.getShort();
    int scale = input.getShort();
    if (groupCount > MAX_NUMERIC_GROUPS
        || Math.abs(weight) > MAX_NUMERIC_GROUPS
        || scale < 0
        || scale > MAX_NUMERIC_GROUPS * NUMERIC_GROUP_DIGITS
        || (sign != 0 && sign != NUMERIC_NEGATIVE)) {
      throw new IllegalArgumentException(
          "not a finite numeric in range: %d digit groups, weight %d, sign 0x%x, scale %d"
              .formatted(groupCount, weight, sign, scale));
    }
    BigInteger digits = BigInteger.ZERO;
    for (int i = 0; i < groupCount; i++) {
      digits = digits.multiply(NUMERIC_BASE).add(BigInteger.valueOf(input.getShort()));
    }
    return new BigDecimal(
            sign == 0 ? digits : digits.negate(), (groupCount - weight - 1) * NUMERIC_GROUP_DIGITS)
        .setScale(scale, RoundingMode.DOWN);
  }
}
