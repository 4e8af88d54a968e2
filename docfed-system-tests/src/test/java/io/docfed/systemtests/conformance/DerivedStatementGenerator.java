package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.ExpressionGenerator.Alias;
import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates statements over derived tables, WITH, UNION and VALUES, ordered by all columns. */
final class DerivedStatementGenerator {
  private final ExpressionGenerator generator;
  private final List<String> commonTables = new ArrayList<>();

  DerivedStatementGenerator(ExpressionGenerator generator) {
    this.generator = generator;
  }

  String generate() {
    List<ColumnType> types = pickTypes();
    String query = generateQuery(types, 2);
    return (commonTables.isEmpty() ? "" : "WITH " + String.join(", ", commonTables) + " ")
        + "("
        + query
        + ")"
        + orderByAll(types.size())
        + generator.pick("", " LIMIT 20", " LIMIT 9 OFFSET 4");
  }

  /** The columns are named c0, c1 and so on. The query has no ORDER BY of its own. */
  private String generateQuery(List<ColumnType> types, int depth) {
    if (depth > 0 && generator.pick(true, false, false, false)) {
      return generateQuery(types, depth - 1)
          + generator.pick(" UNION ", " UNION ALL ")
          + generateQuery(types, depth - 1);
    }
    return generator.generateInNewScope(() -> generateSelect(types, depth));
  }

  private String generateSelect(List<ColumnType> types, int depth) {
    String from;
    String where;
    if (depth > 0 && generator.pick(true, false)) {
      List<ColumnType> innerTypes = pickTypes();
      String inner =
          generateQuery(innerTypes, depth - 1)
              + generator.pick("", "", orderByAll(innerTypes.size()) + " LIMIT 25 OFFSET 1");
      Alias alias = generator.addAlias(createTable(innerTypes), false);
      from = drawReference(inner) + " " + alias.name();
      where = generator.generateAttributeTest(alias);
    } else {
      from = generateJoins();
      where = generator.generateFilter(generator.pick(0, 0, 1));
    }
    int keyCount = generator.pick(types.size(), types.size(), types.size() - 1, 0);
    List<String> columns = new ArrayList<>();
    for (ColumnType type : types) {
      columns.add(
          (columns.size() < keyCount
                  ? generator.generateColumn(generator.getScope(), type)
                  : generator.generateAggregate(generator.getScope(), type))
              + " AS c"
              + columns.size());
    }
    return "SELECT "
        + generator.pick("", "", "DISTINCT ")
        + String.join(", ", columns)
        + " FROM "
        + from
        + generator.pick("", " WHERE " + where, " WHERE " + where)
        + (keyCount == 0 || keyCount == types.size() ? "" : " GROUP BY " + listPositions(keyCount));
  }

  private String generateJoins() {
    Table table = generator.pick(Table.HEADER, generator.pickFrom(Table.COLLECTIONS));
    String first = generator.pick(true, false) ? table.name() : generateFiltered(table, "*", "");
    Alias parent = generator.addAlias(table, false);
    String from = first + " " + parent.name();
    boolean isOuter = generator.pick(true, false);
    String join = isOuter ? " LEFT JOIN " : " JOIN ";
    Table collection = generator.pickFrom(Table.COLLECTIONS);
    String joined;
    switch (generator.pick(0, 1, 2, 3)) {
      case 0 -> {
        return from;
      }
      case 1 -> {
        return from + join + generateValues(parent, isOuter);
      }
      case 2 -> joined = generateFiltered(collection, "*", "");
      default -> {
        String column = collection.attributes().getFirst().name();
        String total = collection.name().equals("parties") ? "count(name)" : "sum(" + column + ")";
        joined =
            generateFiltered(
                collection,
                "dossier_id, " + generator.pick(total, "count(*)", "6 / count(*)") + "::int AS c0",
                " GROUP BY dossier_id"
                    + generator.pick("", " HAVING count(*) > 1", " HAVING 2 / count(*) > 0"));
        collection =
            new Table("totals", createTable(List.of(ColumnType.INTEGER)).attributes(), true);
      }
    }
    Alias alias = generator.addAlias(collection, isOuter);
    return "%s%s%s %s ON %<s.dossier_id = %s.dossier_id"
        .formatted(from, join, joined, alias.name(), parent.name());
  }

  private String generateFiltered(Table table, String selectList, String suffix) {
    return drawReference(
        generator.generateInNewScope(
            () -> {
              Alias inner = generator.addAlias(table, false);
              return "SELECT %s FROM %s %s WHERE %s%s"
                  .formatted(
                      selectList, table.name(), inner.name(), generator.generateFilter(0), suffix);
            }));
  }

  /** Returns a list with a unique key and a note, and its ON clause. */
  private String generateValues(Alias parent, boolean isOuter) {
    Attribute key = generator.pickFrom(parent.table().attributes());
    List<String> values =
        key.values().stream().distinct().filter(value -> !value.equals("null")).toList();
    String rows =
        IntStream.range(0, Math.min(values.size(), generator.pick(1, 2, 6)))
            .mapToObj(
                i -> "('%s'::%s, %d)".formatted(values.get(i).replace("'", "''"), key.type(), i))
            .collect(Collectors.joining(", "));
    Alias alias = generator.addAlias(createTable(List.of(key.type(), ColumnType.INTEGER)), isOuter);
    return "(VALUES %s) %s (c0, c1) ON %<s.c0 = %s.%s"
        .formatted(rows, alias.name(), parent.name(), key.name());
  }

  /** Returns the query in parentheses, or the name that WITH gives it. */
  private String drawReference(String query) {
    if (generator.pick(true, false)) {
      return "(" + query + ")";
    }
    String name = "w" + commonTables.size();
    commonTables.add(name + " AS (" + query + ")");
    return name;
  }

  private List<ColumnType> pickTypes() {
    return IntStream.range(0, generator.pick(1, 2, 3))
        .mapToObj(_ -> generator.pick(ColumnType.TEXT, generator.pick(ColumnType.values())))
        .toList();
  }

  private static Table createTable(List<ColumnType> types) {
    return new Table(
        "derived",
        IntStream.range(0, types.size())
            .mapToObj(
                i -> new Attribute("c" + i, types.get(i), Table.listSampleValues(types.get(i))))
            .toList(),
        false);
  }

  private static String orderByAll(int columnCount) {
    return " ORDER BY " + listPositions(columnCount);
  }

  private static String listPositions(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(", "));
  }
}
