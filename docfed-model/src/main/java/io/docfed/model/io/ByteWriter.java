package io.docfed.model.io;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable byte array. Not thread-safe. */
public final class ByteWriter {
  /** The longest encoding of a variable-length integer. */
  public static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    array = new byte[capacity];
  }

  /** Returns the backing array, valid up to {@link #size} and until the next write. */
  public byte[] getArray() {
    return array;
  }

  public int size() {
    return size;
  }

  /** Truncates the content, or commits bytes written directly after {@link #reserve}. */
  public void setSize(int size) {
    this.size = size;
  }

  /** Returns the backing array, with at least byteCount free bytes after {@link #size}. */
  @CanIgnoreReturnValue
  public byte[] reserve(int byteCount) {
    if (byteCount > array.length - size) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, byteCount), array.length * 2));
    }
    return array;
  }

  public void writeByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes the value as unsigned LEB128. */
  public void writeVarLong(long value) {
    byte[] target = reserve(MAX_VARINT_BYTES);
    int position = size;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[position++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[position++] = (byte) remaining;
    size = position;
  }

  /** Writes the value zigzag-encoded, so that small negative values stay short. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  public void writeBytes(byte[] bytes, int offset, int length) {
    System.arraycopy(bytes, offset, reserve(length), size, length);
    size += length;
  }

  /** Writes the length, then the bytes. */
  public void writeByteArray(byte[] bytes) {
    writeVarLong(bytes.length);
    writeBytes(bytes);
  }

  /** Writes the UTF-8 length, then the bytes. */
  public void writeString(String value) {
    writeByteArray(value.getBytes(StandardCharsets.UTF_8));
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }
}
