package io.docfed.model.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link ByteWriter} wrote. Malformed input throws IllegalArgumentException. */
public final class ByteReader {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private final byte[] array;
  private final int end;
  private int position;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.end = offset + length;
  }

  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return end - position;
  }

  public void skip(int byteCount) {
    checkRemaining(byteCount);
    position += byteCount;
  }

  public int readByte() {
    checkRemaining(1);
    return array[position++] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarLong() {
    long value = 0;
    int index = position;
    for (int shift = 0; shift < Long.SIZE && index < end; shift += 7) {
      byte next = array[index++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = index;
        return value;
      }
    }
    throw new IllegalArgumentException("malformed varint at offset " + position);
  }

  /** Reads an unsigned value in 0..Integer.MAX_VALUE. */
  public int readVarInt() {
    if (position < end && array[position] >= 0) {
      return array[position++];
    }
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("varint " + value + " is outside the int range");
    }
    return (int) value;
  }

  /** Reads a count of elements that each take at least one byte, so that it is safe to allocate. */
  public int readLength() {
    int length = readVarInt();
    checkRemaining(length);
    return length;
  }

  public long readSignedVarLong() {
    long encoded = readVarLongByWord();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Has no branch on the length, which the processor cannot predict for stored values. */
  private long readVarLongByWord() {
    if (position > array.length - Long.BYTES) {
      return readVarLong();
    }
    long word = (long) WORDS.get(array, position);
    long finalBytes = ~word & CONTINUATION_BITS;
    int length = (Long.numberOfTrailingZeros(finalBytes) >>> 3) + 1;
    if (finalBytes == 0 || length > end - position) {
      return readVarLong();
    }
    position += length;
    return Long.compress(word & (finalBytes ^ (finalBytes - 1)), ~CONTINUATION_BITS);
  }

  public byte[] readByteArray() {
    int length = readLength();
    position += length;
    return Arrays.copyOfRange(array, position - length, position);
  }

  public String readString() {
    return readUtf8(readLength());
  }

  public String readUtf8(int byteCount) {
    skip(byteCount);
    return new String(array, position - byteCount, byteCount, StandardCharsets.UTF_8);
  }

  private void checkRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw new IllegalArgumentException(
          "expected " + byteCount + " bytes at offset " + position + ", found " + getRemaining());
    }
  }
}
