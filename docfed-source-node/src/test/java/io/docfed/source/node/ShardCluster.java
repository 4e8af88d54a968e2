package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.SourceClient;
import io.docfed.source.node.definition.SourceHistory;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreWrite;
import io.docfed.source.testing.MemoryStore;
import io.docfed.source.testing.MemoryStoreProvider;
import io.docfed.source.testing.Orders;
import io.docfed.source.wire.SubqueryCodec;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The replicas of one shard on loopback sockets, an in-memory commit log, and the expected data.
 */
public final class ShardCluster implements AutoCloseable {
  private static final Credentials CREDENTIALS = Credentials.ofSecret("0123456789abcdef");

  final Random random = new Random(1);
  final Orders orders = new Orders(random);
  final AtomicLong clockMillis = new AtomicLong();
  final Federation federation;
  final Shard shard;

  /**
   * The federation in which the shard is split. The log has it, so that it also serves the
   * children, and which has a second range without a node.
   */
  final Federation splitFederation;

  static final long ADDED_RANGE_START = 1L << 40;

  final Topology topology;
  final Transport transport = new Transport(CREDENTIALS, 1);
  final RemoteSources sources;
  final SourceNode[] nodes;
  volatile CommitLog log;
  volatile boolean logReachable = true;
  private final Path directory;
  private final MemoryStore expected = new MemoryStore();

  ShardCluster(Path directory, int replicaCount) throws Exception {
    this.directory = directory;
    federation = new Federation(Orders.SCHEMA, List.of(Orders.createSource(replicaCount)));
    shard = federation.getShards().getFirst();
    List<ShardRange> ranges = new ArrayList<>(ShardRange.splitShard(shard.source().ranges(), 0));
    ranges.add(new ShardRange(ADDED_RANGE_START, 1, 1, null));
    splitFederation =
        new Federation(Orders.SCHEMA, List.of(shard.source().withPlacement(ranges, replicaCount)));
    log = InMemoryCommitLogs.create(splitFederation, clockMillis::get);
    List<Topology.Node> members = new ArrayList<>();
    for (int i = 0; i < replicaCount; i++) {
      members.add(
          new Topology.Node(
              "shop-" + i, Topology.Role.SOURCE, "shop", 0, "127.0.0.1", TestPorts.allocatePort()));
    }
    topology = new Topology(members);
    sources = new RemoteSources(federation, topology, transport);
    nodes = new SourceNode[replicaCount];
    for (int i = 0; i < replicaCount; i++) {
      startNode(i);
    }
    for (SourceNode node : nodes) {
      waitUntil(node::isReady);
    }
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  Path getDirectory(int index) {
    return directory.resolve("shop-" + index);
  }

  MemoryStore getStore(int index) {
    return MemoryStoreProvider.getStore(getDirectory(index).resolve("store"));
  }

  void startNode(int index) throws IOException {
    String name = "shop-" + index;
    Transport own = new Transport(CREDENTIALS, 1);
    nodes[index] =
        SourceNode.open(
            new SourceNode.Placement(federation, topology, name),
            SourceHistory.NONE,
            0,
            getDirectory(index),
            own,
            getShareLog());
    var _ = own.listen(topology.getNode(name), nodes[index].getRoutes());
  }

  /** Returns the learner of a child, which the caller closes. */
  SourceNode startChild(int bit) throws IOException {
    Topology.Node node =
        new Topology.Node(
            "child-" + bit,
            Topology.Role.SOURCE,
            "shop",
            ShardLineage.getChild(0, bit),
            "127.0.0.1",
            TestPorts.allocatePort());
    Topology own = new Topology(Stream.concat(topology.nodes().stream(), Stream.of(node)).toList());
    return SourceNode.open(
        new SourceNode.Placement(splitFederation, own, node.name()),
        SourceHistory.NONE,
        0,
        directory.resolve(node.name()),
        new Transport(CREDENTIALS, 1),
        getShareLog());
  }

  /** Returns a view of the current log that a node cannot close, and that can be disconnected. */
  private CommitLog getShareLog() {
    return Reflection.newProxy(
        CommitLog.class,
        (_, method, arguments) -> {
          try {
            Object result = method.getName().equals("close") ? null : method.invoke(log, arguments);
            if (result != null && !logReachable) {
              throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "cut off");
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  void emptyDisk(int index) throws IOException {
    nodes[index].close();
    MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  Snapshot readSnapshot() {
    return log.readSnapshot(Deadline.createUnlimited());
  }

  void importDocuments(String importId, List<Document> documents) {
    ShardImport staging = sources.beginImport(shard, importId, Deadline.createUnlimited());
    for (BulkLoad load : List.of(staging.beginLoad(), expected.beginLoad(importId))) {
      documents.forEach(load::add);
      load.finish();
    }
    Map<String, byte[]> manifests = Map.of(shard.getName(), staging.finish());
    log.commitImport(
        importId, readSnapshot().number(), manifests, _ -> false, Deadline.createUnlimited());
    expected.write(new StoreWrite(0, List.of(), importId, Map.of(), List.of(), false));
  }

  DocumentChange prepareChange(Snapshot snapshot) {
    DocumentId id = DocumentId.of(random.nextInt(Orders.ID_COUNT));
    DocumentChange change = orders.drawChange(id, expected.findDocument(id));
    Deadline deadline = Deadline.createUnlimited();
    deadline.await(sources.prepare(shard, List.of(change), snapshot, deadline));
    return change;
  }

  void amend(int amendmentCount) {
    for (int i = 0; i < amendmentCount; i++) {
      LogHead head = log.readHead(Deadline.createUnlimited());
      DocumentChange change = prepareChange(head.snapshot());
      commitParts(
          head, change, List.of(ChangePart.encode(new ShardChange(shard.getName(), change))));
    }
  }

  /** Commits changes to several documents at once. If isChunked, they are uploaded before. */
  void commitTransaction(int documentCount, boolean isChunked) {
    LogHead head = log.readHead(Deadline.createUnlimited());
    AmendmentInfo info =
        new AmendmentInfo(
            "t" + random.nextLong(), HashCode.fromInt(0), AmendmentInfo.Kind.UPDATE, "test", null);
    List<DocumentWrite> writes = new ArrayList<>();
    for (int index : random.ints(0, Orders.ID_COUNT).distinct().limit(documentCount).toArray()) {
      DocumentId id = DocumentId.of(index);
      DocumentChange change = orders.drawChange(id, expected.findDocument(id));
      writes.add(
          new DocumentWrite(
              id,
              info,
              isChunked
                  ? uploadChange(head, change)
                  : List.of(ChangePart.encode(new ShardChange(shard.getName(), change)))));
      expected.write(new StoreWrite(0, List.of(change), null, Map.of(), List.of(), false));
    }
    TransactionRequest request =
        new TransactionRequest(head.snapshot().number(), head.epoch(), writes);
    assertThat(log.commitTransaction(request, Deadline.createUnlimited()))
        .isInstanceOf(Decision.Accepted.class);
  }

  /** Uploads the change in chunks of 100 rows, as a mediator does with a large amendment. */
  List<ChangePart> uploadChange(LogHead head, DocumentChange change) {
    return Lists.partition(change.rows(), 100).stream()
        .map(rows -> new ShardChange(shard.getName(), new DocumentChange(change.id(), rows)))
        .map(chunk -> log.uploadChunk(head.snapshot().number(), chunk, Deadline.createUnlimited()))
        .toList();
  }

  MemoryStore copyExpectedData() {
    return expected.copy();
  }

  void commitParts(LogHead head, DocumentChange change, List<ChangePart> parts) {
    commitParts(head, change, parts, AmendmentInfo.Kind.UPDATE);
  }

  void commitParts(
      LogHead head, DocumentChange change, List<ChangePart> parts, AmendmentInfo.Kind kind) {
    AmendmentInfo info =
        new AmendmentInfo("a" + random.nextLong(), HashCode.fromInt(0), kind, "test", null);

    AmendmentBatch batch =
        new AmendmentBatch(
            change.id(),
            head.snapshot().number(),
            List.of(new AmendmentBatch.Member(info, head.epoch(), parts)));
    assertThat(log.commitAmendments(batch, Deadline.createUnlimited()))
        .isInstanceOf(Decision.Accepted.class);
    expected.write(new StoreWrite(0, List.of(change), null, Map.of(), List.of(), false));
  }

  <R> CompletableFuture<SourceClient.Response<R>> send(
      Subquery<R> subquery, Deadline deadline, boolean bulk) {
    return sources.send(
        shard, subquery, new SourceClient.CallOptions(readSnapshot(), deadline, bulk, 0));
  }

  <R> R execute(Subquery<R> subquery) {
    Deadline deadline = Deadline.createUnlimited();
    return deadline.await(send(subquery, deadline, false)).result();
  }

  /** Compares every row of the shard at a fresh snapshot with the expected data. */
  void assertServesExpectedData() {
    IdList ids =
        execute(
                new Subquery.Find(
                    Selection.of(), Order.IDENTITY_ASCENDING, Subquery.MAX_IDS, List.of()))
            .ids();
    ReadOptions latest = ReadOptions.createLatest(Deadline.createUnlimited());
    assertThat((long) ids.size()).isEqualTo(expected.count(Selection.of(), latest));
    List<RowProjection> projections =
        Orders.SCHEMA.fragments().stream()
            .map(fragment -> RowProjection.of(fragment, fragment.fields()))
            .toList();
    Subquery.Fetch fetch = new Subquery.Fetch(ids, projections, null, 16 << 20);
    assertThat(SubqueryCodec.encodeResult(execute(fetch)))
        .isEqualTo(SubqueryCodec.encodeResult(expected.fetch(fetch, latest)));
  }

  @Override
  public void close() throws IOException {
    sources.close();
    transport.close();
    for (SourceNode node : nodes) {
      node.close();
    }
    log.close();
  }
}
