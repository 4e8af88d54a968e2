package io.docfed.mediator.search;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.DocumentCache;
import io.docfed.mediator.fetch.DocumentCodec;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.RowCopies;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.fetch.VersionFloorCopy;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentRetainer;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ReadOnlyReads;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads documents for one query: rewrites the filter, reduces on ids, then fetches. */
final class FederatedReader implements DocumentReader {
  private final SubqueryRunner runner;
  private final BindJoin bindJoin;
  private final FederatedSearch sources;
  private final ViewAccess.@Nullable Session views;
  private final @Nullable DocumentCache cache;

  FederatedReader(
      BindJoin bindJoin,
      FederatedSearch sources,
      ViewAccess.@Nullable Session views,
      @Nullable DocumentCache cache) {
    this.cache = cache;
    this.bindJoin = bindJoin;
    this.sources = sources;
    this.views = views;
    runner = bindJoin.getRunner();
  }

  @Override
  public Iterator<AssembledDocument> scan(Scan scan) {
    Condition condition = normalize(scan.filter());
    RecheckedFetch fetch = createFetch(scan, condition);
    Iterator<FetchedDocument> documents =
        new DocumentIterator(
            selectSearch(scan).findMatches(createRequest(scan, condition, fetch.getAssembler())),
            fetch,
            scan.expectedCount());
    DocumentRetainer retainer = scan.retainer();
    if (retainer == null) {
      return Iterators.unmodifiableIterator(documents);
    }
    DocumentCodec codec = fetch.getAssembler().createCodec(1);
    DocumentRetainer.Decoder decoder = codec::read;
    return Iterators.transform(
        documents,
        document -> {
          retainer.retain(
              document.id(), output -> codec.write(output, document.getCompanion(1)), decoder);
          return document;
        });
  }

  private static DocumentSearch.Request createRequest(
      Scan scan, Condition condition, DocumentAssembler assembler) {
    return new DocumentSearch.Request(
        condition, scan.order(), scan.after(), scan.expectedCount(), !assembler.provesExistence());
  }

  @Override
  public Iterator<AssembledDocument> fetch(
      List<DocumentId> ids, Projection projection, Expression matchedFilter) {
    RowCopies copies = views == null ? RowCopies.NONE : getCopies(normalize(matchedFilter));
    // A read-only source may have moved a document to a partition that the filter excludes.
    RecheckedFetch fetch =
        new RecheckedFetch(matchedFilter, List.of(projection), List.of(), bindJoin, copies);
    DocumentAssembler assembler = fetch.getAssembler();
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(ids, assembler.getMaxBatchSize()).iterator(),
            batch -> {
              bindJoin.getLocator().retain(IdList.EMPTY);
              IdList existingIds =
                  assembler.provesExistence()
                      ? IdList.copyOf(batch)
                      : filterExisting(IdList.copyOf(batch), copies);
              Iterable<FetchedDocument> documents =
                  fetch.assemble(
                      batch.stream()
                          .filter(existingIds::contains)
                          .map(id -> new Scan.Position(null, id))
                          .toList());
              return documents.iterator();
            }));
  }

  /** Asks the sources only about the ids that no view covers. */
  private IdList filterExisting(IdList ids, RowCopies copies) {
    List<RowProjection> header =
        List.of(RowProjection.of(runner.getFederation().getSchema().getHeader(), List.of()));
    RowCopies.Copy copy = copies.findCopy(header);
    if (copy == null) {
      return sources.filterExisting(ids);
    }
    RowCopies.Rows rows =
        copy.startFetch(new Subquery.Fetch(ids, header, null, Integer.MAX_VALUE)).get();
    IdList copiedIds =
        IdList.unionAll(Lists.transform(rows.results(), FetchResult::getIdsWithRows));
    return rows.uncoveredIds().isEmpty()
        ? copiedIds
        : copiedIds.union(sources.filterExisting(rows.uncoveredIds()));
  }

  @Override
  public long count(Expression filter) {
    return selectSearch(List.of(filter)).count(normalize(filter));
  }

  @Override
  public void aggregateHeaders(HeaderAggregation aggregation, ItemAggregation.Sink sink) {
    selectSearch(listReads(aggregation.filter(), aggregation.listFields()))
        .aggregateHeaders(aggregation, normalize(aggregation.filter()), sink);
  }

  @Override
  public boolean canAggregateItems(ItemAggregation aggregation) {
    return sources.canAggregateItems(aggregation, normalize(aggregation.filter()));
  }

  @Override
  public void aggregateItems(ItemAggregation aggregation, ItemAggregation.Sink sink) {
    Condition condition = normalize(aggregation.filter());
    List<Expression> reads = listReads(aggregation.filter(), aggregation.headerFields());
    reads.addAll(aggregation.aggregates());
    if (views == null || dependsOnVersionFloor(reads)) {
      sources.aggregateItems(aggregation, condition, sink);
    } else {
      views.aggregateItems(aggregation, condition, sink);
    }
  }

  @Override
  public RowAggregation.Pushdown findPushdown(RowAggregation aggregation) {
    Condition condition = normalize(aggregation.filter());
    ViewAccess.Session session = findViews(aggregation);
    return sources.canGroupRows(aggregation.grouping(), condition)
        ? RowAggregation.Pushdown.SOURCES
        : session != null && session.holdsRows(aggregation.grouping(), condition)
            ? RowAggregation.Pushdown.VIEWS
            : RowAggregation.Pushdown.NONE;
  }

  @Override
  public void aggregateRows(RowAggregation aggregation, Consumer<Row> sink) {
    Condition condition = normalize(aggregation.filter());
    ViewAccess.Session session = findViews(aggregation);
    if (session == null) {
      sources.aggregateRows(aggregation, condition, sink);
    } else {
      session.aggregateRows(aggregation, condition, sink);
    }
  }

  private ViewAccess.@Nullable Session findViews(RowAggregation aggregation) {
    List<Field> headerFields =
        aggregation.grouping().listFields().stream().filter(Field::isHeaderField).toList();
    return dependsOnVersionFloor(listReads(aggregation.filter(), headerFields)) ? null : views;
  }

  @Override
  public boolean canAggregateDocuments(
      Expression filter, Expression.ItemAggregate aggregate, Expression reads) {
    return canAggregateItems(new ItemAggregation(filter, List.of(), List.of(aggregate)))
        && !ReadOnlyReads.sharesSource(aggregate, reads, runner.getFederation())
        && !areItemsCopied(filter, aggregate);
  }

  /** The items are then fetched from a view, which must answer without the sources. */
  private boolean areItemsCopied(Expression filter, Expression.ItemAggregate aggregate) {
    return views != null
        && createFetch(
                Expression.TRUE,
                List.of(Projection.readBy(runner.getFederation().getSchema(), List.of(aggregate))),
                normalize(filter))
            .getAssembler()
            .readsOnlyViews();
  }

  @Override
  public List<@Nullable Object[]> aggregateDocuments(
      Expression filter, List<Expression.ItemAggregate> aggregates, IdList ids) {
    return sources.aggregateDocuments(
        new ItemAggregation(filter, List.of(), aggregates), normalize(filter), ids);
  }

  @Override
  public PlanStep explain(Scan scan) {
    Condition condition = normalize(scan.filter());
    DocumentAssembler assembler = createFetch(scan, condition).getAssembler();
    PlanStep matches = selectSearch(scan).explain(createRequest(scan, condition, assembler));
    return new PlanStep(
        "fetch",
        "order by " + scan.order(),
        assembler.getSources().stream().map(Source::name).toList(),
        Math.min(scan.expectedCount(), matches.estimatedRowCount()),
        List.of(matches));
  }

  @Override
  public void recordUnversionedSources(Projection projection) {
    Federation federation = runner.getFederation();
    if (!runner.getFederation().hasReadOnlySource()) {
      return;
    }
    List<ViewGroup> groups = new ArrayList<>(List.of(federation.getRootGroup()));
    projection.headerFields().forEach(field -> groups.add(federation.getGroup(field)));
    projection.collections().forEach(items -> groups.add(federation.getGroup(items.collection())));
    groups.forEach(group -> group.sources().forEach(runner.getContext()::recordIfUnversioned));
  }

  @Override
  public boolean mayHaveReadOnlySource() {
    return runner.getFederation().hasReadOnlySource();
  }

  @Override
  public Set<Source> findReadOnlySources(Expression filter, Projection projection) {
    return runner.getFederation().hasReadOnlySource()
        ? Sets.filter(
            projection.findSources(
                new ViewSelector(runner.getFederation()), normalize(filter).getHeaderFilters()),
            Source::readOnly)
        : Set.of();
  }

  @Override
  public List<SubqueryTrace> getTrace() {
    return runner.getTrace();
  }

  private Condition normalize(Expression filter) {
    ReaderOptions options = runner.getOptions();
    return new FilterNormalizer(runner.getFederation(), options.parameters(), options.rowFilter())
        .normalize(filter);
  }

  private RecheckedFetch createFetch(Scan scan, Condition condition) {
    DocumentRetainer retainer = scan.retainer();
    return createFetch(
        scan.filter(),
        retainer == null
            ? List.of(scan.projection())
            : List.of(scan.projection(), retainer.getProjection()),
        condition);
  }

  private RecheckedFetch createFetch(
      Expression filter, List<Projection> projections, Condition condition) {
    return new RecheckedFetch(
        filter, projections, condition.getHeaderFilters(), bindJoin, getCopies(condition));
  }

  private RowCopies getCopies(Condition condition) {
    if (views == null) {
      return RowCopies.NONE;
    }
    RowCopies copies = VersionFloorCopy.wrap(views.getCopies(condition), runner.getVersionFloor());
    return cache == null ? copies : cache.addTo(copies);
  }

  private DocumentSearch selectSearch(Scan scan) {
    Field orderField = scan.order().field();
    return selectSearch(
        listReads(scan.filter(), orderField == null ? List.of() : List.of(orderField)));
  }

  private DocumentSearch selectSearch(List<Expression> reads) {
    return views == null || dependsOnVersionFloor(reads) ? sources : views;
  }

  /** A view would evaluate stored versions. No source has a capability for {@code _version}. */
  private boolean dependsOnVersionFloor(List<Expression> reads) {
    if (runner.getVersionFloor() == 0) {
      return false;
    }
    Set<Field> fields = new HashSet<>();
    reads.forEach(expression -> Projection.collectFields(expression, fields));
    Projection.collectFields(runner.getOptions().rowFilter(), fields);
    return fields.contains(Schema.VERSION_FIELD);
  }

  private static List<Expression> listReads(Expression filter, List<Field> headerFields) {
    List<Expression> reads = new ArrayList<>(List.of(filter));
    headerFields.forEach(field -> reads.add(new Expression.HeaderField(field)));
    return reads;
  }
}
