package io.docfed.mediator.search;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryEngine;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.SnapshotProvider;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import io.docfed.source.node.read.CapabilityCheck;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Embedded stores in this process with random documents, which count the work of each query. */
final class MeteredFederation implements SourceClient, AutoCloseable {
  static final int PARTITION_COUNT = 8;
  static final int VALUE_COUNT = 2000;

  private static final String SCHEMA =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: INTEGER, customer: VARCHAR, note: VARCHAR, placed: INTEGER, total: INTEGER}
      collections:
        lines: {n: INTEGER, product: VARCHAR, note: VARCHAR, amount: INTEGER}
        reviews: {n: INTEGER, verdict: VARCHAR}
      templates:
        office:
          view: SELECT id, region, customer, note, placed, total FROM orders WHERE region = $1
          capabilities: {equality: [customer], range: [placed, total], top_k: [placed, total], count: true}
      sources:
        warehouse:
          view: SELECT id, lines FROM orders
          capabilities: {equality: [product], range: [amount], aggregates: true, required_binding: [id, product]}
          shards: 2
        auditor:
          view: SELECT id, reviews FROM orders
          capabilities: {equality: [verdict], max_bound_ids: 1000}
      """;

  private final Federation federation;
  private final List<Store> stores = new ArrayList<>();
  private final List<VersionedStore> versions = new ArrayList<>();
  private final QueryEngine engine;
  private final Set<CallOptions> rounds = Sets.newIdentityHashSet();
  private final Set<String> listingSources = new HashSet<>();
  private long callCount;
  private long idCount;

  /**
   * A query's first column and its work.
   *
   * @param idCount the ids that subqueries bound or returned
   * @param listingSources those that searched without being given ids
   */
  record Outcome(
      List<Object> values,
      long roundCount,
      long callCount,
      long idCount,
      Set<String> listingSources) {
    double getCost() {
      return SourceCosts.DEFAULT.estimateNanos((double) callCount, (double) idCount, 0);
    }
  }

  MeteredFederation(Path directory, int documentCount, Random random) throws IOException {
    federation =
        FederationLoader.parse(
            SCHEMA
                + IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(
                        region ->
                            "  office-%d: {template: office, parameters: [%d]}\n"
                                .formatted(region, region))
                    .collect(Collectors.joining()));
    List<Document> documents =
        IntStream.rangeClosed(1, documentCount).mapToObj(id -> drawDocument(id, random)).toList();
    for (Shard shard : federation.getShards()) {
      Store store =
          StoreProvider.forSource(shard.source())
              .open(
                  federation.getSchema(),
                  shard,
                  Files.createDirectory(directory.resolve(shard.getName())),
                  false);
      stores.add(store);
      try (BulkLoad load = store.beginLoad("initial")) {
        documents.stream()
            .filter(document -> shard.covers(document.id()))
            .map(shard.source()::select)
            .filter(part -> !part.isEmpty())
            .forEach(load::add);
        load.finish();
      }
      versions.add(new VersionedStore(shard.source(), store, false));
      versions.getLast().attachCopy(1, "initial", JournalUpdate.NONE);
    }
    Snapshot snapshot = new Snapshot(1, new long[stores.size()]);
    engine =
        new QueryEngine(
            federation.getSchema(),
            new FederatedReaderFactory(federation, this),
            Reflection.newProxy(
                SnapshotProvider.class,
                (_, method, _) -> method.getReturnType() == Snapshot.class ? snapshot : null),
            new byte[32],
            directory);
    var _ = runQuery("SELECT id FROM orders LIMIT 1", Principal.ADMINISTRATOR);
  }

  /** Returns a value below VALUE_COUNT whose probability is about inverse to it. */
  static int drawSkewed(Random random) {
    return (int) Math.pow(VALUE_COUNT, random.nextDouble());
  }

  private static Document drawDocument(long id, Random random) {
    Row header =
        Row.of(
            null,
            (long) Math.min(random.nextInt(PARTITION_COUNT), random.nextInt(PARTITION_COUNT)),
            "c" + drawSkewed(random),
            "n" + random.nextInt(100_000),
            id + random.nextInt(500),
            (long) random.nextInt(1_000_000));
    List<Row> lines =
        LongStream.rangeClosed(1, 1 + random.nextInt(3))
            .mapToObj(
                n ->
                    Row.of(
                        n,
                        "p" + drawSkewed(random),
                        "n" + random.nextInt(100_000),
                        (long) random.nextInt(1000)))
            .toList();
    List<Row> reviews =
        random.nextInt(5) == 0 ? List.of(Row.of(1L, "v" + drawSkewed(random))) : List.of();
    return new Document(DocumentId.of(id), List.of(List.of(header), lines, reviews));
  }

  Outcome runQuery(String sql, Principal user) {
    rounds.clear();
    listingSources.clear();
    callCount = 0;
    idCount = 0;
    List<Object> values = new ArrayList<>();
    try (QueryResult result =
        engine.execute(
            QueryRequest.of(sql), user, QueryContext.createUnlimited(Deadline.createUnlimited()))) {
      while (result.next()) {
        values.add(result.getValue(0));
      }
    }
    return new Outcome(values, rounds.size(), callCount, idCount, Set.copyOf(listingSources));
  }

  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    new CapabilityCheck(shard.source()).checkSubquery(subquery);
    R result = versions.get(shard.index()).execute(subquery, 1, options.deadline());
    rounds.add(options);
    callCount++;
    if (subquery instanceof Subquery.Find find && result instanceof FindResult found) {
      IdList boundIds = find.selection().ids();
      idCount += found.ids().size() + (boundIds == null ? 0 : boundIds.size());
      if (boundIds == null) {
        listingSources.add(shard.source().name());
      }
    } else if (subquery instanceof Subquery.Fetch fetch && result instanceof FetchResult fetched) {
      idCount += fetch.ids().size() + fetched.getIds().size();
    }
    return CompletableFuture.completedFuture(new Response<>(result, 0));
  }

  @Override
  public void close() {
    stores.forEach(Store::close);
  }
}
