package io.docfed.capture;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason;
import java.time.Duration;
import java.util.List;

/** Asks a live source's replicas whether they have lost its rows. Thread-safe. */
final class MirrorMonitor implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  private final List<List<Peer>> replicasByShard;

  MirrorMonitor(Federation federation, Source source, Topology topology, Transport transport) {
    replicasByShard =
        federation.getShards(source).stream()
            .map(
                shard ->
                    topology.getReplicas(source.name(), shard.number()).stream()
                        .map(transport::connect)
                        .toList())
            .toList();
  }

  /** Returns whether every replica of one shard lacks rows. One that is down may have them. */
  boolean isShardLost() {
    return replicasByShard.stream()
        .anyMatch(replicas -> replicas.stream().allMatch(MirrorMonitor::lacksRows));
  }

  private static boolean lacksRows(Peer replica) {
    try {
      return SourceNodeStatus.fetch(replica, Deadline.after(STATUS_TIMEOUT)).reasonCode()
          == StatusReason.Code.ROWS_MISSING;
    } catch (DocfedException _) {
      return false;
    }
  }

  @Override
  public void close() {
    replicasByShard.forEach(replicas -> replicas.forEach(Peer::close));
  }
}
