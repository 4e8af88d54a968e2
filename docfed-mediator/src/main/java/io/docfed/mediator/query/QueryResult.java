package io.docfed.mediator.query;

import io.docfed.model.json.JsonSink;
import io.docfed.model.value.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of rows, computed as it is read. Any method may block and throw {@link DocfedException}.
 * For one thread at a time.
 */
public interface QueryResult extends AutoCloseable {
  /** For whole documents: the identity, the header fields, the collections and _version. */
  List<ResultColumn> getColumns();

  /** Moves to the next row, and returns false after the last row of the page. */
  boolean next();

  /** Writes the current row as one JSON object, in bounded memory whatever its size. */
  void writeRow(JsonSink sink);

  /**
   * Returns a SQL value of the current row. A value that a partial answer lacks is null. For a
   * collection column that is not null, returns a {@link CollectionValue}.
   */
  @Nullable Object getValue(int columnIndex);

  /** Returns the outcome, which is final once {@link #next} has returned false. */
  QuerySummary getSummary();

  /** Releases the query's memory and spill files. */
  @Override
  void close();

  /** A value of any size, which can be written until the result moves to its next row. */
  @FunctionalInterface
  interface JsonValue {
    void write(JsonSink sink);
  }

  /** The items of a collection, which are streamed from the sources if they are many. */
  interface CollectionValue extends JsonValue {
    Iterable<Row> getItems();
  }
}
