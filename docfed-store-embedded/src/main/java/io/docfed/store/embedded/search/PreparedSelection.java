package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.store.embedded.segment.StoredColumn;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.Delta;
import io.docfed.store.embedded.state.DocumentSource;
import io.docfed.store.embedded.state.SegmentView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A selection, with the work done that is the same for every source. For one thread. */
final class PreparedSelection {
  private final Selection selection;
  private final ReadContext context;
  private final List<PreparedAtom> atoms;

  PreparedSelection(Selection selection, ReadContext context) {
    this.selection = selection;
    this.context = context;
    atoms = new ArrayList<>(selection.atoms().size());
    for (Atom atom : selection.atoms()) {
      atoms.add(new PreparedAtom(atom, context));
    }
  }

  boolean hasBoundIds() {
    return selection.ids() != null;
  }

  /** Returns the values of a header field that the range filters allow. */
  FieldFilter.Range getRange(Field field) {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    for (Atom atom : selection.atoms()) {
      for (FieldFilter filter : atom.filters()) {
        if (filter instanceof FieldFilter.Range range && range.field().equals(field)) {
          min = Math.max(min, range.min());
          max = Math.min(max, range.max());
        }
      }
    }
    return new FieldFilter.Range(field, min, max);
  }

  /** Returns this selection with a part of {@link #getRange} instead of the field's ranges. */
  PreparedSelection withRange(Fragment header, FieldFilter.Range range) {
    List<FieldFilter> headerFilters = new ArrayList<>(List.of(range));
    List<Atom> newAtoms = new ArrayList<>();
    for (Atom atom : selection.atoms()) {
      if (!atom.fragment().isHeader()) {
        newAtoms.add(atom);
        continue;
      }
      for (FieldFilter filter : atom.filters()) {
        if (!(filter instanceof FieldFilter.Range && filter.field().equals(range.field()))) {
          headerFilters.add(filter);
        }
      }
    }
    newAtoms.add(new Atom(header, headerFilters));
    return new PreparedSelection(
        new Selection(selection.range(), selection.ids(), newAtoms), context);
  }

  /**
   * Returns the search of the part of a source within limitRange, or null if nothing there can
   * match.
   */
  @Nullable SourceSearch prepare(DocumentSource source, IdRange limitRange) {
    IdRange range = selection.range().intersect(limitRange).intersect(source.getIdRange());
    if (range.isEmpty()) {
      return null;
    }
    IdList ids = selection.ids() == null ? null : selection.ids().within(range);
    if (ids != null && ids.isEmpty()) {
      return null;
    }
    IdRange searchedRange = ids == null ? range : ids.getRange();
    SourceSearch search = createSearch(source, searchedRange, ids);
    return search.from < search.to ? search : null;
  }

  private SourceSearch createSearch(DocumentSource source, IdRange range, @Nullable IdList ids) {
    HeaderPrefilter prefilter = context.getPrefilter();
    HeaderPrefilter.Barrier barrier = prefilter == null ? null : prefilter.barrier();
    if (prefilter != null
        && barrier != null
        && !(barrier.isDecidedByFields() && canApplyPredicates(prefilter, source))) {
      return new BarrierSearch(
          source, range, ids, context, barrier.testFactory().get(), selection.atoms());
    }
    return switch (source) {
      case SegmentView segment ->
          new SegmentSearch(segment, range, ids, context, addPrefilter(segment));
      case Delta delta ->
          new DeltaSearch(
              delta, range, ids, context, atoms, delta.createCondition(selection.atoms()));
    };
  }

  /** Returns whether the source's own search omits every document that fails a predicate. */
  private static boolean canApplyPredicates(HeaderPrefilter prefilter, DocumentSource source) {
    Table table =
        source instanceof SegmentView view ? view.segment().findTable(Schema.HEADER_INDEX) : null;
    return table == null
        || prefilter.predicatesByField().keySet().stream()
            .allMatch(field -> findValues(prefilter, table, field) != null);
  }

  /** Returns values that include all of the field's that pass, or null if no list can. */
  private static @Nullable List<String> findValues(
      HeaderPrefilter prefilter, Table table, Field field) {
    StoredColumn column = table.getColumn(field);
    return column.hasNulls() && prefilter.acceptsNull(field) ? null : column.findDistinctStrings();
  }

  /** Returns the atoms, with the prefilter as further filters of the header's atom. */
  private List<PreparedAtom> addPrefilter(SegmentView view) {
    HeaderPrefilter prefilter = context.getPrefilter();
    Table table = view.segment().findTable(Schema.HEADER_INDEX);
    if (prefilter == null || table == null) {
      return atoms;
    }
    List<FieldFilter> headerFilters = new ArrayList<>();
    List<PreparedAtom> newAtoms = new ArrayList<>();
    for (int i = 0; i < atoms.size(); i++) {
      Atom atom = selection.atoms().get(i);
      if (atom.fragment().isHeader()) {
        headerFilters.addAll(atom.filters());
      } else {
        newAtoms.add(atoms.get(i));
      }
    }
    prefilter
        .predicatesByField()
        .forEach(
            (field, predicate) -> {
              List<String> strings = findValues(prefilter, table, field);
              if (strings != null) {
                List<Object> values = new ArrayList<>(strings);
                values.removeIf(predicate.negate());
                for (FieldFilter filter : List.copyOf(headerFilters)) {
                  if (filter.field().equals(field)) {
                    values.removeIf(value -> !filter.matches(value));
                    headerFilters.remove(filter);
                  }
                }
                headerFilters.addFirst(new FieldFilter.In(field, values));
              }
            });
    if (headerFilters.isEmpty()) {
      return atoms;
    }
    newAtoms.addFirst(new PreparedAtom(new Atom(prefilter.header(), headerFilters), context));
    return newAtoms;
  }
}
