package io.docfed.capture.batch;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.change.RowKey;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A temporary file of sorted runs. A run is a sequence of checksummed blocks of entries. */
final class RunFile implements AutoCloseable {
  private static final int MAX_BLOCK_BYTES = 32 << 10;
  private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  private final FileChannel channel;
  private final long blockBytes;
  private final ByteWriter pendingBlock = new ByteWriter();
  private final ByteWriter value = new ByteWriter();
  private long size;

  RunFile(Path directory, long maxBlockBytes) {
    blockBytes = Math.min(MAX_BLOCK_BYTES, maxBlockBytes);
    try {
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "batch", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Excludes the pending block. */
  long getSize() {
    return size;
  }

  int getPendingBytes() {
    return pendingBlock.size();
  }

  /** Returns whether the next entry begins a block, at {@link #getSize}. */
  boolean isAtBlockStart() {
    return pendingBlock.size() == 0;
  }

  void appendEntry(RowKey key, RowState state) {
    key.write(pendingBlock);
    value.setSize(0);
    state.write(value);
    pendingBlock.writeVarLong(value.size());
    pendingBlock.writeBytes(value.getArray(), 0, value.size());
    if (pendingBlock.size() >= blockBytes) {
      appendBlock(pendingBlock);
    }
  }

  void endBlock() {
    if (!isAtBlockStart()) {
      appendBlock(pendingBlock);
    }
  }

  private void appendBlock(ByteWriter block) {
    ByteBuffer buffer =
        ByteBuffer.allocate(BLOCK_HEADER_BYTES + block.size())
            .putInt(block.size())
            .putInt(computeChecksum(block.getArray(), block.size()))
            .put(block.getArray(), 0, block.size())
            .flip();
    try {
      while (buffer.hasRemaining()) {
        size += channel.write(buffer, size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    block.setSize(0);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** Returns the entries between two sizes of the file. Without readsStates, all are deletes. */
  Iterator<Map.Entry<RowKey, RowState>> readEntries(long start, long end, boolean readsStates) {
    return new AbstractIterator<>() {
      private long position = start;
      private ByteReader block = new ByteReader(new byte[0]);

      @Override
      protected Map.@Nullable Entry<RowKey, RowState> computeNext() {
        if (block.getRemaining() == 0) {
          if (position == end) {
            return endOfData();
          }
          block = new ByteReader(readBlock(position));
          position += BLOCK_HEADER_BYTES + block.getRemaining();
        }
        RowKey key = RowKey.read(block);
        int stateLength = block.readLength();
        if (readsStates) {
          return Map.entry(key, RowState.read(block));
        }
        block.skip(stateLength);
        return Map.entry(key, RowState.DELETED);
      }
    };
  }

  private byte[] readBlock(long position) {
    try {
      ByteBuffer header = readBytes(position, BLOCK_HEADER_BYTES);
      byte[] block =
          readBytes(
                  position + BLOCK_HEADER_BYTES,
                  Math.clamp(
                      header.getInt(), 0, (int) Math.min(Integer.MAX_VALUE, size - position)))
              .array();
      if (header.getInt() != computeChecksum(block, block.length)) {
        throw new IOException(
            "the temporary file of a batch has a corrupt block at offset " + position);
      }
      return block;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteBuffer readBytes(long position, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new IOException(
            "the temporary file of a batch ends before offset " + (position + length));
      }
    }
    return buffer.flip();
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
