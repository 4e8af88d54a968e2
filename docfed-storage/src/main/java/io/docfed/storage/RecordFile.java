package io.docfed.storage;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of records that are appended, and read by offset. Each follows its length and
 * its CRC-32C. On Unix the file is unlinked immediately, so a crash leaves none.
 *
 * <p>For one thread at a time. After {@link #map}, any thread may read it.
 */
public final class RecordFile implements Closeable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * A read into the heap passes through a direct buffer of its own size, which its thread keeps.
   */
  private static final int MAX_READ_BYTES = 64 << 10;

  private final Path path;
  private final FileChannel channel;
  private final DataOutputStream output;
  private @Nullable Arena arena;
  private @Nullable MemorySegment mapping;
  private long byteCount;
  private int maxRecordLength;

  /** The disk has returned other bytes than were written. */
  public static final class CorruptRecordException extends IOException {
    private static final long serialVersionUID = 1;

    private CorruptRecordException(Path path, long offset) {
      super(path + " does not match its checksum at offset " + offset);
    }
  }

  /** Creates the file, which must not exist. Appends are buffered up to bufferBytes. */
  public RecordFile(Path path, int bufferBytes) throws IOException {
    this.path = path;
    channel =
        FileChannel.open(
            path,
            Set.of(
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                Channels.newOutputStream(channel), Math.max(HEADER_BYTES, bufferBytes)));
  }

  /** Returns a new path for such a file. */
  public static Path createPath(Path directory) {
    return directory.resolve(UUID.randomUUID() + ".spool");
  }

  /** Returns the offset of the record that follows the given one. */
  public static long getNextOffset(long offset, byte[] record) {
    return offset + HEADER_BYTES + record.length;
  }

  /**
   * Appends the array's first bytes, of which there must be some, and returns the record's offset.
   */
  @CanIgnoreReturnValue
  public long append(byte[] bytes, int length) throws IOException {
    long offset = byteCount;
    output.writeLong(((long) length << Integer.SIZE) | computeChecksum(bytes, length));
    output.write(bytes, 0, length);
    byteCount += HEADER_BYTES + length;
    maxRecordLength = Math.max(maxRecordLength, length);
    return offset;
  }

  /** Returns the offset of the next record. */
  public long getByteCount() {
    return byteCount;
  }

  /** Ends the input, and makes later reads use a mapping of the file instead of system calls. */
  public void map() throws IOException {
    if (mapping == null) {
      output.flush();
      arena = arena != null ? arena : Arena.ofShared();
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena);
    }
  }

  /** Throws {@link CorruptRecordException} if the record is not what was appended. */
  public byte[] read(long offset) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readBytes(offset, HEADER_BYTES));
    int length = header.getInt();
    if (length > 0 && length <= Math.min(maxRecordLength, byteCount - offset - HEADER_BYTES)) {
      byte[] record = readBytes(offset + HEADER_BYTES, length);
      if (computeChecksum(record, length) == Integer.toUnsignedLong(header.getInt())) {
        return record;
      }
    }
    throw new CorruptRecordException(path, offset);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (arena != null) {
        arena.close();
      }
      arena = null;
    }
  }

  @VisibleForTesting
  public FileChannel getChannel() {
    return channel;
  }

  private byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (mapping != null) {
      MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, bytes, 0, length);
      return bytes;
    }
    output.flush();
    for (int start = 0; start < length; ) {
      int readCount =
          channel.read(
              ByteBuffer.wrap(bytes, start, Math.min(MAX_READ_BYTES, length - start)),
              offset + start);
      if (readCount < 0) {
        throw new CorruptRecordException(path, offset);
      }
      start += readCount;
    }
    return bytes;
  }

  private static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
