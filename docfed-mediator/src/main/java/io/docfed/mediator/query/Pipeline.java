package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.mediator.operator.Demand;
import io.docfed.mediator.operator.LeafQuery;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.Operators;
import io.docfed.mediator.operator.RowEvaluator;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.schema.Field;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.SelectPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operators of one page of one query. Nothing is read before {@link #open}. */
final class Pipeline {
  /** Beyond this, one scan and an external sort cost less than the reader's repeated top-k. */
  private static final long MAX_FIELD_ORDER_ROW_COUNT = 20_000;

  private final PreparedQuery query;
  private final SelectPlan plan;
  private final QueryRequest request;
  private final DocumentReader reader;
  private final OperatorContext context;
  private final Environment environment;
  private final DocumentAggregates aggregates;
  private final RowEvaluator evaluator;
  private final @Nullable Object @Nullable [] resumeKey;
  private final PageRange range;

  private final long neededCount;

  /** How many rows an operator above will probably read. It limits nothing. */
  private final long expectedCount;

  private final ScanOrder scanOrder;

  /** Whether the shown documents may change or disappear during the query. */
  private final boolean showsReadOnlyParts;

  /** Keeps the documents that this pipeline, or the one that reads its rows, shows. */
  private final @Nullable RetainedDocuments retainedDocuments;

  private final @Nullable SortBounds sortBounds;

  /** What {@link #sortBounds} currently add to the filter. */
  private Expression boundsFilter = Expression.TRUE;

  private @Nullable Predicate<@Nullable Object[]> rowFilter;
  private @Nullable RowChecksum skippedRows;

  /** What a pipeline reads from and runs in. It writes only to its own copy of the slots. */
  record Environment(
      DocumentReader reader,
      QueryReaders readers,
      OperatorContext context,
      @Nullable Object[] slots) {}

  /** The position is null for the first page. */
  Pipeline(
      PreparedQuery original,
      QueryRequest request,
      Cursor.@Nullable Position position,
      Environment environment) {
    this(original, request, position, environment, null, Long.MAX_VALUE);
  }

  Pipeline(
      PreparedQuery original,
      QueryRequest request,
      Cursor.@Nullable Position position,
      Environment environment,
      @Nullable RetainedDocuments outerDocuments,
      long expectedCount) {
    this.expectedCount = expectedCount;
    int slotCount = environment.slots().length;
    this.aggregates =
        new DocumentAggregates(
            original,
            environment.reader(),
            slotCount,
            outerDocuments == null
                ? original.getOutputProjection(request.maxCollectionSize(), false)
                : outerDocuments.getProjection());
    this.query = aggregates.rewrite(original);
    this.environment = environment;
    this.plan = query.plan();
    this.request = request;
    this.reader = environment.reader();
    this.context = environment.context();
    @Nullable Object[] slots =
        Arrays.copyOf(environment.slots(), slotCount + aggregates.getAggregates().size());
    EvaluationContext values = new EvaluationContext(slots);
    this.evaluator = new RowEvaluator(slots, values, context);
    this.resumeKey = position == null ? null : position.lastSortKey();
    query.getFallibleConstants().forEach(constant -> Interpreter.evaluate(constant, values));
    range = PageRange.create(plan, position, request.pageSize(), values);
    neededCount = range.getNeededCount();
    showsReadOnlyParts =
        plan.documentId() != null
            && (readsReadOnlySource(getShownProjection())
                || readsReadOnlySource(Projection.EXISTENCE));
    Field orderField = query.scanOrder().order().field();
    boolean isOrderChanging =
        orderField != null && readsReadOnlySource(new Projection(List.of(orderField), List.of()));
    boolean isTopKTooLarge =
        orderField != null && Math.min(neededCount, expectedCount) > MAX_FIELD_ORDER_ROW_COUNT;
    scanOrder = isTopKTooLarge || isOrderChanging ? ScanOrder.UNSORTED : query.scanOrder();
    boolean retainsDocuments =
        showsReadOnlyParts
            && loadsDocumentsLast()
            && (plan.input() != null || readsReadOnlySource(query.getRowProjection()));
    retainedDocuments =
        retainsDocuments ? new RetainedDocuments(getShownProjection(), context) : outerDocuments;
    sortBounds =
        (isOrderChanging || retainedDocuments != null) && getSortedKeyCount() == 0 && !refillsPage()
            ? SortBounds.tryCreate(query, resumeKey, environment)
            : null;
  }

  private boolean readsReadOnlySource(Projection projection) {
    return !reader
        .findReadOnlySources(Objects.requireNonNullElse(plan.filter(), Expression.TRUE), projection)
        .isEmpty();
  }

  private Projection getShownProjection() {
    return query.getOutputProjection(request.maxCollectionSize(), false);
  }

  /** Omits the tuples whose sort keys fail the filter. Must precede {@link #open}. */
  void restrictRows(Predicate<@Nullable Object[]> filter) {
    rowFilter = filter;
  }

  /** Makes {@link #open} add the rows before the page to the checksum, before it yields a tuple. */
  void recordSkippedRows(RowChecksum checksum) {
    skippedRows = checksum;
  }

  private void skipRow(@Nullable Object[] tuple) {
    if (skippedRows != null) {
      skippedRows.addRow(tuple);
    }
  }

  PreparedQuery query() {
    return query;
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns the aggregates that the sources compute, which follow the environment's slots. */
  List<ItemAggregate> getPushedAggregates() {
    return aggregates.getAggregates();
  }

  /** Returns whether the limit allows rows beyond this page. */
  boolean isPaged() {
    return range.isPaged();
  }

  long getOffset() {
    return range.offset();
  }

  long getRemainingCount() {
    return range.remainingCount();
  }

  int getSortedKeyCount() {
    return scanOrder.sortedKeyCount();
  }

  boolean needsSort() {
    return scanOrder.sortedKeyCount() < plan.sortKeys().size();
  }

  /** Returns whether shown documents are fetched after the other operators, and not by the scan. */
  boolean loadsDocumentsLast() {
    return plan.documentId() != null
        && (needsSort()
            || plan.input() != null
            || range.offset() > 0
            || !plan.groupings().isEmpty()
            || !query.getRowProjection().collections().isEmpty());
  }

  /** Returns how the sources compute the first grouping, or null if it reads its rows. */
  @Nullable SourceGrouping findSourceGrouping() {
    // A per-document aggregate is a slot that changes with each row, which the reader cannot bind.
    return aggregates.getAggregates().isEmpty()
        ? SourceGrouping.tryCreate(
            plan,
            query.getAccess().getSchema().getHeader(),
            reader,
            evaluator.slots(),
            request.allowPartial())
        : null;
  }

  /** Returns the tuples of the page, followed by one more if there is a further page. */
  Iterator<@Nullable Object[]> open() {
    if (range.remainingCount() <= 0) {
      return Collections.emptyIterator();
    }
    Iterator<@Nullable Object[]> tuples =
        slice(
            sortBounds == null ? openSorted() : sortWithin(sortBounds),
            range.offset(),
            getInputCount());
    if (!loadsDocumentsLast()) {
      return tuples;
    }
    Projection projection = getShownProjection();
    Expression filter = Objects.requireNonNullElse(plan.filter(), query.getAccess().getRowFilter());
    long outputCount = neededCount - range.offset();
    tuples =
        new DocumentLoader(
            tuples,
            retainedDocuments == null
                ? ids -> reader.fetch(ids, projection, filter)
                : retainedDocuments::read,
            outputCount);
    return refillsPage()
        ? slice(
            Iterators.filter(tuples, tuple -> !DocumentLoader.lacksDocument(tuple)), 0, outputCount)
        : tuples;
  }

  /** Returns the tuples that follow the previous page, in the scan's order. */
  private Iterator<@Nullable Object[]> openRemaining(TupleOrder order) {
    Iterator<@Nullable Object[]> tuples =
        plan.groupings().isEmpty() ? projectDocuments() : projectGroups();
    if (rowFilter != null) {
      tuples = Iterators.filter(tuples, rowFilter::test);
    }
    @Nullable Object[] lastKey = resumeKey;
    return lastKey == null
        ? tuples
        : Iterators.filter(
            tuples,
            tuple -> {
              boolean isLater = order.compare(tuple, lastKey) > 0;
              if (!isLater) {
                skipRow(tuple);
              }
              return isLater;
            });
  }

  private Iterator<@Nullable Object[]> openSorted() {
    TupleOrder order = new TupleOrder(plan.sortKeys());
    Iterator<@Nullable Object[]> tuples = openRemaining(order);
    return needsSort()
        ? new TupleOrder(plan.sortKeys().subList(0, scanOrder.sortedKeyCount()))
            .mapRuns(tuples, run -> sort(run, order))
        : tuples;
  }

  /** Widens the bounds until they hold the needed rows. */
  private Iterator<@Nullable Object[]> sortWithin(SortBounds bounds) {
    TupleOrder order = new TupleOrder(plan.sortKeys());
    Expression start =
        skippedRows != null && skippedRows.coversAllRows() ? Expression.TRUE : bounds.createStart();
    for (long count = LongMath.saturatedAdd(neededCount, neededCount / 4 + 16); ; count *= 8) {
      Expression end = count > MAX_FIELD_ORDER_ROW_COUNT ? null : bounds.findEnd((int) count);
      boundsFilter = end == null ? start : Expressions.and(start, end);
      if (skippedRows != null) {
        skippedRows.clear();
      }
      ExternalSorter<@Nullable Object[]> sorter = context.createSorter(order, neededCount);
      long rowCount = 0;
      for (Iterator<@Nullable Object[]> tuples = openRemaining(order);
          tuples.hasNext();
          rowCount++) {
        sorter.add(tuples.next());
      }
      if (end == null || rowCount >= neededCount) {
        return sorter.finish();
      }
      sorter.discard();
    }
  }

  /** Like {@link #open}, but returns only the columns, which must all be scalar. */
  Iterator<@Nullable Object[]> openColumns() {
    int keyCount = plan.sortKeys().size();
    return Iterators.transform(open(), tuple -> Arrays.copyOfRange(tuple, keyCount, tuple.length));
  }

  /** Returns the operators of the derived input. */
  PlanNode<LeafQuery> createInput() {
    return new PipelineLeaf(query, request, environment, retainedDocuments).createInput(query);
  }

  Operators createOperators() {
    return new Operators(context, environment.slots(), request.time().getEpochMicroseconds());
  }

  /**
   * Returns what this page needs of the derived input, which starts with the earlier pages' rows.
   */
  Demand getInputDemand() {
    boolean passesRowsThrough = !needsSort() && plan.groupings().isEmpty();
    long skippedCount =
        resumeKey != null && passesRowsThrough ? (Long) Objects.requireNonNull(resumeKey[0]) : 0;
    long rowCount =
        Math.max(1, LongMath.saturatedAdd(skippedCount, Math.min(neededCount, expectedCount)));
    return scanOrder.sortedKeyCount() == 0
        ? Demand.ALL
        : new Demand(
            List.of(),
            rowCount,
            passesRowsThrough && !refillsPage() && neededCount <= expectedCount);
  }

  /** Returns the scan of the documents that may hold rows of this page. Not for a derived input. */
  Scan createScan() {
    Expression filter = Objects.requireNonNull(plan.filter());
    if (!boundsFilter.equals(Expression.TRUE)) {
      filter = Expressions.and(filter, boundsFilter);
    }
    return createPageScan()
        .createScan(filter, Math.min(neededCount, expectedCount), getScanProjection());
  }

  private PageScan createPageScan() {
    return new PageScan(query, scanOrder, resumeKey, reader, retainedDocuments);
  }

  /** Returns whether later rows replace those whose document has become unreachable or changed. */
  private boolean refillsPage() {
    return (request.allowPartial() || showsReadOnlyParts)
        && loadsDocumentsLast()
        && retainedDocuments == null;
  }

  private long getInputCount() {
    return refillsPage() ? Long.MAX_VALUE : neededCount;
  }

  private boolean showsScannedDocuments() {
    return plan.documentId() != null && !loadsDocumentsLast();
  }

  private Projection getScanProjection() {
    return showsScannedDocuments()
        ? query.getOutputProjection(request.maxCollectionSize(), true)
        : query.getRowProjection();
  }

  private JoinedRows joinDocuments() {
    Scan scan = createScan();
    return new JoinedRows(
        aggregates.attach(createPageScan().scanDocuments(scan), scan, evaluator.slots()),
        plan.joins(),
        evaluator.values(),
        context);
  }

  private Iterator<@Nullable Object[]> projectDocuments() {
    if (!showsScannedDocuments()) {
      return evaluator.project(
          openJoinedRows(), query.getTupleExpressions(), plan.sortKeys().size());
    }
    JoinedRows rows = joinDocuments();
    // The common search: one page of whole documents in scan order needs no value of its own.
    boolean needsValues =
        !plan.wholeDocuments() || isPaged() || resumeKey != null || rowFilter != null;
    Iterator<@Nullable Object[]> tuples =
        needsValues
            ? evaluator.project(rows::advance, query.getTupleExpressions(), plan.sortKeys().size())
            : evaluator.project(rows::advance, List.of(Expression.TRUE), 0);
    return Iterators.transform(
        tuples,
        tuple -> {
          tuple[tuple.length - 1] = rows.getDocument();
          return tuple;
        });
  }

  private BooleanSupplier openJoinedRows() {
    DerivedInput input = plan.input();
    if (input == null) {
      return joinDocuments()::advance;
    }

    AtomicLong ordinal = new AtomicLong();
    List<Parameter> targets = new ArrayList<>(input.slots());
    targets.add(input.ordinal());
    return evaluator.bind(
        Iterators.transform(
            createOperators().open(createInput(), getInputDemand()),
            row -> {
              @Nullable Object[] tuple = Arrays.copyOf(row, targets.size());
              tuple[row.length] = ordinal.incrementAndGet();
              return tuple;
            }),
        targets,
        Expression.TRUE);
  }

  private Iterator<@Nullable Object[]> projectGroups() {
    BooleanSupplier groups =
        new GroupedRows(plan, evaluator, context).open(findSourceGrouping(), this::openJoinedRows);
    return evaluator.project(groups, query.getTupleExpressions(), plan.sortKeys().size());
  }

  private Iterator<@Nullable Object[]> sort(Iterator<@Nullable Object[]> tuples, TupleOrder order) {
    ExternalSorter<@Nullable Object[]> sorter = context.createSorter(order, getInputCount());
    tuples.forEachRemaining(sorter::add);
    return sorter.finish();
  }

  private Iterator<@Nullable Object[]> slice(
      Iterator<@Nullable Object[]> tuples, long start, long end) {
    return new AbstractIterator<>() {
      private long readCount;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        while (readCount < end && tuples.hasNext()) {
          @Nullable Object[] tuple = tuples.next();
          if (readCount++ >= start) {
            return tuple;
          }
          skipRow(tuple);
        }
        return endOfData();
      }
    };
  }
}
