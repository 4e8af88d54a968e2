package io.docfed.server.postgres.catalog;

import io.docfed.server.postgres.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table in FROM, and its current row. */
final class Binding {
  final String alias;
  final List<Column> columns;

  /** Null on the unmatched side of an outer join. */
  @Nullable List<@Nullable Object> row;

  Binding(String alias, List<Column> columns) {
    this.alias = alias;
    this.columns = columns;
  }

  @Nullable Object getValue(int columnIndex) {
    return row == null ? null : row.get(columnIndex);
  }
}
