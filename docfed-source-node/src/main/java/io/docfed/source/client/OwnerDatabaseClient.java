package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.OwnerCall;
import io.docfed.source.wire.SourceMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Sends calls to the replica of a live source that follows its database. Thread-safe. */
final class OwnerDatabaseClient {
  private static final int MAX_INTERACTIVE_BYTES = 64 << 10;

  /** A change of the source's replicas restarts its capture, for which calls wait this long. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Schema schema;
  private volatile ReplicaSet currentSet;
  private volatile Deadline handoverEnd = Deadline.afterMillis(0);
  private volatile int holderIndex;

  OwnerDatabaseClient(Schema schema, ReplicaSet firstShard) {
    this.schema = schema;
    currentSet = firstShard;
  }

  /** Takes the sets of all shards, after a change of this source's replicas. */
  void adoptReplicas(List<ReplicaSet> replicaSets) {
    currentSet = replicaSets.get(currentSet.shard.index());
    expectHandover();
  }

  void expectHandover() {
    handoverEnd = Deadline.after(HANDOVER_TIMEOUT);
  }

  <R> CompletableFuture<R> send(OwnerCall<R> call, Deadline deadline) {
    return CompletableFuture.supplyAsync(
        () -> callReplicas(call, deadline), Thread::startVirtualThread);
  }

  private <R> R callReplicas(OwnerCall<R> call, Deadline deadline) {
    ReplicaSet firstShard = currentSet;
    byte[] request = Codecs.encode(call::write);
    TrafficClass trafficClass =
        request.length > MAX_INTERACTIVE_BYTES ? TrafficClass.BULK : TrafficClass.INTERACTIVE;
    DocfedException failure =
        new DocfedException(
            ErrorCode.SOURCE_UNREACHABLE, "none of its nodes is streaming from its database");
    int replicaCount = firstShard.replicas.size();
    int firstIndex = holderIndex;
    for (int offset = 0; offset < replicaCount; offset++) {
      int index = (firstIndex + offset) % replicaCount;
      try {
        ByteReader response =
            new ByteReader(
                firstShard
                    .replicas
                    .get(index)
                    .peer
                    .call(trafficClass, SourceMethods.CALL_OWNER_DATABASE, request, deadline));
        if (response.readBoolean()) {
          holderIndex = index;
          return call.readResult(schema, response);
        }
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
          throw firstShard.toShardFailure(e);
        }
        failure = e;
        if (!call.isRepeatable()) {
          holderIndex = (index + 1) % replicaCount;
          throw firstShard.toShardFailure(e);
        }
      }
    }
    if (handoverEnd.isExpired() || deadline.isExpired()) {
      throw firstShard.toShardFailure(failure);
    }
    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    return callReplicas(call, deadline);
  }
}
