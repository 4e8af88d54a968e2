package io.docfed.mediator.live;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Freshness;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ViewSelector;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the live sources that each read could depend on, and records their freshness. Only a
 * declared selection makes a source irrelevant: bounds and views are as stale as its mirror.
 */
final class GuardedReader implements DocumentReader {
  static final String NOT_LOADED = "has not finished its first load";

  /** Opens guarded readers. */
  record Factory(LiveSources live, DocumentReaderFactory readers) implements DocumentReaderFactory {
    @Override
    public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
      return new GuardedReader(this, context, snapshot, options);
    }

    @Override
    public Set<Field> getPartitioningFields() {
      return readers.getPartitioningFields();
    }
  }

  private final Factory factory;
  private final Federation federation;
  private final QueryContext context;
  private final Snapshot snapshot;
  private final ReaderOptions options;
  private final Freshness.Mirrors mirrors;
  private DocumentReader reader;
  private boolean usesViews;

  private GuardedReader(
      Factory factory, QueryContext context, Snapshot snapshot, ReaderOptions options) {
    this.factory = factory;
    this.context = context;
    this.snapshot = snapshot;
    this.options = options;
    federation = factory.live().getFederation();
    mirrors = requireNonNull(context.getFreshness().findMirrors());
    reader = factory.readers().open(context, snapshot, options);
    usesViews = options.useViews();
  }

  /** Fails, or marks the answer as partial, if the filter and the fields need a stale source. */
  private InvalidRowCheck checkSources(Expression filter, Set<Field> fields) {
    List<FieldFilter> headerFilters =
        new FilterNormalizer(federation, options.parameters())
            .normalize(Expressions.and(options.rowFilter(), filter))
            .getHeaderFilters();
    Set<Source> readSources =
        findSources(Sets.union(fields, Set.of(Schema.VERSION_FIELD)), headerFilters);
    // An owner's change in any source raises _version.
    Set<Source> relevantSources =
        fields.contains(Schema.VERSION_FIELD)
            ? findSources(listAllFields(), headerFilters)
            : readSources;
    List<String> missingNames = context.getUnreachableSources();
    InvalidRowCheck invalidRows = new InvalidRowCheck(federation, options);
    Map<String, String> problems = new TreeMap<>();
    for (Source source : factory.live().getSources()) {
      MirrorHead head = mirrors.headsBySource().get(source.name());
      MirrorCondition condition = factory.live().getCondition(source, head, context.getDeadline());
      boolean isRelevant = relevantSources.contains(source);
      String problem =
          condition.isAvailable() ? mirrors.problemsBySource().get(source.name()) : NOT_LOADED;
      if (isRelevant && problem == null) {
        context
            .getFreshness()
            .recordSource(
                source.name(), Instant.ofEpochMilli(requireNonNull(head).freshAsOf().wallMillis()));
      }
      boolean isExcluded = isRelevant && (problem != null || missingNames.contains(source.name()));
      if (isRelevant && problem != null) {
        problems.put(source.name(), problem);
      } else if (isExcluded) {
        // An earlier page lacks the source, which may have been stale then.
        excludeSource(source);
      }
      invalidRows.addSource(source, condition, !isExcluded && readSources.contains(source));
    }
    if (!problems.isEmpty() && !options.allowPartial()) {
      throw LiveSources.createStaleError(problems);
    }
    problems.keySet().forEach(name -> excludeSource(requireNonNull(federation.findSource(name))));
    return invalidRows;
  }

  private Set<Source> findSources(Set<Field> fields, List<FieldFilter> headerFilters) {
    return Projection.of(federation.getSchema(), fields)
        .findSources(new ViewSelector(federation), headerFilters);
  }

  private Set<Field> listAllFields() {
    Set<Field> fields = new HashSet<>();
    federation.getGroups().forEach(group -> fields.addAll(group.fields()));
    return fields;
  }

  /** The views hold the source's stale rows too. */
  private void excludeSource(Source source) {
    context.recordUnreachable(List.of(source.name()));
    context.excludeShards(Lists.transform(federation.getShards(source), Shard::getName));
    if (usesViews) {
      usesViews = false;
      reader =
          factory
              .readers()
              .open(
                  context,
                  snapshot,
                  new ReaderOptions(
                      options.parameters(), true, false, options.trace(), options.rowFilter()));
    }
  }

  /** Returns the fields that decide which documents match. */
  private Set<Field> collectFilterFields(Expression filter) {
    return Sets.union(
        InvalidRowCheck.collectFields(filter), InvalidRowCheck.collectFields(options.rowFilter()));
  }

  private static Set<Field> collectFields(Projection projection) {
    Set<Field> fields = new HashSet<>(projection.headerFields());
    for (Projection.Items items : projection.collections()) {
      fields.add(items.collection().getKeyField());
    }
    return fields;
  }

  private static Set<Field> collectFields(
      List<Field> headerFields, List<? extends Expression> expressions) {
    Set<Field> fields = new HashSet<>(headerFields);
    expressions.forEach(expression -> Projection.collectFields(expression, fields));
    return fields;
  }

  /** Checks a read whose result depends on the fields of every matching document. */
  private void checkAllMatches(Expression filter, Set<Field> readFields) {
    Set<Field> fields = Sets.union(readFields, collectFilterFields(filter));
    InvalidRowCheck invalidRows = checkSources(filter, fields);
    if (!invalidRows.isEmpty()) {
      List<InvalidRow> uncertainRows = invalidRows.findUncertainRows(filter, fields, reader);
      if (!uncertainRows.isEmpty()) {
        throw InvalidRowCheck.createError(uncertainRows.getFirst());
      }
    }
  }

  @Override
  public Iterator<AssembledDocument> scan(Scan scan) {
    Set<Field> searchFields = new HashSet<>(collectFilterFields(scan.filter()));
    Optional.ofNullable(scan.order().field()).ifPresent(searchFields::add);
    Set<Field> fields = new HashSet<>(Sets.union(searchFields, collectFields(scan.projection())));

    if (scan.retainer() != null) {
      fields.addAll(collectFields(scan.retainer().getProjection()));
    }
    InvalidRowCheck invalidRows = checkSources(scan.filter(), fields);
    if (invalidRows.isEmpty()) {
      return reader.scan(scan);
    }
    List<InvalidRow> uncertainRows =
        invalidRows.findUncertainRows(scan.filter(), searchFields, reader);
    return new CheckedScan(
        reader.scan(scan), scan, uncertainRows, invalidRows.createResultCheck(fields));
  }

  @Override
  public Iterator<AssembledDocument> fetch(
      List<DocumentId> ids, Projection projection, Expression matchedFilter) {
    Set<Field> fields = collectFields(projection);
    checkSources(matchedFilter, fields).checkIds(ids, fields);
    return reader.fetch(ids, projection, matchedFilter);
  }

  @Override
  public long count(Expression filter) {
    checkAllMatches(filter, Set.of());
    return reader.count(filter);
  }

  @Override
  public void aggregateHeaders(HeaderAggregation aggregation, ItemAggregation.Sink sink) {
    checkAllMatches(aggregation.filter(), Set.copyOf(aggregation.listFields()));
    reader.aggregateHeaders(aggregation, sink);
  }

  @Override
  public void aggregateItems(ItemAggregation aggregation, ItemAggregation.Sink sink) {
    checkAllMatches(
        aggregation.filter(), collectFields(aggregation.headerFields(), aggregation.aggregates()));
    reader.aggregateItems(aggregation, sink);
  }

  @Override
  public List<@Nullable Object[]> aggregateDocuments(
      Expression filter, List<Expression.ItemAggregate> aggregates, IdList ids) {
    Set<Field> fields = collectFields(List.of(), aggregates);
    checkSources(filter, fields).checkIds(ids, fields);
    return reader.aggregateDocuments(filter, aggregates, ids);
  }

  @Override
  public RowAggregation.Pushdown findPushdown(RowAggregation aggregation) {
    return reader.findPushdown(aggregation);
  }

  @Override
  public void aggregateRows(RowAggregation aggregation, Consumer<Row> sink) {
    checkAllMatches(
        aggregation.filter(), collectFields(aggregation.grouping().listFields(), List.of()));
    reader.aggregateRows(aggregation, sink);
  }

  @Override
  public boolean canAggregateItems(ItemAggregation aggregation) {
    return reader.canAggregateItems(aggregation);
  }

  @Override
  public boolean canAggregateDocuments(
      Expression filter, Expression.ItemAggregate aggregate, Expression reads) {
    return reader.canAggregateDocuments(filter, aggregate, reads);
  }

  @Override
  public PlanStep explain(Scan scan) {
    return reader.explain(scan);
  }

  @Override
  public void recordUnversionedSources(Projection projection) {
    reader.recordUnversionedSources(projection);
  }

  @Override
  public List<SubqueryTrace> getTrace() {
    return reader.getTrace();
  }

  @Override
  public boolean mayHaveReadOnlySource() {
    return reader.mayHaveReadOnlySource();
  }

  @Override
  public Set<Source> findReadOnlySources(Expression filter, Projection projection) {
    return reader.findReadOnlySources(filter, projection);
  }
}
