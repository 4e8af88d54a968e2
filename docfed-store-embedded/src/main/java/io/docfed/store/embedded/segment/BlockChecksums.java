package io.docfed.store.embedded.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The CRC-32C of each block of a segment's sections. Thread-safe. */
final class BlockChecksums {
  /** Blocks divide a page, so a verification reads no page that the access itself would not. */
  private static final int BLOCK_BITS = 10;

  static final int BLOCK_BYTES = 1 << BLOCK_BITS;

  private static final int MIN_TOUCHED_COUNT = 4;

  /** A checksum is computed on a copy, because a failed read in its intrinsic would end the JVM. */
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

  private final Path path;
  private final MemorySegment sections;
  private final MemorySegment checksums;

  private final @Nullable ResidentChunks residentChunks;
  private final @Nullable ReadAhead readAhead;

  /** By chunk. */
  private final boolean[] isResident;

  /** Keeps the compiler from removing the loads of {@link #touchBlocks}. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  /** For a file that is written or verified in full. */
  BlockChecksums(Path path, MemorySegment file, long sectionBytes) {
    this(path, file, sectionBytes, null, null);
  }

  BlockChecksums(
      Path path,
      MemorySegment file,
      long sectionBytes,
      @Nullable ResidentChunks residentChunks,
      @Nullable ReadAhead readAhead) {
    this.residentChunks = residentChunks;
    this.readAhead = readAhead;
    isResident =
        residentChunks == null
            ? new boolean[ResidentChunks.getChunk(file.byteSize()) + 1]
            : residentChunks.getResidentFlags();
    this.path = path;
    sections = file.asSlice(0, sectionBytes);
    checksums = file.asSlice(sectionBytes, getTableBytes(sectionBytes));
  }

  static long getTableBytes(long sectionBytes) {
    return (long) getBlockCount(sectionBytes) * Integer.BYTES;
  }

  /** Computes and stores all checksums. Throws unless the sections hold what was written. */
  void writeTable(WriteChecksum expected) {
    WriteChecksum actual = new WriteChecksum();
    byte[] buffer = new byte[BLOCK_BYTES];
    for (int block = 0, count = getBlockCount(sections.byteSize()); block < count; block++) {
      int length = copyBlock(block, buffer);
      actual.addBytes(getOffset(block), buffer, 0, length);
      checksums.setAtIndex(SegmentFile.INT, block, SegmentFile.computeChecksum(buffer, 0, length));
    }
    if (actual.getValue() != expected.getValue()) {
      throw new CorruptSegmentException(path, "the written data");
    }
  }

  /** Reads the checksums into the page cache. */
  void loadTable() {
    checksums.load();
  }

  /** Throws {@link CorruptSegmentException} unless the length bytes at offset are intact. */
  void verifyRange(long offset, long length) {
    if (!isResident(offset, length)) {
      verifyFileRange(offset, length);
    }
  }

  /** May return false for a resident range that is longer than a chunk. */
  boolean isResident(long offset, long length) {
    return isResident[ResidentChunks.getChunk(offset)]
        && length >= 0
        && length <= ResidentChunks.CHUNK_BYTES
        && isResident[ResidentChunks.getChunk(offset + length)];
  }

  /** Every read of the file's pages passes here, so this is where dense reads are detected. */
  void recordAccess(long offset, long length) {
    if (readAhead != null) {
      readAhead.recordAccess(offset, length);
    }
  }

  private void verifyFileRange(long offset, long length) {
    SegmentRead read = SegmentRead.getCurrent();
    int lastBlock = (int) ((offset + length - 1) >> BLOCK_BITS);
    for (int block = getBlock(offset); block <= lastBlock; block++) {
      if (!read.hasBlock(this, block) && !isResident[ResidentChunks.getChunk(getOffset(block))]) {
        recordAccess(getOffset(block), 1);
        verifyBlock(block, BUFFER.get());
        read.addBlock(this, block);
        if (residentChunks != null) {
          residentChunks.recordVerification(getOffset(block));
        }
      }
    }
  }

  /** Verifies length bytes at offset + index * stride, for the first count indexes. */
  void verifyElements(long offset, int stride, int length, int[] indexes, int count) {
    int residentCount = 0;
    while (residentCount < count
        && isResident(offset + (long) indexes[residentCount] * stride, length)) {
      residentCount++;
    }
    if (count - residentCount > MIN_TOUCHED_COUNT
        && !SegmentRead.getCurrent()
            .hasBlock(this, getBlock(offset + (long) indexes[residentCount] * stride))) {
      touchBlocks(offset, stride, indexes, count);
    }
    // The last element's final block is known to be intact.
    long validStart = Long.MIN_VALUE / 2;
    for (int i = residentCount; i < count; i++) {
      long start = offset + (long) indexes[i] * stride;
      if (start < validStart || start + length > validStart + BLOCK_BYTES) {
        verifyRange(start, length);
        validStart = (start + length - 1) & -BLOCK_BYTES;
      }
    }
  }

  /**
   * Starts the TLB and cache misses of all blocks together, before each is verified sequentially.
   */
  private void touchBlocks(long offset, int stride, int[] indexes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int block = getBlock(offset + (long) indexes[i] * stride);
      sum += sections.get(ValueLayout.JAVA_BYTE, getOffset(block));
      sum += checksums.getAtIndex(SegmentFile.INT, block);
    }
    if (sum == Integer.MIN_VALUE + 1) {
      touchedSum = sum;
    }
  }

  private static int getBlock(long offset) {
    return (int) (offset >>> BLOCK_BITS);
  }

  void verifyAll() {
    byte[] buffer = new byte[BLOCK_BYTES];
    IntStream.range(0, getBlockCount(sections.byteSize()))
        .forEach(block -> verifyBlock(block, buffer));
  }

  /** Verifies the blocks in a copy of the file's bytes from offset, which starts a block. */
  void verifyCopy(long offset, MemorySegment copy) {
    byte[] buffer = new byte[BLOCK_BYTES];
    long end = Math.min(offset + copy.byteSize(), sections.byteSize());
    for (long start = offset; start < end; start += BLOCK_BYTES) {
      int length = (int) Math.min(BLOCK_BYTES, end - start);
      MemorySegment.copy(copy, ValueLayout.JAVA_BYTE, start - offset, buffer, 0, length);
      compareChecksum(getBlock(start), buffer, length);
    }
  }

  /** Finds a page that was read from a damaged disk after the first verification. */
  void verifyAgain(BlockSet blocks) {
    byte[] buffer = BUFFER.get();
    blocks.forEach(block -> verifyBlock(block, buffer));
  }

  /** Overwrites the buffer, which has {@link #BLOCK_BYTES} bytes. */
  private void verifyBlock(int block, byte[] buffer) {
    compareChecksum(block, buffer, copyBlock(block, buffer));
  }

  private void compareChecksum(int block, byte[] bytes, int length) {
    if (checksums.getAtIndex(SegmentFile.INT, block)
        != SegmentFile.computeChecksum(bytes, 0, length)) {
      throw new CorruptSegmentException(path, "the block at offset " + getOffset(block));
    }
  }

  /** Returns the block's length. */
  private int copyBlock(int block, byte[] target) {
    long offset = getOffset(block);
    int length = (int) Math.min(BLOCK_BYTES, sections.byteSize() - offset);
    MemorySegment.copy(sections, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    return length;
  }

  private static long getOffset(int block) {
    return (long) block << BLOCK_BITS;
  }

  private static int getBlockCount(long sectionBytes) {
    return Math.toIntExact(Math.ceilDiv(sectionBytes, BLOCK_BYTES));
  }
}
