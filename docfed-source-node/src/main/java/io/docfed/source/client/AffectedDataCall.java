package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.source.wire.SourceMethods;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Implements {@link ShardWriter#listAffectedData}. */
final class AffectedDataCall {
  private AffectedDataCall() {}

  static CompletableFuture<List<UnmappedData>> send(
      ReplicaSet replicaSet, byte[] request, boolean needsAllReplicas, Deadline deadline) {
    return ReplicaBroadcast.send(
            replicaSet, SourceMethods.LIST_AFFECTED_DATA, request, needsAllReplicas, deadline)
        .thenApply(AffectedDataCall::mergeResponses);
  }

  /** Keeps the largest row count of each location and action. */
  private static List<UnmappedData> mergeResponses(List<byte[]> responses) {
    Map<UnmappedData, UnmappedData> merged =
        new TreeMap<>(
            Comparator.comparing(UnmappedData::describeLocation)
                .thenComparing(UnmappedData::action));
    for (byte[] response : responses) {
      for (UnmappedData data : Codecs.readList(new ByteReader(response), UnmappedData::read)) {
        merged.merge(data, data, AffectedDataCall::mergeData);
      }
    }
    return List.copyOf(merged.values());
  }

  private static UnmappedData mergeData(UnmappedData left, UnmappedData right) {
    return new UnmappedData(
        left.table(),
        left.column(),
        left.action(),
        Math.max(left.rowCount(), right.rowCount()),
        Objects.equals(left.columnDefault(), right.columnDefault()) ? left.columnDefault() : null);
  }
}
