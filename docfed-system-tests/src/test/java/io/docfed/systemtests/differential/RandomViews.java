package io.docfed.systemtests.differential;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random materialized views of a schema, and conditions on their expressions. */
final class RandomViews {
  private final RandomSchema schema;
  private final RandomChoices draws;
  private final List<Column> rootFields;
  private final List<List<Summand>> expressions = new ArrayList<>();

  /** One term, as a view declares it and as a query writes it. */
  private record Summand(boolean negated, String declaration, String subquery) {}

  RandomViews(RandomSchema schema, List<Column> rootFields, RandomChoices draws) {
    this.schema = schema;
    this.rootFields = rootFields;
    this.draws = draws;
  }

  /** Returns the value of {@code materialized_views}. */
  ObjectNode drawViews() {
    ObjectNode views = Json.createObject();
    views.set("wide", drawView(draws.drawOneOf(70, 100)));
    views.set("narrow", drawView(30));
    // One of these has the filter that half of the queries have.
    Map<String, Column> filterFields = new TreeMap<>(Map.of("", schema.header().getFirst()));
    schema.collections().forEach((name, columns) -> filterFields.put(name + ".", columns.get(1)));
    filterFields.forEach(
        (prefix, column) ->
            views.set(
                "filtered_" + views.size(),
                drawView(draws.drawOneOf(50, 100)).put("where", prefix + formatEquality(column))));
    return views;
  }

  private static String formatEquality(Column column) {
    return column.name() + " = " + ValueType.formatLiteral(column.values().get(1));
  }

  private ObjectNode drawView(int fieldPercent) {
    List<String> fields = new ArrayList<>();
    draws.drawSubset(rootFields, fieldPercent).forEach(column -> fields.add(column.name()));
    schema
        .collections()
        .forEach(
            (name, columns) ->
                draws
                    .drawSubset(columns, draws.drawBernoulli(80) ? fieldPercent : 0)
                    .forEach(column -> fields.add(name + "." + column.name())));
    ObjectNode view = Json.createObject();
    view.set("fields", Json.MAPPER.valueToTree(fields));
    for (int index = draws.drawInt(0, 2); index > 0; index--) {
      List<Summand> summands =
          Stream.generate(this::drawSummand).limit(draws.drawInt(1, 3)).toList();
      expressions.add(summands);
      view.withObjectProperty("expressions")
          .put(
              "expression_" + index,
              summands.stream()
                  .map(summand -> (summand.negated() ? " - " : " + ") + summand.declaration())
                  .collect(Collectors.joining())
                  .replaceFirst("^ \\+", ""));
    }
    if (draws.drawBernoulli(50)) {
      view.set("indexes", Json.MAPPER.valueToTree(draws.drawSubset(fields, 50)));
    }
    return view;
  }

  private Summand drawSummand() {
    String collection = schema.drawCollection(draws);
    List<Column> columns = schema.collections().get(collection);
    Column column = draws.drawFrom(columns);
    boolean isSum = column.type().isNumeric();
    String condition = draws.drawBernoulli(50) ? "" : "WHERE " + formatEquality(columns.get(1));
    String wrapper = draws.drawBernoulli(50) ? "%s" : "coalesce(%s, 0)";
    return new Summand(
        draws.drawBernoulli(40),
        wrapper.formatted(
            (isSum ? "sum(" + collection + "." + column.name() + ")" : "count(" + collection + ")")
                + (condition.isEmpty() ? "" : " FILTER (" + condition + ")")),
        wrapper.formatted(
            "(SELECT %s FROM d.%s %s)"
                .formatted(
                    isSum ? "sum(" + column.name() + ")" : "count(*)", collection, condition)));
  }

  /** Draws a comparison of a declared expression, with its terms on either side. */
  String drawExpressionCondition() {
    if (expressions.isEmpty()) {
      return "TRUE";
    }
    StringBuilder left = new StringBuilder("0");
    StringBuilder right =
        new StringBuilder(
            ValueType.formatLiteral(
                draws
                    .drawOneOf(ValueType.SMALL_INTEGER, ValueType.MONEY, ValueType.WIDE_DECIMAL)
                    .drawConstant(draws)));
    for (Summand summand : draws.shuffleCopy(draws.drawFrom(expressions))) {
      boolean isOnLeft = draws.drawBernoulli(50);
      (isOnLeft ? left : right)
          .append(summand.negated() == isOnLeft ? " - " : " + ")
          .append(summand.subquery());
    }
    List<StringBuilder> sides = draws.shuffleCopy(List.of(left, right));
    return "%s(%s %s %s)"
        .formatted(
            draws.drawOneOf("", "", "NOT "),
            sides.getFirst(),
            draws.drawOneOf("=", "<>", "<", "<=", ">", ">="),
            sides.getLast());
  }
}
