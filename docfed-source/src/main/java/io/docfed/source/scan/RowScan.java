package io.docfed.source.scan;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for rows of one fragment, in identity order, and in key order within a document if
 * ascending.
 *
 * @param ids if not null, at most {@link ScanningStore#MAX_SCAN_IDS} ids, all within the range
 * @param fields the fields that must be set. They include a collection's key and the filtered
 *     fields
 * @param afterKey if not null, only items with a larger key are needed
 * @param expectedRowCount how many rows the reader will probably take, as a hint for a page size
 */
public record RowScan(
    Atom atom,
    IdRange range,
    @Nullable IdList ids,
    List<Field> fields,
    boolean descending,
    @Nullable Object afterKey,
    int expectedRowCount) {
  public RowScan withAtom(Atom newAtom) {
    return new RowScan(newAtom, range, ids, fields, descending, afterKey, expectedRowCount);
  }

  /** Returns whether the id is within the range and among the ids. */
  public boolean selectsId(DocumentId id) {
    return range.contains(id) && (ids == null || ids.contains(id));
  }

  /** Returns whether the request needs the row. */
  public boolean matches(DocumentId id, Row row) {
    return selectsId(id)
        && (afterKey == null || Values.compare(row.getKey(), afterKey) > 0)
        && atom.matches(row);
  }
}
