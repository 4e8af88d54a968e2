package io.docfed.view.query;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.search.DocumentSearch;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.mediator.search.RangeNarrower;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.source.client.SourceClient;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.PinnedSlice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A view as a federation of one source, over which the mediator's operators search one slice. */
final class SliceFederation {
  /** A call within the process costs only the preparation of its filters. */
  private static final SourceCosts LOCAL_COSTS = new SourceCosts(5_000, 30, 30, 0);

  /** A pinned slice knows its snapshot. */
  private static final Snapshot UNUSED_SNAPSHOT = new Snapshot(0, new long[1]);

  private final Source source;
  private final Federation federation;

  private final RangeNarrower narrower = new RangeNarrower();

  SliceFederation(MaterializedView view) {
    Source stored = view.source();
    List<Field> fields = stored.views().stream().flatMap(part -> part.fields().stream()).toList();
    source =
        new Source(
            stored.name(),
            stored.views(),
            Capabilities.createUnrestricted(fields),
            false,
            1,
            1,
            stored.store());
    federation = new Federation(view.schema(), List.of(source));
  }

  Fragment getHeader() {
    return federation.getSchema().getHeader();
  }

  IdRange createEmptyRange() {
    return IdRange.empty(federation.getSchema().identityType());
  }

  /**
   * @param leadingFilter see {@link ViewRowFilter#findLeadingExpression}
   */
  DocumentSearch openSearch(
      PinnedSlice slice,
      ViewRowFilter rowFilter,
      Expression leadingFilter,
      @Nullable HeaderPrefilter prefilter,
      QueryContext context) {
    SourceClient client =
        new SourceClient() {
          @Override
          public <R> CompletableFuture<Response<R>> send(
              Shard shard, Subquery<R> subquery, CallOptions options) {
            R result = executeSubquery(slice, subquery, rowFilter, prefilter, options.deadline());
            return CompletableFuture.completedFuture(new Response<>(result, 0));
          }

          @Override
          public SourceCosts getCosts(Source ignored) {
            return LOCAL_COSTS;
          }
        };
    ReaderOptions options = new ReaderOptions(new Object[0], false, false, false, leadingFilter);
    return new FederatedSearch(
        new BindJoin(new SubqueryRunner(federation, client, context, UNUSED_SNAPSHOT, options)),
        new FederationStatistics(federation, Map.of(source, slice.getStatistics())),
        narrower);
  }

  /**
   * Omits hidden documents from each search, so that no operator's work depends on their values.
   * The operators still evaluate the row filter, which has no negated atom.
   */
  @SuppressWarnings("unchecked") // A Find is replaced by a Find.
  private static <R> R executeSubquery(
      PinnedSlice slice,
      Subquery<R> subquery,
      ViewRowFilter rowFilter,
      @Nullable HeaderPrefilter prefilter,
      Deadline deadline) {
    if (!(subquery instanceof Subquery.Find find)) {
      return slice.execute(subquery, deadline);
    }
    Selection selection = find.selection();
    // A subquery that only reads given ids must return every one that exists.
    if (selection.ids() != null && (selection.atoms().isEmpty() || !rowFilter.hidesDocuments())) {
      return slice.execute(subquery, deadline);
    }
    Subquery.Find restricted =
        rowFilter.hidesDocuments()
            ? new Subquery.Find(
                rowFilter.addAtoms(selection), find.order(), find.limit(), find.outputs())
            : find;
    return (R) slice.executeWithPrefilter(restricted, prefilter, deadline);
  }
}
