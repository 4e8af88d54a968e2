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

  /** Commit numbers stay below 2^53, where a JSON client's doubles are exact. */
  private static final long NUMBER_LIMIT = 1L << 53;

  /** The least number with 16 digits. No log reaches it without a restore. */
  private static final long MIN_RESTORED_NUMBER = 1_000_000_000_000_000L;

  /** A gap takes at most this share of the remaining numbers. */
  private static final int GAP_DIVISOR = 64;

  private static final long MAX_PLAUSIBLE_LEAD = 1L << 20;

  /** No log has this many commits between two restores. */
  private static final long MAX_HISTORY_LENGTH = 1L << 36;

  CommitGaps openAfter(long headNumber) {
    return withGap(headNumber, OPEN);
  }

  /**
   * Ends an open gap at a number that the log's random id selects from about 10^14. Each restore
   * gets a new id, so the numbers of two histories are disjoint with high probability.
   */
  CommitGaps closeAfter(long headNumber, long wallMillis, long logId) {
    if (getNextNumber(headNumber) != OPEN) {
      return this;
    }
    // Earlier releases ended a gap at this time, and their entries must give the same numbers.
    long micros = Math.floorMod(wallMillis * 1000, NUMBER_LIMIT / 2);
    long minNumber = micros > headNumber ? micros : headNumber + 1 + micros % (1L << 44);
    if (logId == 0) {
      return withGap(headNumber, minNumber);
    }
    return withGap(headNumber, selectNumber(minNumber, logId));
  }

  /** Makes the next number exceed those of the history with lostNumber. No gap may be open. */
  CommitGaps skipHistory(long headNumber, long lostNumber, long logId) {
    long minNumber = lostNumber + MAX_HISTORY_LENGTH;
    return getNextNumber(headNumber) >= minNumber
        ? this
        : withGap(headNumber, selectNumber(minNumber + MAX_HISTORY_LENGTH, logId));
  }

  /** Gives the next commit the number that another copy of the log has given it. */
  CommitGaps continueAt(long headNumber, long nextNumber) {
    return nextNumber <= headNumber || getNextNumber(headNumber) == nextNumber
        ? this
        : withGap(headNumber, nextNumber);
  }

  private static long selectNumber(long minNumber, long logId) {
    long start = Math.max(minNumber, MIN_RESTORED_NUMBER);
    return start + logId % Math.max(1, (NUMBER_LIMIT - start) / GAP_DIVISOR);
  }

  /** Returns the first number of the last gap, or 0. */
  long getLastStart() {
    return nextByPrevious.isEmpty() ? 0 : nextByPrevious.lastKey() + 1;
  }

  /** Returns whether another restore of the same backup is the likely origin of the number. */
  boolean isUnreachable(long number, long headNumber) {
    return !nextByPrevious.isEmpty() && number - headNumber > MAX_PLAUSIBLE_LEAD;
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
