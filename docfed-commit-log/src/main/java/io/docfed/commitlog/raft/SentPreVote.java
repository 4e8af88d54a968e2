package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import java.util.concurrent.TimeUnit;

/** A member's own pre-vote. Of two that cross, only one may pass, or the vote would be split. */
record SentPreVote(RpcRequests.RequestVoteRequest request, long sentNanos) {
  private static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Returns whether the other is a pre-vote that this member should refuse for its own. */
  boolean precedes(RpcRequests.RequestVoteRequest other, long nowNanos) {
    return other.getPreVote()
        && other.getTerm() == request.getTerm()
        && other.getLastLogTerm() == request.getLastLogTerm()
        && other.getLastLogIndex() == request.getLastLogIndex()
        && request.getServerId().compareTo(other.getServerId()) < 0
        && nowNanos - sentNanos < VALIDITY_NANOS;
  }
}
