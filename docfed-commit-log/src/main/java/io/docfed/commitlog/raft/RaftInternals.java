package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** The operations on a JRaft node for which it has no public method. */
final class RaftInternals {
  private static final VarHandle CONFIGURATION;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup());
      CONFIGURATION = lookup.findVarHandle(NodeImpl.class, "conf", ConfigurationEntry.class);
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
}
