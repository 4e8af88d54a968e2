package io.docfed.view.query;

import com.google.common.collect.Lists;
import io.docfed.mediator.fetch.RowCopies;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Fetches rows from the first of some views, and what that does not cover from the next. */
record ViewCopy(ViewClient client, List<MaterializedView> views) implements RowCopies.Copy {
  /** Returns those of the views that hold what all the projections read. */
  static List<MaterializedView> selectHolders(
      List<MaterializedView> views, List<RowProjection> projections) {
    List<MaterializedView> holders = new ArrayList<>(views);
    for (RowProjection projection : projections) {
      holders.removeIf(view -> !holds(view, projection));
    }
    return holders;
  }

  static boolean holds(MaterializedView view, RowProjection projection) {
    FragmentView stored = view.source().findView(projection.getFragment());
    return stored != null
        && stored.fields().containsAll(projection.fields())
        && ConditionTranslator.holds(view, projection.atom());
  }

  @Override
  public Source getSource() {
    return views.getFirst().source();
  }

  @Override
  public Supplier<RowCopies.Rows> startFetch(Subquery.Fetch fetch) {
    MaterializedView view = views.getFirst();
    List<RowProjection> projections = new ArrayList<>(fetch.projections().size());
    for (RowProjection projection : fetch.projections()) {
      projections.add(
          new RowProjection(
              ConditionTranslator.translateAtom(view, projection.atom()),
              projection.fields(),
              projection.maxRows()));
    }
    boolean holdsAllDocuments = view.filter() == null && view.excludedPartitions().isEmpty();
    if (!holdsAllDocuments
        && fetch.afterKey() == null
        && projections.stream().noneMatch(projection -> projection.getFragment().isHeader())) {
      // This last block tells a document without items from one that the view does not copy.
      projections.add(RowProjection.of(view.source().views().getFirst().fragment(), List.of()));
    }
    Supplier<List<ViewResponse<List<FetchResult>>>> responses =
        client.startCalls(
            view,
            client.listShards(view, fetch.ids()),
            range ->
                new ViewOperation.Fetch(
                    new Subquery.Fetch(
                        fetch.ids().within(range),
                        projections,
                        fetch.afterKey(),
                        fetch.maxBytes())));
    return () -> {
      List<FetchResult> results = new ArrayList<>();
      UncoveredIds uncovered = new UncoveredIds();
      for (ViewResponse<List<FetchResult>> response : responses.get()) {
        results.addAll(response.result());
        uncovered.add(response);
      }
      // An id without rows may belong to a document that the view does not copy.
      IdList uncoveredIds =
          holdsAllDocuments
              ? uncovered.select(fetch.ids())
              : fetch
                  .ids()
                  .subtract(IdList.unionAll(Lists.transform(results, FetchResult::getIdsWithRows)));
      if (uncoveredIds.isEmpty() || views.size() == 1) {
        return new RowCopies.Rows(results, uncoveredIds);
      }
      RowCopies.Rows remainder =
          new ViewCopy(client, views.subList(1, views.size()))
              .startFetch(
                  new Subquery.Fetch(
                      uncoveredIds, fetch.projections(), fetch.afterKey(), fetch.maxBytes()))
              .get();
      results.addAll(remainder.results());
      return new RowCopies.Rows(results, remainder.uncoveredIds());
    };
  }
}
