package io.docfed.capture;

import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Draws the rows of a {@link SimulatedDatabase}. Field 2 of each fragment behaves like a TOAST
 * column, and a negative value in field 3 or 1 is invalid.
 */
record SimulatedRows(Source source, Random random) {
  static final int TOAST_INDEX = 2;

  private static int getInvalidIndex(RowKey key) {
    return key.isHeader() ? 3 : 1;
  }

  static boolean isInvalid(RowKey key, Row row) {
    return (Long) row.get(getInvalidIndex(key)) < 0;
  }

  RowKey drawKey(int fragmentIndex) {
    // The ids lie in the stripes of two shards.
    DocumentId id = DocumentId.of(random.nextInt(8) * 128L);
    return RowKey.of(
        id, fragmentIndex, fragmentIndex == 0 ? null : (Object) (long) random.nextInt(7));
  }

  Row drawRow(RowKey key) {
    long number = random.nextInt(25) == 0 ? -1 : random.nextInt(1000);
    String text = "text " + random.nextInt(1000);
    return key.isHeader()
        ? Row.of(null, random.nextInt(12) == 0 ? "elsewhere" : source.name(), text, number)
        : Row.of(key.itemKey(), number, text);
  }

  static CapturedRow captureRow(RowKey key, Row row, Set<Integer> omittedFields) {
    Row values = omittedFields.isEmpty() ? row : row.with(TOAST_INDEX, null);
    return isInvalid(key, row)
        ? new CapturedRow(
            values.with(getInvalidIndex(key), null),
            omittedFields,
            Map.of(getInvalidIndex(key), "is negative"))
        : new CapturedRow(values, omittedFields, Map.of());
  }

  Row createValidRow(RowKey key, long number) {
    return key.isHeader()
        ? Row.of(null, source.name(), "text", number)
        : Row.of(key.itemKey(), number, "text");
  }
}
