package io.docfed.server.postgres;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the messages that follow the login, and reserves their bytes as they arrive. The
 * receiver of a message releases its {@link FrontendMessage#estimateBytes}.
 */
final class MessageAssembler {
  private static final byte[] EMPTY_BODY = {};

  /** PostgreSQL's own limit. A greater length means that the message boundaries are lost. */
  private static final int MAX_SKIPPED_MESSAGE_BYTES = 1 << 30;

  private final ConnectionMemory memory;
  private final ByteBuffer header = ByteBuffer.allocate(1 + Integer.BYTES);
  private MemoryReservation reservation;
  private byte[] body = EMPTY_BODY;
  private int receivedBytes;
  private @Nullable DocfedException refusal;

  MessageAssembler(ConnectionMemory memory) {
    this.memory = memory;
    reservation = memory.createReservation();
  }

  /**
   * Returns null if the input ends first. Throws OVERLOADED if not even a refusal fits the budget.
   */
  @Nullable FrontendMessage readMessage(ByteBuf input) {
    while (header.hasRemaining() && input.isReadable()) {
      header.put(input.readByte());
    }
    if (header.hasRemaining()) {
      return null;
    }
    FrameDecoder.checkLength(header.getInt(1), MAX_SKIPPED_MESSAGE_BYTES);
    if (refusal == null && header.getInt(1) > FrameDecoder.MAX_MESSAGE_BYTES) {
      refusal =
          new DocfedException(
              ErrorCode.LIMIT_EXCEEDED,
              "the message has %d bytes, but at most %d are allowed"
                  .formatted(header.getInt(1), FrameDecoder.MAX_MESSAGE_BYTES));
    }
    int bodyLength = header.getInt(1) - Integer.BYTES;
    readBody(input, bodyLength);
    if (receivedBytes < bodyLength) {
      return null;
    }

    FrontendMessage message =
        new FrontendMessage((char) Byte.toUnsignedInt(header.get(0)), body, refusal);
    reservation.setByteCount(message.estimateBytes());
    reservation = memory.createReservation();
    discardIncompleteMessage();
    return message;
  }

  /** Skips a body that does not fit the budget, so that only its statement fails. */
  private void readBody(ByteBuf input, int bodyLength) {
    int byteCount = Math.min(input.readableBytes(), bodyLength - receivedBytes);
    if (refusal == null && receivedBytes + byteCount > body.length) {
      int capacity = Math.clamp(2L * body.length, receivedBytes + byteCount, bodyLength);
      try {
        reservation.setByteCount(FrontendMessage.OVERHEAD_BYTES + (long) capacity);
        body = Arrays.copyOf(body, capacity);
      } catch (DocfedException e) {
        refusal = e;
        body = EMPTY_BODY;
        reservation.close();
      }
    }
    if (refusal == null) {
      input.readBytes(body, receivedBytes, byteCount);
    } else {
      input.skipBytes(byteCount);
    }
    receivedBytes += byteCount;
  }

  void discardIncompleteMessage() {
    reservation.close();
    header.clear();
    body = EMPTY_BODY;
    receivedBytes = 0;
    refusal = null;
  }
}
