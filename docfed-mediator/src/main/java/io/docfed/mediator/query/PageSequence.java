package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.SortKey;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins a page to the earlier ones. A sort key resumes a result only if rows keep their keys when
 * others appear or disappear. Where they do not, a page that may be partial computes the earlier
 * rows again, and is refused unless they are those that were returned. An order that a read-only
 * source can change is continued by a {@link PlannedOrder}. A page beyond it is refused if a {@link
 * RowChecksum} shows that the set of earlier rows has changed.
 */
final class PageSequence implements PageSource {
  private final PreparedQuery query;
  private final QueryRequest request;
  private final Cursor.@Nullable Position previous;
  private final QueryContext context;
  private final boolean isVerified;
  private final RowsHash hasher;
  private final Pipeline pipeline;
  private final Pipeline.Environment environment;

  private final RowKeys rowKeys;

  /** The leading sort keys that no read-only source can change. */
  private final TupleOrder stableOrder;

  /** Null unless this page reads an order that a read-only source can change. */
  private final @Nullable RowChecksum skippedRows;

  private final RowChecksum returnedRows;

  /** Empty unless this page plans the next ones. */
  private final Set<@Nullable Object[]> returnedKeys;

  private long rowsHash;

  /**
   * @param previous null for the first page
   * @param unversionedSlots see {@link OrderStability}
   */
  PageSequence(
      PreparedQuery query,
      QueryRequest request,
      Cursor.@Nullable Position previous,
      Set<Expression> unversionedSlots,
      QueryContext context,
      Pipeline.Environment environment) {
    this.environment = environment;
    this.query = query;
    this.request = request;
    this.previous = previous;
    this.context = context;
    rowKeys = query.getRowKeys();
    boolean isPaged = request.pageSize() != QueryRequest.UNPAGED;
    OrderStability stability =
        new OrderStability(query, rowKeys, unversionedSlots, environment.reader());
    List<SortKey> sortKeys = query.plan().sortKeys();
    boolean isAlwaysReplayed =
        isPaged
            && ((request.allowPartial() && query.hasDependentSortKey())
                || stability.hasUnstableOrdinal());
    int stableKeyCount =
        isPaged && !isAlwaysReplayed ? stability.countStableKeys() : sortKeys.size();
    boolean isOrderStable = stableKeyCount == sortKeys.size();
    isVerified = isAlwaysReplayed || (isPaged && request.allowPartial() && isOrderStable);
    stableOrder = new TupleOrder(sortKeys.subList(0, stableKeyCount));
    skippedRows =
        isOrderStable || findPlannedOrder() != null
            ? null
            : new RowChecksum(rowKeys, stableOrder, _ -> true);
    returnedRows = new RowChecksum(rowKeys, stableOrder, _ -> true);
    returnedKeys = rowKeys.createSet();
    rowsHash = previous == null || getReplayedCount() > 0 ? 0 : previous.rowsHash();
    hasher = new RowsHash(query.plan());
    pipeline = createPipeline();
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  @Override
  public Iterator<@Nullable Object[]> open() {
    Iterator<@Nullable Object[]> tuples = pipeline.open();
    skipReturnedRows(tuples);
    return tuples;
  }

  private @Nullable PlannedOrder findPlannedOrder() {
    return previous == null ? null : previous.plannedOrder();
  }

  private boolean plansNextPages() {
    return skippedRows != null && request.pageSize() <= PlannedOrder.MAX_ROW_COUNT;
  }

  private long getReplayedCount() {
    return isVerified
            && previous != null
            && previous.lastSortKey() == null
            && findPlannedOrder() == null
        ? previous.rowCount()
        : 0;
  }

  /** Returns the pipeline whose tuples {@link #skipReturnedRows} takes. */
  private Pipeline createPipeline() {
    PlannedOrder planned = findPlannedOrder();
    if (planned != null) {
      return planned.createPipeline(query, rowKeys, request, environment);
    }
    if (skippedRows != null) {
      Pipeline recording = new Pipeline(query, request, previous, environment);
      recording.recordSkippedRows(skippedRows);
      return recording;
    }
    long replayedCount = getReplayedCount();
    return replayedCount == 0
        ? new Pipeline(query, request, previous, environment)
        : new Pipeline(
            query,
            request.withPageSize(LongMath.saturatedAdd(replayedCount, request.pageSize())),
            null,
            environment);
  }

  /** Advances the tuples to the first of this page. Throws if the earlier ones have changed. */
  private void skipReturnedRows(Iterator<@Nullable Object[]> tuples) {
    if (skippedRows != null) {
      verifySkippedRows(tuples, skippedRows);
    }
    long replayedCount = getReplayedCount();
    if (replayedCount == 0) {
      return;
    }
    Iterators.limit(tuples, Ints.saturatedCast(replayedCount)).forEachRemaining(this::hashRow);
    verifyHash(rowsHash);
  }

  private void verifySkippedRows(Iterator<@Nullable Object[]> tuples, RowChecksum checksum) {
    // Completes the checksum.
    var _ = tuples.hasNext();
    verifyHash(checksum.getValue());
  }

  private void verifyHash(long hash) {
    if (previous == null || hash == previous.rowsHash()) {
      return;
    }
    List<String> failedSources =
        context.listMissingShards().stream()
            .filter(shard -> !context.isExcluded(shard))
            .map(shard -> shard.source().name())
            .distinct()
            .toList();
    throw failedSources.isEmpty()
        ? RowsHash.createMismatchError()
        : DocfedException.createSourceUnreachable(
            failedSources, "the order of the earlier pages depends on their data");
  }

  @Override
  public void addRow(@Nullable Object[] tuple) {
    if (skippedRows != null) {
      returnedRows.addRow(tuple);
    }
    if (plansNextPages()) {
      returnedKeys.add(rowKeys.extractKey(tuple));
    }
    hashRow(tuple);
  }

  /** Adds what the client sees of a row to the hash. */
  private void hashRow(@Nullable Object[] tuple) {
    if (isVerified) {
      rowsHash = hasher.extend(rowsHash, tuple);
    }
  }

  @Override
  public @Nullable Cursor createCursor(
      long rowCount,
      @Nullable Object @Nullable [] lastSortKey,
      Snapshot snapshot,
      Supplier<LogPosition> logPosition) {
    PlannedOrder planned = findPlannedOrder();
    @Nullable Object[] nextKey = lastSortKey;
    if (planned != null) {
      if (!planned.hasMore() && planned.keys().size() <= request.pageSize()) {
        return null;
      }
      nextKey = Objects.requireNonNull(previous).lastSortKey();
      planned = planned.skipPage(request.pageSize());
    } else if (lastSortKey == null) {
      return null;
    } else if (plansNextPages()) {
      PlannedOrder.Planned next =
          environment
              .context()
              .getMeter()
              .runMetered(() -> Optional.ofNullable(planNextPages(rowCount)))
              .orElse(null);
      if (next == null) {
        return null;
      }
      nextKey = next.lastSortKey();
      planned = next.order();
    } else if (skippedRows != null) {
      skippedRows.addAll(returnedRows);

      rowsHash = skippedRows.getValue();
    }
    boolean keepsKey =
        nextKey != null
            && Cursor.Position.canKeep(nextKey)
            && !(isVerified && query.hasDependentSortKey());
    return new Cursor(
        request.withSnapshot(snapshot.number()),
        new Cursor.Position(
            rowCount + (previous == null ? 0 : previous.rowCount()),
            keepsKey ? nextKey : null,
            rowsHash,
            planned),
        context.getUnreachableSources(),
        keepsKey ? List.of() : context.listMissingShards().stream().map(Shard::getName).toList(),
        context.getFreshness().listStaleSources(),
        Cursor.hashSchema(query.getAccess().getSchema()),
        logPosition.get());
  }

  /** Reads the order again from this page's start, so that a row may have moved either way. */
  private PlannedOrder.@Nullable Planned planNextPages(long rowCount) {
    Pipeline keys =
        new Pipeline(
            PlannedOrder.selectSortKeys(query),
            request.withPageSize(rowCount + PlannedOrder.MAX_ROW_COUNT),
            previous,
            environment);
    Predicate<@Nullable Object[]> isUnreturned =
        tuple -> !returnedKeys.contains(rowKeys.extractKey(tuple));
    RowChecksum checksum = new RowChecksum(rowKeys, stableOrder, isUnreturned);
    keys.recordSkippedRows(checksum);
    Iterator<@Nullable Object[]> tuples = Iterators.filter(keys.open(), isUnreturned::test);
    verifySkippedRows(tuples, checksum);
    checksum.addAll(returnedRows);
    PlannedOrder.Planned next =
        PlannedOrder.collect(tuples, rowKeys, keys.getRemainingCount() - rowCount, checksum);
    rowsHash = checksum.getValue();
    return next;
  }
}
