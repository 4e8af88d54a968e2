package io.docfed.source.client;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.List;

/** The replicas of one shard of a source. */
final class ReplicaSet extends ReplicaGroup {
  final Shard shard;
  final CostEstimator costEstimator;

  ReplicaSet(Shard shard, Topology topology, Transport transport, CostEstimator costEstimator) {
    super(
        topology.getReplicas(shard.source().name(), shard.number()).stream()
            .map(transport::connectPaced)
            .toList());
    this.costEstimator = costEstimator;
    this.shard = shard;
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
