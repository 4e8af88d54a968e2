package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;

/** The operations on a JRaft node for which it has no public method. */
final class RaftInternals {
  private static final VarHandle CONFIGURATION;
  private static final VarHandle LEADER_CONTACT_MILLIS;
  private static final MethodHandle ELECTION_TIMEOUT_HANDLER;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup());
      CONFIGURATION = lookup.findVarHandle(NodeImpl.class, "conf", ConfigurationEntry.class);
      LEADER_CONTACT_MILLIS =
          lookup.findVarHandle(NodeImpl.class, "lastLeaderTimestamp", long.class);
      ELECTION_TIMEOUT_HANDLER =
          lookup.findVirtual(
              NodeImpl.class, "handleElectionTimeout", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft is not supported", e);
    }
  }

  private RaftInternals() {}

  /**
   * Returns the last configuration in the log, committed or not, without taking the node's lock.
   */
  static ConfigurationEntry getConfiguration(NodeImpl node) {
    return (ConfigurationEntry) CONFIGURATION.getVolatile(node);
  }

  /**
   * Saves the term unless the node has reached it, after which the node acknowledges no entry of an
   * earlier one. JRaft does that for a vote request, and no log is short enough to grant this one.
   */
  static void raiseTerm(NodeImpl node, long term) {
    node.handleRequestVoteRequest(
        RpcRequests.RequestVoteRequest.newBuilder()
            .setPreVote(false)
            .setGroupId(node.getGroupId())
            .setServerId(MemberOptions.createPeerId("no.candidate").toString())
            .setPeerId(node.getServerId().toString())
            .setTerm(term)
            .setLastLogTerm(-1)
            .setLastLogIndex(0)
            .build());
  }

  /** Makes a follower act as if the election timeout had passed since its leader's last message. */
  static void expireLeader(NodeImpl node) {
    LEADER_CONTACT_MILLIS.setVolatile(
        node, Utils.monotonicMs() - ElectionBackoff.MAX_TIMEOUT_MILLIS);
  }

  /** Starts a pre-vote if the node is a follower whose leader has expired. */
  static void runElectionTimeout(NodeImpl node) {
    try {
      ELECTION_TIMEOUT_HANDLER.invokeExact(node);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }
}
