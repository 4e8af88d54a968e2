package io.docfed.commitlog.protocol;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read in one round trip, with no clock. Not thread-safe.
 *
 * <p>The client asks the members in parallel. If the leader of term T answers, and a majority
 * reports a term of at most T, then no later leader had been elected when the read began. Only
 * leaders acknowledge writes, and only after applying them, so that answer contains every write
 * acknowledged before the read. Reports of any number of retries can be combined, because each was
 * made after the read began.
 *
 * <p>The majority is one of the leader's own membership. The client's may be outdated, and a
 * removed member could confirm a deposed leader.
 */
public final class QuorumRead {
  private final Membership requestedMembership;
  private final Map<String, Long> lowestTerms = new HashMap<>();
  private @Nullable Result candidate;

  /** A leader's answer. */
  public record Result(String leaderName, long term, HeadUpdate head, Membership membership) {}

  /** Every request of the read has the fingerprint of requestedMembership, or none. */
  public QuorumRead(Membership requestedMembership) {
    this.requestedMembership = requestedMembership;
  }

  /** Records a report, and returns the result once a majority confirms it. */
  public @Nullable Result addReport(String memberName, MemberReport report) {
    lowestTerms.merge(memberName, report.term(), Math::min);
    if (report.head() != null && (candidate == null || report.term() >= candidate.term())) {
      Membership membership =
          report.members() == null ? requestedMembership : report.members().membership();
      candidate = new Result(memberName, report.term(), report.head(), membership);
    }
    return candidate != null && candidate.membership().isQuorum(this::hasConfirmed)
        ? candidate
        : null;
  }

  /** Returns whether the member has reported no later term than the newest leader that answered. */
  public boolean hasConfirmed(String memberName) {
    return candidate != null
        && lowestTerms.getOrDefault(memberName, Long.MAX_VALUE) <= candidate.term();
  }
}
