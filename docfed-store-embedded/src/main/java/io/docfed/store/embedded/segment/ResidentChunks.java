package io.docfed.store.embedded.segment;

import java.lang.foreign.MemorySegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of one segment's mapping that a verified copy in anonymous memory has replaced, at the
 * same address. The kernel never reads those from the file again, so reads need not verify them.
 * Thread-safe.
 */
final class ResidentChunks {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentChunks.class);

  /** One huge page. */
  private static final int CHUNK_BITS = 21;

  static final int CHUNK_BYTES = 1 << CHUNK_BITS;

  /**
   * A copy is requested once reads have verified this many times a chunk's bytes, which has cost
   * about as much as the copy will. A scan or a merge alone stays below it.
   */
  private static final int ADMISSION_BLOCK_COUNT = 4 * CHUNK_BYTES / BlockChecksums.BLOCK_BYTES;

  private final Segment segment;
  private final MemorySegment mapping;
  private final MemorySegment file;
  private final BlockChecksums fileChecksums;
  private final ReadValidator validator;
  private final ResidentMemory memory;

  /**
   * Written by the thread of {@link ResidentMemory}. A recorded eviction orders later reads after
   * it.
   */
  private final boolean[] isResident;

  /** A lost update only delays a request. */
  private final int[] verifiedBlockCounts;

  /**
   * Creates the state for a mapping without copies.
   *
   * @param mapping what reads use
   * @param secondMapping a second mapping of the file, which is never replaced
   */
  ResidentChunks(
      Segment segment,
      MemorySegment mapping,
      MemorySegment secondMapping,
      long sectionBytes,
      ReadValidator validator) {
    this.segment = segment;
    this.mapping = mapping;
    file = secondMapping;
    this.validator = validator;
    memory = validator.getResidentMemory();
    fileChecksums = new BlockChecksums(segment.getPath(), file, sectionBytes);
    isResident = new boolean[getChunk(mapping.byteSize()) + 1];
    verifiedBlockCounts = new int[isResident.length];
  }

  /** Returns the flags by chunk, which the caller must not change. */
  boolean[] getResidentFlags() {
    return isResident;
  }

  static int getChunk(long offset) {
    return (int) (offset >>> CHUNK_BITS);
  }

  /** Counts that a read has verified the block at offset. */
  void recordVerification(long offset) {
    int chunk = getChunk(offset);
    if (++verifiedBlockCounts[chunk] >= ADMISSION_BLOCK_COUNT) {
      verifiedBlockCounts[chunk] = 0;
      memory.requestCopy(this, chunk);
    }
  }

  /** Returns false if the chunk is already resident, is damaged, or cannot be replaced. */
  boolean tryLoadChunk(int chunk) {
    if (isResident[chunk] || !segment.tryRetain()) {
      return false;
    }
    try {
      isResident[chunk] =
          PageMappings.tryReplaceWithCopy(
              sliceChunk(mapping, chunk),
              copy -> fileChecksums.verifyCopy((long) chunk << CHUNK_BITS, copy));
    } catch (CorruptSegmentException | InternalError e) {
      // The reads that use the damaged block, and the scrub, report it.
      LOG.debug("Cannot copy chunk {} of {}", chunk, segment.getPath(), e);
    } finally {
      segment.release();
    }
    return isResident[chunk];
  }

  /** Returns false, and keeps the copy, if the file is damaged or cannot be mapped again. */
  boolean tryEvictChunk(int chunk) {
    if (!segment.tryRetain()) {
      return true;
    }
    try {
      isResident[chunk] = false;
      // Running reads may have found the chunk resident, and then use the file's pages.
      MemorySegment pages = sliceChunk(file, chunk);
      fileChecksums.verifyCopy((long) chunk << CHUNK_BITS, pages);
      validator.recordEviction(() -> verifyEvictedChunk(chunk));
      isResident[chunk] = !PageMappings.tryReplaceWithAlias(sliceChunk(mapping, chunk), pages);
    } catch (CorruptSegmentException | InternalError e) {
      isResident[chunk] = true;
      LOG.debug("Cannot evict chunk {} of {}", chunk, segment.getPath(), e);
    } finally {
      segment.release();
    }
    return !isResident[chunk];
  }

  /** No read uses a segment that has been released. */
  private void verifyEvictedChunk(int chunk) {
    if (segment.tryRetain()) {
      try {
        fileChecksums.verifyCopy((long) chunk << CHUNK_BITS, sliceChunk(mapping, chunk));
      } finally {
        segment.release();
      }
    }
  }

  /** Returns the copies' bytes to the budget. The caller unmaps them. */
  void releaseCopies() {
    memory.removeCopies(this);
  }

  private static MemorySegment sliceChunk(MemorySegment whole, int chunk) {
    long offset = (long) chunk << CHUNK_BITS;
    return whole.asSlice(offset, Math.min(CHUNK_BYTES, whole.byteSize() - offset));
  }
}
