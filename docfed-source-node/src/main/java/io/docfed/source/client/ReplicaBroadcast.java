package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends one request to every replica of a shard, whose databases can differ. */
final class ReplicaBroadcast {
  private static final int MAX_INTERACTIVE_BYTES = 64 << 10;

  private ReplicaBroadcast() {}

  /**
   * @param needsAllReplicas false to omit the replicas that fail, unless all do
   */
  static CompletableFuture<List<byte[]>> send(
      ReplicaSet replicaSet,
      int method,
      byte[] request,
      boolean needsAllReplicas,
      Deadline deadline) {
    return collectResponses(
        replicaSet, sendToAll(replicaSet, method, request, deadline), needsAllReplicas);
  }

  /** Fails only if every replica does. */
  static CompletableFuture<byte[]> sendForFirstResponse(
      ReplicaSet replicaSet, int method, byte[] request, Deadline deadline) {
    List<CompletableFuture<byte[]>> responses = sendToAll(replicaSet, method, request, deadline);
    CompletableFuture<byte[]> first =
        collectResponses(replicaSet, responses, false).thenApply(List::getFirst);
    for (CompletableFuture<byte[]> response : responses) {
      CompletableFuture<?> _ = response.thenAccept(first::complete);
    }
    return first;
  }

  private static List<CompletableFuture<byte[]>> sendToAll(
      ReplicaSet replicaSet, int method, byte[] request, Deadline deadline) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (Replica replica : replicaSet.replicas) {
      responses.add(new CompletableFuture<>());
      replica.peer.send(
          request.length > MAX_INTERACTIVE_BYTES ? TrafficClass.BULK : TrafficClass.INTERACTIVE,
          method,
          request,
          deadline,
          ResponseListener.createCompleting(responses.getLast()));
    }
    return responses;
  }

  private static CompletableFuture<List<byte[]>> collectResponses(
      ReplicaSet replicaSet, List<CompletableFuture<byte[]>> responses, boolean needsAllReplicas) {
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              List<CompletableFuture<byte[]>> failed =
                  responses.stream().filter(CompletableFuture::isCompletedExceptionally).toList();
              if (failed.size() >= (needsAllReplicas ? 1 : responses.size())) {
                throw replicaSet.toShardFailure((DocfedException) failed.getFirst().exceptionNow());
              }
              return responses.stream()
                  .filter(response -> !response.isCompletedExceptionally())
                  .map(CompletableFuture::resultNow)
                  .toList();
            });
  }
}
