package io.docfed.view.suggest;

import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.LinearComparison;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The text of a view's parts in the federation file. */
record DefinitionText(Schema schema) {
  String formatField(Field field) {
    return field.isHeaderField()
        ? field.name()
        : schema.getFragment(field.fragmentIndex()) + "." + field;
  }

  /** Returns the fields in schema order, with a whole collection as its name. */
  List<String> formatFields(Set<Field> fields) {
    List<String> names = new ArrayList<>();
    for (Fragment fragment : schema.fragments()) {
      if (!fragment.isHeader() && fields.containsAll(fragment.fields())) {
        names.add(fragment.name());
      } else {
        fragment.getDeclaredFields().stream()
            .filter(fields::contains)
            .map(this::formatField)
            .forEach(names::add);
      }
    }
    return names;
  }

  String formatFilter(FieldFilter filter) {
    Field field = filter.field();
    return formatField(field)
        + switch (filter) {
          case FieldFilter.In(_, List<Object> values) when values.size() == 1 ->
              " = " + formatValue(field, values.getFirst());
          case FieldFilter.In(_, List<Object> values) ->
              values.stream()
                  .map(value -> formatValue(field, value))
                  .collect(Collectors.joining(", ", " IN (", ")"));
          case FieldFilter.Text _ ->
              throw new IllegalArgumentException("a view cannot select by " + filter);
          case FieldFilter.Prefix(_, String prefix) -> " LIKE " + formatValue(field, prefix + "%");
          case FieldFilter.Range(_, long min, long max) when max == Long.MAX_VALUE ->
              " >= " + formatValue(field, min);
          case FieldFilter.Range(_, long min, long max) when min == Long.MIN_VALUE ->
              " <= " + formatValue(field, max);
          case FieldFilter.Range(_, long min, long max) ->
              " BETWEEN " + formatValue(field, min) + " AND " + formatValue(field, max);
        };
  }

  private static String formatValue(Field field, Object storedValue) {
    String text = SqlValues.format(Objects.requireNonNull(field.type().toSqlValue(storedValue)));
    return field.type().isNumeric() ? text : "'" + text.replace("'", "''") + "'";
  }

  String formatExpression(List<LinearComparison.Term> terms) {
    StringBuilder text = new StringBuilder();
    for (LinearComparison.Term term : terms) {
      Atom items = term.total().items();
      Field field = term.total().summedField();
      String total =
          field == null ? "count(" + items.fragment() + ")" : "sum(" + formatField(field) + ")";
      if (!items.filters().isEmpty()) {
        total +=
            items.filters().stream()
                .map(this::formatFilter)
                .collect(Collectors.joining(" AND ", " FILTER (WHERE ", ")"));
      }
      text.append(term.negated() ? " - " : text.isEmpty() ? "" : " + ")
          .append(field == null || term.nullable() ? total : "coalesce(" + total + ", 0)");
    }
    return text.toString().strip();
  }
}
