package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Lets at most one of a term's concurrent pre-votes pass. Two would split the vote, and only Raft's
 * vote timer ends such a term. It only withholds pre-votes, on which no safety property depends.
 * Reads no clock. Thread-safe. See journal/log-failover.md.
 */
final class PreVoteArbiter {
  /** How long a pre-vote may take to reach the other members, and its vote request to return. */
  static final long VALIDITY_MILLIS = 100;

  private record PreVote(RequestVoteRequest request, long timeMillis) {
    boolean isYoungerThan(long ageMillis, RequestVoteRequest other, long nowMillis) {
      return request.getTerm() == other.getTerm() && nowMillis - timeMillis < ageMillis;
    }
  }

  private @Nullable PreVote sent;
  private @Nullable PreVote granted;

  /** Returns whether this member may send its own pre-vote. */
  synchronized boolean trySend(RequestVoteRequest request, long nowMillis) {
    if (supportsAnother(request, nowMillis)) {
      return false;
    }
    sent = new PreVote(request, nowMillis);
    return true;
  }

  /** Returns whether this member grants a pre-vote that Raft's own rules have granted. */
  synchronized boolean tryGrant(RequestVoteRequest request, long nowMillis) {
    if (supportsAnother(request, nowMillis) || isPrecededByOwn(request, nowMillis)) {
      return false;
    }
    // A candidate that keeps asking and cannot win must not block the others all the time.
    if (granted == null || !granted.isYoungerThan(2 * VALIDITY_MILLIS, request, nowMillis)) {
      granted = new PreVote(request, nowMillis);
    }
    return true;
  }

  private boolean supportsAnother(RequestVoteRequest request, long nowMillis) {
    return granted != null
        && granted.isYoungerThan(VALIDITY_MILLIS, request, nowMillis)
        && !granted.request().getServerId().equals(request.getServerId());
  }

  /** Of two pre-votes that cross and have equal logs, the first name passes. */
  private boolean isPrecededByOwn(RequestVoteRequest other, long nowMillis) {
    return sent != null
        && sent.isYoungerThan(VALIDITY_MILLIS, other, nowMillis)
        && other.getLastLogTerm() == sent.request().getLastLogTerm()
        && other.getLastLogIndex() == sent.request().getLastLogIndex()
        && sent.request().getServerId().compareTo(other.getServerId()) < 0;
  }
}
