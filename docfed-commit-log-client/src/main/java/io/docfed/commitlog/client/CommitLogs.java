package io.docfed.commitlog.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import org.jspecify.annotations.Nullable;

/** Creates {@link CommitLog} clients. */
public final class CommitLogs {
  private CommitLogs() {}

  /**
   * Returns a client of the cluster's log, which has the transport's binding to a definition. It
   * connects on first use, and never closes transport.
   */
  public static CommitLog connect(Federation federation, Topology topology, Transport transport) {
    return connect(federation, topology, transport, true);
  }

  /** As {@link #connect}, for a process that does not need {@link CommitLog#getKnownMetadata}. */
  public static CommitLog connectAsFollower(
      Federation federation, Topology topology, Transport transport) {
    return connect(federation, topology, transport, false);
  }

  /** Returns a client for the metadata and the definitions. Its snapshots have no shard. */
  public static CommitLog connectWithoutFederation(Topology topology, Transport transport) {
    return connect(null, topology, transport, false);
  }

  private static CommitLog connect(
      @Nullable Federation federation,
      Topology topology,
      Transport transport,
      boolean tracksMetadata) {
    HeadTracker tracker = new HeadTracker(federation, transport.getBinding());

    return new CommitLogClient(
        tracker,
        new RemoteConnection(new MemberPeers(topology, transport), tracker),
        tracksMetadata);
  }
}
