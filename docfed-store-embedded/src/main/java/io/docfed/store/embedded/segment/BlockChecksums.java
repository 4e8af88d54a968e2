package io.docfed.store.embedded.segment;

import static io.docfed.store.embedded.segment.BlockSet.WORD_BITS;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The CRC-32C of each block of a segment's sections, and which blocks the {@link ReadValidator} has
 * marked as intact.
 */
final class BlockChecksums {
  /** Blocks divide a page, so a verification reads no page that the access itself would not. */
  private static final int BLOCK_BITS = 10;

  static final int BLOCK_BYTES = 1 << BLOCK_BITS;

  private final Path path;
  private final MemorySegment sections;
  private final MemorySegment checksums;

  /** One bit for each block. Written only under the lock of the validator. */
  private final int[] marks;

  BlockChecksums(Path path, MemorySegment file, long sectionBytes) {
    this.path = path;
    sections = file.asSlice(0, sectionBytes);
    checksums = file.asSlice(sectionBytes, getTableBytes(sectionBytes));
    marks = new int[(getBlockCount(sectionBytes) >> WORD_BITS) + 1];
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
    int firstBlock = (int) (offset >>> BLOCK_BITS);
    int lastBlock = (int) ((offset + length - 1) >> BLOCK_BITS);
    if (firstBlock != lastBlock || !isMarked(firstBlock)) {
      verifyUnmarkedBlocks(firstBlock, lastBlock);
    }
  }

  /** Verifies length bytes at offset + index * stride, for the first count indexes. */
  void verifyElements(long offset, int stride, int length, int[] indexes, int count) {
    // The last element's final block is known to be intact.
    long intactStart = Long.MIN_VALUE / 2;
    for (int i = 0; i < count; i++) {
      long start = offset + (long) indexes[i] * stride;
      if (start < intactStart || start + length > intactStart + BLOCK_BYTES) {
        verifyRange(start, length);
        intactStart = (start + length - 1) & -BLOCK_BYTES;
      }
    }
  }

  void verifyAll() {
    byte[] buffer = new byte[BLOCK_BYTES];
    IntStream.range(0, getBlockCount(sections.byteSize()))
        .forEach(block -> verifyBlock(block, buffer));
  }

  /** Verifies the blocks, marked or not. */
  void verifyBlocks(BlockSet blocks) {
    byte[] buffer = new byte[BLOCK_BYTES];
    blocks.forEach(block -> verifyBlock(block, buffer));
  }

  void markBlocks(BlockSet blocks) {
    blocks.forEach(block -> marks[block >>> WORD_BITS] |= 1 << block);
  }

  void clearMarks() {
    Arrays.fill(marks, 0);
  }

  private boolean isMarked(int block) {
    return (marks[block >>> WORD_BITS] & (1 << block)) != 0;
  }

  private void verifyUnmarkedBlocks(int firstBlock, int lastBlock) {
    int block = firstBlock;
    while (block <= lastBlock) {
      int markedCount = BlockSet.getRunLength(marks[block >>> WORD_BITS], block);
      block += markedCount > 0 ? markedCount : SegmentRead.getCurrent().verifyOnce(this, block);
    }
  }

  /** Overwrites the buffer, which has {@link #BLOCK_BYTES} bytes. */
  void verifyBlock(int block, byte[] buffer) {
    if (checksums.getAtIndex(SegmentFile.INT, block)
        != SegmentFile.computeChecksum(buffer, 0, copyBlock(block, buffer))) {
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
