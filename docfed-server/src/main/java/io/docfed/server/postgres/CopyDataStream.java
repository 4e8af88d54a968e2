package io.docfed.server.postgres;

import io.docfed.server.net.ClientOutput;
import java.io.OutputStream;

/** Sends a file as the output of a binary COPY, with one CopyData message for each write. */
final class CopyDataStream extends OutputStream {
  private final BackendWriter writer;
  private final Runnable chunkSender;

  /** The chunk sender sends and clears the writer's buffer. */
  CopyDataStream(BackendWriter writer, Runnable chunkSender) {
    this.writer = writer;
    this.chunkSender = chunkSender;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    writer.begin('d').getBuffer().writeBytes(bytes, offset, length);
    writer.end();
    if (writer.getBuffer().size() >= ClientOutput.CHUNK_BYTES) {
      chunkSender.run();
    }
  }
}
