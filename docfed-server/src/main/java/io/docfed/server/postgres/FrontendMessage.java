package io.docfed.server.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One message from a client, read field by field. A short message is a protocol violation. */
final class FrontendMessage {
  /** The type given to the first messages of a connection, which have none on the wire. */
  static final char STARTUP = 0;

  static final int OVERHEAD_BYTES = 64;
  private static final int REFUSAL_BYTES = 2048;

  private final char type;
  private final byte[] body;
  private final @Nullable DocfedException refusal;
  private int position;

  FrontendMessage(char type, byte[] body) {
    this(type, body, null);
  }

  /** A message with a refusal exceeded the size limit or memory budget, and has lost its body. */
  FrontendMessage(char type, byte[] body, @Nullable DocfedException refusal) {
    this.refusal = refusal;
    this.type = type;
    this.body = body;
  }

  char getType() {
    return type;
  }

  int getByteCount() {
    return body.length;
  }

  int estimateBytes() {
    return OVERHEAD_BYTES + (refusal == null ? body.length : REFUSAL_BYTES);
  }

  void throwIfRefused() {
    if (refusal != null) {
      throw refusal;
    }
  }

  char readByte() {
    return (char) (readBytes(1)[0] & 0xFF);
  }

  int readUnsignedShort() {
    return ByteBuffer.wrap(readBytes(Short.BYTES)).getChar();
  }

  int readInt() {
    return ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
  }

  int peekInt() {
    int value = readInt();
    position -= Integer.BYTES;
    return value;
  }

  @CanIgnoreReturnValue
  byte[] readBytes(int length) {
    if (length < 0 || length > body.length - position) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "a field of " + length + " bytes does not fit its message");
    }
    position += length;
    return Arrays.copyOfRange(body, position - length, position);
  }

  String readString() {
    int end = position;
    while (end < body.length && body[end] != 0) {
      end++;
    }
    String text = ValueDecoder.decodeString(readBytes(end - position));
    readByte();
    return text;
  }

  /** Reads a list of format codes, and returns for each whether it is binary. */
  boolean[] readFormats() {
    boolean[] binary = new boolean[readUnsignedShort()];
    for (int i = 0; i < binary.length; i++) {
      int code = readUnsignedShort();
      if (code > 1) {
        throw new PostgresException(
            PostgresException.PROTOCOL_VIOLATION, "unknown format code " + code);
      }
      binary[i] = code == 1;
    }
    return binary;
  }

  /** Returns one format for each value: no code means text, and one code applies to all. */
  static boolean[] expandFormats(boolean[] formats, int valueCount) {
    if (formats.length == valueCount) {
      return formats;
    }
    if (formats.length > 1) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          formats.length + " format codes were sent for " + valueCount + " values");
    }
    boolean[] expanded = new boolean[valueCount];
    Arrays.fill(expanded, formats.length == 1 && formats[0]);
    return expanded;
  }
}
