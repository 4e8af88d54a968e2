package io.docfed.model.json;

import io.docfed.model.io.ByteWriter;

/** A response body that is written as UTF-8 in bounded chunks. */
public interface JsonSink {
  /** Returns a sink that keeps everything in the buffer. */
  static JsonSink wrap(ByteWriter buffer) {
    return new JsonSink() {
      @Override
      public ByteWriter getBuffer() {
        return buffer;
      }

      @Override
      public void flushIfFull() {}
    };
  }

  /** Returns the buffer to append to. It is the same object for the lifetime of the sink. */
  ByteWriter getBuffer();

  /**
   * Sends and clears the buffer if it has reached the chunk size, blocking while the client is
   * slow.
   */
  void flushIfFull();
}
