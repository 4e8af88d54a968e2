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
import java.util.concurrent.CompletableFuture;

/** Sends calls to the replica of a live source that follows its database. Thread-safe. */
final class OwnerDatabaseClient {
  private static final int MAX_INTERACTIVE_BYTES = 64 << 10;

  private final Schema schema;
  private final ReplicaSet firstShard;
  private volatile int holderIndex;

  OwnerDatabaseClient(Schema schema, ReplicaSet firstShard) {
    this.schema = schema;
    this.firstShard = firstShard;
  }

  <R> CompletableFuture<R> send(OwnerCall<R> call, Deadline deadline) {
    return CompletableFuture.supplyAsync(
        () -> callReplicas(call, deadline), Thread::startVirtualThread);
  }

  private <R> R callReplicas(OwnerCall<R> call, Deadline deadline) {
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
          break;
        }
      }
    }
    throw firstShard.toShardFailure(failure);
  }
}
