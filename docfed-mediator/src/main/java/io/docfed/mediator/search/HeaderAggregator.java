package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.HeaderAggregation;
import io.docfed.mediator.read.HeapRegions;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.MemoryReservation;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the header fields of matching documents by group, one window at a time. Values are
 * read by fetches, which are bounded in bytes however long they are.
 */
final class HeaderAggregator {
  /** The budget of one round. Rows beyond it are read in batches. */
  private static final int BYTES_PER_DOCUMENT = 96;

  /** Keeps a round's replies within a request's memory limit on a small heap. */
  private static final int MAX_ROUND_IDS = 1 << 17;

  /** Bounds the accumulators that are held before their results are reported. */
  private static final int MAX_ACCUMULATOR_COUNT = 16_384;

  private static final int MAX_GROUPS_BYTES = 4 << 20;
  private static final int GROUP_BYTES = 64;
  private static final int ACCUMULATOR_BYTES = 40;

  /** The heap size of a document's decoded id and block descriptor in a reply. */
  private static final int DESCRIPTOR_BYTES = 20;

  private static final int RESERVATION_STEP_BYTES = 256 << 10;

  private final HeaderAggregation request;
  private final List<Field> fields;
  private final ItemAggregation.Sink sink;
  private final SearchContext context;
  private final ViewGroup root;
  private final Map<Row, Accumulator[]> groups = new HashMap<>();
  private final MemoryReservation memory;
  private long repliesBytes;
  private long groupsBytes;

  HeaderAggregator(HeaderAggregation request, ItemAggregation.Sink sink, SearchContext context) {
    this.request = request;
    this.fields = request.listFields();
    this.sink = sink;
    this.context = context;
    this.root = context.views().getFederation().getRootGroup();
    this.memory =
        new MemoryReservation(
            context.getRunner().getContext().getGovernor()::changeMemory, RESERVATION_STEP_BYTES);
  }

  void aggregate(Condition condition) {
    boolean isRootOnly = root.fields().containsAll(fields);
    Search search = Search.create(condition, !isRootOnly, context);
    RecheckedFetch fetch =
        new RecheckedFetch(request.filter(), new Projection(fields, List.of()), search);
    boolean readsRootRows = isRootOnly && !fetch.hasRecheck();
    search.forEachWindow(
        window -> {
          if (readsRootRows) {
            for (IdList ids : window.ids().partition(MAX_ROUND_IDS)) {
              addAssembled(addRootRows(ids, search), fetch);
            }
          } else {
            addAssembled(window.ids(), fetch);
          }
        });
  }

  /** Returns the ids whose rows exceeded the budget. */
  private IdList addRootRows(IdList ids, Search search) {
    List<RowProjection> projections = List.of(RowProjection.of(root.fragment(), fields));
    BindJoin.Request<FetchResult> fetch =
        new BindJoin.Request<>(
            ids,
            context.views().select(root, Atom.of(root.fragment()), search.headerFilters()),
            true,
            (_, routedIds) ->
                new Subquery.Fetch(
                    routedIds, projections, null, routedIds.size() * BYTES_PER_DOCUMENT));
    List<SubqueryRunner.Reply<FetchResult>> replies = context.bindJoin().execute(fetch).replies();
    repliesBytes = replies.stream().mapToLong(reply -> estimateHeapBytes(reply.result())).sum();
    try (memory) {
      memory.setByteCount(repliesBytes);
      return addReplies(replies);
    }
  }

  private static long estimateHeapBytes(FetchResult result) {
    return HeapRegions.estimateArrayBytes(result.getByteCount())
        + (long) DESCRIPTOR_BYTES * result.getIds().size();
  }

  /** The replies and the groups stay reserved while the sink waits for its lane or for memory. */
  private IdList addReplies(List<SubqueryRunner.Reply<FetchResult>> replies) {
    List<IdList> remainingIds = new ArrayList<>();
    for (SubqueryRunner.Reply<FetchResult> reply : replies) {
      FetchResult result = reply.result();
      for (int i = 0; i < result.getIds().size(); i++) {
        if (result.getRowCount(i, 0) > 0) {
          add(RowCodec.read(result.openBlock(i, 0), root.fragment(), fields));
          memory.setByteCount(repliesBytes + groupsBytes);
        }
      }
      remainingIds.add(
          result.getIds().select(i -> result.getRowCount(i, 0) < result.getTotalCount(i, 0)));
    }
    report();
    return IdList.unionAll(remainingIds);
  }

  /** A document whose values an unreachable source leaves unknown is omitted. */
  private void addAssembled(IdList ids, RecheckedFetch assembler) {
    for (IdList batch :
        ids.isEmpty() ? List.<IdList>of() : ids.partition(assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(
              batch.toList().stream().map(id -> new Scan.Position(null, id)).toList())) {
        if (document.getMissingSources(root.fragment()).isEmpty()) {
          add(document.getHeaderRow(fields));
          // The row may be large, so only the sink, which can spill, may keep it.
          report();
        }
      }
    }
    assembler.release();
  }

  private void add(Row header) {
    List<HeaderAggregation.Aggregate> aggregates = request.aggregates();
    Row key = fields.equals(request.keyFields()) ? header : header.project(request.keyFields());
    Accumulator[] accumulators = groups.get(key);
    if (accumulators == null) {
      accumulators = createAccumulators();
      groups.put(key, accumulators);
      groupsBytes +=
          GROUP_BYTES + header.estimateBytes() + (long) ACCUMULATOR_BYTES * accumulators.length;
    }
    for (int i = 0; i < accumulators.length; i++) {
      Field field = aggregates.get(i).field();
      accumulators[i].add(
          field == null ? (Object) true : field.type().toSqlValue(header.get(field)));
    }
    if (groups.size() * accumulators.length > MAX_ACCUMULATOR_COUNT
        || groupsBytes > MAX_GROUPS_BYTES) {
      report();
    }
  }

  private Accumulator[] createAccumulators() {
    return request.aggregates().stream()
        .map(aggregate -> new Accumulator(aggregate.function(), aggregate.getType()))
        .toArray(Accumulator[]::new);
  }

  private void report() {
    groups.forEach(
        (key, accumulators) -> {
          @Nullable Object[] values = new Object[accumulators.length];
          for (int i = 0; i < values.length; i++) {
            values[i] = accumulators[i].getResult();
          }
          sink.accept(key, values);
        });
    groups.clear();
    groupsBytes = 0;
  }
}
