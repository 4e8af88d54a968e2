package io.docfed.benchmark.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON tokens from bytes without allocating. The driver shares its cores with the system that
 * it measures, and a general parser costs over twice as much (journal/benchmark-driver.md). Strings
 * keep their escapes. Malformed input throws {@link WrongAnswerException}.
 */
final class JsonScanner {
  /** The most bytes that may be read between two calls of {@link #refill}. */
  private static final int LOOKAHEAD = 16 * 1024;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /**
   * Text that is expected in the input, of which the first three words are compared in one step.
   */
  static final class Token {
    private static final int WORD_BYTES = 3 * Long.BYTES;

    private final byte[] bytes;
    private final long[] words = new long[3];
    private final long[] masks = new long[3];

    Token(String text) {
      bytes = text.getBytes(UTF_8);
      for (int i = 0; i < Math.min(bytes.length, WORD_BYTES); i++) {
        words[i / Long.BYTES] |= (bytes[i] & 0xFFL) << (Byte.SIZE * (i % Long.BYTES));
        masks[i / Long.BYTES] |= 0xFFL << (Byte.SIZE * (i % Long.BYTES));
      }
    }

    private boolean matches(byte[] input, int start, int limit) {
      if (bytes.length > WORD_BYTES || limit - start < WORD_BYTES) {
        return limit - start >= bytes.length
            && Arrays.equals(input, start, start + bytes.length, bytes, 0, bytes.length);
      }
      return (computeDifference(input, start, 2)
              | computeDifference(input, start, 1)
              | computeDifference(input, start, 0))
          == 0;
    }

    private long computeDifference(byte[] input, int start, int index) {
      return ((long) WORDS.get(input, start + index * Long.BYTES) ^ words[index]) & masks[index];
    }
  }

  private final byte[] buffer;
  private @Nullable InputStream input;
  private int position;
  private int limit;

  JsonScanner(byte[] bytes, int length) {
    buffer = bytes;
    limit = length;
  }

  JsonScanner(InputStream input) {
    this(new byte[16 * LOOKAHEAD], 0);
    this.input = input;
  }

  /** Reads ahead from the stream, if there is one. Invalidates offsets returned earlier. */
  void refill() {
    if (input != null && limit - position < LOOKAHEAD) {
      System.arraycopy(buffer, position, buffer, 0, limit - position);
      limit -= position;
      position = 0;
      try {
        limit += input.readNBytes(buffer, limit, buffer.length - limit);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (limit < buffer.length) {
        input = null;
      }
    }
  }

  /** Consumes the byte if it is the next one after any whitespace. */
  boolean tryConsume(char expected) {
    if (position < limit && buffer[position] == expected) {
      position++;
      return true;
    }
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  /** Consumes the bytes if they come next, with no whitespace before them. */
  boolean tryConsume(Token expected) {
    if (!expected.matches(buffer, position, limit)) {
      return false;
    }
    position += expected.bytes.length;
    return true;
  }

  void consume(char expected) {
    if (!tryConsume(expected)) {
      throw createError("'" + expected + "'");
    }
  }

  void checkEnd() {
    if (peekByte() != -1) {
      throw createError("the end of the body");
    }
  }

  /** Returns the next byte after any whitespace, or -1 at the end. */
  int peekByte() {
    while (position < limit) {
      int next = buffer[position] & 0xff;
      if (next > ' ') {
        return next;
      }
      position++;
    }
    return -1;
  }

  /** Calls {@code elementReader} at each element of an array. */
  void readArray(Consumer<JsonScanner> elementReader) {
    consume('[');
    if (!tryConsume(']')) {
      do {
        elementReader.accept(this);
      } while (tryConsume(','));
      consume(']');
    }
  }

  /** Consumes a string and returns the offset of its first character. */
  int skipString() {
    consume('"');
    int start = position;
    int index = start;
    while (limit - index >= Long.BYTES) {
      long word = (long) WORDS.get(buffer, index);
      long quotes = findBytes(word, '"');
      long backslashes = findBytes(word, '\\');
      if ((backslashes & (quotes ^ (quotes - 1))) != 0) {
        break;
      } else if (quotes != 0) {
        position = index + (Long.numberOfTrailingZeros(quotes) >>> 3) + 1;
        return start;
      }
      index += Long.BYTES;
    }
    for (; index < limit; index++) {
      byte next = buffer[index];
      if (next == '"') {
        position = index + 1;
        return start;
      } else if (next == '\\') {
        index++;
      }
    }
    throw createError("the end of a string");
  }

  /** Returns a word whose lowest set bit is in the first byte that equals expected. */
  private static long findBytes(long word, char expected) {
    long difference = word ^ (LOW_BITS * expected);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  String readString() {
    int start = skipString();
    return new String(buffer, start, position - 1 - start, UTF_8);
  }

  /** Returns whether the bytes at an offset from {@link #skipString} start with the ASCII text. */
  boolean startsWith(int offset, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (offset + index >= limit || buffer[offset + index] != text.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Reads a non-negative integer. */
  long readInteger() {
    if (limit - position >= Long.BYTES) {
      long digits = (long) WORDS.get(buffer, position) ^ (LOW_BITS * '0');
      // The lowest set bit is in the first byte that is not a digit.
      long others = ((digits + LOW_BITS * (0x80 - 10)) | digits) & HIGH_BITS;
      int digitCount = Long.numberOfTrailingZeros(others) >>> 3;
      if (digitCount > 0 && digitCount < Long.BYTES) {
        position += digitCount;
        return combineDigits(digits << (Byte.SIZE * (Long.BYTES - digitCount)));
      }
    }
    return readIntegerByBytes();
  }

  /** Returns the number whose most significant digit is in the word's lowest byte. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
  }

  private long readIntegerByBytes() {
    int first = peekByte();
    if (first < '0' || first > '9') {
      throw createError("a digit");
    }
    long value = 0;
    int index = position;
    for (; index < limit && buffer[index] >= '0' && buffer[index] <= '9'; index++) {
      value = value * 10 + (buffer[index] - '0');
    }
    position = index;
    return value;
  }

  /** Reads a non-negative decimal with at most two fraction digits. */
  long readCents() {
    // An owner's transaction may move more duty out of an item than it has.
    int sign = tryConsume('-') ? -1 : 1;
    long cents = readInteger() * 100;
    if (tryConsume('.')) {
      int start = position;
      long fraction = readInteger();
      if (position - start > 2) {
        throw createError("at most two fraction digits");
      }
      cents += position - start == 1 ? fraction * 10 : fraction;
    }
    return sign * cents;
  }

  /** Reads a quoted date as epoch days, or a quoted whole-second UTC timestamp as epoch seconds. */
  long readTime(boolean hasTimeOfDay) {
    consume('"');
    int year = readComponent('-');
    int month = readComponent('-');
    int day = readComponent(hasTimeOfDay ? 'T' : '"');
    long epochDay;
    try {
      epochDay = LocalDate.of(year, month, day).toEpochDay();
    } catch (DateTimeException e) {
      throw createError("a valid date");
    }
    if (!hasTimeOfDay) {
      return epochDay;
    }
    long seconds =
        ((epochDay * 24 + readComponent(':')) * 60 + readComponent(':')) * 60 + readComponent('Z');
    consume('"');
    return seconds;
  }

  void skipValue() {
    int depth = 0;
    do {
      refill();
      switch (peekByte()) {
        case -1 -> throw createError("a value");
        case '"' -> skipString();
        case '{', '[' -> {
          depth++;
          position++;
        }
        case '}', ']' -> {
          depth--;
          position++;
        }
        default -> {
          do {
            position++;
          } while (position < limit && "\",:[]{}".indexOf(buffer[position]) < 0);
        }
      }
    } while (depth > 0);
  }

  private int readComponent(char terminator) {
    int value = (int) readInteger();
    consume(terminator);
    return value;
  }

  private WrongAnswerException createError(String expected) {
    int start = Math.max(0, position - 40);
    return new WrongAnswerException(
        "expected %s after %s before %s",
        expected,
        new String(buffer, start, position - start, UTF_8),
        new String(buffer, position, Math.min(20, limit - position), UTF_8));
  }
}
