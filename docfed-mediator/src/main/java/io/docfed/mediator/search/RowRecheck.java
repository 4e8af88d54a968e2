package io.docfed.mediator.search;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.ReadOnlyFetches;
import io.docfed.mediator.fetch.RowBlock;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Applies the filters that one source did not accept, by fetching just the fields that they test.
 */
final class RowRecheck {
  /** Bounds the memory of one round trip, over all sources. */
  private static final int ROUND_BYTES = 4 << 20;

  private static final int BYTES_PER_ROW = 64;
  private static final int MIN_DOCUMENT_BYTES = 4096;

  private final Branch branch;
  private final SearchContext context;
  private final List<RowProjection> projections;
  private final IdList.Builder matchingIds = new IdList.Builder(16);
  private IdList unknownIds = IdList.EMPTY;
  private IdList pendingIds;
  private double bytesPerDocument;

  private RowRecheck(Branch branch, IdList ids, SearchContext context) {
    this.branch = branch;
    this.context = context;
    pendingIds = ids;
    projections = branch.rechecks().stream().map(RowRecheck::createProjection).toList();
    bytesPerDocument = BYTES_PER_ROW * estimateRowCount(branch, context);
  }

  /** Returns the most rows that a source of the lookup is expected to send for a document. */
  static double estimateRowCount(SearchPlan.Lookup lookup, SearchContext context) {
    double rowCount = 0;
    for (Branch branch : lookup.branches()) {
      rowCount = Math.max(rowCount, estimateRowCount(branch, context));
    }
    return rowCount;
  }

  private static double estimateRowCount(Branch branch, SearchContext context) {
    double rowCount = 0;
    for (SearchPlan.Recheck recheck : branch.rechecks()) {
      SourceStatistics statistics = context.statistics().get(branch.source());
      rowCount +=
          Math.max(
              1,
              statistics.getRowCount(recheck.pushedAtom().fragment())
                  / Math.max(1, statistics.getDocumentCount()));
    }
    return rowCount;
  }

  /** Returns the outcome for each source that has both ids and filters to recheck. */
  static Map<Source, LookupOperator.Probe> execute(
      SearchPlan.Lookup lookup, Map<Source, IdList> idsBySource, SearchContext context) {
    List<RowRecheck> rechecks =
        lookup.branches().stream()
            .filter(
                branch -> !branch.rechecks().isEmpty() && idsBySource.containsKey(branch.source()))
            .map(
                branch ->
                    new RowRecheck(
                        branch, idsBySource.getOrDefault(branch.source(), IdList.EMPTY), context))
            .toList();
    List<RowRecheck> active = new ArrayList<>(rechecks);
    while (!active.isEmpty()) {
      runRound(active, context);
      active.removeIf(recheck -> recheck.pendingIds.isEmpty());
    }
    Map<Source, LookupOperator.Probe> outcomes = new HashMap<>();
    for (RowRecheck recheck : rechecks) {
      outcomes.put(
          recheck.branch.source(),
          new LookupOperator.Probe(recheck.matchingIds.build(), recheck.unknownIds));
    }
    return outcomes;
  }

  /** Fills a round with few sources, so that the number of calls follows the number of ids. */
  private static void runRound(List<RowRecheck> rechecks, SearchContext context) {
    List<BindJoin.Request<FetchResult>> requests = new ArrayList<>();
    double freeBytes = ROUND_BYTES;
    for (int i = 0; i < rechecks.size() && freeBytes >= MIN_DOCUMENT_BYTES; i++) {
      RowRecheck recheck = rechecks.get(i);
      BindJoin.Request<FetchResult> request = recheck.takeBatch(freeBytes);
      requests.add(request);
      freeBytes -= request.ids().size() * recheck.bytesPerDocument;
    }
    ResourceGovernor governor = context.getRunner().getContext().getGovernor();
    long reservedBytes = (long) (ROUND_BYTES - freeBytes);
    governor.reserveMemory(reservedBytes);
    List<BindJoin.Answer<FetchResult>> answers = context.bindJoin().execute(requests);
    for (int i = 0; i < answers.size(); i++) {
      rechecks.get(i).accept(answers.get(i));
    }
    governor.releaseMemory(reservedBytes);
  }

  private BindJoin.Request<FetchResult> takeBatch(double maxBytes) {
    int count = Math.clamp((long) (maxBytes / bytesPerDocument), 1, pendingIds.size());
    IdList ids = pendingIds.slice(0, count);
    pendingIds = pendingIds.slice(count, pendingIds.size());
    return new BindJoin.Request<>(
        ids,
        List.of(branch.source()),
        false,
        (_, routedIds) ->
            new Subquery.Fetch(
                routedIds,
                projections,
                null,
                (int)
                    Math.min(
                        ROUND_BYTES, MIN_DOCUMENT_BYTES + routedIds.size() * bytesPerDocument)));
  }

  /** Documents that follow a full result return to the queue, instead of costing a call each. */
  private void accept(BindJoin.Answer<FetchResult> answer) {
    unknownIds = unknownIds.union(answer.getUnknownIds());
    int initialPendingCount = pendingIds.size();
    for (SubqueryRunner.Reply<FetchResult> reply : answer.replies()) {
      IdList ids = reply.result().getIds();
      for (int index = 0; index < ids.size(); index++) {
        if (index > 0 && isOmitted(reply.result(), index)) {
          pendingIds = pendingIds.union(ids.slice(index, ids.size()));
          break;
        }
        if ((branch.source().readOnly() && isTruncated(reply.result(), index))
            ? matchesInOneRead(ids.get(index))
            : matches(reply, index, projections)) {
          matchingIds.add(ids, index);
        }
      }
    }
    if (pendingIds.size() > initialPendingCount) {
      bytesPerDocument = Math.min(ROUND_BYTES, 2 * bytesPerDocument);
    }
  }

  private boolean isOmitted(FetchResult result, int documentIndex) {
    return result.getRowCount(documentIndex, 0) == 0 && result.getTotalCount(documentIndex, 0) > 0;
  }

  private static RowProjection createProjection(SearchPlan.Recheck recheck) {
    Fragment fragment = recheck.pushedAtom().fragment();
    List<Field> fields =
        fragment.fields().stream()
            .filter(
                field ->
                    (!fragment.isHeader() && field.index() == 0)
                        || recheck.filters().stream()
                            .anyMatch(filter -> filter.field().equals(field)))
            .toList();
    return new RowProjection(recheck.pushedAtom(), fields, RowBlock.MAX_BATCHED_ROWS);
  }

  private boolean isTruncated(FetchResult result, int documentIndex) {
    return IntStream.range(0, projections.size())
        .anyMatch(
            i -> result.getRowCount(documentIndex, i) < result.getTotalCount(documentIndex, i));
  }

  /** Streaming the rest of a document from a read-only source would read a later transaction. */
  private boolean matchesInOneRead(DocumentId id) {
    List<RowProjection> whole =
        Lists.transform(
            projections, own -> new RowProjection(own.atom(), own.fields(), Integer.MAX_VALUE));
    BindJoin.Answer<FetchResult> answer =
        context
            .bindJoin()
            .execute(
                new BindJoin.Request<>(
                    IdList.of(id),
                    List.of(branch.source()),
                    false,
                    (_, ids) ->
                        new Subquery.Fetch(ids, whole, null, ReadOnlyFetches.UNLIMITED_BYTES)));
    unknownIds = unknownIds.union(answer.getUnknownIds());
    return answer.replies().stream()
        .anyMatch(reply -> !reply.result().getIds().isEmpty() && matches(reply, 0, whole));
  }

  private boolean matches(
      SubqueryRunner.Reply<FetchResult> reply, int documentIndex, List<RowProjection> fetched) {
    for (int i = 0; i < fetched.size(); i++) {
      List<FieldFilter> filters = branch.rechecks().get(i).filters();
      Iterator<Row> rows =
          new RowBlock(reply.shard(), fetched.get(i), reply.result(), documentIndex, i)
              .iterateRows(context.getRunner(), Integer.MAX_VALUE);
      if (!Iterators.any(rows, row -> FieldFilter.matchesAll(filters, row))) {
        return false;
      }
    }
    return true;
  }
}
