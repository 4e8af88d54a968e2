package io.docfed.server.http;

import com.google.common.collect.Multiset;
import io.docfed.mediator.admission.Ticket;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.server.request.ActiveRequest;
import io.netty.buffer.ByteBuf;

/**
 * A body that is collected before its handler starts. A large one is reserved from its request's
 * memory budget.
 */
final class BufferedBody implements RequestBody {
  static final int MAX_BYTES = 1 << 20;

  /** A cursor holds its whole request in base 64, so the request for a next page may be larger. */
  static final int MAX_QUERY_BYTES = 2 * MAX_BYTES;

  private static final int UNRESERVED_BYTES = 4096;

  /** The size of a parsed JSON tree and the values made from it, relative to the text. */
  private static final int EXPANSION_FACTOR = 8;

  /** The capacity of the growing buffer, relative to its content. */
  private static final int CAPACITY_FACTOR = 2;

  /** Incomplete bodies are in no queue, so this bounds the memory that a stalled user holds. */
  private static final int MAX_INCOMPLETE_BYTES_PER_USER = 32 << 20;

  private final String userName;
  private final Multiset<String> incompleteBodyBytes;
  private int incompleteByteCount;
  private final int maxBytes;
  private final Ticket ticket;
  private final ByteWriter bytes;

  BufferedBody(
      long declaredBytes,
      int maxBytes,
      ActiveRequest request,
      Multiset<String> incompleteBodyBytes) {
    this.maxBytes = maxBytes;
    this.incompleteBodyBytes = incompleteBodyBytes;
    ticket = request.getTicket();
    userName = request.getPrincipal().name();
    checkSize(declaredBytes, maxBytes);
    bytes = new ByteWriter((int) Math.min(declaredBytes, UNRESERVED_BYTES));
  }

  @Override
  public void append(ByteBuf content, boolean isLast) {
    int length = content.readableBytes();
    checkSize((long) bytes.size() + length, maxBytes);
    if (bytes.size() + length > UNRESERVED_BYTES) {
      ticket.reserveMemoryNow((long) length * CAPACITY_FACTOR);
      incompleteByteCount += length;
      if (incompleteBodyBytes.add(userName, length) > MAX_INCOMPLETE_BYTES_PER_USER) {
        throw new DocfedException(
            ErrorCode.OVERLOADED,
            "the incomplete request bodies of user %s exceed %d bytes; retry later"
                .formatted(userName, MAX_INCOMPLETE_BYTES_PER_USER));
      }
      if (isLast) {
        ticket.reserveMemoryNow((long) incompleteByteCount * (EXPANSION_FACTOR - CAPACITY_FACTOR));
      }
    }
    content.readBytes(bytes.reserve(length), bytes.size(), length);
    bytes.setSize(bytes.size() + length);
  }

  /** Must be called once the body is complete or refused. Idempotent. */
  void endReception() {
    incompleteBodyBytes.remove(userName, incompleteByteCount);
    incompleteByteCount = 0;
  }

  byte[] getBytes() {
    return bytes.size() == bytes.getArray().length ? bytes.getArray() : bytes.toByteArray();
  }

  static void checkSize(long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED, "the request body is larger than " + MAX_BYTES + " bytes");
    }
  }
}
