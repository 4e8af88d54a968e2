package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.source.store.HeaderPrefilter.HeaderTest;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.RowCursor;
import io.docfed.store.embedded.state.RowSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tests a row filter on every document, and the atoms only on those that pass it. It uses no index,
 * zone map or compiled filter, because their time depends on the values of the other documents.
 */
final class BarrierSearch extends SourceSearch {
  private final HeaderTest rowFilter;
  private final List<Atom> atoms;

  BarrierSearch(
      DocumentSource source,
      IdRange range,
      @Nullable IdList ids,
      ReadContext context,
      HeaderTest rowFilter,
      List<Atom> atoms) {
    super(source, range, ids, context);
    this.rowFilter = rowFilter;
    this.atoms = atoms;
  }

  @Override
  void scan(int start, int end, boolean descending, int expectedCount, BatchSink sink) {
    scanEachDocument(start, end, descending, this::matches, sink);
  }

  @Override
  void tightenBounds() {}

  private boolean matches(int ordinal) {
    if (!context.isVisible(source, ordinal)
        || !rowFilter.test(
            source.getId(ordinal), source.getRows(ordinal, Schema.HEADER_INDEX)::getHeaderValue)) {
      return false;
    }
    for (Atom atom : atoms) {
      if (!hasMatchingRow(atom, source.getRows(ordinal, atom.fragment().index()))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasMatchingRow(Atom atom, RowSet rows) {
    for (RowCursor cursor = rows.openCursor(); cursor.advance(); ) {
      context.recordWork(1);
      Row added = cursor.getAddedRow();
      if (added != null
          ? atom.matches(added)
          : matchesStoredRow(atom, Objects.requireNonNull(rows.table()), cursor.getStoredRow())) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesStoredRow(Atom atom, Table table, int row) {
    for (FieldFilter filter : atom.filters()) {
      if (!filter.matches(table.getColumn(filter.field()).get(row))) {
        return false;
      }
    }
    return true;
  }
}
