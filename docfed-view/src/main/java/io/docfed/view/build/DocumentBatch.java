package io.docfed.view.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Documents as a view stores them, in ascending id order. The rows stay encoded until iteration
 * reaches their document, and a large collection is streamed from its source whenever it is read.
 * Rows may have more fields than the view stores. A batch ends early, but never before its first
 * id, once its responses reach a byte limit.
 */
public final class DocumentBatch implements Iterable<Document> {
  private static final int MIN_FETCH_BYTES = 64 << 10;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  /** A response, of which the first documentCount documents are used. */
  private record Rows(ReadPlan.ShardRead read, FetchResult result, int documentCount) {}

  private record Sums(ReadPlan.ShardRead read, FindResult result) {}

  /** One document's blocks in one response, and the next response that has the document. */
  private record Part(Rows rows, int index, @Nullable Part next) {}

  private final ReadPlan plan;
  private final MaterializedView view;
  private final SourceCalls calls;
  private final IdList ids;
  private final Queue<Rows> rowResponses = new ConcurrentLinkedQueue<>();
  private final Queue<Sums> sumResponses = new ConcurrentLinkedQueue<>();

  private final Set<DocumentId> invalidIds = new TreeSet<>();
  private final int fetchBytes;
  private final AtomicLong remainingBytes;

  /** The ids that every shard has read. */
  private final AtomicReference<IdRange> readRange = new AtomicReference<>(IdRange.ALL);

  private volatile boolean isPartial;

  private DocumentBatch(ReadPlan plan, SourceCalls calls, IdList ids, long maxBytes) {
    this.plan = plan;
    this.calls = calls;
    this.ids = ids;
    view = plan.view();
    remainingBytes = new AtomicLong(maxBytes);
    // Each shard may add one response after the limit is reached.
    fetchBytes = Math.clamp(maxBytes / 2 / plan.reads().size(), MIN_FETCH_BYTES, MAX_FETCH_BYTES);
  }

  /** Reads from all shards concurrently. Ids that do not belong in the view are omitted. */
  static DocumentBatch fetch(ReadPlan plan, SourceCalls calls, IdBatch ids, long maxBytes) {
    DocumentBatch batch = new DocumentBatch(plan, calls, ids.ids(), maxBytes);
    calls.mapConcurrently(plan.reads(), read -> batch.readShard(read, ids));
    return batch;
  }

  /** Like {@link #fetch}, but a partition of the header may be unreachable. */
  public static DocumentBatch fetchReachable(
      ReadPlan plan, SourceCalls calls, IdList ids, long maxBytes) {
    DocumentBatch batch = new DocumentBatch(plan, calls, ids, maxBytes);
    calls.mapConcurrently(
        plan.reads(),
        read -> {
          try {
            return batch.readShard(read, new IdBatch(ids, Map.of(), false));
          } catch (DocfedException e) {
            if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE || !holdsHeader(read)) {
              throw e;
            }
            batch.rowResponses.removeIf(
                rows -> rows.read().shard().index() == read.shard().index());
            batch.isPartial = true;
            return IdList.EMPTY;
          }
        });

    return batch;
  }

  private static boolean holdsHeader(ReadPlan.ShardRead read) {
    return !read.projections().isEmpty() && read.projections().getFirst().getFragment().isHeader();
  }

  /** Returns the ids that the batch answers for. Any other may lie in an unreachable partition. */
  public IdList listDecidedIds() {
    if (!isPartial) {
      return getIds();
    }
    return IdList.unionAll(
            rowResponses.stream()
                .filter(rows -> holdsHeader(rows.read()))
                .map(
                    rows ->
                        rows.result()
                            .getIds()
                            .select(index -> rows.result().getTotalCount(index, 0) > 0))
                .toList())
        .intersect(getIds());
  }

  /**
   * Returns the documents that iteration has omitted so far because two partitions hold items with
   * one key. They must be gaps, so that the sources report them.
   */
  public IdList listInvalidIds() {
    return IdList.copyOf(invalidIds);
  }

  /** Returns the requested ids that fit the byte limit. */
  public IdList getIds() {
    return ids.within(requireNonNull(readRange.get()));
  }

  private IdList readShard(ReadPlan.ShardRead read, IdBatch batch) {
    IdList shardIds = selectIds(read.shard(), batch);
    boolean hasReadRows = false;
    for (IdList chunk : shardIds.partition(read.shard().source().capabilities().maxBoundIds())) {
      if (!read.aggregates().isEmpty()) {
        readSums(read, chunk);
      }
      for (IdList remainder = chunk; !remainder.isEmpty() && !read.projections().isEmpty(); ) {
        if (hasReadRows && remainingBytes.get() <= 0) {
          readRange.accumulateAndGet(IdRange.below(remainder.get(0)), IdRange::intersect);
          return shardIds;
        }
        remainder = readRows(read, remainder);
        hasReadRows = true;
      }
    }
    return shardIds;
  }

  /** A partition, or a source that takes few ids in a call, first lists the ones that it has. */
  private IdList selectIds(Shard shard, IdBatch batch) {
    IdList known = batch.idsByShard().get(shard);
    if (known != null) {
      return known;
    }
    IdList covered = shard.selectIds(ids);
    Source source = shard.source();
    if (!batch.isDense()
        || covered.isEmpty()
        || !source.capabilities().scan()
        || (source.getHeaderSelection().isEmpty()
            && covered.size() <= source.capabilities().maxBoundIds())) {
      return covered;
    }
    Selection all = Selection.of().withRange(covered.getRange());
    IdList held =
        calls
            .call(
                shard,
                new Subquery.Find(all, Order.IDENTITY_ASCENDING, Subquery.MAX_IDS, List.of()))
            .ids();
    return held.size() < Subquery.MAX_IDS ? covered.intersect(held) : covered;
  }

  private void readSums(ReadPlan.ShardRead read, IdList chunk) {
    List<Output> outputs = new ArrayList<>();
    for (int index : read.aggregates()) {
      StoredAggregate aggregate = view.aggregates().get(index);
      outputs.add(new Output.ItemCount(aggregate.items()));
      if (aggregate.summedField() != null) {
        outputs.add(new Output.ItemSum(aggregate.items(), aggregate.summedField()));
      }
    }
    Subquery.Find find =
        new Subquery.Find(
            Selection.of().withIds(chunk), Order.IDENTITY_ASCENDING, chunk.size(), outputs);
    sumResponses.add(new Sums(read, calls.call(read.shard(), find)));
  }

  /** Returns the ids that did not fit the response. */
  private IdList readRows(ReadPlan.ShardRead read, IdList chunk) {
    List<RowProjection> projections = read.projections();
    FetchResult result =
        calls.call(read.shard(), new Subquery.Fetch(chunk, projections, null, fetchBytes));
    remainingBytes.addAndGet(-result.getByteCount());
    for (int index = 0;
        result.getByteCount() >= fetchBytes && index < result.getIds().size();
        index++) {
      for (int block = 0; block < projections.size(); block++) {
        if (result.getRowCount(index, block)
            < Math.min(result.getTotalCount(index, block), projections.get(block).maxRows())) {
          rowResponses.add(new Rows(read, result, index + 1));
          return chunk.within(IdRange.above(result.getIds().get(index)));
        }
      }
    }
    rowResponses.add(new Rows(read, result, result.getIds().size()));
    return IdList.EMPTY;
  }

  @Override
  public Iterator<Document> iterator() {
    @Nullable Part[] parts = new Part[ids.size()];
    for (Rows rows : rowResponses) {
      int idIndex = 0;
      for (int index = 0; index < rows.documentCount(); index++) {
        idIndex = ids.advance(idIndex, rows.result().getIds(), index);
        parts[idIndex] = new Part(rows, index, parts[idIndex]);
      }
    }
    StoredAggregate.Value[] sums = collectSums();
    int aggregateCount = view.aggregates().size();
    int idCount = getIds().size();
    return new AbstractIterator<>() {
      private int index = -1;

      @Override
      protected @Nullable Document computeNext() {
        while (++index < idCount) {
          Document document =
              decodeDocument(
                  ids.get(index),
                  parts[index],
                  Arrays.asList(sums)
                      .subList(index * aggregateCount, (index + 1) * aggregateCount));
          if (document != null) {
            return document;
          }
        }
        return endOfData();
      }
    };
  }

  /** Returns the values that the sources computed, by document and then by aggregate. */
  private StoredAggregate.Value[] collectSums() {
    int aggregateCount = view.aggregates().size();
    StoredAggregate.Value[] values = new StoredAggregate.Value[ids.size() * aggregateCount];
    Arrays.fill(values, StoredAggregate.Value.EMPTY);
    for (Sums sums : sumResponses) {
      Iterator<Column> columns = sums.result().columns().iterator();
      for (int aggregate : sums.read().aggregates()) {
        Column counts = columns.next();
        Column totals =
            view.aggregates().get(aggregate).summedField() == null ? null : columns.next();
        int idIndex = 0;
        for (int index = 0; index < sums.result().ids().size(); index++) {
          idIndex = ids.advance(idIndex, sums.result().ids(), index);
          BigInteger total =
              switch (totals == null ? null : totals.get(index)) {
                case Long number -> BigInteger.valueOf(number);
                case BigInteger number -> number;
                case null, default -> BigInteger.ZERO;
              };
          int slot = idIndex * aggregateCount + aggregate;
          values[slot] = values[slot].add(new StoredAggregate.Value(counts.getLong(index), total));
        }
      }
    }
    return values;
  }

  private @Nullable Document decodeDocument(
      DocumentId id, @Nullable Part firstPart, List<StoredAggregate.Value> aggregates) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(view.schema().fragmentIndexCount(), List.of()));

    boolean hasDuplicateKey = false;
    for (Part part = firstPart; part != null; part = part.next()) {
      List<RowProjection> projections = part.rows().read().projections();
      for (int block = 0; block < projections.size(); block++) {
        int fragmentIndex = projections.get(block).getFragment().index();
        List<Row> earlierRows = rows.get(fragmentIndex);
        List<Row> merged = StreamedRows.merge(earlierRows, readBlock(id, part, block));
        hasDuplicateKey |=
            fragmentIndex != Schema.HEADER_INDEX
                && !earlierRows.isEmpty()
                && merged.size() > earlierRows.size()
                && StreamedRows.hasDuplicateKey(merged);
        rows.set(fragmentIndex, merged);
      }
    }
    Atom filter = view.filter();
    // Without a header, the document does not exist or lies in an excluded partition.
    if (rows.getFirst().isEmpty()
        || (filter != null
            && !Iterables.any(rows.get(filter.fragment().index()), filter::matches))) {
      return null;
    }
    if (hasDuplicateKey) {
      invalidIds.add(id);
      return null;
    }
    for (int index : plan.rowAggregates()) {
      StoredAggregate aggregate = view.aggregates().get(index);
      aggregates.set(index, aggregate.compute(rows.get(aggregate.items().fragment().index())));
    }
    for (int index : plan.rowAggregates()) {
      Fragment summed = view.aggregates().get(index).items().fragment();
      if (view.source().findView(summed) == null) {
        rows.set(summed.index(), List.of());
      }
    }
    rows.set(
        Schema.HEADER_INDEX,
        List.of(view.createStoredHeader(rows.getFirst().getFirst(), aggregates)));
    return new Document(id, rows);
  }

  private List<Row> readBlock(DocumentId id, Part part, int block) {
    FetchResult result = part.rows().result();
    ReadPlan.ShardRead read = part.rows().read();
    RowProjection projection = read.projections().get(block);
    int totalCount = result.getTotalCount(part.index(), block);
    return result.getRowCount(part.index(), block) == totalCount
        ? result.readRows(part.index(), block, projection)
        : StreamedRows.fetch(calls, read.shard(), id, projection, totalCount);
  }
}
