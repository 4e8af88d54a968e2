package io.docfed.mediator.fetch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.fetch.CachedViewAccess.ViewExpiredException;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedIdCheckTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {order_id: BIGINT}
          fields: {region: VARCHAR, note: "VARCHAR?"}
          sources:
            north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'", read_only: true}
            south: {view: "SELECT order_id, region FROM orders WHERE region = 'S'"}
            notes: {view: "SELECT order_id, note FROM orders"}
          """);

  /** Both partitions hold the id 1, and {@code notes} fails as an evicted cached view does. */
  private static final class FakeSources implements SourceClient {
    @Override
    @SuppressWarnings("unchecked") // Every subquery is a Find.
    public <R> CompletableFuture<Response<R>> send(
        Shard shard, Subquery<R> subquery, CallOptions options) {
      if (shard.source().name().equals("notes")) {
        throw new ViewExpiredException();
      }
      R result = (R) new FindResult(IdList.of(DocumentId.of(1)), List.of());
      return CompletableFuture.completedFuture(new Response<>(result, 0));
    }
  }

  @Test
  void repeatsTheProbesOfARoundThatAnEvictedViewAborted() {
    SubqueryRunner runner =
        new SubqueryRunner(
            FEDERATION,
            new FakeSources(),
            QueryContext.ungoverned(Deadline.unlimited()),
            new Snapshot(0, new long[FEDERATION.shards().size()]),
            new ReaderOptions(new Object[0], false, false, Expression.TRUE));
    var _ = runner.run(createFind("north"));
    assertThatThrownBy(() -> runner.run(createFind("notes")))
        .isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(
            () -> {
              var _ = runner.run(createFind("north"));
              runner.finishIdCheck();
            })
        .hasMessageContaining("north and south hold rows with the same order_id");
  }

  private static List<Call<FindResult>> createFind(String sourceName) {
    return List.of(
        new Call<>(
            FEDERATION.getShards(FEDERATION.findSource(sourceName)).getFirst(),
            new Subquery.Find(Selection.of(), Order.IDENTITY_ASCENDING, 10, List.of())));
  }
}
