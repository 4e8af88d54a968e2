package io.docfed.server.postgres;

import io.docfed.mediator.query.ResultColumn;
import java.util.List;

/**
 * A column of a result or of a system table.
 *
 * @param modifier PostgreSQL's type modifier, or -1
 */
public record Column(String name, PostgresType type, int modifier) {
  public Column(String name, PostgresType type) {
    this(name, type, -1);
  }

  static List<Column> convertAll(List<ResultColumn> columns) {
    return columns.stream()
        .map(
            column ->
                new Column(
                    column.name(),
                    PostgresType.of(column.type()),
                    PostgresType.getModifier(column.type())))
        .toList();
  }
}
