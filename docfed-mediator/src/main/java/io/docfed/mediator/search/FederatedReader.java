package io.docfed.mediator.search;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.CachedViewAccess;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ViewRewriter;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads documents for one query: rewrites the filter, reduces on ids, then fetches. */
final class FederatedReader implements DocumentReader {
  private final SubqueryRunner runner;
  private final FederationStatistics statistics;
  private final RangeNarrower narrower;
  private final Function<Condition, CachedViewAccess> cachedViews;

  FederatedReader(
      SubqueryRunner runner,
      FederationStatistics statistics,
      RangeNarrower narrower,
      Function<Condition, CachedViewAccess> cachedViews) {
    this.runner = runner;
    this.statistics = statistics;
    this.narrower = narrower;
    this.cachedViews = cachedViews;
  }

  @Override
  public Iterator<AssembledDocument> scan(Scan scan) {
    Condition condition = normalize(scan.filter());
    return new AbstractIterator<>() {
      private @Nullable Iterator<AssembledDocument> documents;
      private Scan.@Nullable Position after = scan.after();

      @Override
      protected @Nullable AssembledDocument computeNext() {
        try {
          return advance(() -> cachedViews.apply(condition));
        } catch (CachedViewAccess.ViewExpiredException e) {
          documents = null;
          return advance(() -> CachedViewAccess.NONE);
        }
      }

      private @Nullable AssembledDocument advance(Supplier<CachedViewAccess> views) {
        if (documents == null) {
          documents =
              open(
                  scan,
                  condition,
                  after,
                  createContext(views.get(), scan.filter(), scan.order().field()));
        }
        boolean hasNext = documents.hasNext();
        runner.finishIdCheck();
        if (!hasNext) {
          return endOfData();
        }
        AssembledDocument document = documents.next();
        after = document.getPosition();
        return document;
      }
    };
  }

  private Iterator<AssembledDocument> open(
      Scan scan, Condition condition, Scan.@Nullable Position after, SearchContext context) {
    DocumentAssembler assembler =
        createAssembler(scan.projection(), condition.getHeaderFilters(), context);
    Search search = Search.create(condition, !assembler.provesExistence(), context);
    Order order = scan.order();
    MatchStream matches;
    if (order.field() == null) {
      Search rest =
          after == null
              ? search
              : search.within(
                  order.descending() ? IdRange.below(after.id()) : IdRange.above(after.id()));
      matches =
          new IdentityOrderStream(narrower.narrow(rest, scan.expectedCount()), order.descending());
    } else {
      matches = new FieldOrderStream(narrower.narrow(search, scan.expectedCount()), order, after);
    }
    return new DocumentIterator(
        matches, assembler, createRecheck(scan.filter(), scan.projection()), scan.expectedCount());
  }

  /**
   * Reads the matching documents in ascending order and in large batches, to fill a cached view.
   */
  Iterator<AssembledDocument> load(Condition condition, Projection projection) {
    SearchContext context = createContext(CachedViewAccess.NONE);
    DocumentAssembler assembler = createAssembler(projection, List.of(), context);
    assembler.useNarrowBatches();
    return new DocumentIterator(
        new IdentityOrderStream(
            Search.create(condition, !assembler.provesExistence(), context), false),
        assembler,
        _ -> true,
        Long.MAX_VALUE);
  }

  /**
   * A read-only source may change between filtering and fetching, so the filter is applied again to
   * what was fetched.
   */
  private Predicate<FetchedDocument> createRecheck(Expression filter, Projection projection) {
    if (runner.federation().sources().stream().noneMatch(Source::readOnly)
        || !covers(projection, Projection.readBy(runner.federation().schema(), List.of(filter)))) {
      return _ -> true;
    }
    EvaluationContext evaluation = new EvaluationContext(runner.options().parameters());
    return document -> {
      evaluation.setDocument(document.withAllItems());
      return ResidualOperator.test(filter, evaluation, runner.options(), runner.context())
          .orElse(true);
    };
  }

  private static boolean covers(Projection fetched, Projection needed) {
    return fetched.headerFields().containsAll(needed.headerFields())
        && needed.collections().stream()
            .allMatch(
                items ->
                    fetched.collections().stream()
                        .anyMatch(
                            available ->
                                available.filterHint().equals(Expression.TRUE)
                                    && available.fields().containsAll(items.fields())));
  }

  @Override
  public Iterator<AssembledDocument> fetch(
      List<DocumentId> ids, Projection projection, Expression matchedFilter) {
    Predicate<FetchedDocument> recheck = createRecheck(matchedFilter, projection);
    SearchContext context = createContext(CachedViewAccess.NONE);
    DocumentAssembler assembler = createAssembler(projection, List.of(), context);
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(ids, assembler.getMaxBatchSize()).iterator(),
            batch -> {
              context.bindJoin().locator().retain(IdList.EMPTY);
              IdList existingIds =
                  assembler.provesExistence()
                      ? IdList.copyOf(batch)
                      : new LookupOperator(
                              new ViewRewriter(context.views())
                                  .createRootLookup(List.of(), List.of()),
                              context)
                          .filter(IdList.copyOf(batch));
              List<FetchedDocument> documents =
                  assembler.assemble(
                      batch.stream()
                          .filter(existingIds::contains)
                          .map(id -> new Scan.Position(null, id))
                          .toList());
              runner.finishIdCheck();
              return documents.stream().filter(recheck).iterator();
            }));
  }

  @Override
  public long count(Expression filter) {
    Condition condition = normalize(filter);
    try {
      return count(condition, createContext(cachedViews.apply(condition), filter, null));
    } catch (CachedViewAccess.ViewExpiredException e) {
      return count(condition, createContext(CachedViewAccess.NONE, filter, null));
    }
  }

  private long count(Condition condition, SearchContext context) {
    long count = narrower.narrow(Search.create(condition, true, context), Long.MAX_VALUE).count();
    runner.finishIdCheck();
    return count;
  }

  @Override
  public void countBy(Expression filter, List<Field> fields, ObjLongConsumer<Row> consumer) {
    Condition condition = normalize(filter);
    GroupCounter counter = new GroupCounter(condition, fields, narrower, consumer);
    try {
      counter.count(createContext(cachedViews.apply(condition), filter, null));
    } catch (CachedViewAccess.ViewExpiredException e) {
      counter.count(createContext(CachedViewAccess.NONE, filter, null));
    }
    runner.finishIdCheck();
  }

  /** A partial answer needs the items, to tell which of its groups and values are certain. */
  @Override
  public boolean canAggregateItems(ItemAggregation aggregation) {
    return !runner.options().allowPartial()
        && ItemAggregator.pushAggregates(
                aggregation, normalize(aggregation.filter()), createContext(CachedViewAccess.NONE))
            != null;
  }

  @Override
  public void aggregateItems(ItemAggregation aggregation, ItemAggregation.Sink sink) {
    Condition condition = normalize(aggregation.filter());
    ItemAggregator aggregator = new ItemAggregator(aggregation, condition, narrower, sink);
    SearchContext sourceContext = createContext(CachedViewAccess.NONE);
    try {
      aggregator.aggregate(createContext(cachedViews.apply(condition)), sourceContext);
    } catch (CachedViewAccess.ViewExpiredException e) {
      aggregator.aggregate(sourceContext, sourceContext);
    }
    runner.finishIdCheck();
  }

  @Override
  public PlanStep explain(Scan scan) {
    Condition condition = normalize(scan.filter());
    SearchContext context =
        createContext(cachedViews.apply(condition), scan.filter(), scan.order().field());
    DocumentAssembler assembler =
        createAssembler(scan.projection(), condition.getHeaderFilters(), context);
    Search search = Search.create(condition, !assembler.provesExistence(), context);
    String detail =
        "order by "
            + scan.order()
            + (search.range().isAll() ? "" : ", ids within " + search.range());
    return new PlanStep(
        "fetch",
        detail,
        assembler.getSources().stream().map(Source::name).toList(),
        Math.min(scan.expectedCount(), Math.round(search.estimateMatchCount())),
        List.of(search.root().describe()));
  }

  @Override
  public void recordUnversionedSources(Projection projection) {
    Federation federation = runner.federation();
    List<ViewGroup> groups = new ArrayList<>(List.of(federation.rootGroup()));
    projection.headerFields().forEach(field -> groups.add(federation.getGroup(field)));
    projection.collections().forEach(items -> groups.add(federation.getGroup(items.collection())));
    groups.forEach(group -> group.sources().forEach(runner.context()::recordIfUnversioned));
  }

  @Override
  public List<SubqueryTrace> getTrace() {
    return runner.getTrace();
  }

  private Condition normalize(Expression filter) {
    return new FilterNormalizer(runner.federation(), runner.options().parameters())
        .normalize(filter);
  }

  private SearchContext createContext(CachedViewAccess access) {
    ViewSelector views = new ViewSelector(runner.federation(), access);
    return new SearchContext(
        new BindJoin(runner.withCachedViews(access), views), views, statistics, false, null);
  }

  /** Returns the context of a search whose answer may be partial. */
  private SearchContext createContext(
      CachedViewAccess access, Expression filter, @Nullable Field sortField) {
    SearchContext context = createContext(access);
    if (!UnverifiedIdOperator.isApplicable(runner)) {
      return context;
    }
    return new SearchContext(
        context.bindJoin(),
        context.views(),
        statistics,
        false,
        UnverifiedIdOperator.tryCreate(
            filter,
            sortField,
            normalize(filter).getHeaderFilters(),
            createContext(CachedViewAccess.NONE)));
  }

  /** A few header columns can come from the views that the search uses. */
  private DocumentAssembler createAssembler(
      Projection projection, List<FieldFilter> headerFilters, SearchContext context) {
    boolean isNarrow =
        projection.collections().isEmpty()
            && !projection.headerFields().contains(Schema.VERSION_FIELD);
    return new DocumentAssembler(
        context.bindJoin(),
        isNarrow
            ? context.views()
            : new ViewSelector(runner.federation(), context.runner().cachedViews().getRowViews()),
        projection,
        headerFilters);
  }
}
