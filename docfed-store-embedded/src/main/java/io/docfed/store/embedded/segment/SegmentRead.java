package io.docfed.store.embedded.segment;

import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that the current thread's {@link ReadValidator#runRead} has verified since it was last
 * validated.
 */
public final class SegmentRead {
  /** Few enough that a second verification finds them in the CPU's caches. */
  private static final int MAX_UNVALIDATED_BLOCKS = 512;

  private static final ScopedValue<SegmentRead> CURRENT = ScopedValue.newInstance();

  private final ReadValidator validator;
  private final Map<BlockChecksums, BlockSet> blocks = new HashMap<>();
  private ReadValidator.State start;
  private int blockCount;
  private byte @Nullable [] buffer;
  private @Nullable BlockChecksums lastSegment;
  private @Nullable BlockSet lastSegmentBlocks;

  SegmentRead(ReadValidator validator, ReadValidator.State start) {
    this.validator = validator;
    this.start = start;
  }

  /** Throws NoSuchElementException outside {@link ReadValidator#runRead}. */
  public static SegmentRead getCurrent() {
    return CURRENT.get();
  }

  /** A long read calls this regularly, but never between a block's verification and its use. */
  public void validateIfLarge() {
    if (blockCount >= MAX_UNVALIDATED_BLOCKS) {
      validate();
    }
  }

  /** Returns only if everything read so far was intact. */
  void validate() {
    // The segments' bytes and marks must be loaded before the validator's state.
    VarHandle.acquireFence();
    start = validator.validateRead(start, blocks);
    blocks.clear();
    blockCount = 0;
    lastSegment = null;
  }

  /**
   * Verifies the block, unless this read has done so. Returns a positive count of verified blocks
   * that start there.
   */
  int verifyOnce(BlockChecksums segment, int block) {
    if (lastSegmentBlocks == null || segment != lastSegment) {
      lastSegment = segment;
      lastSegmentBlocks = blocks.computeIfAbsent(segment, _ -> new BlockSet());
    }
    int verifiedCount = lastSegmentBlocks.getRunLength(block);
    if (verifiedCount > 0) {
      return verifiedCount;
    }
    if (buffer == null) {
      buffer = new byte[BlockChecksums.BLOCK_BYTES];
    }
    segment.verifyBlock(block, buffer);
    lastSegmentBlocks.add(block);
    blockCount++;
    return 1;
  }

  <T, X extends Exception> T run(ScopedValue.CallableOp<T, X> reader) throws X {
    try {
      return runAndValidate(reader);
    } catch (InternalError e) {
      throw new CorruptSegmentException(validator.getDirectory(), e);
    }
  }

  private <T, X extends Exception> T runAndValidate(ScopedValue.CallableOp<T, X> reader) throws X {
    T result;
    try {
      result = ScopedValue.where(CURRENT, this).call(reader);
    } catch (RuntimeException e) {
      // Damaged bytes may be the cause.
      validate();
      throw e;
    }
    validate();
    return result;
  }
}
