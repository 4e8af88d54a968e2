package io.docfed.source.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.OwnerCall;
import io.docfed.source.wire.SourceMethods;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The client of all source nodes in a cluster. */
public final class RemoteSources implements SourceClient, ShardWriter, AutoCloseable {
  private final Schema schema;
  private final Transport transport;
  private volatile List<ReplicaSet> replicaSets;
  private final Map<String, CostEstimator> costEstimators = new HashMap<>();
  private final Map<Source, OwnerDatabaseClient> ownerDatabases;

  /** Its thread starts with the first call to a shard that has several replicas. */
  private final Timer hedgeTimer =
      new HashedWheelTimer(new DefaultThreadFactory("hedge-timer", true), 4, TimeUnit.MILLISECONDS);

  public RemoteSources(Federation federation, Topology topology, Transport transport) {
    schema = federation.getSchema();
    this.transport = transport;
    replicaSets =
        federation.getShards().stream()
            .map(
                shard ->
                    new ReplicaSet(
                        shard,
                        topology,
                        transport,
                        costEstimators.computeIfAbsent(
                            shard.source().name(), _ -> new CostEstimator())))
            .toList();
    ownerDatabases =
        Maps.toMap(
            federation.listLiveSources(),
            source ->
                new OwnerDatabaseClient(
                    schema, replicaSets.get(federation.getShards(source).getFirst().index())));
  }

  /**
   * Sends later calls to the replicas of {@code topology}, which has the same shards. An import
   * that has begun stays on the earlier ones: see {@link ShardImport#checkReplicas}. Call this
   * before the binding advances.
   */
  public void adoptTopology(Topology topology) {
    List<ReplicaSet> previous = replicaSets;
    replicaSets = previous.stream().map(set -> set.adoptTopology(topology, transport)).toList();
    ownerDatabases.forEach(
        (source, client) -> {
          if (previous.stream()
              .anyMatch(set -> set.shard.source().equals(source) && !replicaSets.contains(set))) {
            client.adoptReplicas(replicaSets);
          }
        });
  }

  /**
   * Makes the calls of live sources' databases wait for the captures, which a new version restarts.
   */
  public void expectCaptureHandover() {
    ownerDatabases.values().forEach(OwnerDatabaseClient::expectHandover);
  }

  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    SubqueryCall<R> call = new SubqueryCall<>(replicaSets.get(shard.index()), subquery, options);
    call.start(hedgeTimer);
    return call;
  }

  @Override
  public SourceCosts getCosts(Source source) {
    CostEstimator estimator = costEstimators.get(source.name());
    return estimator == null ? SourceCosts.DEFAULT : estimator.getCosts();
  }

  @Override
  public boolean isReachable(Shard shard) {
    for (Replica replica : replicaSets.get(shard.index()).replicas) {
      if (replica.isLastKnownReady()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public CompletableFuture<Void> prepare(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    ReplicaSet replicaSet = replicaSets.get(shard.index());
    return sendChanges(
        SourceMethods.PREPARE,
        replicaSet,
        replicaSet.getWriteQuorum(),
        changes,
        snapshot,
        deadline);
  }

  @Override
  public CompletableFuture<Void> checkChanges(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    return sendChanges(
        SourceMethods.CHECK_CHANGES,
        replicaSets.get(shard.index()),
        1,
        changes,
        snapshot,
        deadline);
  }

  @Override
  public CompletableFuture<List<UnmappedData>> listAffectedData(
      Shard shard,
      DocumentChange change,
      @Nullable HashCode moveHash,
      Snapshot snapshot,
      Deadline deadline) {
    if (shard.source().hasPreparedWrites()) {
      return callOwnerDatabase(
          shard.source(), new OwnerCall.ListAffectedData(OwnerCall.NO_ATTEMPT, change), deadline);
    }
    ByteWriter request = beginPrepareRequest(shard, snapshot);
    change.write(request);
    request.writeByteArray(moveHash == null ? new byte[0] : moveHash.asBytes());
    return AffectedDataCall.send(
        replicaSets.get(shard.index()), request.toByteArray(), moveHash != null, deadline);
  }

  @Override
  public CompletableFuture<DocumentChange> computeValues(
      Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline) {
    ByteWriter request = beginPrepareRequest(shard, snapshot);
    change.write(request);
    return ReplicaBroadcast.sendForFirstResponse(
            replicaSets.get(shard.index()),
            SourceMethods.COMPUTE_VALUES,
            request.toByteArray(),
            deadline)
        .thenApply(response -> DocumentChange.read(new ByteReader(response)));
  }

  @Override
  public CompletableFuture<List<WriteRule>> listWriteRules(
      Shard shard, Snapshot snapshot, Deadline deadline) {
    if (shard.source().hasPreparedWrites()) {
      return callOwnerDatabase(shard.source(), new OwnerCall.ListWriteRules(), deadline);
    }
    byte[] request = beginPrepareRequest(shard, snapshot).toByteArray();
    return ReplicaBroadcast.send(
            replicaSets.get(shard.index()),
            SourceMethods.LIST_WRITE_RULES,
            request,
            false,
            deadline)
        .thenApply(
            responses ->
                responses.stream().flatMap(response -> decodeRules(response).stream()).toList());
  }

  private List<WriteRule> decodeRules(byte[] response) {
    return Codecs.readList(new ByteReader(response), input -> WriteRule.read(schema, input));
  }

  private static CompletableFuture<Void> sendChanges(
      int method,
      ReplicaSet replicaSet,
      int requiredCount,
      List<DocumentChange> changes,
      Snapshot snapshot,
      Deadline deadline) {
    ByteWriter request = beginPrepareRequest(replicaSet.shard, snapshot);
    changes.forEach(change -> change.write(request));
    TrafficClass trafficClass =
        request.size() > 64 << 10 ? TrafficClass.BULK : TrafficClass.INTERACTIVE;
    QuorumWrite write = new QuorumWrite(replicaSet, requiredCount);
    write.send(replicaSet.replicas, trafficClass, method, request.toByteArray(), deadline);
    return write.quorumReached;
  }

  @Override
  public CompletableFuture<Void> prepareUploaded(
      Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline) {
    ByteWriter request = beginPrepareRequest(shard, snapshot);
    id.write(request);
    Codecs.writeList(request, parts, ChangePart::write);
    ReplicaSet replicaSet = replicaSets.get(shard.index());
    QuorumWrite write = new QuorumWrite(replicaSet);
    long startNanos = System.nanoTime();
    write.send(
        replicaSet.replicas,
        TrafficClass.BULK,
        SourceMethods.PREPARE_UPLOADED,
        request.toByteArray(),
        deadline);
    return write
        .quorumReached
        .thenCompose(
            _ ->
                write.allAnswered.completeOnTimeout(
                    List.of(), System.nanoTime() - startNanos, TimeUnit.NANOSECONDS))
        .thenAccept(_ -> {});
  }

  @Override
  public void leaseUploaded(Shard shard, DocumentId id, Deadline lease) {
    ReplicaSet replicaSet = replicaSets.get(shard.index());
    new QuorumWrite(replicaSet)
        .send(
            replicaSet.replicas,
            TrafficClass.INTERACTIVE,
            SourceMethods.LEASE_UPLOADED,
            Codecs.encode(id::write),
            lease);
  }

  private static ByteWriter beginPrepareRequest(Shard shard, Snapshot snapshot) {
    ByteWriter request = new ByteWriter(512);
    request.writeVarLong(snapshot.number());
    request.writeVarLong(snapshot.getLastCommit(shard));
    return request;
  }

  @Override
  public <R> CompletableFuture<R> callOwnerDatabase(
      Source source, OwnerCall<R> call, Deadline deadline) {
    return requireNonNull(ownerDatabases.get(source), source.name()).send(call, deadline);
  }

  @Override
  public ShardImport beginImport(Shard shard, String importId, Deadline deadline) {
    return new RemoteImport(() -> replicaSets.get(shard.index()), importId, deadline);
  }

  @Override
  public void close() {
    replicaSets.forEach(set -> set.replicas.forEach(replica -> replica.peer.close()));
    hedgeTimer.stop();
  }
}
