package io.docfed.store.postgresql.table;

import com.google.common.collect.Lists;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.FieldMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column of any type whose text is a code. Every filter becomes a list of codes. */
final class CodedColumn extends TextColumn {
  private final List<Object> sortedValues;

  CodedColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    sortedValues = mapping.getCodes().values().stream().distinct().sorted(Values::compare).toList();
  }

  @Override
  boolean isWritable() {
    return true;
  }

  @Override
  public boolean mayRespell() {
    return !super.isWritable();
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    Object code = mapping.findExternalValue(storedValue);
    return code == null ? null : super.findLiteral(code);
  }

  @Override
  List<String> listLiterals(List<Object> storedValues) {
    Set<Object> values = Set.copyOf(storedValues);
    return mapping.getCodes().entrySet().stream()
        .filter(code -> values.contains(code.getValue()))
        .map(code -> super.findLiteral(code.getKey()))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    return matchAny(
        alias,
        sortedValues.stream().filter(value -> SqlField.isInRange(value, start, end)).toList());
  }

  /** Returns the position of the row's value among the field's values. */
  @Override
  public Sql getSortKey(String alias) {
    List<String> ranks =
        mapping.getCodes().values().stream()
            .map(value -> String.valueOf(sortedValues.indexOf(value) + 1))
            .toList();
    return Sql.of(
        "({})[array_position({}, {} COLLATE \"C\")]",
        Sql.bindArray(ranks, "integer"),
        Sql.bindArray(List.copyOf(mapping.getCodes().keySet()), "text"),
        getValue(alias));
  }

  @Override
  public Sql getSum(String alias, Sql condition) {
    return requireAllValues(
        alias,
        condition,
        Sql.of(
                "sum(coalesce(({})[{}], CASE WHEN {} IS NOT NULL THEN 'NaN'::numeric END))",
                Sql.bindArray(Lists.transform(sortedValues, String::valueOf), "numeric"),
                getSortKey(alias),
                getReference(alias))
            .filterRows(condition));
  }

  @Override
  Sql matchInvalidValue(String alias) {
    return Sql.of("{} IS NULL", getSortKey(alias));
  }

  @Override
  public Sql matchUndecidableValue(Connection connection, String alias) throws SQLException {
    boolean hasExactOrder =
        column.isInteger()
            || (column.hasType("text", "varchar", "bpchar") && column.isDeterministic());
    return Sql.or(
        List.of(
            super.matchUndecidableValue(connection, alias),
            hasExactOrder
                ? matchBetweenCodes(connection, alias)
                : Sql.of("{} IS NOT NULL AND {}", getReference(alias), matchInvalidValue(alias))));
  }

  /** Matches the ranges around the codes in the column's own order. NOT IN would use no index. */
  private Sql matchBetweenCodes(Connection connection, String alias) throws SQLException {
    String type = column.isInteger() ? "bigint" : column.sqlType();
    List<String> literals =
        mapping.getCodes().keySet().stream()
            .filter(code -> super.findLiteral(code) != null)
            .toList();
    List<String> sortedCodes =
        Sql.of(
                "SELECT code FROM unnest({}) code ORDER BY code{}",
                Sql.bindArray(literals, type),
                column.collation() == null ? "" : " COLLATE " + column.collation())
            .queryStrings(connection);
    List<Sql> ranges = new ArrayList<>();
    Sql lower = null;
    for (String code : sortedCodes) {
      Sql upper = Sql.bind(code, type);
      ranges.add(compareBounds(getReference(alias), ">", lower, "<", upper));
      lower = upper;
    }
    ranges.add(compareBounds(getReference(alias), ">", lower, "<", null));
    return Sql.or(ranges);
  }
}
