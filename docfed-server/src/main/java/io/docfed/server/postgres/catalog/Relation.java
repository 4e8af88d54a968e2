package io.docfed.server.postgres.catalog;

import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ColumnNamesContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A compiled table or query. Each call of {@code rows} computes all its rows. */
record Relation(List<Column> columns, Supplier<List<List<@Nullable Object>>> rows) {
  /** Renames the first columns. */
  Relation renameColumns(@Nullable ColumnNamesContext names) {
    if (names == null) {
      return this;
    } else if (names.name().size() > columns.size()) {
      throw Compilation.createInvalid(
          "an alias names more than the " + columns.size() + " columns of its table");
    }
    List<Column> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.name().size(); i++) {
      renamed.set(i, new Column(Identifiers.parseName(names.name(i)), columns.get(i).type()));
    }
    return new Relation(renamed, rows);
  }
}
