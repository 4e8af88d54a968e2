package io.docfed.store.postgresql.table;

import io.docfed.model.value.Values;
import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A column of a JSON or array field. It is read as text, and no source evaluates a filter on it.
 */
abstract class StructuredColumn extends MappedColumn {
  private final ColumnDecoder decoder;

  StructuredColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    decoder = new ColumnDecoder(mapping, column);
  }

  @Override
  public String getValueType() {
    return "text";
  }

  @Override
  public boolean isUnboundedText() {
    return true;
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    return decoder.toExternalValue(row.getString(index));
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    throw new IllegalArgumentException("field " + mapping.getQualifiedName() + " has no filters");
  }

  static Sql matchOversizedText(String text) {
    return Sql.of("octet_length({}) > {}", text, Values.MAX_STRING_BYTES);
  }
}
