package io.docfed.commitlog.state;

import com.google.common.collect.ImmutableSortedMap;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The ranges of commit numbers that the log skips, because a history that a restore discarded may
 * have issued them. A restore opens a gap after the head, and the next commit closes it. See
 * journal/restore.md.
 *
 * @param nextByPrevious for each gap, the commit before it and the commit after it
 */
record CommitGaps(ImmutableSortedMap<Long, Long> nextByPrevious) {
  static final CommitGaps NONE = new CommitGaps(ImmutableSortedMap.of());
  private static final long OPEN = Long.MAX_VALUE;

  /** Keeps commit numbers below 2^53, where a JSON client's doubles are exact. */
  private static final long CLOCK_MODULUS = 1L << 52;

  private static final long MAX_FALLBACK_GAP = 1L << 44;

  CommitGaps openAfter(long headNumber) {
    return withGap(headNumber, OPEN);
  }

  /**
   * Ends an open gap at the time in epoch microseconds. No log commits once a microsecond, so that
   * is above every number of every earlier history, including those of earlier restores.
   */
  CommitGaps closeAfter(long headNumber, long wallMillis) {
    if (getNextNumber(headNumber) != OPEN) {
      return this;
    }
    long micros = Math.floorMod(wallMillis * 1000, CLOCK_MODULUS);
    // The head is above the clock only if this clock, or that of an earlier restore, was wrong.
    return withGap(
        headNumber, micros > headNumber ? micros : headNumber + 1 + micros % MAX_FALLBACK_GAP);
  }

  private CommitGaps withGap(long previousNumber, long nextNumber) {
    TreeMap<Long, Long> gaps = new TreeMap<>(nextByPrevious);
    gaps.put(previousNumber, nextNumber);
    return new CommitGaps(ImmutableSortedMap.copyOfSorted(gaps));
  }

  /** Returns the number of the commit after commit {@code number}. */
  long getNextNumber(long number) {
    Long next = nextByPrevious.isEmpty() ? null : nextByPrevious.get(number);
    return next == null ? number + 1 : next;
  }

  boolean contains(long number) {
    Map.Entry<Long, Long> gap = nextByPrevious.isEmpty() ? null : nextByPrevious.lowerEntry(number);
    return gap != null && number < gap.getValue();
  }

  /** Writes nothing if there is no gap. */
  void write(ByteWriter output) {
    nextByPrevious.forEach(
        (previousNumber, nextNumber) -> {
          output.writeVarLong(previousNumber);
          output.writeVarLong(nextNumber);
        });
  }

  /** Reads to the end of the input. */
  static CommitGaps read(ByteReader input) {
    CommitGaps gaps = NONE;
    while (input.getRemaining() > 0) {
      gaps = gaps.withGap(input.readVarLong(), input.readVarLong());
    }
    return gaps;
  }
}
