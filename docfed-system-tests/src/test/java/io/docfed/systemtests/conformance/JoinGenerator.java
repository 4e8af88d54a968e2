package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.ExpressionGenerator.Alias;
import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Generates joins and subqueries that relate different documents. */
final class JoinGenerator {
  private final ExpressionGenerator generator;

  JoinGenerator(ExpressionGenerator generator) {
    this.generator = generator;
  }

  /** Returns FROM, and perhaps WHERE. Only the first join multiplies the rows by much. */
  String generateFrom(int joinCount) {
    String from = " FROM " + generateTable(pickTable());
    for (int i = 0; i < joinCount; i++) {
      from += generateJoin(i == 0);
    }
    return from
        + switch (generator.pick(0, 1, 1, 2, 2, 3)) {
          case 0 -> "";
          case 1 -> " WHERE " + generator.generateFilter(generator.pick(0, 0, 1, 2));
          case 2 ->
              " WHERE "
                  + generateSubqueryTest(1)
                  + generator.pick(
                      "",
                      "",
                      " AND " + generator.generateFilter(0),
                      " OR " + generator.generateFilter(0));
          default ->
              " WHERE "
                  + pickIdentity(generator.getScope())
                  + generator.pick(" = 12", " IN (9, 30, 33)", " < 25");
        };
  }

  String generateSubqueryTest(int depth) {
    ColumnType type = generator.pick(ColumnType.values());
    return switch (generator.pick(0, 0, 1, 2)) {
      case 0 ->
          generator.pick("", "", "NOT ")
              + "EXISTS "
              + generateSubquery(
                  depth,
                  _ -> "1",
                  alias ->
                      generator.pick(
                          "",
                          "",
                          "",
                          " OFFSET 2",
                          " GROUP BY " + pickColumn(alias) + " HAVING count(*) > 2"));
      case 1 ->
          generator.generateValue(type, 0)
              + generator.pick(" IN ", " NOT IN ", " > ALL ", " <= ANY ")
              + generateSubquery(
                  depth,
                  alias -> generator.generateColumn(List.of(alias), type),
                  _ -> generator.pick("", "", " ORDER BY 1 LIMIT 3"));
      default ->
          generator.generateValue(type, 0)
              + generator.pickOperator()
              + generateScalarSubquery(type, depth);
    };
  }

  String generateScalarSubquery(ColumnType type, int depth) {
    return generator.pick(true, false)
        ? generateSubquery(
            depth, alias -> generator.generateAggregate(List.of(alias), type), _ -> "")
        : generateSubquery(
            depth,
            alias -> generator.generateColumn(List.of(alias), type),
            alias -> orderUniquely(alias) + " LIMIT 1" + generator.pick("", " OFFSET 1"));
  }

  /** Returns the columns that identify a row of a stored table. */
  static List<String> listKeyColumns(Alias alias) {
    return Stream.concat(
            Stream.of("dossier_id"),
            Stream.of(alias.table().attributes().getFirst().name())
                .filter(_ -> !alias.table().isHeader()))
        .map(column -> alias.name() + "." + column)
        .toList();
  }

  String pickColumn(Alias alias) {
    return alias.name() + "." + generator.pickFrom(alias.table().attributes()).name();
  }

  private String orderUniquely(Alias alias) {
    return " ORDER BY "
        + pickColumn(alias)
        + generator.pick(", ", " DESC, ")
        + String.join(", ", listKeyColumns(alias));
  }

  private String generateSubquery(
      int depth, Function<Alias, String> selectList, Function<Alias, String> tail) {
    List<Alias> outer = List.copyOf(generator.getScope());
    String from = generateTable(pickTable());
    Alias alias = generator.getScope().getLast();
    String where = generateLink(alias, outer, generator.pick(true, true, false), true);
    if (generator.pick(false, false, false, false, true)) {
      from += generateJoin(false);
    }
    if (depth > 0 && generator.pick(false, false, false, true)) {
      where += " AND " + generateSubqueryTest(depth - 1);
    }
    String text =
        "(SELECT "
            + selectList.apply(alias)
            + " FROM "
            + from
            + " WHERE "
            + where
            + tail.apply(alias)
            + ")";
    generator.getScope().subList(outer.size(), generator.getScope().size()).clear();
    return text;
  }

  private String generateJoin(boolean isBroad) {
    List<Alias> earlier = List.copyOf(generator.getScope());
    // In a subquery, only the latest table is certainly of the same FROM clause.
    List<Alias> partners = isBroad ? earlier : List.of(earlier.getLast());
    String kind =
        generator.pick(
            " JOIN ",
            " JOIN ",
            " JOIN ",
            " LEFT JOIN ",
            " LEFT JOIN ",
            " RIGHT JOIN ",
            " FULL JOIN ",
            " LATERAL");
    if (kind.equals(" LATERAL")) {
      Table table = pickTable();
      Alias inner = generator.addAlias(table, false);
      String query =
          "(SELECT * FROM %s %s WHERE %s%s LIMIT %s)"
              .formatted(
                  table.name(),
                  inner.name(),
                  generateLink(inner, partners, true, false),
                  orderUniquely(inner),
                  generator.pick(1, 3));
      generator.getScope().removeLast();
      Alias alias = generator.addAlias(table, false);
      return generator.pick(" JOIN", " LEFT JOIN")
          + " LATERAL "
          + query
          + " "
          + alias.name()
          + " ON "
          + generator.pick("true", generator.generateCondition(0));
    }
    String table = generateTable(pickTable());
    Alias alias = generator.getScope().getLast();
    String link =
        isBroad
            ? generateLink(alias, partners, true, !kind.equals(" FULL JOIN "))
            : "%s.dossier_id = %s".formatted(alias.name(), shiftIdentity(pickIdentity(partners)));
    return kind + table + " ON " + link;
  }

  /**
   * Returns a condition between the alias and one of the others. PostgreSQL's FULL JOIN needs an
   * equality of one type.
   */
  private String generateLink(
      Alias alias, List<Alias> others, boolean hasFilter, boolean allowsInequality) {
    String link =
        switch (generator.pick(0, 0, 0, 1, 2, allowsInequality ? 3 : 0, allowsInequality ? 4 : 1)) {
          case 0 -> compareColumns(alias, others, " = ", allowsInequality);
          case 1 -> alias.name() + ".dossier_id = " + shiftIdentity(pickIdentity(others));
          case 2 ->
              compareColumns(alias, others, " = ", false)
                  + " AND "
                  + compareColumns(alias, others, generator.pickOperator(), true);
          case 3 ->
              "("
                  + compareColumns(alias, others, " = ", true)
                  + " OR "
                  + compareColumns(alias, others, " = ", true)
                  + ") AND "
                  + alias.name()
                  + ".dossier_id < 30";
          default ->
              alias.name()
                  + ".dossier_id - 7 BETWEEN "
                  + pickIdentity(others)
                  + " - 9 AND "
                  + pickIdentity(others);
        };
    return link
        + (hasFilter
            ? generator.pick(
                "",
                " AND " + generator.generateAttributeTest(alias),
                " AND " + generator.generateAttributeTest(generator.pickFrom(others)))
            : "");
  }

  /** Compares columns that share a value, so that rows match. */
  private String compareColumns(
      Alias alias, List<Alias> others, String operator, boolean mixesTypes) {
    Alias other = generator.pickFrom(others);
    List<String> pairs =
        new ArrayList<>(
            List.of(
                "%s.dossier_id%s%s.dossier_id".formatted(alias.name(), operator, other.name())));
    for (Attribute left : alias.table().attributes()) {
      for (Attribute right : other.table().attributes()) {
        if (canMatch(left, right) && (mixesTypes || left.type() == right.type())) {
          pairs.add(
              "%s.%s%s%s.%s"
                  .formatted(alias.name(), left.name(), operator, other.name(), right.name()));
        }
      }
    }
    return generator.pickFrom(pairs);
  }

  private static boolean canMatch(Attribute left, Attribute right) {
    Set<ColumnType> types = EnumSet.of(left.type(), right.type());
    return types.equals(EnumSet.of(ColumnType.INTEGER, ColumnType.DECIMAL))
        || types.equals(EnumSet.of(ColumnType.DATE, ColumnType.TIMESTAMP))
        || (types.size() == 1 && !Collections.disjoint(left.values(), right.values()));
  }

  private String shiftIdentity(String identity) {
    return identity + generator.pick("", "", " - 3");
  }

  private String pickIdentity(List<Alias> aliases) {
    return generator.pickFrom(aliases).name() + ".dossier_id";
  }

  private Table pickTable() {
    return generator.pick(Table.HEADER, generator.pickFrom(Table.COLLECTIONS));
  }

  /** Adds a table with the columns of a stored one to the scope. Its keys are unique. */
  private String generateTable(Table table) {
    String source =
        generator.pick(true, true, false)
            ? table.name()
            : generator.generateInNewScope(
                () -> {
                  Alias inner = generator.addAlias(table, false);
                  String select =
                      "SELECT * FROM %s %s WHERE ".formatted(table.name(), inner.name());
                  return "("
                      + select
                      + generator.generateCondition(0)
                      + generator.pick(
                          "",
                          orderUniquely(inner) + " LIMIT 12",
                          generator.pick(" UNION ", " EXCEPT ", " INTERSECT ")
                              + select
                              + generator.generateCondition(0))
                      + ")";
                });
    return source + " " + generator.addAlias(table, false).name();
  }
}
