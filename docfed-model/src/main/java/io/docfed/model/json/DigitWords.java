package io.docfed.model.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Formats numbers of up to eight digits without a branch on their length, which the processor
 * cannot predict. Every method may overwrite up to 16 bytes from its start offset.
 */
final class DigitWords {
  static final int DIGIT_COUNT = Long.BYTES;

  /** The smallest number with more digits. */
  static final long LIMIT = 100_000_000;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long ZERO_CHARACTERS = 0x3030303030303030L;

  private DigitWords() {}

  /** Requires unscaled in 0..LIMIT-1 and scale in 0..DIGIT_COUNT-1. Returns the end offset. */
  static int formatDecimal(byte[] target, int start, long unscaled, int scale) {
    long digits = splitDigits(unscaled);
    int maxSkippedCount = DIGIT_COUNT - 1 - scale;
    int skippedCount =
        Long.numberOfTrailingZeros(digits | (1L << (Byte.SIZE * maxSkippedCount))) >>> 3;
    long characters = digits | ZERO_CHARACTERS;
    WORDS.set(target, start, characters >>> (Byte.SIZE * skippedCount));
    int end = start + DIGIT_COUNT - skippedCount - scale;
    if (scale == 0) {
      return end;
    }
    WORDS.set(target, end, ((characters >>> (Byte.SIZE * maxSkippedCount)) & ~0xFFL) | '.');
    return end + 1 + scale;
  }

  /**
   * Writes the last digitCount digits of a value in 0..LIMIT-1, with leading zeros. Returns the end
   * offset.
   */
  static int formatPadded(byte[] target, int start, long value, int digitCount) {
    WORDS.set(
        target,
        start,
        (splitDigits(value) | ZERO_CHARACTERS) >>> (Byte.SIZE * (DIGIT_COUNT - digitCount)));
    return start + digitCount;
  }

  /** Returns one digit in each byte, the most significant in the lowest byte. */
  private static long splitDigits(long value) {
    long high = value / 10_000;
    long quads = high | ((value - high * 10_000) << 32);
    // Each multiplication and shift divides all lanes: by 100, and then by 10.
    long highPairs = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = highPairs | ((quads - highPairs * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - tens * 10) << 8);
  }
}
