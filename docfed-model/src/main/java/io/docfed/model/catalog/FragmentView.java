package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of one fragment that a source holds.
 *
 * @param fields in schema order. A collection's view holds all its fields, and the views of the
 *     header's root hold {@code _version}
 * @param selection filters on held fields. The header's selection decides which documents the
 *     source holds at all; a collection's selection decides which items
 */
public record FragmentView(Fragment fragment, List<Field> fields, List<FieldFilter> selection) {
  public static FragmentView of(Fragment fragment) {
    return new FragmentView(fragment, fragment.fields(), List.of());
  }

  /**
   * Returns this view of an earlier version over the fields of {@code schema}, without the dropped
   * ones and their filters. Returns null if nothing of it remains.
   */
  public @Nullable FragmentView findCounterpart(Schema schema) {
    List<Field> kept =
        fields.stream().flatMap(field -> Stream.ofNullable(schema.findCounterpart(field))).toList();
    return kept.isEmpty()
        ? null
        : new FragmentView(
            schema.getFragment(fragment.index()),
            kept,
            selection.stream()
                .flatMap(
                    filter ->
                        Stream.ofNullable(schema.findCounterpart(filter.field()))
                            .map(filter::withField))
                .toList());
  }

  /** Returns whether this view selects every row that {@code other} does. */
  public boolean coversRowsOf(FragmentView other) {
    return new Atom(fragment, other.selection).implies(new Atom(fragment, selection));
  }

  public boolean selects(Row row) {
    return FieldFilter.matchesAll(selection, row);
  }

  /** Returns whether the view selects the row, and has a field for each of its non-null values. */
  public boolean coversRow(Row row) {
    return selects(row) && row.project(fields).equals(row);
  }

  /** Returns whether each document that has items at the source has a row of this view. */
  public boolean listsAllDocuments() {
    return fragment.isHeader() && (fields.contains(Schema.VERSION_FIELD) || !selection.isEmpty());
  }
}
