package io.docfed.store.postgresql.table;

import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A boolean column. */
final class BooleanColumn extends MappedColumn {
  BooleanColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
  }

  @Override
  String findLiteral(Object storedValue) {
    return storedValue.toString();
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    return row.getObject(index);
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    return matchAny(
        alias,
        Stream.<Object>of(0L, 1L).filter(value -> SqlField.isInRange(value, start, end)).toList());
  }
}
