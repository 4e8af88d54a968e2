package io.docfed.store.embedded.search;

import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.GroupTotals;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.store.embedded.segment.BatchAggregator;
import io.docfed.store.embedded.segment.SegmentRead;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowCursor;
import io.docfed.store.embedded.state.RowSet;
import io.docfed.store.embedded.state.SegmentView;
import io.docfed.store.embedded.state.StoreState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers one {@link Subquery.Aggregate} on one state. */
public final class Aggregator {
  private final StoreState state;
  private final ReadContext context;
  private final RowGrouping grouping;
  private final List<Field> fields;
  private final PreparedSelection selection;
  private final PreparedAtom rowAtom;
  private final GroupTotals totals;

  public Aggregator(StoreState state, Subquery.Aggregate aggregate, ReadContext context) {
    this.state = state;
    this.context = context;
    grouping = aggregate.grouping();
    fields = grouping.listFields();
    Selection whole = aggregate.selection();
    // A document that fails an atom which its aggregated rows imply has none of them.
    List<Atom> atoms =
        whole.atoms().stream().filter(atom -> !grouping.rows().implies(atom)).toList();
    selection = new PreparedSelection(new Selection(whole.range(), whole.ids(), atoms), context);
    rowAtom = PreparedAtom.createForSelectedDocuments(grouping.rows(), context);
    totals = new GroupTotals(grouping, aggregate.maxBytes());
  }

  public AggregateResult aggregate() {
    for (DocumentSource source : state.getSources(false)) {
      SourceSearch search = totals.hasOverflowed() ? null : selection.prepare(source, IdRange.ALL);
      if (search != null && !(source instanceof SegmentView view && tryAddBatches(view, search))) {
        addEachDocument(search);
      }
    }
    return totals.getResult();
  }

  private boolean tryAddBatches(SegmentView view, SourceSearch search) {
    Table table = view.segment().findTable(rowAtom.getFragmentIndex());
    if (table == null) {
      return true;
    }
    long documentCount = search.ids == null ? search.to - search.from : search.ids.size();
    BatchAggregator aggregator =
        BatchAggregator.tryCreate(
            grouping,
            table,
            view.segment().findTable(Schema.HEADER_INDEX),
            1 + documentCount * table.getRowCount() / view.getDocumentCount(),
            totals);
    if (aggregator == null) {
      return false;
    }
    RowBatcher batcher =
        new RowBatcher(
            table, rowAtom.hasFilters() ? rowAtom.compile(table) : null, aggregator, context);
    search.scan(
        search.from,
        search.to,
        false,
        Integer.MAX_VALUE,
        (ordinals, count) -> {
          batcher.addDocuments(ordinals, count);
          return !totals.hasOverflowed();
        });
    batcher.finish();
    return true;
  }

  private void addEachDocument(SourceSearch search) {
    search.scan(
        search.from,
        search.to,
        false,
        Integer.MAX_VALUE,
        (ordinals, count) -> {
          for (int i = 0; i < count; i++) {
            addDocument(search.source, ordinals[i]);
          }
          return !totals.hasOverflowed();
        });
  }

  private void addDocument(DocumentSource source, int ordinal) {
    RowSet rows = source.getRows(ordinal, rowAtom.getFragmentIndex());
    @Nullable Object[] headerValues = new Object[state.schema().schema().getHeader().rowWidth()];
    for (Field field : fields) {
      if (field.isHeaderField()) {
        headerValues[field.index()] =
            source.getRows(ordinal, Schema.HEADER_INDEX).getHeaderValue(field);
      }
    }
    Row header = new Row(headerValues);
    for (RowCursor cursor = rows.openCursor(); !totals.hasOverflowed() && cursor.advance(); ) {
      if (rowAtom.matches(rows, cursor)) {
        totals.add(grouping.createPartialGroup(header, readItem(rows, cursor)));
      }
      context.recordWork(1);
      SegmentRead.getCurrent().validateIfLarge();
    }
  }

  /** Decodes only the fields that the grouping reads. */
  private Row readItem(RowSet rows, RowCursor cursor) {
    Row added = cursor.getAddedRow();
    if (added != null) {
      return added;
    }
    @Nullable Object[] values = new Object[grouping.rows().fragment().rowWidth()];
    for (Field field : fields) {
      if (!field.isHeaderField()) {
        values[field.index()] =
            Objects.requireNonNull(rows.table()).getColumn(field).get(cursor.getStoredRow());
      }
    }
    return new Row(values);
  }
}
