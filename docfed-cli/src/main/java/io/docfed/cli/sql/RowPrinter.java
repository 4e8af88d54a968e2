package io.docfed.cli.sql;

import com.fasterxml.jackson.core.JsonParser;
import io.docfed.model.json.JsonNulls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prints rows as they arrive, in memory that is bounded whatever their number and size. */
interface RowPrinter {
  /** The keys that only some rows have, which are notes on a row and not columns. */
  Set<String> ANNOTATIONS = Set.of("_truncated", "_missing", JsonNulls.KEY);

  /** Gives the name of each column's type, before the first row. A collection has none. */
  default void setColumnTypes(Map<String, String> typesByColumn) {}

  /** Returns how many cells have been given an apostrophe. */
  default long getEscapedCellCount() {
    return 0;
  }

  /** Consumes the object that the parser is at the start of. */
  void printRow(JsonParser row) throws IOException;

  /** Called instead of {@link #printRow} if the result has no rows. */
  default void printEmptyResult(List<String> columnNames) throws IOException {}

  /** Returns the number of rows whose _truncated key the format has omitted. */
  default long getUnmarkedTruncationCount() {
    return 0;
  }

  /** Prints what is still buffered. */
  default void finish() throws IOException {}
}
