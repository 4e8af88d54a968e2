package io.docfed.commitlog.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.List;

/** Creates {@link CommitLog} clients. */
public final class CommitLogs {
  private CommitLogs() {}

  /**
   * Returns a client of the cluster's log. It connects on first use, and never closes transport.
   */
  public static CommitLog connect(Federation federation, Topology topology, Transport transport) {
    return connect(new HeadTracker(federation, true, transport.getBinding()), topology, transport);
  }

  /**
   * As {@link #connect}, for a process that does not answer for the whole federation. It keeps
   * working when the log has commits for sources that were added after it started.
   */
  public static CommitLog connectAsFollower(
      Federation federation, Topology topology, Transport transport) {
    return connect(new HeadTracker(federation, false, transport.getBinding()), topology, transport);
  }

  /** Returns a client for the metadata and the definitions. Its snapshots have no shard. */
  public static CommitLog connectWithoutFederation(Topology topology, Transport transport) {
    return connect(new HeadTracker(null, false, transport.getBinding()), topology, transport);
  }

  private static CommitLog connect(HeadTracker tracker, Topology topology, Transport transport) {
    List<Peer> members =
        topology.getNodes(Topology.Role.COMMIT_LOG).stream().map(transport::connect).toList();
    return new CommitLogClient(tracker, new RemoteConnection(members, tracker));
  }
}
