package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.WriteAcknowledgement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one write to some replicas of a shard, and completes when a write quorum has it. */
final class QuorumWrite {
  final CompletableFuture<Void> quorumReached = new CompletableFuture<>();

  /** Completes with the replicas that acknowledged, once all have answered or failed. */
  final CompletableFuture<List<Replica>> allAnswered = new CompletableFuture<>();

  private final ReplicaSet replicaSet;
  private final List<Replica> acknowledged = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private volatile long quorumNanos;
  private int pendingCount;
  private int requiredCount;
  private @Nullable DocfedException lastFailure;

  QuorumWrite(ReplicaSet replicaSet) {
    this(replicaSet, replicaSet.getWriteQuorum());
  }

  QuorumWrite(ReplicaSet replicaSet, int requiredCount) {
    this.replicaSet = replicaSet;
    this.requiredCount = requiredCount;
  }

  void send(
      List<Replica> targets,
      TrafficClass trafficClass,
      int method,
      byte[] request,
      Deadline deadline) {
    synchronized (this) {
      pendingCount = targets.size();
    }
    for (Replica replica : targets) {
      ResponseListener listener =
          new ResponseListener() {
            @Override
            public void onResponse(byte[] payload) {
              recordResponse(replica, WriteAcknowledgement.decode(payload));
            }

            @Override
            public void onFailure(DocfedException failure) {
              recordFailure(failure);
            }
          };
      replica.peer.send(trafficClass, method, request, deadline, listener);
    }
  }

  /**
   * Completes after the quorum with the replicas that have acknowledged. The others get as long
   * again as the quorum took, and at least minGracePeriod.
   */
  CompletableFuture<List<Replica>> awaitSlowReplicas(Duration minGracePeriod) {
    return quorumReached
        .thenCompose(
            _ ->
                allAnswered.completeOnTimeout(
                    List.of(),
                    Math.max(minGracePeriod.toNanos(), quorumNanos - startNanos),
                    TimeUnit.NANOSECONDS))
        .thenApply(_ -> listAcknowledged());
  }

  private synchronized List<Replica> listAcknowledged() {
    return List.copyOf(acknowledged);
  }

  private synchronized void recordResponse(Replica replica, WriteAcknowledgement acknowledgement) {
    acknowledged.add(replica);
    if (acknowledgement == WriteAcknowledgement.NEEDS_MAJORITY) {
      requiredCount = replicaSet.getMajority();
    }
    countOutcome();
  }

  private synchronized void recordFailure(DocfedException failure) {
    lastFailure = failure;
    if (failure.getCode() == ErrorCode.INVALID_REQUEST) {
      quorumReached.completeExceptionally(replicaSet.toShardFailure(failure));
    }
    countOutcome();
  }

  private void countOutcome() {
    pendingCount--;
    if (acknowledged.size() >= requiredCount) {
      quorumNanos = quorumReached.isDone() ? quorumNanos : System.nanoTime();
      quorumReached.complete(null);
    } else if (acknowledged.size() + pendingCount < requiredCount) {
      quorumReached.completeExceptionally(
          lastFailure == null
              ? DocfedException.createSourceUnreachable(
                  List.of(replicaSet.shard.source().name()),
                  "the write needs " + requiredCount + " replicas")
              : replicaSet.toShardFailure(lastFailure));
    }
    if (pendingCount == 0) {
      allAnswered.complete(List.copyOf(acknowledged));
    }
  }
}
