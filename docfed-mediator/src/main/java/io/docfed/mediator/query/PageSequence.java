package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteWriter;
import io.docfed.planner.logical.SelectPlan;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins a page to the earlier ones. A sort key resumes a result only if rows keep their keys when
 * others appear or disappear. Where they do not, a page that may be partial computes the earlier
 * rows again, and is refused unless they are those that were returned. An order that a read-only
 * source can change is continued by a {@link PlannedOrder}.
 */
final class PageSequence {
  private final PreparedQuery query;
  private final QueryRequest request;
  private final Cursor.@Nullable Position previous;
  private final QueryContext context;
  private final boolean isVerified;
  private final ByteWriter encodedRow = new ByteWriter();
  private final Pipeline.Environment environment;

  /** The index of the identity among the sort keys if this page plans the next ones, or -1. */
  private final int identityIndex;

  private final Set<Object> returnedIds = new HashSet<>();
  private long rowsHash;

  /** The previous position is null for the first page. */
  PageSequence(
      PreparedQuery query,
      QueryRequest request,
      Cursor.@Nullable Position previous,
      QueryContext context,
      Pipeline.Environment environment) {
    this.environment = environment;
    this.query = query;
    this.request = request;
    this.previous = previous;
    this.context = context;
    isVerified = request.allowPartial() && request.pageSize() != QueryRequest.UNPAGED;
    identityIndex =
        findPlannedOrder() == null && request.pageSize() <= PlannedOrder.MAX_ID_COUNT
            ? PlannedOrder.findIdentityKey(query, environment.reader())
            : -1;
    rowsHash = previous == null || getReplayedCount() > 0 ? 0 : previous.rowsHash();
  }

  private @Nullable PlannedOrder findPlannedOrder() {
    return previous == null ? null : previous.plannedOrder();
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
  Pipeline createPipeline() {
    PlannedOrder planned = findPlannedOrder();
    if (planned != null) {
      return new Pipeline(planned.restrict(query, request.pageSize()), request, null, environment);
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
  void skipReturnedRows(Iterator<@Nullable Object[]> tuples) {
    long replayedCount = getReplayedCount();
    if (replayedCount == 0) {
      return;
    }
    Iterators.limit(tuples, Ints.saturatedCast(replayedCount)).forEachRemaining(this::hashRow);
    if (rowsHash == Objects.requireNonNull(previous).rowsHash()) {
      return;
    }
    List<String> failedSources =
        context.listMissingShards().stream()
            .filter(shard -> !context.isExcluded(shard))
            .map(shard -> shard.source().name())
            .distinct()
            .toList();
    throw failedSources.isEmpty()
        ? new DocfedException(
            ErrorCode.SNAPSHOT_EXPIRED,
            "the sources no longer give the rows of the earlier pages; run the query again")
        : DocfedException.createSourceUnreachable(
            failedSources, "the order of the earlier pages depends on their data");
  }

  /** Records a row of this page. */
  void addRow(@Nullable Object[] tuple) {
    // The last page of whole documents has no sort keys.
    if (identityIndex >= 0 && identityIndex < tuple.length) {
      returnedIds.add(Objects.requireNonNull(tuple[identityIndex]));
    }
    hashRow(tuple);
  }

  /** Adds what the client sees of a row to the hash. */
  private void hashRow(@Nullable Object[] tuple) {
    if (!isVerified) {
      return;
    }
    encodedRow.setSize(0);
    encodedRow.writeSignedVarLong(rowsHash);
    SelectPlan plan = query.plan();
    int start = plan.wholeDocuments() ? tuple.length - 1 : plan.sortKeys().size();
    for (int index = start; index < tuple.length; index++) {
      SqlValueCodec.write(
          encodedRow,
          tuple[index] instanceof AssembledDocument document
              ? document.id().getStoredValue()
              : tuple[index]);
    }
    rowsHash =
        Hashing.farmHashFingerprint64()
            .hashBytes(encodedRow.getArray(), 0, encodedRow.size())
            .asLong();
  }

  /**
   * Returns the cursor that follows this page's rowCount rows, or null if it is the last.
   *
   * @param lastSortKey that of the last row, if the pipeline had a further one
   */
  @Nullable Cursor createCursor(
      long rowCount,
      @Nullable Object @Nullable [] lastSortKey,
      Snapshot snapshot,
      Supplier<LogPosition> logPosition) {
    PlannedOrder planned = findPlannedOrder();
    @Nullable Object[] nextKey = lastSortKey;
    if (planned != null) {
      if (!planned.hasMore() && planned.ids().size() <= request.pageSize()) {
        return null;
      }
      nextKey = Objects.requireNonNull(previous).lastSortKey();
      planned = planned.skipPage(request.pageSize());
    } else if (lastSortKey == null) {
      return null;
    } else if (identityIndex >= 0) {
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
        Cursor.countFields(query.getAccess().getSchema()),
        logPosition.get());
  }

  /** Reads the order again from this page's start, so that a document may have moved either way. */
  private PlannedOrder.@Nullable Planned planNextPages(long rowCount) {
    Pipeline keys =
        new Pipeline(
            PlannedOrder.selectSortKeys(query),
            request.withPageSize(rowCount + PlannedOrder.MAX_ID_COUNT),
            previous,
            environment);
    return PlannedOrder.collect(
        Iterators.filter(keys.open(), key -> !returnedIds.contains(key[identityIndex])),
        identityIndex,
        keys.getRemainingCount() - rowCount);
  }
}
