package io.docfed.server.columnar;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.parquet.io.PositionOutputStream;

/**
 * Forwards bytes in blocks that end at odd offsets, until {@link #finish}.
 *
 * <p>Readers accept an Arrow stream that stops between two messages as complete. Messages start at
 * multiples of 8, so output that stops after any block is invalid.
 */
final class BlockOutput extends PositionOutputStream {
  private static final int BLOCK_BYTES = 64 << 10;

  private final OutputStream target;
  private final byte[] block = new byte[BLOCK_BYTES];
  private int blockLimit = BLOCK_BYTES - 1;
  private int size;
  private long forwardedBytes;

  BlockOutput(OutputStream target) {
    this.target = target;
  }

  @Override
  public long getPos() {
    return forwardedBytes + size;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int position = offset; position < offset + length; ) {
      int count = Math.min(offset + length - position, blockLimit - size);
      System.arraycopy(bytes, position, block, size, count);
      position += count;
      size += count;
      if (size == blockLimit) {
        forwardBlock();
      }
    }
  }

  void finish() throws IOException {
    if (size > 0) {
      forwardBlock();
    }
  }

  private void forwardBlock() throws IOException {
    target.write(block, 0, size);
    forwardedBytes += size;
    size = 0;
    blockLimit = BLOCK_BYTES;
  }
}
