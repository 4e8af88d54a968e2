package io.docfed.commitlog.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read in one round trip, with no clock. Not thread-safe.
 *
 * <p>The client asks the members in parallel. If the leader of term T answers, and a majority
 * reports a term of at most T, then no later leader had been elected when the read began. Only
 * leaders acknowledge writes, and only after applying them, so that answer contains every write
 * acknowledged before the read. Reports of any number of retries can be combined, because each was
 * made after the read began.
 */
public final class QuorumRead {
  private final long[] lowestTerms;
  private @Nullable Result candidate;

  /** A leader's answer. */
  public record Result(int leaderIndex, long term, HeadUpdate head) {}

  public QuorumRead(int memberCount) {
    lowestTerms = new long[memberCount];
    Arrays.fill(lowestTerms, Long.MAX_VALUE);
  }

  /** Records a report, and returns the result once a majority confirms it. */
  public @Nullable Result addReport(int memberIndex, MemberReport report) {
    lowestTerms[memberIndex] = Math.min(lowestTerms[memberIndex], report.term());
    if (report.head() != null && (candidate == null || report.term() >= candidate.term())) {
      candidate = new Result(memberIndex, report.term(), report.head());
    }
    int confirmationCount = 0;
    for (long term : lowestTerms) {
      if (candidate != null && term <= candidate.term()) {
        confirmationCount++;
      }
    }
    return confirmationCount > lowestTerms.length / 2 ? candidate : null;
  }
}
