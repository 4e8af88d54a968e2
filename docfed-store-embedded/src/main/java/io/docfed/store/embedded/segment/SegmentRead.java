package io.docfed.store.embedded.segment;

import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The blocks that the current thread's {@link ReadValidator#runRead} has used. */
public final class SegmentRead {
  /** Few enough that a second verification finds them in the CPU's caches. */
  private static final int MAX_UNVALIDATED_BLOCKS = 512;

  private static final ScopedValue<SegmentRead> CURRENT = ScopedValue.newInstance();

  private final ReadValidator validator;
  private final Map<BlockChecksums, BlockSet> blocksBySegment = new HashMap<>();
  private ReadValidator.Eviction lastEviction;
  private int blockCount;
  private @Nullable BlockChecksums lastSegment;
  private @Nullable BlockSet lastBlocks;

  SegmentRead(ReadValidator validator) {
    this.validator = validator;
    lastEviction = validator.getLastEviction();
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

  /** Runs a part of this read whose result outlives it, and validates that part at once. */
  <T> T runNested(Supplier<T> reader) {
    return validator.runRead(reader::get);
  }

  boolean hasBlock(BlockChecksums segment, int block) {
    return getBlocks(segment).contains(block);
  }

  /** The block must have been verified, and be new to this read. */
  void addBlock(BlockChecksums segment, int block) {
    getBlocks(segment).add(block);
    blockCount++;
  }

  <T, X extends Exception> T run(ScopedValue.CallableOp<T, X> reader) throws X {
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

  private BlockSet getBlocks(BlockChecksums segment) {
    if (lastBlocks == null || segment != lastSegment) {
      lastSegment = segment;
      lastBlocks = blocksBySegment.computeIfAbsent(segment, _ -> new BlockSet());
    }
    return lastBlocks;
  }

  /** Returns only if everything that was read so far is still intact. */
  private void validate() {
    // The reader's loads must precede those of the second verification.
    VarHandle.acquireFence();
    blocksBySegment.forEach(BlockChecksums::verifyAgain);
    lastEviction = lastEviction.verifySuccessors();
    blocksBySegment.clear();
    blockCount = 0;
    lastBlocks = null;
  }
}
