package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.view.PinnedSlice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the partial aggregates of one call, slice by slice. */
final class SliceAggregation implements SliceVisitor.SliceTask {
  private static final int MAX_WINDOW_SIZE = 32_768;

  /** Bounds one window of a wide grouping, in which every document may start a group. */
  private static final int MAX_WINDOW_VALUE_COUNT = 1 << 19;

  /** Bounds one window of values that may be long. */
  private static final int MAX_FETCH_BYTES = 256 << 10;

  private static final int MAX_FETCH_WINDOW_SIZE = 4096;

  private final SliceSearch search;
  private final ViewGrouping grouping;
  private final List<Output> outputs;
  private final @Nullable RowProjection boundedProjection;
  private final Deadline deadline;
  private final SliceVisitor visitor;
  private final QueryContext context;
  private final int windowSize;
  private final GroupCollector collector = new GroupCollector();

  SliceAggregation(
      SliceFederation federation, SliceSearch search, ViewGrouping grouping, SliceVisitor visitor) {
    this.search = search;
    this.grouping = grouping;
    this.visitor = visitor;
    context = visitor.getContext();
    deadline = context.getDeadline();
    outputs = grouping.listInputs();
    List<Field> headerFields = grouping.listFields().stream().filter(Field::isHeaderField).toList();
    boundedProjection =
        headerFields.stream().allMatch(federation::hasShortValues)
            ? null
            : RowProjection.of(federation.getHeader(), headerFields);
    int valuesPerGroup = Math.max(1, grouping.keyFields().size() + grouping.measures().size());
    windowSize =
        Math.clamp(
            MAX_WINDOW_VALUE_COUNT / valuesPerGroup,
            1,
            boundedProjection == null ? MAX_WINDOW_SIZE : MAX_FETCH_WINDOW_SIZE);
  }

  ViewOperation.Groups getGroups() {
    return collector.getGroups();
  }

  @Override
  public void visit(PinnedSlice slice) {
    GroupTotals totals = new GroupTotals(grouping);
    IdRange remainder = slice.getRange();
    while (remainder != null && collector.hasCapacity(totals)) {
      visitor.beginPart(this);
      remainder = addWindow(slice, remainder, totals);
    }
    collector.addSlice(slice.getRange(), totals, remainder);
  }

  /** Adds the first matches of the range, and returns the rest of it, or null if there is none. */
  private @Nullable IdRange addWindow(PinnedSlice slice, IdRange range, GroupTotals totals) {
    if (boundedProjection != null) {
      return addFetchedWindow(slice, range, boundedProjection, totals);
    }
    Selection whole = search.asSelection();
    Selection selection =
        Selections.restrict(
            whole != null ? whole : Selection.of().withIds(findIds(slice, range, windowSize)),
            range,
            slice.getSummary());
    if (selection == null) {
      return null;
    }
    if (whole != null && outputs.isEmpty()) {
      totals.addDocumentCount(slice.execute(new Subquery.Count(selection), deadline));
      return null;
    }
    FindResult result =
        slice.execute(
            new Subquery.Find(selection, Order.IDENTITY_ASCENDING, windowSize, outputs), deadline);
    totals.addDocuments(result.columns(), result.ids().size());
    context.recordProcessedIds(result.ids().size());
    return result.ids().size() < windowSize
        ? null
        : range.intersect(IdRange.above(result.ids().getLast()));
  }

  /** Reads the values by a fetch, whose size in bytes is bounded. */
  private @Nullable IdRange addFetchedWindow(
      PinnedSlice slice, IdRange range, RowProjection projection, GroupTotals totals) {
    IdList ids = findIds(slice, range, windowSize);
    if (ids.isEmpty()) {
      return null;
    }
    FetchResult result =
        slice.execute(
            new Subquery.Fetch(ids, List.of(projection), null, MAX_FETCH_BYTES), deadline);
    List<Row> headers = new ArrayList<>(ids.size());
    while (headers.size() < result.getIds().size() && result.getRowCount(headers.size(), 0) > 0) {
      headers.add(
          RowCodec.read(
              result.openBlock(headers.size(), 0), projection.getFragment(), projection.fields()));
    }
    int count = headers.size();
    IdList fetchedIds = result.getIds().slice(0, count);
    totals.addDocuments(
        outputs.stream().map(output -> readColumn(slice, fetchedIds, headers, output)).toList(),
        count);
    context.recordProcessedIds(count);
    if (count < result.getIds().size()) {
      return range.intersect(IdRange.atLeast(result.getIds().get(count)));
    }
    return ids.size() < windowSize ? null : range.intersect(IdRange.above(ids.getLast()));
  }

  private Column readColumn(PinnedSlice slice, IdList ids, List<Row> headers, Output output) {
    if (output instanceof Output.HeaderValue(Field field)) {
      Column column = new Column(headers.size());
      for (int i = 0; i < headers.size(); i++) {
        column.set(i, headers.get(i).get(field));
      }
      return column;
    }
    Subquery.Find find =
        new Subquery.Find(
            Selection.of().withIds(ids), Order.IDENTITY_ASCENDING, ids.size(), List.of(output));
    return slice.execute(find, deadline).columns().getFirst();
  }

  private IdList findIds(PinnedSlice slice, IdRange range, int limit) {
    return Positions.collectIds(
        search.findMatches(slice, range, Order.IDENTITY_ASCENDING, null, limit));
  }
}
