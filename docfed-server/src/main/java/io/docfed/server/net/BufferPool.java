package io.docfed.server.net;

import io.docfed.model.io.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reuses response buffers, so that a typical answer allocates and grows no array. Thread-safe. */
public final class BufferPool {
  private static final int INITIAL_BYTES = 128 << 10;
  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final int MAX_RETAINED_COUNT = 4 * Runtime.getRuntime().availableProcessors();

  /** A stack, because the most recently used buffer is the likeliest to be in a cache. */
  private final Deque<ByteWriter> buffers = new ArrayDeque<>();

  public ByteWriter acquire() {
    ByteWriter buffer;
    synchronized (buffers) {
      buffer = buffers.pollFirst();
    }
    return buffer == null ? new ByteWriter(INITIAL_BYTES) : buffer;
  }

  public void release(ByteWriter buffer) {
    buffer.setSize(0);
    synchronized (buffers) {
      if (buffer.getArray().length <= MAX_RETAINED_BYTES && buffers.size() < MAX_RETAINED_COUNT) {
        buffers.addFirst(buffer);
      }
    }
  }
}
