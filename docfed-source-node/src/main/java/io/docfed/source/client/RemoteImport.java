package io.docfed.source.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Document;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.DocumentEncoder;
import io.docfed.source.wire.GeneratedImport;
import io.docfed.source.wire.ImportDigest;
import io.docfed.source.wire.LoadChunk;
import io.docfed.source.wire.SourceMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stages an import on all replicas of a shard. One that fails a message, or falls far behind the
 * quorum, gets no more, and copies a peer when it reaches the import in the log.
 */
final class RemoteImport implements ShardImport {
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(30);

  /** A replica that is dropped must later copy the whole shard. */
  private static final Duration MIN_GRACE_PERIOD = Duration.ofSeconds(10);

  private final Supplier<ReplicaSet> currentSet;
  private final ReplicaSet replicaSet;
  private final String importId;
  private final Deadline deadline;
  private final List<Replica> liveReplicas;
  private final AtomicLong documentCount = new AtomicLong();
  private volatile byte[] manifest = {};

  RemoteImport(Supplier<ReplicaSet> currentSet, String importId, Deadline deadline) {
    this.currentSet = currentSet;
    replicaSet = currentSet.get();
    this.importId = importId;
    this.deadline = deadline;
    liveReplicas = new CopyOnWriteArrayList<>(replicaSet.replicas);
  }

  @Override
  public int getReplicaCount() {
    return replicaSet.replicas.size();
  }

  @Override
  public BulkLoad beginLoad() {
    return new Load();
  }

  @Override
  public void generate(
      String generatorName, Map<String, String> parameters, LongConsumer progress) {
    manifest = new GeneratedImport(generatorName, parameters, null).encode();
    ByteWriter request = new ByteWriter();
    request.writeString(importId);
    request.writeByteArray(manifest);
    Map<Replica, ResponseStream> streams = new LinkedHashMap<>();
    for (Replica replica : liveReplicas) {
      streams.put(
          replica,
          replica.peer.openStream(
              TrafficClass.TRANSFER,
              SourceMethods.GENERATE_IMPORT,
              request.toByteArray(),
              deadline));
    }
    Map<Replica, ImportDigest> digests = new HashMap<>();
    try {
      streams.forEach((replica, stream) -> awaitGeneration(replica, stream, progress, digests));
    } finally {
      streams.values().forEach(ResponseStream::close);
    }
    digests.keySet().retainAll(liveReplicas);
    Set<ImportDigest> distinctDigests = Set.copyOf(digests.values());
    if (distinctDigests.size() > 1) {
      discard();
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "the replicas of %s computed different documents with generator %s: install one release on all nodes"
              .formatted(replicaSet.shard, generatorName));
    }
    long checksum = Iterables.getOnlyElement(distinctDigests).checksum();
    manifest = new GeneratedImport(generatorName, parameters, checksum).encode();
  }

  private void awaitGeneration(
      Replica replica,
      ResponseStream stream,
      LongConsumer progress,
      Map<Replica, ImportDigest> digests) {
    try {
      for (byte[] item = ShardExport.readItem(stream);
          item != null;
          item = ShardExport.readItem(stream)) {
        ImportDigest digest = ImportDigest.decode(item);
        digests.put(replica, digest);
        progress.accept(documentCount.accumulateAndGet(digest.documentCount(), Math::max));
      }
    } catch (DocfedException failure) {
      liveReplicas.remove(replica);
      if (liveReplicas.size() < getQuorum()) {
        throw replicaSet.toShardFailure(failure);
      }
    }
  }

  @Override
  public byte[] finish() {
    ByteWriter request = new ByteWriter();
    request.writeString(importId);
    request.writeVarLong(documentCount.get());
    awaitWrite(startWrite(SourceMethods.FINISH_IMPORT, request.toByteArray()));
    return manifest;
  }

  @Override
  public void checkReplicas() {
    ReplicaSet current = currentSet.get();
    List<Topology.Node> holders =
        Lists.transform(List.copyOf(liveReplicas), replica -> replica.peer.getNode());
    if (current.replicas.stream()
            .filter(replica -> holders.contains(replica.peer.getNode()))
            .count()
        < current.getMajority()) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "the replicas of "
              + current.shard
              + " were moved during the import, which has no effect: run it again");
    }
  }

  @Override
  public void renewLease() {
    new QuorumWrite(replicaSet)
        .send(
            replicaSet.replicas,
            TrafficClass.INTERACTIVE,
            SourceMethods.RENEW_IMPORT,
            Codecs.encode(output -> output.writeString(importId)),
            Deadline.after(DISCARD_TIMEOUT));
  }

  @Override
  public void discard() {
    ByteWriter request = new ByteWriter();
    request.writeString(importId);
    QuorumWrite write = new QuorumWrite(replicaSet);
    write.send(
        replicaSet.replicas,
        TrafficClass.BULK,
        SourceMethods.DISCARD_IMPORT,
        request.toByteArray(),
        Deadline.after(DISCARD_TIMEOUT));
    write.allAnswered.join();
  }

  private QuorumWrite startWrite(int method, byte[] request) {
    List<Replica> targets = List.copyOf(liveReplicas);
    checkQuorum(targets);
    QuorumWrite write = new QuorumWrite(replicaSet, getQuorum());
    write.send(targets, TrafficClass.TRANSFER, method, request, deadline);
    return write;
  }

  private void awaitWrite(QuorumWrite write) {
    liveReplicas.retainAll(deadline.await(write.awaitSlowReplicas(MIN_GRACE_PERIOD)));
    checkQuorum(liveReplicas);
  }

  /**
   * The commit log holds a generated import's manifest, but no loaded document. Those therefore
   * need both of two replicas.
   */
  private int getQuorum() {
    return manifest.length > 0 ? replicaSet.getWriteQuorum() : replicaSet.getMajority();
  }

  private void checkQuorum(List<Replica> replicas) {
    if (replicas.size() < getQuorum()) {
      throw DocfedException.createSourceUnreachable(
          List.of(replicaSet.shard.source().name()), "too few replicas received all of the import");
    }
  }

  /** Encodes the next chunk while the replicas load the previous one. */
  private final class Load implements BulkLoad {
    private final long loadId = ThreadLocalRandom.current().nextLong();
    private final DocumentEncoder encoder = new DocumentEncoder(this::sendChunk);
    private @Nullable QuorumWrite previousWrite;
    private int sequence;
    private long addedCount;

    @Override
    public void add(Document document) {
      encoder.writeDocument(document);
      addedCount++;
    }

    @CanIgnoreReturnValue
    private QuorumWrite sendChunk(byte[] documents) {
      if (previousWrite != null) {
        awaitWrite(previousWrite);
      }
      previousWrite =
          startWrite(
              SourceMethods.LOAD_CHUNK,
              new LoadChunk(importId, loadId, sequence++, documents).encode());
      return previousWrite;
    }

    @Override
    public void finish() {
      if (addedCount > 0) {
        encoder.flush();
        awaitWrite(sendChunk(new byte[0]));
        documentCount.addAndGet(addedCount);
      }
    }

    /** The nodes drop an unfinished load when its import is finished, discarded or abandoned. */
    @Override
    public void close() {}
  }
}
