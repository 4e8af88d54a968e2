package io.docfed.source.client;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The replicas of one shard, and the policy for choosing among them and for hedging. */
final class ReplicaSet {
  /** A mask of replicas is a long. */
  static final int MAX_REPLICA_COUNT = Long.SIZE;

  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int HEDGE_DELAY_FACTOR = 5;

  /** One call in this many may be hedged, so that hedging cannot deepen an overload. */
  private static final int CALLS_PER_HEDGE = 20;

  private static final int MAX_HEDGE_CREDIT = 200 * CALLS_PER_HEDGE;

  final Shard shard;
  final List<Replica> replicas;
  final CostEstimator costEstimator;
  private final int firstIndex;
  private final AtomicInteger hedgeCredit = new AtomicInteger(MAX_HEDGE_CREDIT);
  private volatile long meanLatencyNanos;

  ReplicaSet(Shard shard, Topology topology, Transport transport, CostEstimator costEstimator) {
    this.costEstimator = costEstimator;
    this.shard = shard;
    replicas =
        topology.getReplicas(shard.source().name(), shard.number()).stream()
            .map(node -> new Replica(transport.connectPaced(node)))
            .toList();
    if (replicas.isEmpty() || replicas.size() > MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "shard %s has %d nodes, but needs 1..%d"
              .formatted(shard, replicas.size(), MAX_REPLICA_COUNT));
    }
    firstIndex = ThreadLocalRandom.current().nextInt(replicas.size());
  }

  /** Returns how many replicas must hold a write that the commit log can reproduce. */
  int getWriteQuorum() {
    return replicas.size() == 2 ? 1 : getMajority();
  }

  int getMajority() {
    return replicas.size() / 2 + 1;
  }

  /** Returns the index of the best replica whose bit is not in {@code triedMask}, or -1. */
  int chooseReplica(long triedMask) {
    int bestIndex = -1;
    long bestRank = Long.MAX_VALUE;
    for (int i = 0; i < replicas.size(); i++) {
      int index = (firstIndex + i) % replicas.size();
      if ((triedMask & (1L << index)) == 0) {
        long rank = replicas.size() == 1 ? 0 : replicas.get(index).getRank();
        if (rank < bestRank) {
          bestIndex = index;
          bestRank = rank;
        }
      }
    }
    return bestIndex;
  }

  /** Copies a subquery to the replicas in slow start whose bit is not in {@code triedMask}. */
  void mirrorSubquery(long triedMask, byte[] request, long queryId) {
    for (int index = 0; index < replicas.size(); index++) {
      if ((triedMask & (1L << index)) == 0) {
        replicas.get(index).mirrorSubquery(request, queryId, meanLatencyNanos);
      }
    }
  }

  long getMeanLatencyNanos() {
    return meanLatencyNanos;
  }

  long getHedgeDelayNanos() {
    return Math.max(MIN_HEDGE_DELAY_NANOS, HEDGE_DELAY_FACTOR * meanLatencyNanos);
  }

  /** Records an answered interactive call. A lost update only costs a sample. */
  void recordLatency(long latencyNanos) {
    long mean = meanLatencyNanos;
    meanLatencyNanos = mean + (latencyNanos - mean) / 64;
    if (hedgeCredit.get() < MAX_HEDGE_CREDIT) {
      hedgeCredit.incrementAndGet();
    }
  }

  boolean tryAcquireHedge() {
    return hedgeCredit.getAndUpdate(
            credit -> credit < CALLS_PER_HEDGE ? credit : credit - CALLS_PER_HEDGE)
        >= CALLS_PER_HEDGE;
  }

  /** Returns the error for the caller when the replicas' failure is final. */
  DocfedException toShardFailure(DocfedException failure) {
    return failure.code() == ErrorCode.SOURCE_UNREACHABLE
        ? DocfedException.sourceUnreachable(List.of(shard.source().name()), failure.getMessage())
        : failure;
  }
}
