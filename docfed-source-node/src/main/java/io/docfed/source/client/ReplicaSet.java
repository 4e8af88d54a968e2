package io.docfed.source.client;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The replicas of one shard of a source. */
final class ReplicaSet extends ReplicaGroup {
  final Shard shard;
  final CostEstimator costEstimator;

  ReplicaSet(Shard shard, Topology topology, Transport transport, CostEstimator costEstimator) {
    this(
        shard,
        topology.getReplicas(shard.source().name(), shard.number()).stream()
            .map(transport::connectPaced)
            .toList(),
        costEstimator);
  }

  private ReplicaSet(Shard shard, List<Peer> peers, CostEstimator costEstimator) {
    super(peers);
    this.costEstimator = costEstimator;
    this.shard = shard;
  }

  /** Returns the set of a later topology, which keeps the connections of the nodes that remain. */
  ReplicaSet adoptTopology(Topology topology, Transport transport) {
    List<Topology.Node> nodes = topology.getReplicas(shard.source().name(), shard.number());
    Map<Topology.Node, Peer> known = new HashMap<>();
    replicas.forEach(replica -> known.put(replica.peer.getNode(), replica.peer));
    if (known.keySet().equals(Set.copyOf(nodes))) {
      return this;
    }
    List<Peer> peers = new ArrayList<>();
    List<Peer> addedPeers = new ArrayList<>();
    for (Topology.Node node : nodes) {
      Peer peer = known.remove(node);
      if (peer == null) {
        peer = transport.connectPaced(node);
        addedPeers.add(peer);
      }
      peers.add(peer);
    }
    known.values().forEach(Peer::closeLater);
    ReplicaSet next = new ReplicaSet(shard, peers, costEstimator);
    addedPeers.forEach(next::beginSlowStart);
    return next;
  }

  /** Returns how many replicas must hold a write that the commit log can reproduce. */
  int getWriteQuorum() {
    return replicas.size() == 2 ? 1 : getMajority();
  }

  int getMajority() {
    return replicas.size() / 2 + 1;
  }

  @Override
  DocfedException toShardFailure(DocfedException failure) {
    return switch (failure.getCode()) {
      case SOURCE_UNREACHABLE ->
          DocfedException.createSourceUnreachable(
              List.of(shard.source().name()), failure.getMessage());
      // A node does not name itself in an unexpected failure, such as a full disk.
      case INTERNAL ->
          new DocfedException(
              ErrorCode.INTERNAL, "a node of " + shard + " failed: " + failure.getMessage());
      default -> failure;
    };
  }
}
