package io.docfed.store.embedded.search;

import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.store.embedded.segment.NumberColumn;
import io.docfed.store.embedded.segment.Prefetcher;
import io.docfed.store.embedded.segment.PreparedFilter;
import io.docfed.store.embedded.segment.RowMatcher;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.RowCursor;
import io.docfed.store.embedded.state.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An atom, with its matcher for each table that one read has visited. For one thread. */
final class PreparedAtom {
  private final Atom atom;
  private final Prefetcher prefetcher;
  private final List<PreparedFilter> filters;
  private final List<RowMatcher> matchers = new ArrayList<>();

  PreparedAtom(Atom atom, ReadContext context) {
    this(atom, context, true);
  }

  /**
   * Prepares an atom that is tested on the rows of documents that are already selected. It reads no
   * text index, whose time would depend on the words of documents that a row filter hides.
   */
  static PreparedAtom createForSelectedDocuments(Atom atom, ReadContext context) {
    return new PreparedAtom(atom, context, false);
  }

  private PreparedAtom(Atom atom, ReadContext context, boolean mayUseTextIndex) {
    prefetcher = context.getPrefetcher();
    this.atom = atom;
    filters = new ArrayList<>(atom.filters().size());
    for (FieldFilter filter : atom.filters()) {
      filters.add(PreparedFilter.of(filter, mayUseTextIndex));
    }
  }

  int getFragmentIndex() {
    return atom.fragment().index();
  }

  boolean hasFilters() {
    return !filters.isEmpty();
  }

  /** Compiles without looking for an earlier matcher, for a caller that visits each table once. */
  RowMatcher compile(Table table) {
    return new RowMatcher(table, filters, prefetcher);
  }

  boolean matches(RowSet rows, RowCursor cursor) {
    Row row = cursor.getAddedRow();
    return !hasFilters()
        || (row != null ? atom.matches(row) : getMatcher(rows).test(cursor.getStoredRow()));
  }

  boolean anyMatch(RowSet rows) {
    for (Row row : rows.addedRows()) {
      if (atom.matches(row)) {
        return true;
      }
    }
    return rows.from() < rows.to()
        && getMatcher(rows).anyMatch(rows.from(), rows.to(), rows.removedRows());
  }

  int count(RowSet rows) {
    if (!hasFilters()) {
      return rows.size();
    }
    int[] count = {0};
    for (Row row : rows.addedRows()) {
      count[0] += atom.matches(row) ? 1 : 0;
    }
    if (rows.from() < rows.to()) {
      getMatcher(rows)
          .forEachMatch(rows.from(), rows.to(), row -> count[0] += rows.isRemoved(row) ? 0 : 1);
    }
    return count[0];
  }

  /** Sets one row of output to the result of an {@link Output.ItemSum}. */
  void sum(RowSet rows, Field field, Column output, int outputIndex) {
    WideSum sum = new WideSum();
    for (Row row : rows.addedRows()) {
      if (row.get(field) instanceof Long value && atom.matches(row)) {
        sum.add(value);
      }
    }
    Table table = rows.table();
    if (table != null
        && rows.to() - rows.from() > rows.removedRows().length
        && table.getColumn(field) instanceof NumberColumn column) {
      if (!hasFilters() && table.hasStoredSum(field)) {
        sum.add(table.getStoredSum(field, rows.ordinal()));
        for (int row : rows.removedRows()) {
          sum.subtract(column.getLong(row));
        }
      } else {
        getMatcher(rows)
            .forEachMatch(
                rows.from(),
                rows.to(),
                row -> {
                  if (!column.isNull(row) && !rows.isRemoved(row)) {
                    sum.add(column.getLong(row));
                  }
                });
      }
    }
    sum.writeTo(output, outputIndex);
  }

  private RowMatcher getMatcher(RowSet rows) {
    Table table = Objects.requireNonNull(rows.table());
    for (int i = matchers.size() - 1; i >= 0; i--) {
      if (matchers.get(i).getTable() == table) {
        return matchers.get(i);
      }
    }
    matchers.add(compile(table));
    return matchers.getLast();
  }
}
