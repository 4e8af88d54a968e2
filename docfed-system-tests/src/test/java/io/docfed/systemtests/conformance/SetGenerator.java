package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.ExpressionGenerator.Alias;
import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates tests against arrays, lists of rows and uncorrelated subqueries. */
final class SetGenerator {
  private final ExpressionGenerator generator;

  SetGenerator(ExpressionGenerator generator) {
    this.generator = generator;
  }

  String generateTest(int depth) {
    Alias alias = generator.pickFrom(generator.getScope());
    List<Attribute> attributes = new ArrayList<>();
    for (int count = generator.pick(2, 3); count > 0; count--) {
      attributes.add(generator.pickFrom(alias.table().attributes()));
    }
    Attribute first = attributes.getFirst();
    String column = alias.name() + "." + first.name();
    String row = formatRow(attributes, attribute -> alias.name() + "." + attribute.name());
    String in = generator.pick(" IN ", " NOT IN ");
    String quantifier = generator.pickOperator() + generator.pick("ANY ", "ANY ", "ALL ");
    return switch (generator.pick(0, 1, 2, 3, 4, 5, 6, 7, 8)) {
      case 0 -> column + quantifier + "(" + generateArray(first) + ")";
      case 1 -> row + in + "(" + generator.pick("", "VALUES ") + generateRows(attributes) + ")";
      case 2 -> row + generator.pickOperator() + formatRow(attributes, this::generateLiteral);
      case 3 -> column + generator.pick(in, quantifier) + generateSubquery(first.type(), depth);
      case 4 ->
          !alias.table().isStored()
              ? column + " IS NULL"
              : row
                  + in
                  + generateUncorrelated(
                      alias.table(),
                      inner ->
                          formatList(
                              attributes, attribute -> inner.name() + "." + attribute.name()),
                      depth);
      case 5 -> column + generator.pickOperator() + generateScalar(first.type(), depth);
      case 6 -> generator.pick("", "NOT ") + "EXISTS " + generateSubquery(first.type(), depth);
      case 7 ->
          generator.getScope().getFirst().name()
              + ".dossier_id"
              + in
              + "("
              + generateIds(depth)
              + generator.pick(" UNION ", " UNION ALL ")
              + generateIds(depth)
              + generator.pick("", " ORDER BY 1 LIMIT 9")
              + ")";
      default ->
          generator.generateValue(ColumnType.TEXT, 0)
              + generator.pick(" LIKE ", " NOT ILIKE ", " ~ ", " !~~ ")
              + generator.pick("ANY", "ALL")
              + " (ARRAY['a%', '%E', 'C1', 'K'])";
    };
  }

  /** Returns an uncorrelated subquery with one row. */
  String generateScalar(ColumnType type, int depth) {
    return generateUncorrelated(
        pickTable(), inner -> generator.generateAggregate(List.of(inner), type), depth);
  }

  /** Returns a literal of the attribute, with a cast so that VALUES has its type. */
  String generateLiteral(Attribute attribute) {
    String value = generator.pickFrom(attribute.values());
    return (value.equals("null") ? "NULL" : "'" + value.replace("'", "''") + "'")
        + "::"
        + attribute.type();
  }

  private String generateSubquery(ColumnType type, int depth) {
    return generateUncorrelated(pickTable(), _ -> generator.generateValue(type, 0), depth);
  }

  private String generateIds(int depth) {
    String subquery =
        generateUncorrelated(pickTable(), inner -> inner.name() + ".dossier_id", depth);
    return subquery.substring(1, subquery.length() - 1);
  }

  private String generateUncorrelated(Table table, Function<Alias, String> selectList, int depth) {
    return generator.generateInNewScope(
        () -> {
          Alias inner = generator.addAlias(table, false);
          return "(SELECT %s FROM %s %s WHERE %s)"
              .formatted(
                  selectList.apply(inner),
                  table.name(),
                  inner.name(),
                  generator.generateCondition(depth - 1));
        });
  }

  private String generateArray(Attribute attribute) {
    List<Object> values = new ArrayList<>();
    for (int count = generator.pick(0, 1, 2, 3, 20); count > 0; count--) {
      String value = generator.pickFrom(attribute.values());
      values.add(value.equals("null") ? null : value);
    }
    String text =
        values.stream()
            .map(
                value ->
                    value == null ? "NULL" : '"' + value.toString().replace("\\", "\\\\") + '"')
            .collect(Collectors.joining(", ", "{", "}"));
    String literal = "'" + text.replace("'", "''") + "'";
    return values.isEmpty() || generator.pick(true, true, false)
        ? generator.chooseParameter(generator.pick(values, text), literal)
        : "ARRAY[" + formatList(List.of(attribute, attribute), this::generateLiteral) + "]";
  }

  private String generateRows(List<Attribute> attributes) {
    return IntStream.range(0, generator.pick(1, 3, 30))
        .mapToObj(_ -> formatRow(attributes, this::generateLiteral))
        .collect(Collectors.joining(", "));
  }

  private Table pickTable() {
    return generator.pick(Table.HEADER, generator.pickFrom(Table.COLLECTIONS));
  }

  private static String formatRow(List<Attribute> attributes, Function<Attribute, String> format) {
    return "(" + formatList(attributes, format) + ")";
  }

  private static String formatList(List<Attribute> attributes, Function<Attribute, String> format) {
    return attributes.stream().map(format).collect(Collectors.joining(", "));
  }
}
