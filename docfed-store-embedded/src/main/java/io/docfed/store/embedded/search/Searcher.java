package io.docfed.store.embedded.search;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.segment.NumberColumn;
import io.docfed.store.embedded.segment.StoredColumn;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowSet;
import io.docfed.store.embedded.state.SegmentView;
import io.docfed.store.embedded.state.StoreState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/** Answers the subqueries that have a selection, on one state. For one subquery. */
public final class Searcher {
  /** Rows at this mean distance share pages, and the processor prefetches them. */
  private static final int MAX_ADJACENT_DISTANCE = 4;

  private final StoreState state;
  private final ReadContext context;
  private final PreparedSelection selection;

  public Searcher(StoreState state, Selection selection, ReadContext context) {
    this.state = state;
    this.context = context;
    this.selection = new PreparedSelection(selection, context);
  }

  public FindResult find(Order order, int limit, List<Output> outputs) {
    List<DocumentSource> sources = state.getSources(order.descending());
    Hits hits =
        limit == 0
            ? Hits.EMPTY
            : order.field() == null
                ? findByIdentity(sources, order.descending(), limit)
                : new TopKSearch(state.schema().schema().getHeader(), sources, order, limit)
                    .find(selection);
    List<Column> columns = new ArrayList<>(outputs.size());
    for (Output output : outputs) {
      columns.add(readColumn(sources, hits, output));
    }
    return new FindResult(hits.ids(), columns);
  }

  public long count() {
    long[] total = {0};
    for (DocumentSource source : state.getSources(false)) {
      SourceSearch search = selection.prepare(source, IdRange.ALL);
      if (search != null) {
        search.scan(
            search.from,
            search.to,
            false,
            Integer.MAX_VALUE,
            (_, count) -> {
              total[0] += count;
              return true;
            });
      }
    }
    return total[0];
  }

  public IdRange getBounds() {
    IdRange bounds = IdRange.empty(state.schema().schema().identityType());
    for (DocumentSource source : state.getSources(false)) {
      SourceSearch search = selection.prepare(source, IdRange.ALL);
      if (search != null) {
        search.tightenBounds();
        if (search.from < search.to) {
          bounds =
              bounds.span(IdRange.closed(source.getId(search.from), source.getId(search.to - 1)));
        }
      }
    }
    return bounds;
  }

  private Hits findByIdentity(List<DocumentSource> sources, boolean descending, int limit) {
    List<Hits> parts = new ArrayList<>();
    long hitCount = 0;
    IdRange range = IdRange.ALL;
    for (int sourceNumber = 0; sourceNumber < sources.size(); sourceNumber++) {
      DocumentSource source = sources.get(sourceNumber);
      SourceSearch search = selection.prepare(source, range);
      if (search == null) {
        continue;
      }
      // Hits that precede the whole source keep their rank.
      int precedingCount = 0;
      if (!parts.isEmpty()) {
        DocumentId firstId = source.getId(descending ? search.to - 1 : search.from);
        for (Hits part : parts) {
          int index = part.ids().findLowerBound(firstId);
          precedingCount += descending ? part.ids().size() - index : index;
        }
      }
      Hits found = collect(sourceNumber, search, descending, Math.max(1, limit - precedingCount));
      if (found.ids().isEmpty()) {
        continue;
      }
      parts.add(found);
      hitCount += found.ids().size();
      if (hitCount >= limit) {
        Hits hits = Hits.mergeAll(parts).limit(limit, descending);
        parts.clear();
        parts.add(hits);
        IdList ids = hits.ids();
        range = descending ? IdRange.above(ids.getFirst()) : IdRange.below(ids.getLast());
      }
    }
    return Hits.mergeAll(parts);
  }

  private static Hits collect(
      int sourceNumber, SourceSearch search, boolean descending, int limit) {
    IntArrayList ordinals = new IntArrayList();
    search.scan(
        search.from,
        search.to,
        descending,
        limit,
        (batch, count) -> {
          ordinals.addElements(ordinals.size(), batch, 0, Math.min(count, limit - ordinals.size()));
          return ordinals.size() < limit;
        });
    if (descending) {
      IntArrays.reverse(ordinals.elements(), 0, ordinals.size());
    }
    return Hits.of(sourceNumber, search.source, ordinals.elements(), ordinals.size());
  }

  private Column readColumn(List<DocumentSource> sources, Hits hits, Output output) {
    long[] locations = hits.locations();
    Column column = new Column(locations.length);
    PreparedAtom atom =
        PreparedAtom.createForSelectedDocuments(
            switch (output) {
              case Output.HeaderValue _ -> Atom.of(state.schema().schema().getHeader());
              case Output.ItemCount count -> count.atom();
              case Output.ItemSum sum -> sum.atom();
            },
            context);
    boolean readsRows =
        atom.hasFilters()
            || output instanceof Output.HeaderValue
            || (output instanceof Output.ItemSum sum
                && !state.schema().needsStoredSum(sum.field()));
    RowSet[] sets = new RowSet[Math.min(locations.length, BatchSink.BATCH_SIZE)];
    for (int start = 0; start < locations.length; start += sets.length) {
      int size = Math.min(sets.length, locations.length - start);
      context.recordWork(size);
      if (output instanceof Output.HeaderValue(Field field)
          && tryReadAdjacentHeaders(sources, locations, start, start + size, field, column)) {
        continue;
      }
      for (int i = 0; i < size; i++) {
        sets[i] =
            sources
                .get(Hits.getSourceNumber(locations[start + i]))
                .getRows(Hits.getOrdinal(locations[start + i]), atom.getFragmentIndex());
      }
      if (readsRows) {
        context.prefetch(sets, 0, size, BatchSink.BATCH_SIZE);
      }
      for (int i = 0; i < size; i++) {
        context.recordWork(readsRows ? sets[i].size() / BatchSink.BATCH_SIZE : 0);
        switch (output) {
          case Output.HeaderValue header ->
              column.set(start + i, sets[i].getHeaderValue(header.field()));
          case Output.ItemCount _ -> column.setLong(start + i, atom.count(sets[i]));
          case Output.ItemSum sum -> atom.sum(sets[i], sum.field(), column, start + i);
        }
      }
    }
    return column;
  }

  /**
   * Reads a header field directly from its column, if the documents from..to are close together in
   * one segment. Their rows then need no prefetching.
   */
  private static boolean tryReadAdjacentHeaders(
      List<DocumentSource> sources,
      long[] locations,
      int from,
      int to,
      Field field,
      Column output) {
    int sourceNumber = Hits.getSourceNumber(locations[from]);
    Table table =
        sources.get(sourceNumber) instanceof SegmentView view
            ? view.segment().findTable(Schema.HEADER_INDEX)
            : null;
    if (table == null
        || !table.hasOneRowPerDocument()
        || Hits.getSourceNumber(locations[to - 1]) != sourceNumber
        || locations[to - 1] - locations[from] > (long) MAX_ADJACENT_DISTANCE * (to - from)) {
      return false;
    }
    StoredColumn stored = table.getColumn(field);
    NumberColumn numbers =
        stored instanceof NumberColumn column && !column.hasNulls() ? column : null;
    for (int i = from; i < to; i++) {
      int ordinal = Hits.getOrdinal(locations[i]);
      if (Hits.getSourceNumber(locations[i]) != sourceNumber) {
        DocumentSource changed = sources.get(Hits.getSourceNumber(locations[i]));
        output.set(i, changed.getRows(ordinal, Schema.HEADER_INDEX).getHeaderValue(field));
      } else if (numbers != null) {
        output.setLong(i, numbers.getLong(ordinal));
      } else {
        output.set(i, stored.get(ordinal));
      }
    }
    return true;
  }
}
