package io.docfed.mediator.fetch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BindJoinTest {
  private static final DocumentId ID = DocumentId.of(1);
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {order_id: BIGINT}
          fields: {region: VARCHAR}
          sources:
            north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'"}
            south: {view: "SELECT order_id, region FROM orders WHERE region = 'S'"}
          """);

  /** North answers a fetch with rowCount rows, and is then unreachable, as south always is. */
  private record FakeSources(int rowCount) implements SourceClient {
    @Override
    @SuppressWarnings("unchecked") // A Fetch has a FetchResult.
    public <R> CompletableFuture<Response<R>> send(
        Shard shard, Subquery<R> subquery, CallOptions options) {
      String name = shard.source().name();
      if (name.equals("north") && subquery instanceof Subquery.Fetch fetch) {
        FetchResult.Builder result = new FetchResult.Builder(fetch);
        result.addDocument(ID);
        result.endBlock(rowCount, rowCount);
        return CompletableFuture.completedFuture(new Response<>((R) result.build(), 0));
      }
      return CompletableFuture.failedFuture(
          DocfedException.createSourceUnreachable(List.of(name), "it is stopped"));
    }
  }

  @Test
  void needsNoOtherPartitionOnceOneHasReturnedARow() {
    assertThat(fetchUnknownSources(1)).isEmpty();
  }

  @Test
  void namesAPartitionThatFailsBeforeItIsQueriedForTheId() {
    assertThat(fetchUnknownSources(0)).containsExactlyInAnyOrder("north", "south");
  }

  private static List<String> fetchUnknownSources(int rowCount) {
    return fetchUnknownIds(new FakeSources(rowCount), IdList.of(ID), FEDERATION.getSources())
        .keySet()
        .stream()
        .map(Source::name)
        .toList();
  }

  private static Map<Source, IdList> fetchUnknownIds(
      SourceClient client, IdList requestedIds, List<Source> sources) {
    SubqueryRunner runner =
        new SubqueryRunner(
            FEDERATION,
            client,
            QueryContext.createUnlimited(Deadline.createUnlimited()),
            new Snapshot(0, new long[FEDERATION.getShards().size()]),
            new ReaderOptions(new Object[0], true, false, false, Expression.TRUE));
    RowProjection header =
        new RowProjection(Atom.of(FEDERATION.getSchema().getHeader()), List.of(), 1);
    return new BindJoin(runner)
        .execute(
            new BindJoin.Request<>(
                requestedIds,
                sources,
                true,
                (_, ids) -> new Subquery.Fetch(ids, List.of(header), null, 1024)))
        .unknownIdsBySource();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheIdsOfAFailedChunkUnknownAlthoughItsShardAnswersOtherCalls(int sourceCount) {
    IdList.Builder builder = new IdList.Builder(BindJoin.MAX_IDS_PER_CALL + 1);
    LongStream.rangeClosed(1, BindJoin.MAX_IDS_PER_CALL + 1)
        .forEach(id -> builder.add(DocumentId.of(id)));
    IdList ids = builder.build();

    Map<Source, IdList> unknownIds =
        fetchUnknownIds(new FailingChunk(), ids, FEDERATION.getSources().subList(0, sourceCount));

    assertThat(unknownIds)
        .containsOnly(
            entry(FEDERATION.getSources().getFirst(), ids.slice(0, BindJoin.MAX_IDS_PER_CALL)));
  }

  /** North holds every id, and fails only the fetch that includes ID. No fetch returns a row. */
  private record FailingChunk() implements SourceClient {
    @Override
    @SuppressWarnings("unchecked") // Each subquery gets its own type of result.
    public <R> CompletableFuture<Response<R>> send(
        Shard shard, Subquery<R> subquery, CallOptions options) {
      boolean isNorth = shard.source().name().equals("north");
      Object result;
      if (subquery instanceof Subquery.Fetch fetch) {
        if (isNorth && fetch.ids().contains(ID)) {
          return CompletableFuture.failedFuture(
              DocfedException.createSourceUnreachable(List.of("north"), "connection reset"));
        }
        result = new FetchResult.Builder(fetch).build();
      } else {
        IdList ids = requireNonNull(((Subquery.Find) subquery).selection().ids());
        result = new FindResult(isNorth ? ids : IdList.EMPTY, List.of());
      }
      return CompletableFuture.completedFuture(new Response<>((R) result, 0));
    }
  }
}
