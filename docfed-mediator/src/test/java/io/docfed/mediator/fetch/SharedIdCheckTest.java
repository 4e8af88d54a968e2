package io.docfed.mediator.fetch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.fetch.CachedViewAccess.ViewExpiredException;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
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
import io.docfed.planner.logical.Expressions;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    SubqueryRunner runner = createRunner(new FakeSources(), Expression.TRUE);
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

  /** North returns heldIds, and south is unreachable. */
  private record OutageSources(IdList heldIds) implements SourceClient {
    @Override
    @SuppressWarnings("unchecked") // Every subquery is a Find.
    public <R> CompletableFuture<Response<R>> send(
        Shard shard, Subquery<R> subquery, CallOptions options) {
      return shard.source().name().equals("north")
          ? CompletableFuture.completedFuture(
              new Response<>((R) new FindResult(heldIds, List.of()), 0))
          : CompletableFuture.failedFuture(
              DocfedException.sourceUnreachable(List.of("south"), "it is stopped"));
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void needsTheSamePartitionsForHiddenAndAbsentIds(boolean isHeld, boolean isBound) {
    IdList ids = IdList.of(DocumentId.of(1));
    SubqueryRunner runner =
        createRunner(new OutageSources(isHeld ? ids : IdList.EMPTY), Expressions.FALSE);
    var _ =
        runner.run(
            createFind(
                "north",
                isBound ? Selection.of().withIds(ids) : Selection.of().withRange(ids.getRange())));
    assertThatThrownBy(runner::finishIdCheck).hasMessageContaining("south");
  }

  private static SubqueryRunner createRunner(SourceClient sources, Expression rowFilter) {
    return new SubqueryRunner(
        FEDERATION,
        sources,
        QueryContext.ungoverned(Deadline.unlimited()),
        new Snapshot(0, new long[FEDERATION.shards().size()]),
        new ReaderOptions(new Object[0], false, false, rowFilter));
  }

  private static List<Call<FindResult>> createFind(String sourceName) {
    return createFind(sourceName, Selection.of());
  }

  private static List<Call<FindResult>> createFind(String sourceName, Selection selection) {
    return List.of(
        new Call<>(
            FEDERATION.getShards(FEDERATION.findSource(sourceName)).getFirst(),
            new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 10, List.of())));
  }
}
