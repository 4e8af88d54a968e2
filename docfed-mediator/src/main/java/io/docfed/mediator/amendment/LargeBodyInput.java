package io.docfed.mediator.amendment;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * Passes a large request body to its parser in slices, and reserves the memory and disk space that
 * the request holds until this is closed. It holds a permit while a slice is parsed, and none while
 * it waits for the client.
 */
final class LargeBodyInput extends InputStream {
  private static final int SLICE_BYTES = 64 << 10;

  /** The copies that parsing and spooling make of one row, relative to its JSON text. */
  private static final int ROW_EXPANSION_FACTOR = 5;

  private final InputStream body;
  private final RequestParser parser;
  private final LargeWritePermits permits;
  private final MemoryReservation memory;
  private final MemoryReservation diskSpace;
  private ByteBuffer slice = ByteBuffer.allocate(0);
  private boolean holdsPermit;
  private long bodyBytes;
  private long parsedItemCount;

  /** The bytes since the slice in which the last item ended. */
  private long rowBytes;

  private long maxRowBytes;

  LargeBodyInput(
      InputStream body,
      RequestParser parser,
      LargeWritePermits permits,
      LongConsumer memoryBudget,
      MemoryReservation diskSpace) {
    this.body = body;
    this.parser = parser;
    this.permits = permits;
    memory = new MemoryReservation(memoryBudget);
    this.diskSpace = diskSpace;
  }

  AmendmentRequest parseRequest(String user) throws IOException {
    try {
      return parser.parse(this, user);
    } catch (IOException e) {
      if (e.getCause() instanceof DocfedException refusal) {
        throw refusal;
      }
      throw e;
    } finally {
      releasePermit();
    }
  }

  @Override
  public int read() throws IOException {
    return fillSlice() ? Byte.toUnsignedInt(slice.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillSlice()) {
      return -1;
    }
    int byteCount = Math.min(length, slice.remaining());
    slice.get(target, offset, byteCount);
    return byteCount;
  }

  /** Returns false at the end of the body. */
  private boolean fillSlice() throws IOException {
    if (!slice.hasRemaining()) {
      releasePermit();
      slice = ByteBuffer.wrap(body.readNBytes(SLICE_BYTES));
      try {
        if (slice.hasRemaining()) {
          admitSlice(slice.remaining());
        }
      } catch (DocfedException e) {
        // The parser would report an unchecked exception as an invalid item.
        throw new IOException(e);
      }
    }
    return slice.hasRemaining();
  }

  private void admitSlice(int byteCount) {
    bodyBytes += byteCount;
    if (bodyBytes > AmendmentService.MAX_BODY_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request body is larger than " + AmendmentService.MAX_BODY_BYTES + " bytes");
    }
    rowBytes = (parser.getItemCount() == parsedItemCount ? rowBytes : 0) + byteCount;
    parsedItemCount = parser.getItemCount();
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    memory.setByteCount(parser.estimateItemBytes() + ROW_EXPANSION_FACTOR * maxRowBytes);
    diskSpace.setByteCount(parser.getSpooledBytes() + byteCount);
    permits.acquire();
    holdsPermit = true;
  }

  private void releasePermit() {
    if (holdsPermit) {
      holdsPermit = false;
      permits.release();
    }
  }

  @Override
  public void close() {
    memory.close();
    diskSpace.close();
  }
}
