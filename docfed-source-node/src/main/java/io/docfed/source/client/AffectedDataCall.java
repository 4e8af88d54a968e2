package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.SourceMethods;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/** Implements {@link ShardWriter#listAffectedData}. */
final class AffectedDataCall {
  private static final int MAX_INTERACTIVE_BYTES = 64 << 10;

  private AffectedDataCall() {}

  static CompletableFuture<List<UnmappedData>> send(
      ReplicaSet replicaSet, byte[] request, boolean needsAllReplicas, Deadline deadline) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (Replica replica : replicaSet.replicas) {
      responses.add(new CompletableFuture<>());
      replica.peer.send(
          request.length > MAX_INTERACTIVE_BYTES ? TrafficClass.BULK : TrafficClass.INTERACTIVE,
          SourceMethods.LIST_AFFECTED_DATA,
          request,
          deadline,
          ResponseListener.createCompleting(responses.getLast()));
    }
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              List<CompletableFuture<byte[]>> failed =
                  responses.stream().filter(CompletableFuture::isCompletedExceptionally).toList();
              if (failed.size() >= (needsAllReplicas ? 1 : responses.size())) {
                throw replicaSet.toShardFailure((DocfedException) failed.getFirst().exceptionNow());
              }
              responses.removeIf(CompletableFuture::isCompletedExceptionally);
              return mergeResponses(responses);
            });
  }

  /** Keeps the largest row count of each location and action. */
  private static List<UnmappedData> mergeResponses(List<CompletableFuture<byte[]>> responses) {
    Map<UnmappedData, UnmappedData> merged =
        new TreeMap<>(
            Comparator.comparing(UnmappedData::describeLocation)
                .thenComparing(UnmappedData::action));
    for (CompletableFuture<byte[]> response : responses) {
      for (UnmappedData data :
          Codecs.readList(new ByteReader(response.resultNow()), UnmappedData::read)) {
        merged.merge(
            data, data, BinaryOperator.maxBy(Comparator.comparingLong(UnmappedData::rowCount)));
      }
    }
    return List.copyOf(merged.values());
  }
}
