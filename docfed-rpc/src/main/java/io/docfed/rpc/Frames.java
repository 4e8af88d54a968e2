package io.docfed.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.security.SecureRandom;

/**
 * The wire format. A frame is a 4-byte body length, a type byte, a 4-byte call id and the body.
 *
 * <p>A connection opens with HELLO, CHALLENGE and PROOF. A call is a REQUEST, any number of ITEMs,
 * and a RESPONSE or an ERROR. The server sends ITEMs only while the client's CREDIT covers them.
 */
final class Frames {
  /** Body: the protocol version and the client's nonce. */
  static final byte HELLO = 1;

  /** Body: the server's nonce and its proof. */
  static final byte CHALLENGE = 2;

  /** Body: the client's proof, and a byte of options if it has any. */
  static final byte PROOF = 3;

  /**
   * Body: the method, the timeout in milliseconds, the query id, the version of the caller's
   * definition, and the payload.
   */
  static final byte REQUEST = 4;

  static final byte RESPONSE = 5;

  /** Body: the error code's ordinal and the message. */
  static final byte ERROR = 6;

  static final byte ITEM = 7;

  /** Body: how many more bytes of items the client accepts. */
  static final byte CREDIT = 8;

  static final byte CANCEL = 9;
  static final byte PING = 10;
  static final byte PONG = 11;

  /** Added to the type of a RESPONSE or an ITEM whose body is a Zstandard frame. */
  static final byte COMPRESSED_FLAG = 0x40;

  static final int ACCEPTS_COMPRESSION_OPTION = 1;
  static final int BULK_OPTION = 2;

  /** A smaller body costs three times as much CPU for each byte, and shrinks less. */
  static final int MIN_COMPRESSED_BYTES = 8192;

  static final int PROTOCOL_VERSION = 2;
  static final int HEADER_BYTES = 9;
  static final int REQUEST_PREFIX_BYTES = 18;
  static final int NONCE_BYTES = 16;
  static final int PROOF_BYTES = 32;
  static final int NO_TIMEOUT = Integer.MAX_VALUE;
  static final int STREAM_WINDOW_BYTES = 2 << 20;
  static final byte[] EMPTY = {};

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Replaces an error's code for an {@link UnprovenReadException}. */
  private static final int UNPROVEN_READ = 0xff;

  private Frames() {}

  static byte[] generateNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  static byte[] readBytes(ByteBuf body, int length) {
    byte[] bytes = new byte[length];
    body.readBytes(bytes);
    return bytes;
  }

  /** Returns the credit that {@code item} uses. Counting the header bounds empty items too. */
  static int getCreditCost(byte[] item) {
    return HEADER_BYTES + item.length;
  }

  static void checkPayloadSize(byte[] payload) {
    if (payload.length > Transport.MAX_PAYLOAD_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a message of %d bytes exceeds the limit of %d bytes between nodes"
              .formatted(payload.length, Transport.MAX_PAYLOAD_BYTES));
    }
  }

  static byte[] encodeError(DocfedException error) {
    byte[] body = (" " + error.getMessage()).getBytes(UTF_8);
    body[0] =
        (byte) (error instanceof UnprovenReadException ? UNPROVEN_READ : error.getCode().ordinal());
    return body;
  }

  static DocfedException decodeError(ByteBuf body) {
    int ordinal = body.readUnsignedByte();
    if (ordinal == UNPROVEN_READ) {
      return new UnprovenReadException(body.toString(UTF_8));
    }
    ErrorCode[] codes = ErrorCode.values();
    if (ordinal >= codes.length) {
      throw new CorruptedFrameException("unknown error code " + ordinal);
    }
    return new DocfedException(codes[ordinal], body.toString(UTF_8));
  }
}
