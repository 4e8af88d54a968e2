package io.docfed.source.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Nodes that give the same answers, and the policy for choosing among them and for hedging. */
public class ReplicaGroup {
  /** A mask of replicas is a long. */
  static final int MAX_REPLICA_COUNT = Long.SIZE;

  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int HEDGE_DELAY_FACTOR = 5;

  /** One call in this many outlasts the tail latency, which is within the hedge budget. */
  private static final int CALLS_PER_TAIL_CALL = 25;

  private static final long MIN_INACTIVITY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Its thread starts with the first call that may be hedged. */
  static final Timer HEDGE_TIMER =
      new HashedWheelTimer(new DefaultThreadFactory("hedge-timer", true), 2, TimeUnit.MILLISECONDS);

  final List<Replica> replicas;

  /** Separate, so that long subqueries cannot use up the hedges that a stall needs. */
  final HedgeBudget stallBudget = new HedgeBudget();

  final HedgeBudget slowCallBudget = new HedgeBudget();

  final EagerHedging eagerHedging = new EagerHedging();

  /** Breaks ties. It moves to the winner of each hedged call, and so away from a slow machine. */
  private volatile int firstIndex;

  private volatile long tailLatencyNanos = MIN_HEDGE_DELAY_NANOS;
  private volatile long medianLatencyNanos = MIN_INACTIVITY_NANOS / 2;
  private volatile long meanLatencyNanos;

  /** The caller closes the peers. */
  public ReplicaGroup(List<Peer> peers) {
    checkArgument(
        !peers.isEmpty() && peers.size() <= MAX_REPLICA_COUNT,
        "a shard has %s nodes, but needs 1..%s",
        peers.size(),
        MAX_REPLICA_COUNT);
    replicas = peers.stream().map(Replica::new).toList();
    firstIndex = ThreadLocalRandom.current().nextInt(replicas.size());
  }

  /**
   * Ramps up the calls to a node that has just started, although none of this group's has failed.
   */
  public void beginSlowStart(Peer peer) {
    replicas.stream().filter(replica -> replica.peer.equals(peer)).forEach(Replica::beginSlowStart);
  }

  /** Sends a read-only call without blocking. Cancelling the future cancels it at the nodes. */
  public CompletableFuture<byte[]> send(
      int method, byte[] request, boolean bulk, Deadline deadline, long queryId) {
    return send(method, request, bulk, deadline, queryId, _ -> {});
  }

  /** Sends a call with a {@link SourceClient.CallOptions#responseBudget}. */
  public CompletableFuture<byte[]> send(
      int method,
      byte[] request,
      boolean bulk,
      Deadline deadline,
      long queryId,
      IntConsumer responseBudget) {
    ReplicatedCall<byte[]> call =
        new ReplicatedCall<>(
            this,
            new ReplicatedCall.Request(method, request, bulk, deadline, queryId, responseBudget)) {
          @Override
          byte[] decodeResponse(byte[] payload, long latencyNanos) {
            return payload;
          }
        };
    call.start(HEDGE_TIMER);
    return call;
  }

  /** Returns the error for the caller when the replicas' failure is final. */
  DocfedException toShardFailure(DocfedException failure) {
    return failure;
  }

  /** Returns the index of the best replica whose bit is not in {@code triedMask}, or -1. */
  int chooseReplica(long triedMask) {
    int startIndex = firstIndex;
    int bestIndex = -1;
    long bestRank = Long.MAX_VALUE;
    for (int i = 0; i < replicas.size(); i++) {
      int index = (startIndex + i) % replicas.size();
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

  /** Copies a call to the replicas in slow start whose bit is not in {@code triedMask}. */
  void mirrorCall(long triedMask, ReplicatedCall.Request request) {
    for (int index = 0; index < replicas.size(); index++) {
      if ((triedMask & (1L << index)) == 0) {
        replicas.get(index).mirrorCall(request, meanLatencyNanos);
      }
    }
  }

  long getMeanLatencyNanos() {
    return meanLatencyNanos;
  }

  /** Returns how long a replica may send nothing before it is pinged, and again after that. */
  long getInactivityNanos() {
    return Math.max(MIN_INACTIVITY_NANOS, 2 * medianLatencyNanos);
  }

  /** Returns the delay of a hedge while {@link EagerHedging} is active. */
  long getEagerDelayNanos() {
    return medianLatencyNanos + medianLatencyNanos / 2;
  }

  /** Records that the replica answered before another that had been called earlier. */
  void recordHedgeWinner(Replica winner) {
    firstIndex = Math.max(0, replicas.indexOf(winner));
  }

  /** Records a whole call's latency, from its first attempt. A lost update only costs a sample. */
  void recordCallLatency(long latencyNanos) {
    long tail = tailLatencyNanos;
    long stepNanos = tail / 512 + 1;
    tailLatencyNanos =
        tail + (latencyNanos > tail ? (CALLS_PER_TAIL_CALL - 1) * stepNanos : -stepNanos);
  }

  /** The mean alone would rise with the very stalls that a hedge should hide. */
  long getHedgeDelayNanos() {
    return Math.max(
        MIN_HEDGE_DELAY_NANOS, Math.min(tailLatencyNanos, HEDGE_DELAY_FACTOR * meanLatencyNanos));
  }

  /** Records an answered interactive call. A lost update only costs a sample. */
  void recordLatency(long latencyNanos) {
    long mean = meanLatencyNanos;
    meanLatencyNanos = mean + (latencyNanos - mean) / 64;
    long median = medianLatencyNanos;
    medianLatencyNanos = median + (latencyNanos > median ? 1 : -1) * (median / 64 + 1);
    stallBudget.recordCall();
    slowCallBudget.recordCall();
  }
}
