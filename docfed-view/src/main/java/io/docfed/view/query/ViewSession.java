package io.docfed.view.query;

import com.google.common.base.Suppliers;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.RowCopies;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.mediator.search.MatchStream;
import io.docfed.mediator.search.ViewAccess;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the views for each search and fetch of one query. */
final class ViewSession implements ViewAccess.Session {
  private final ViewPlanner planner;
  private final SubqueryRunner runner;
  private final Federation federation;
  private final FederatedSearch sources;
  private final ViewClient client;

  /** What a search must deliver besides ids. See {@link Request#checksExistence}. */
  private record OutputRequirements(List<Field> outputFields, boolean checksExistence) {}

  ViewSession(ViewPlanner planner, BindJoin bindJoin, FederatedSearch sources, Snapshot snapshot) {
    this.planner = planner;
    this.sources = sources;
    runner = bindJoin.getRunner();
    federation = runner.getFederation();
    client = new ViewClient(planner, snapshot, runner.getContext(), runner.findTraceRecorder());
  }

  @Override
  public MatchStream findMatches(Request request) {
    PagedSearch search = planSearch(request);
    return search instanceof SourceSearch
        ? sources.findMatches(request)
        : new PageStream(
            search, request.order(), request.after(), runner.getContext().getGovernor());
  }

  @Override
  public IdList filter(Condition condition, IdList ids) {
    return planSearch(condition, new OutputRequirements(List.of(), true)).filter(ids);
  }

  @Override
  public long count(Condition condition) {
    LongAdder total = new LongAdder();
    aggregate(
        condition,
        new AggregateRequest(
            new RowGrouping(
                Atom.of(federation.getSchema().getHeader()),
                List.of(),
                List.of(new RowGrouping.Measure(AggregateFunction.COUNT, null))),
            group -> total.add((Long) Objects.requireNonNull(group.get(0))),
            (search, part) -> total.add(search.count(part))));
    return total.sum();
  }

  @Override
  public void aggregateHeaders(
      HeaderAggregation aggregation, Condition condition, ItemAggregation.Sink sink) {
    RowGrouping grouping = RowGroupings.convert(aggregation, federation.getSchema().getHeader());
    aggregate(
        condition,
        new AggregateRequest(
            grouping,
            RowGroupings.adaptSink(grouping, sink),
            (search, part) -> search.aggregateHeaders(aggregation, part, sink)));
  }

  @Override
  public void aggregateItems(
      ItemAggregation aggregation, Condition condition, ItemAggregation.Sink sink) {
    RowGrouping grouping = RowGroupings.convert(aggregation, runner.getOptions().parameters());
    aggregate(
        condition,
        new AggregateRequest(
            grouping,
            RowGroupings.adaptSink(grouping, sink),
            prunePartitions(
                condition, (search, part) -> search.aggregateItems(aggregation, part, sink))));
  }

  @Override
  public boolean holdsRows(RowGrouping grouping, Condition condition) {
    ViewChoice choice =
        chooseView(
            condition,
            new OutputRequirements(grouping.listFields(), true),
            federation.getMaterializedViews());
    return choice != null && choice.holdsOutput();
  }

  @Override
  public void aggregateRows(RowAggregation aggregation, Condition condition, Consumer<Row> sink) {
    aggregate(
        condition,
        new AggregateRequest(
            aggregation.grouping(),
            sink,
            prunePartitions(
                condition, (search, part) -> search.aggregateRows(aggregation, part, sink))));
  }

  /** The header filters exclude the partitions that could not compute the aggregates. */
  private BiConsumer<FederatedSearch, Condition> prunePartitions(
      Condition condition, BiConsumer<FederatedSearch, Condition> aggregation) {
    Condition partitions =
        selectHeaders(
            condition.getHeaderFilters().stream()
                .filter(filter -> federation.getPartitioningFields().contains(filter.field()))
                .toList());
    return (search, part) -> {
      Condition pruned = Conditions.and(part, partitions);
      if (!pruned.equals(Condition.Any.FALSE)) {
        aggregation.accept(search, pruned);
      }
    };
  }

  private void aggregate(Condition condition, AggregateRequest request) {
    planSearch(condition, new OutputRequirements(request.grouping().listFields(), true))
        .aggregate(Condition.All.TRUE, request);
  }

  @Override
  public PlanStep explain(Request request) {
    PlanStep federated = sources.explain(request);
    PagedSearch search = planSearch(request);
    if (search instanceof SourceSearch) {
      return federated;
    }
    PlanStep step = search.explain(Condition.All.TRUE, request.order());
    return new PlanStep(
        step.operation(),
        step.detail(),
        step.sources(),
        federated.estimatedRowCount(),
        step.children());
  }

  @Override
  public RowCopies getCopies(Condition condition) {
    Supplier<List<MaterializedView>> candidates =
        Suppliers.memoize(() -> planner.listCopies(List.of(), condition));
    return projections -> {
      List<MaterializedView> views = ViewCopy.selectHolders(candidates.get(), projections);
      return views.isEmpty() ? null : new ViewCopy(client, views);
    };
  }

  private PagedSearch planSearch(Request request) {
    Condition condition = request.condition();
    Field orderField = request.order().field();
    if (orderField == null
        && !request.checksExistence()
        && Conditions.findIds(condition.getConjuncts()) != null
        && condition.getConjuncts().stream().allMatch(Conditions::testsOnlyId)) {
      // The fetch determines which of the ids exist.
      return new SourceSearch(sources, condition, false);
    }
    return planSearch(
        condition,
        new OutputRequirements(
            orderField == null ? List.of() : List.of(orderField), request.checksExistence()));
  }

  /** The partitions that no view may copy are searched beside the views. */
  private PagedSearch planSearch(Condition condition, OutputRequirements needs) {
    List<MaterializedView> views = federation.getMaterializedViews();
    List<Source> excluded = views.getFirst().excludedPartitions();
    if (excluded.isEmpty()) {
      return planCopiedSearch(condition, needs, views);
    }
    List<Source> copied = new ArrayList<>(federation.getRootGroup().sources());
    copied.removeAll(excluded);
    PagedSearch viewSearch =
        planCopiedSearch(Conditions.and(condition, selectPartitions(copied)), needs, views);
    SourceSearch unrestrictedSearch = new SourceSearch(sources, condition, needs.checksExistence());
    Condition uncopied = Conditions.and(condition, selectPartitions(excluded));
    if (viewSearch instanceof SourceSearch) {
      return unrestrictedSearch;
    }
    return uncopied.equals(Condition.Any.FALSE)
        ? viewSearch
        : new UnionSearch(
            List.of(viewSearch, new SourceSearch(sources, uncopied, needs.checksExistence())));
  }

  private Condition selectPartitions(List<Source> partitions) {
    return Condition.anyOf(
        partitions.stream()
            .map(partition -> selectHeaders(partition.getHeaderSelection()))
            .toList());
  }

  private Condition selectHeaders(List<FieldFilter> filters) {
    return Condition.allOf(
        filters.stream()
            .<Condition>map(
                filter -> new Condition.Match(Atom.of(federation.getSchema().getHeader(), filter)))
            .toList());
  }

  /** Returns a {@link SourceSearch} for the whole condition if none of the views helps. */
  private PagedSearch planCopiedSearch(
      Condition condition, OutputRequirements needs, List<MaterializedView> views) {
    ViewChoice choice =
        condition.equals(Condition.Any.FALSE) ? null : chooseView(condition, needs, views);
    if (choice == null) {
      return new SourceSearch(sources, condition, needs.checksExistence());
    }
    Condition covered =
        choice.remaining().isEmpty() ? condition : Condition.allOf(choice.covered());
    OutputRequirements viewNeeds =
        choice.countGaps() == 0
            ? needs
            : new OutputRequirements(choice.holdsOutput() ? needs.outputFields() : List.of(), true);
    Condition translated = Condition.allOf(choice.translated());
    PagedSearch viewSearch =
        new ShardedSearch(
            client,
            choice.view(),
            translated,
            createTranslator(choice.view()).translateRowFilter(runner.getRowFilter()),
            planner.getFanOutHistory(),
            Suppliers.memoize(() -> planFallback(covered, viewNeeds, views, choice.view())));
    return choice.countGaps() == 0
        ? viewSearch
        : new OperandSearch(viewSearch, choice, sources, federation);
  }

  /** What one view does not cover goes to the next best, and finally to the sources. */
  private PagedSearch planFallback(
      Condition condition,
      OutputRequirements needs,
      List<MaterializedView> views,
      MaterializedView usedView) {
    PagedSearch search =
        planCopiedSearch(
            condition, needs, views.stream().filter(view -> !view.equals(usedView)).toList());
    return search instanceof SourceSearch
        ? planner.getAdmission().limit(search, runner.getContext().getDeadline())
        : search;
  }

  private @Nullable ViewChoice chooseView(
      Condition condition, OutputRequirements needs, List<MaterializedView> views) {
    ViewChoice best = null;
    for (MaterializedView view : views) {
      ViewChoice choice =
          ViewChoice.divide(
              condition, runner.getRowFilter(), needs.outputFields(), view, createTranslator(view));
      // A view that no node serves is chosen only to put its whole search under the admission
      // limit.
      if (choice != null
          && (choice.countGaps() == 0 || planner.isServed(view))
          && (best == null
              || choice.getRank() < best.getRank()
              || (choice.getRank() == best.getRank()
                  && planner.compareViews(view, best.view()) < 0))) {
        best = choice;
      }
    }
    return best;
  }

  private ConditionTranslator createTranslator(MaterializedView view) {
    return new ConditionTranslator(federation, view, runner.getOptions());
  }
}
