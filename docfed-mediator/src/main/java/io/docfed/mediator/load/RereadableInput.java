package io.docfed.mediator.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A stream whose first bytes are copied to a temporary file, so that an import can start again.
 * Used by one thread.
 */
public final class RereadableInput implements Closeable {
  /** A split waits for an import that has run for 2 seconds, which reads less than this. */
  private static final long MAX_COPY_BYTES = 512 << 20;

  private final InputStream source;
  private final long maxCopyBytes;
  private final FileChannel copy;
  private long sourceByteCount;

  public RereadableInput(InputStream source, Path temporaryDirectory) throws IOException {
    this(source, temporaryDirectory, MAX_COPY_BYTES);
  }

  RereadableInput(InputStream source, Path temporaryDirectory, long maxCopyBytes)
      throws IOException {
    this.source = source;
    this.maxCopyBytes = maxCopyBytes;
    copy =
        FileChannel.open(
            Files.createTempFile(Files.createDirectories(temporaryDirectory), "input", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns whether {@link #openStream} may be called again. */
  public boolean canReread() {
    return copy.isOpen();
  }

  /** Returns the content from its start. Closing the result has no effect. */
  public InputStream openStream() {
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] value = readNBytes(1);
        return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount =
            position < sourceByteCount
                ? copy.read(ByteBuffer.wrap(target, offset, length), position)
                : readSource(target, offset, length);
        position += Math.max(byteCount, 0);
        return byteCount;
      }

      @Override
      public int available() throws IOException {
        return position < sourceByteCount ? 1 : source.available();
      }
    };
  }

  private int readSource(byte[] target, int offset, int length) throws IOException {
    int byteCount = source.read(target, offset, length);
    if (byteCount > 0) {
      sourceByteCount += byteCount;
      if (copy.isOpen()
          && (sourceByteCount > maxCopyBytes
              || !tryAppend(ByteBuffer.wrap(target, offset, byteCount)))) {
        copy.close();
      }
    }
    return byteCount;
  }

  /** A full disk costs only the possibility of a second attempt. */
  private boolean tryAppend(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        copy.write(bytes);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    try (source) {
      copy.close();
    }
  }
}
