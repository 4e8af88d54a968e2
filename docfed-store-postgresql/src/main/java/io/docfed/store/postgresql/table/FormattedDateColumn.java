package io.docfed.store.postgresql.table;

import com.google.common.collect.Lists;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A text or integer column that spells a date. An index serves a range or an order only if the
 * format begins with the year. No filter is decidable for a value that is no date.
 */
final class FormattedDateColumn extends TextColumn {
  private final DateFormat format;

  FormattedDateColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    format = Objects.requireNonNull(mapping.getDateFormat());
    if (column.isInteger()
        ? !format.getPattern().equals("YYYYMMDD")
        : !column.hasType("text", "varchar", "bpchar")) {
      throw mapping.createError(
          "column %s has the type %s, which does not hold dates in the format %s"
              .formatted(column.name(), column.sqlType(), format.getPattern()));
    }
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    Object text = mapping.findExternalValue(storedValue);
    return text == null ? null : super.findLiteral(text);
  }

  /** Returns the text of the year, the month or the day. */
  private String selectPart(String alias, String part) {
    return "substr(%s, %d, %d)"
        .formatted(getValue(alias), format.getPattern().indexOf(part) + 1, part.length());
  }

  @Override
  public Sql getSortKey(String alias) {
    if (column.isInteger()) {
      return Sql.of("{}", getReference(alias));
    }
    return format.preservesOrder()
        ? super.getSortKey(alias)
        : Sql.of(
            "({}) COLLATE \"C\"",
            String.join(
                " || ", Lists.transform(DateFormat.PARTS, part -> selectPart(alias, part))));
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    return compareBounds(getSortKey(alias).text(), ">=", bindBound(start), "<", bindBound(end));
  }

  /** Returns the sort key of the first date that is not before the value. */
  private @Nullable Sql bindBound(@Nullable Object storedValue) {
    if (storedValue == null) {
      return null;
    }
    String text = format.formatDate((Long) storedValue);
    String key =
        format.preservesOrder()
            ? text
            : DateFormat.PARTS.stream()
                .map(
                    part ->
                        text.substring(format.getPattern().indexOf(part))
                            .substring(0, part.length()))
                .collect(Collectors.joining());
    boolean followsAllDates =
        (Long) storedValue > 0 && mapping.findExternalValue(storedValue) == null;
    return Sql.bind(followsAllDates ? key + "0" : key, column.isInteger() ? "bigint" : "text");
  }

  @Override
  public Sql matchInexactValue(String alias) {
    String expression =
        Pattern.compile("YYYY|MM|DD|.")
            .matcher(format.getPattern())
            .replaceAll(
                match ->
                    switch (match.group()) {
                      case "YYYY" -> "(?!0000)[0-9]{4}";
                      case "MM" -> "(0[1-9]|1[0-2])";
                      case "DD" -> "[0-9]{2}";
                      default -> "[$0]";
                    });
    String day = selectPart(alias, "DD") + "::int";
    return Sql.of(
        "CASE WHEN {} COLLATE \"C\" !~ {} THEN true ELSE date_part('day', make_date({}::int, {}::int, 1) + ({} - 1)) <> {} END",
        getValue(alias),
        Sql.bind("^" + expression + "$", "text"),
        selectPart(alias, "YYYY"),
        selectPart(alias, "MM"),
        day,
        day);
  }

  @Override
  public Sql matchUndecidableValue(Connection connection, String alias) throws SQLException {
    return Sql.or(
        List.of(super.matchUndecidableValue(connection, alias), matchInexactValue(alias)));
  }

  @Override
  Sql matchInvalidValue(String alias) {
    return matchInexactValue(alias);
  }
}
