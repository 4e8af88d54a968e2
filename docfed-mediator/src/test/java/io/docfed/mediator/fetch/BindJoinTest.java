package io.docfed.mediator.fetch;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
    SubqueryRunner runner =
        new SubqueryRunner(
            FEDERATION,
            new FakeSources(rowCount),
            QueryContext.createUnlimited(Deadline.createUnlimited()),
            new Snapshot(0, new long[FEDERATION.getShards().size()]),
            new ReaderOptions(new Object[0], true, false, false, Expression.TRUE));
    RowProjection header =
        new RowProjection(Atom.of(FEDERATION.getSchema().getHeader()), List.of(), 1);
    return new BindJoin(runner)
            .execute(
                new BindJoin.Request<>(
                    IdList.of(ID),
                    FEDERATION.getSources(),
                    true,
                    (_, ids) -> new Subquery.Fetch(ids, List.of(header), null, 1024)))
            .unknownIdsBySource()
            .keySet()
            .stream()
            .map(Source::name)
            .toList();
  }
}
