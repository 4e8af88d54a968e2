package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.List;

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
