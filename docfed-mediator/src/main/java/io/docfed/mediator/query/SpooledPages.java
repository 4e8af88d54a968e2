package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.hash.HashCode;
import com.google.common.math.LongMath;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.SelectPlan;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a statement whose operators would have to run again for every page. A page that runs
 * them spools later rows, from which the next pages are read.
 *
 * <p>Without a spool, as on another mediator, a page computes the earlier rows again. They are the
 * same at the same snapshot, and the cursor's hash proves it. Only identities are spooled, so each
 * page fetches its own documents.
 */
final class SpooledPages implements PageSource {
  private static final long MAX_SPOOLED_BYTES = 256 << 20;
  private static final long MAX_SPOOLED_ROW_BYTES = 128 << 10;
  private static final long MAX_BLOCKING_ROW_COUNT = 1_000_000;

  /** Only the rows beyond these are limited by the time that their page has taken. */
  private static final long MIN_TIMED_ROW_COUNT = 20_000;

  /**
   * Each run computes this many times the rows so far, so that all runs together take linear time.
   */
  private static final int READ_AHEAD_FACTOR = 8;

  private final ResultSpools spools;
  private final HashCode key;
  private final PreparedQuery query;
  private final Supplier<PreparedQuery> binder;
  private final QueryRequest request;
  private final Cursor.Position start;
  private final QueryContext context;
  private final Pipeline.Environment environment;
  private final RowsHash hasher;
  private long rowCount;
  private long rowsHash;
  private boolean hasNextPage;

  /**
   * @param binder runs the statement's uncorrelated subqueries, and returns its bound query
   * @param previous null for the first page
   */
  SpooledPages(
      ResultSpools spools,
      HashCode key,
      PreparedQuery query,
      Supplier<PreparedQuery> binder,
      QueryRequest request,
      Cursor.@Nullable Position previous,
      QueryContext context,
      Pipeline.Environment environment) {
    this.spools = spools;
    this.key = key;
    this.query = query;
    this.binder = binder;
    this.request = request;
    this.start = previous != null ? previous : new Cursor.Position(0, null, 0, null);
    this.context = context;
    this.environment = environment;
    hasher = new RowsHash(query.plan());
  }

  /**
   * A document of a read-only source must be shown as it was scanned, and so cannot be fetched
   * later.
   */
  static boolean canShowDocuments(PreparedQuery query, DocumentReader reader) {
    return query.plan().documentId() == null
        || Stream.of(Projection.EXISTENCE, query.getOutputProjection(Integer.MAX_VALUE, false))
            .allMatch(
                projection -> reader.findReadOnlySources(Expression.TRUE, projection).isEmpty());
  }

  @Override
  public Iterator<@Nullable Object[]> open() {
    Iterator<@Nullable Object[]> spooled = tryOpenSpool();
    Iterator<@Nullable Object[]> page =
        spooled != null ? takePage(spooled, () -> {}) : computePage();
    if (query.plan().documentId() == null) {
      return page;
    }
    Projection projection = query.getOutputProjection(request.maxCollectionSize(), false);
    return new DocumentLoader(
        page,
        ids -> environment.reader().fetch(ids, projection, query.getAccess().getRowFilter()),
        request.pageSize());
  }

  @Override
  public @Nullable Cursor createCursor(
      long pageRowCount,
      @Nullable Object @Nullable [] lastSortKey,
      Snapshot snapshot,
      Supplier<LogPosition> logPosition) {
    return !hasNextPage
        ? null
        : new Cursor(
            request.withSnapshot(snapshot.number()),
            new Cursor.Position(rowCount, null, rowsHash, null),
            List.of(),
            List.of(),
            context.getFreshness().listStaleSources(),
            Cursor.hashSchema(query.getAccess().getSchema()),
            logPosition.get());
  }

  private @Nullable Iterator<@Nullable Object[]> tryOpenSpool() {
    ResultSpool spool = start.rowCount() == 0 ? null : spools.tryAcquire(key);
    if (spool == null) {
      return null;
    }
    environment.context().addCloseListener(spool::release);
    try {
      if (!spool.holdsPage(start, request.pageSize())) {
        return null;
      }
    } catch (DocfedException _) {
      // The file is unreadable, and its rows can be computed again.
      spools.remove(key);
      return null;
    }
    spool.recordSources(context);
    rowCount = start.rowCount();
    rowsHash = start.rowsHash();
    return spool.read(rowCount);
  }

  private Iterator<@Nullable Object[]> computePage() {
    long startNanos = context.getDeadline().getRemainingNanos();
    PreparedQuery rows = selectIdentities(binder.get());
    boolean isBlocking = isBlocking(rows);
    long pageEnd = LongMath.saturatedAdd(start.rowCount(), request.pageSize());
    // The first page of a streaming plan is often the only one that is read.
    long maxRowCount =
        Math.max(
            isBlocking ? MAX_BLOCKING_ROW_COUNT : 0,
            start.rowCount() == 0 && !isBlocking
                ? pageEnd
                : LongMath.saturatedMultiply(pageEnd, READ_AHEAD_FACTOR));
    Pipeline pipeline = new Pipeline(rows, request.withPageSize(maxRowCount), null, environment);
    Iterator<@Nullable Object[]> tuples = pipeline.open();
    while (rowCount < start.rowCount() && tuples.hasNext()) {
      countRow(tuples.next());
    }
    if (rowsHash != start.rowsHash()) {
      throw RowsHash.createMismatchError();
    }
    return takePage(
        tuples,
        () -> {
          if (maxRowCount > pageEnd) {
            spoolRemainder(tuples, maxRowCount, startNanos);
          }
        });
  }

  /** Runs the action after the page's last tuple, if a further one follows. */
  private Iterator<@Nullable Object[]> takePage(
      Iterator<@Nullable Object[]> tuples, Runnable action) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (!tuples.hasNext()) {
          spools.remove(key);
          return endOfData();
        }
        if (rowCount - start.rowCount() == request.pageSize()) {
          hasNextPage = true;
          action.run();
          return endOfData();
        }
        @Nullable Object[] tuple = tuples.next();
        countRow(tuple);
        return tuple;
      }
    };
  }

  private void countRow(@Nullable Object[] tuple) {
    rowCount++;
    rowsHash = hasher.extend(rowsHash, tuple);
  }

  /**
   * Takes a few times as long as the page has at most, and never half of the remaining time.
   *
   * @param startNanos the time that remained when the page began
   */
  private void spoolRemainder(
      Iterator<@Nullable Object[]> tuples, long maxRowCount, long startNanos) {
    Deadline deadline = context.getDeadline();
    long remainingNanos = deadline.getRemainingNanos();
    long softEndNanos =
        remainingNanos
            - (startNanos - remainingNanos) * (start.rowCount() == 0 ? 1 : READ_AHEAD_FACTOR);
    ResultSpool spool = spools.create(rowCount);
    try {
      long hash = rowsHash;
      long count = rowCount;
      boolean isInterrupted = false;
      while (!isInterrupted && tuples.hasNext()) {
        @Nullable Object[] tuple = tuples.next();
        isInterrupted =
            environment.context().countTuple(tuple) > MAX_SPOOLED_ROW_BYTES
                || spool.getByteCount() > MAX_SPOOLED_BYTES
                || deadline.getRemainingNanos()
                    < Math.max(remainingNanos / 2, count < MIN_TIMED_ROW_COUNT ? 0 : softEndNanos);
        if (!isInterrupted) {
          spool.append(tuple, hash);
          hash = hasher.extend(hash, tuple);
          count++;
        }
      }
      // The pipeline yields one row more than maxRowCount if the result has more.
      spool.finish(!isInterrupted && count <= maxRowCount, context);
      spools.put(key, spool);
    } catch (DocfedException _) {
      // The page that needs the failed row reports the failure, if it recurs.
      spool.release();
    }
  }

  /** Returns whether most of the work precedes the first row. */
  private static boolean isBlocking(PreparedQuery rows) {
    return rows.scanOrder().sortedKeyCount() == 0
        || (rows.plan().input() != null
            && rows.getInput().flatten().stream()
                .anyMatch(
                    node ->
                        switch (node) {
                          case PlanNode.Window<PreparedQuery> _,
                              PlanNode.SetOperation<PreparedQuery> _ ->
                              true;
                          case PlanNode.Join<PreparedQuery> join ->
                              join.kind() == PlanNode.Join.Kind.FULL;
                          case PlanNode.Query<PreparedQuery> leaf ->
                              !leaf.query().plan().hasLimit()
                                  && !leaf.query().plan().sortKeys().isEmpty()
                                  && isBlocking(leaf.query());
                          default -> false;
                        }));
  }

  /** Returns the query with the same tuples, but with the identity in place of the document. */
  private static PreparedQuery selectIdentities(PreparedQuery bound) {
    SelectPlan plan = bound.plan();
    List<OutputColumn> columns =
        bound.getTupleExpressions().stream()
            .skip(plan.sortKeys().size())
            .<OutputColumn>map(value -> new OutputColumn.Scalar("", value))
            .toList();
    return bound.withPlan(plan.withColumns(columns), Integer.MAX_VALUE);
  }
}
