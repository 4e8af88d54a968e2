package io.docfed.store.postgresql.table;

import com.google.common.collect.Lists;
import io.docfed.source.mapping.FragmentMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field without a column: a constant, or the {@code _version} of a header. */
final class ComputedField {
  private ComputedField() {}

  /** The same stored value in every row. */
  record Constant(@Nullable Object value) implements SqlField {
    @Override
    public String getValue(String alias) {
      return "NULL::bigint";
    }

    @Override
    public String getValueType() {
      return "bigint";
    }

    @Override
    public Sql matchAny(String alias, List<Object> storedValues) {
      return value != null && storedValues.contains(value) ? Sql.TRUE : Sql.FALSE;
    }

    @Override
    public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
      return value != null && SqlField.isInRange(value, start, end) ? Sql.TRUE : Sql.FALSE;
    }

    @Override
    public Sql getSum(String alias, Sql condition) {
      return Sql.of(
          "(nullif({}, 0)::numeric * {})",
          Sql.of("count({}.*)", alias).filterRows(condition),
          value == null ? "NULL" : Sql.bindLong((Long) value));
    }

    @Override
    public @Nullable Object readValue(ResultSet row, int index) {
      return value;
    }
  }

  /** The version that a side table holds for the row's identity. */
  record Version(MappedColumn identity, String documentTable) implements SqlField {
    @Override
    public String getValue(String alias) {
      return "coalesce((SELECT v.version FROM %s v WHERE v.id = %s), %d)"
          .formatted(
              documentTable,
              identity.toSideTableId(identity.getValue(alias)),
              FragmentMapping.ADOPTED_VERSION);
    }

    @Override
    public String getValueType() {
      return "bigint";
    }

    @Override
    public Sql matchAny(String alias, List<Object> storedValues) {
      return Sql.of(
          "{} = ANY({})",
          getValue(alias),
          Sql.bindArray(Lists.transform(storedValues, String::valueOf), "bigint"));
    }

    @Override
    public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
      return MappedColumn.compareBounds(
          getValue(alias),
          ">=",
          start == null ? null : Sql.bindLong((Long) start),
          "<",
          end == null ? null : Sql.bindLong((Long) end));
    }

    @Override
    public Object readValue(ResultSet row, int index) throws SQLException {
      return row.getLong(index);
    }
  }
}
