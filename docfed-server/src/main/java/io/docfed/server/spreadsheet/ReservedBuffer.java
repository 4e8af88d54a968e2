package io.docfed.server.spreadsheet;

import io.docfed.model.expression.WorkMeter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Keeps bytes in chunks, whose memory stays reserved until the request ends. */
final class ReservedBuffer extends OutputStream {
  private static final int CHUNK_BYTES = 64 << 10;

  private final WorkMeter meter;
  private final List<byte[]> chunks = new ArrayList<>();
  private final ByteArrayOutputStream lastChunk = new ByteArrayOutputStream();

  ReservedBuffer(WorkMeter meter) {
    this.meter = meter;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    lastChunk.write(bytes, offset, length);
    if (lastChunk.size() >= CHUNK_BYTES) {
      meter.changeMemory(lastChunk.size());
      chunks.add(lastChunk.toByteArray());
      lastChunk.reset();
    }
  }

  void writeTo(OutputStream output) throws IOException {
    for (byte[] chunk : chunks) {
      output.write(chunk);
    }
    lastChunk.writeTo(output);
  }
}
