package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Little-endian access to a segment's bytes. Every section is padded for an 8-byte read.
 *
 * @param buffer the same bytes, or null if they exceed 2 GiB. A buffer's accessors need no method
 *     handles, so they are quick before the optimizing compiler has run, and cheap to compile
 * @param checksums verify what is read; null while the segment is being written
 * @param writeChecksum follows what is written; null once the segment is complete
 */
record Memory(
    MemorySegment segment,
    @Nullable ByteBuffer buffer,
    @Nullable BlockChecksums checksums,
    @Nullable WriteChecksum writeChecksum) {
  private static final int MAX_BUFFER_BYTES = Integer.MAX_VALUE - Long.BYTES;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle ARRAY_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  Memory(
      MemorySegment segment,
      @Nullable BlockChecksums checksums,
      @Nullable WriteChecksum writeChecksum) {
    this(
        segment,
        segment.byteSize() > MAX_BUFFER_BYTES
            ? null
            : segment.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN),
        checksums,
        writeChecksum);
  }

  static void putLong(byte[] target, int position, long word) {
    ARRAY_LONG.set(target, position, word);
  }

  static long getLong(byte[] source, int position) {
    return (long) ARRAY_LONG.get(source, position);
  }

  long getLong(long offset) {
    verifyRange(offset, Long.BYTES);
    return getUnverifiedLong(offset);
  }

  void verifyRange(long offset, long length) {
    if (checksums != null) {
      checksums.verifyRange(offset, length);
    }
  }

  /** Returns true only if the bytes need no verification and cause no page fault. */
  boolean isResident(long offset, long length) {
    return checksums != null && checksums.isResident(offset, length);
  }

  /** Starts reading the pages of the bytes, without waiting for them. */
  void requestPages(long offset, long length) {
    if (checksums != null) {
      checksums.recordAccess(offset, length);
    }
    MemoryAdvice.requestPages(segment, offset, length);
  }

  void verifyElements(long offset, int stride, int length, int[] indexes, int count) {
    if (checksums != null) {
      checksums.verifyElements(offset, stride, length, indexes, count);
    }
  }

  /** The caller must have verified the bytes that it uses. Loops over this make no calls. */
  long getUnverifiedLong(long offset) {
    return buffer != null ? buffer.getLong((int) offset) : getSegmentLong(offset);
  }

  private long getSegmentLong(long offset) {
    return segment.get(LONG, offset);
  }

  /** Sets bits in zero-filled memory. */
  void orLong(long offset, long bits) {
    Objects.requireNonNull(writeChecksum).addLong(offset, bits);
    if (buffer != null) {
      buffer.putLong((int) offset, buffer.getLong((int) offset) | bits);
    } else {
      segment.set(LONG, offset, getSegmentLong(offset) | bits);
    }
  }

  void putBytes(long offset, byte[] source, int sourceOffset, int length) {
    Objects.requireNonNull(writeChecksum).addBytes(offset, source, sourceOffset, length);
    MemorySegment.copy(source, sourceOffset, segment, ValueLayout.JAVA_BYTE, offset, length);
  }

  /** Appends by whole words, which is faster than a bulk copy for short strings. */
  void appendTo(ByteWriter output, long offset, int length) {
    verifyRange(offset, length);
    byte[] target = output.reserve(length + Long.BYTES);
    int position = output.size();
    for (int i = 0; i < length; i += Long.BYTES) {
      putLong(target, position + i, getUnverifiedLong(offset + i));
    }
    output.setSize(position + length);
  }

  /** Compares length bytes at offset with other, as unsigned bytes. */
  int compare(long offset, int length, byte[] other) {
    int commonLength = Math.min(length, other.length);
    long word = 0;
    for (int i = 0; i < commonLength; i++) {
      word = i % Long.BYTES == 0 ? getLong(offset + i) : word >>> Byte.SIZE;
      int difference = ((int) word & 0xFF) - (other[i] & 0xFF);
      if (difference != 0) {
        return difference;
      }
    }
    return length - other.length;
  }
}
