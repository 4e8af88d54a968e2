package io.docfed.source.node.rebaseline;

import com.google.common.collect.Lists;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A row that the database does not hold as the commit log has left it.
 *
 * @param logged the row according to the log, or null if it is {@link Kind#UNDELETED}
 * @param fields the fields whose logged values the database lacks
 * @param commitNumbers the commits whose effect on the row is missing
 * @param fingerprints one for each changed field, or else for the row. It covers the document, the
 *     row, the commit and what the database has instead
 */
record RowDifference(
    Kind kind,
    Fragment fragment,
    RowKey key,
    @Nullable Row logged,
    List<Field> fields,
    SortedSet<Long> commitNumbers,
    List<Long> fingerprints) {
  enum Kind {
    /** The database lacks a row that the log has. */
    ABSENT,
    /** The database has a row that the log has deleted. */
    UNDELETED,
    /** The database has other values. */
    CHANGED
  }

  String describe() {
    String row = fragment.isHeader() ? "the header" : fragment.name() + " " + formatKey();
    return switch (kind) {
      case ABSENT -> row + " is absent";
      case UNDELETED -> row + " is not deleted";
      case CHANGED ->
          row + " has another " + String.join(", ", Lists.transform(fields, Field::name));
    };
  }

  String formatKey() {
    return JsonValues.formatStoredValue(fragment.getKeyField().type(), key.itemKey());
  }
}
