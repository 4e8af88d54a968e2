package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.ExpressionGenerator.Alias;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates statements that need relational operators, ordered by all columns. */
final class RelationalStatementGenerator {
  private final ExpressionGenerator generator;
  private final JoinGenerator joins;

  /** A query whose columns are named c0, c1 and so on. */
  private record Query(String sql, int columnCount) {}

  RelationalStatementGenerator(ExpressionGenerator generator) {
    this.generator = generator;
    joins = new JoinGenerator(generator);
  }

  String generate() {
    Query query =
        switch (generator.pick(0, 0, 0, 1, 1, 2, 2, 3, 4, 5, 6, 7)) {
          case 0 -> generateJoin();
          case 1 -> generateSubqueries();
          case 2 -> generateWindows();
          case 3 -> generateDistinctOn();
          case 4 -> generateSetOperation();
          case 5 -> generateGroupingSets();
          case 6 -> generateOrderedAggregates();
          default -> generateRecursion();
        };
    List<String> keys =
        IntStream.range(0, query.columnCount())
            .mapToObj(i -> "c" + i + generator.pick("", " DESC"))
            .toList();
    return query.sql()
        + " ORDER BY "
        + String.join(", ", keys)
        + generator.pick(" LIMIT 400", " LIMIT 400", " LIMIT 20", " LIMIT 9 OFFSET 4");
  }

  private Query generateJoin() {
    String from = joins.generateFrom(generator.pick(1, 1, 2, 3));
    List<String> columns =
        new ArrayList<>(
            List.of(
                generator.pick(pickColumn(), pickAlias().name() + ".dossier_id"), pickColumn()));
    if (generator.pick(true, false)) {
      columns.add(generator.generateValue(pickType(), generator.pick(0, 1)));
      return select(generator.pick("", "", "DISTINCT "), columns, from);
    }
    columns.addAll(
        List.of("count(*)", generator.generateAggregate(generator.getScope(), pickType())));
    return select("", columns, from + " GROUP BY 1, 2");
  }

  private Query generateSubqueries() {
    String from = joins.generateFrom(0);
    List<String> columns = new ArrayList<>(JoinGenerator.listKeyColumns(pickAlias()));
    columns.add(joins.generateScalarSubquery(pickType(), 1));
    columns.add("(" + joins.generateSubqueryTest(1) + ")");
    return generator.pick(true, true, false)
        ? select("", columns, from)
        : select(
            "",
            List.of(columns.getLast(), "count(" + columns.get(columns.size() - 2) + ")"),
            from + " GROUP BY 1");
  }

  private Query generateWindows() {
    String from = joins.generateFrom(generator.pick(0, 0, 0, 1));
    List<String> keys = listKeyColumns();
    List<String> columns = new ArrayList<>(keys);
    for (int count = generator.pick(1, 2, 3); count > 0; count--) {
      columns.add(generateWindowCall(keys));
    }
    Query query = select("", columns, from);
    return generator.pick(true, true, false)
        ? query
        : new Query(
            "SELECT * FROM ("
                + query.sql()
                + ") w WHERE c0 > 30 AND c"
                + keys.size()
                + " IS NOT NULL",
            columns.size());
  }

  /** A result that depends on the order of ties is ordered by the unique keys too. */
  private String generateWindowCall(List<String> uniqueKeys) {
    String partition =
        generator.pick(
            "",
            "PARTITION BY " + pickColumn(),
            "PARTITION BY " + pickAlias().name() + ".dossier_id");
    String order = " ORDER BY " + pickColumn() + generator.pick("", " DESC", " NULLS FIRST");
    String uniqueOrder = order + ", " + String.join(", ", uniqueKeys);
    String bounds =
        generator.expand(
            "‹UNBOUNDED PRECEDING‖2 PRECEDING‖BETWEEN ‹3 PRECEDING AND 1 PRECEDING‖1 PRECEDING AND 2 FOLLOWING"
                + "‖CURRENT ROW AND 4 FOLLOWING‖1 FOLLOWING AND 3 FOLLOWING‖1 PRECEDING AND 2 PRECEDING‖UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING››");
    String aggregate =
        generator.expand(
                "‹count(*)‖‹sum‖avg‖min‖count›(‹{DECIMAL}‖{INTEGER}›)‖max({TEXT})‖sum({DECIMAL} / 3)‖bool_or({INTEGER} > 2)›")
            + generator.pick("", "", " FILTER (WHERE " + generator.generateCondition(0) + ")");
    String call =
        switch (generator.pick(0, 1, 2, 3, 4, 5)) {
          case 0 ->
              generator.pick("rank()", "dense_rank()", "percent_rank()", "cume_dist()")
                  + " OVER ("
                  + partition
                  + order;
          case 1 ->
              generator.expand(
                      "‹row_number()‖ntile(‹1‖4‖500›)‖‹lag‖lead›(‹{TEXT}‖{DATE}, 2‖{INTEGER}, {INTEGER}, 0.5›)›")
                  + " OVER ("
                  + partition
                  + uniqueOrder;
          case 2 ->
              generator.pick(
                      aggregate,
                      generator.expand(
                          "‹first_value({TEXT})‖last_value({DECIMAL})‖nth_value({INTEGER}, 2)›"))
                  + " OVER ("
                  + partition
                  + uniqueOrder
                  + " ROWS "
                  + bounds;
          case 3 ->
              aggregate
                  + " OVER ("
                  + partition
                  + generator.pick("", order, order + " GROUPS " + bounds);
          case 4 ->
              aggregate
                  + " OVER ("
                  + partition
                  + generator.expand(" ORDER BY ‹{INTEGER}‖{DECIMAL}›‹‖ DESC› RANGE ")
                  + bounds;
          default ->
              aggregate
                  + " OVER ("
                  + partition
                  + generator.expand(" ORDER BY ‹{DATE}‖{TIMESTAMP}›‹‖ DESC› RANGE ")
                  + bounds.replaceAll("\\d", "INTERVAL '$0 months'");
        };
    return call + ")";
  }

  private Query generateDistinctOn() {
    String from = joins.generateFrom(generator.pick(0, 0, 1));
    String key = pickColumn();
    Query query =
        select(
            "DISTINCT ON (" + key + ") ",
            List.of(pickColumn(), pickAlias().name() + ".dossier_id"),
            from
                + " ORDER BY "
                + key
                + ", "
                + pickColumn()
                + " DESC, "
                + String.join(", ", listKeyColumns())
                + generator.pick("", " LIMIT 3"));
    return new Query("SELECT * FROM (" + query.sql() + ") d", 2);
  }

  private Query generateSetOperation() {
    List<ColumnType> types = List.of(pickType(), ColumnType.INTEGER);
    boolean selectsIdentity = generator.pick(true, false, false);
    Supplier<String> term =
        () ->
            generator.generateInNewScope(
                () -> {
                  String from = joins.generateFrom(0);
                  return select(
                          "",
                          selectsIdentity
                              ? List.of(pickAlias().name() + ".dossier_id")
                              : types.stream()
                                  .map(type -> generator.generateValue(type, 0))
                                  .toList(),
                          from)
                      .sql();
                });
    String sql = term.get();
    for (int count = generator.pick(1, 1, 2, 3); count > 0; count--) {
      sql +=
          generator.pick(" INTERSECT ", " EXCEPT ", " EXCEPT ", " UNION ")
              + generator.pick("", "ALL ")
              + term.get();
    }
    return new Query(sql, selectsIdentity ? 1 : 2);
  }

  private Query generateGroupingSets() {
    String from = joins.generateFrom(generator.pick(0, 0, 1));
    String first = pickColumn();
    String second = pickColumn();
    String sets =
        generator
            .pick(
                "ROLLUP (%s, %s)",
                "CUBE (%s, %s)",
                "GROUPING SETS ((%s, %s), (), %1$s, ())",
                "%s, ROLLUP (%s)",
                "ROLLUP ((%s, %s))")
            .formatted(first, second);
    return select(
        generator.pick("", "", "DISTINCT "),
        List.of(
            first,
            "(%s = %<s) IS TRUE".formatted(second),
            "grouping(%s, %s)".formatted(first, second),
            generator.generateAggregate(generator.getScope(), pickType()),
            generator.pick("count(*)", "rank() OVER (ORDER BY count(*))")),
        from
            + " GROUP BY "
            + sets
            + generator.pick("", " HAVING count(*) > 1", " HAVING " + first + " IS NULL"));
  }

  private Query generateOrderedAggregates() {
    String from = joins.generateFrom(generator.pick(0, 0, 1));
    String column = pickColumn();
    String fraction = generator.pick("0", "0.5", "0.9", "1", "ARRAY[0.25, 0.75]");
    String filter = generator.pick("", " FILTER (WHERE " + generator.generateCondition(0) + ")");
    List<String> columns =
        List.of(
            generator.pick(pickColumn(), pickAlias().name() + ".dossier_id"),
            "(percentile_cont(%s) WITHIN GROUP (ORDER BY %s)%s)::text"
                .formatted(
                    fraction,
                    generator.expand("‹{DECIMAL}‖{INTEGER}‖{TIMESTAMP} - {TIMESTAMP}›‹‖ DESC›"),
                    filter),
            "(%s WITHIN GROUP (ORDER BY %s))::text"
                .formatted(
                    generator.pick("mode()", "percentile_disc(" + fraction + ")"),
                    pickColumn() + generator.pick("", " DESC")),
            "md5((array_agg(%s%s ORDER BY %<s DESC)%s)::text)"
                .formatted(generator.pick("", "DISTINCT "), column, filter),
            generator.expand("round(corr({INTEGER}, length({TEXT}))::numeric, 6)"));
    return select("", columns, from + " GROUP BY 1");
  }

  /** Follows documents that share a value, to a bounded depth or until no new one is found. */
  private Query generateRecursion() {
    Table table = generator.pick(Table.HEADER, generator.pickFrom(Table.COLLECTIONS));
    Alias alias = generator.addAlias(table, false);
    String link = joins.pickColumn(alias);
    String select = "SELECT %s.dossier_id, %s, ".formatted(alias.name(), link);
    String from = " FROM " + table.name() + " " + alias.name();
    String seed =
        select
            + "0"
            + from
            + " WHERE "
            + alias.name()
            + ".dossier_id < 20 AND "
            + generator.generateFilter(0);
    String step =
        generator.pick(
            " UNION "
                + select
                + "0"
                + from
                + " JOIN r ON ("
                + link
                + " = r.c1 OR "
                + alias.name()
                + ".dossier_id = r.c0) AND r.c0 < 50 WHERE "
                + generator.generateFilter(0),
            " UNION "
                + select
                + "least(c2 + 1, 3)"
                + from
                + " JOIN r ON "
                + link
                + " = r.c1 WHERE "
                + generator.generateFilter(0),
            " UNION ALL "
                + select
                + "c2 + 1"
                + from
                + ", r, generate_series(3, 6, 3) g WHERE "
                + alias.name()
                + ".dossier_id - g = r.c0 AND c2 < 2");
    return new Query("WITH RECURSIVE r (c0, c1, c2) AS (" + seed + step + ") SELECT * FROM r", 3);
  }

  private static Query select(String modifier, List<String> columns, String remainder) {
    return new Query(
        IntStream.range(0, columns.size())
            .mapToObj(i -> columns.get(i) + " AS c" + i)
            .collect(Collectors.joining(", ", "SELECT " + modifier, remainder)),
        columns.size());
  }

  private List<String> listKeyColumns() {
    return generator.getScope().stream()
        .flatMap(alias -> JoinGenerator.listKeyColumns(alias).stream())
        .toList();
  }

  private Alias pickAlias() {
    return generator.pickFrom(generator.getScope());
  }

  private String pickColumn() {
    return joins.pickColumn(pickAlias());
  }

  private ColumnType pickType() {
    return generator.pick(ColumnType.values());
  }
}
