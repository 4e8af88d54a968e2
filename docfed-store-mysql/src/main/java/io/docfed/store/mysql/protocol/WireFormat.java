package io.docfed.store.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the integers and strings of packets and binary log events. */
public final class WireFormat {
  private WireFormat() {}

  public static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static int readUnsignedByte(ByteBuffer input) {
    return Byte.toUnsignedInt(input.get());
  }

  /** Reads an unsigned integer of up to 8 bytes. */
  public static long readLittleEndian(ByteBuffer input, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= Byte.toUnsignedLong(input.get()) << (Byte.SIZE * index);
    }
    return value;
  }

  /** Reads an unsigned integer of up to 8 bytes. */
  public static long readBigEndian(ByteBuffer input, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = value << Byte.SIZE | Byte.toUnsignedLong(input.get());
    }
    return value;
  }

  /** Reads a length-encoded integer. */
  public static long readPackedInteger(ByteBuffer input) {
    int first = readUnsignedByte(input);
    return switch (first) {
      case 0xFC -> readLittleEndian(input, 2);
      case 0xFD -> readLittleEndian(input, 3);
      case 0xFE -> readLittleEndian(input, 8);
      default -> first;
    };
  }

  public static byte[] readBytes(ByteBuffer input, long byteCount) {
    byte[] bytes = new byte[checkRemaining(input, byteCount)];
    input.get(bytes);
    return bytes;
  }

  public static void skipBytes(ByteBuffer input, long byteCount) {
    input.position(input.position() + checkRemaining(input, byteCount));
  }

  private static int checkRemaining(ByteBuffer input, long byteCount) {
    if (byteCount < 0 || byteCount > input.remaining()) {
      throw new BufferUnderflowException();
    }
    return (int) byteCount;
  }

  public static String readText(ByteBuffer input, long byteCount) {
    return new String(readBytes(input, byteCount), UTF_8);
  }

  /** Reads up to and including a zero byte, or to the end. */
  public static String readTerminatedText(ByteBuffer input) {
    int length = 0;
    while (length < input.remaining() && input.get(input.position() + length) != 0) {
      length++;
    }
    String text = readText(input, length);
    skipBytes(input, Math.min(1, input.remaining()));
    return text;
  }
}
