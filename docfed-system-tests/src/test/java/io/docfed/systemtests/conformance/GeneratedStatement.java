package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.ExpressionGenerator.Alias;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random SELECT in both dialects, with a total order so that the rows compare as lists. */
record GeneratedStatement(String docfedSql, String postgresSql, List<Object> parameters) {
  private static final String ALTERNATIVES = "«([^¦]*)¦([^»]*)»";

  static GeneratedStatement generate(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    ExpressionGenerator generator = new ExpressionGenerator(random);
    return create(
        random.nextInt(4) == 0
            ? new DerivedStatementGenerator(generator).generate()
            : generateSelect(random, generator),
        generator);
  }

  /** Generates a statement that needs relational operators. */
  static GeneratedStatement generateRelational(long seed) {
    ExpressionGenerator generator =
        new ExpressionGenerator(new Random(new SplittableRandom(seed).nextLong()));
    return create(new RelationalStatementGenerator(generator).generate(), generator);
  }

  static GeneratedStatement of(String sql) {
    return new GeneratedStatement(sql, sql, List.of());
  }

  private static GeneratedStatement create(String sql, ExpressionGenerator generator) {
    // The generator discards some subexpressions, and their parameters with them.
    List<Object> parameters = generator.getParameters();
    while (!parameters.isEmpty() && !sql.contains("$" + parameters.size() + "¦")) {
      parameters.removeLast();
    }
    return new GeneratedStatement(
        sql.replaceAll(ALTERNATIVES, "$1"), sql.replaceAll(ALTERNATIVES, "$2"), parameters);
  }

  private static String generateSelect(Random random, ExpressionGenerator generator) {
    Alias first =
        generator.addAlias(
            random.nextInt(4) == 0 ? generator.pickFrom(Table.COLLECTIONS) : Table.HEADER, false);
    StringBuilder from = new StringBuilder(" FROM " + first.table().name() + " " + first.name());
    for (int count = generator.pick(0, 0, 1, 1, 2); count > 0; count--) {
      from.append(generator.generateJoin(generator.pickFrom(generator.getScope())));
    }
    if (random.nextInt(6) > 0) {
      from.append(" WHERE ").append(generator.generateFilter(random.nextInt(4)));
    }
    List<String> columns = new ArrayList<>();
    if (random.nextInt(3) == 0) {
      columns.add(generator.pickFrom(generator.getScope()).name() + ".dossier_id");
    }
    int form = random.nextInt(10);
    boolean isGrouped = form < 4;
    for (int count = random.nextInt(3) + (isGrouped ? 0 : 1); count > 0; count--) {
      columns.add(
          random.nextInt(10) == 0
              ? "(" + generator.generateCondition(1) + ")"
              : generator.generateValue(
                  generator.pick(ColumnType.values()), generator.pick(0, 0, 1, 2, 3)));
    }
    if (isGrouped) {
      from.append(addAggregates(random, generator, columns));
    }
    boolean isDistinct = form == 0 || form >= 8;
    String selectList =
        IntStream.range(0, columns.size())
            .mapToObj(i -> columns.get(i) + " AS c" + i)
            .collect(Collectors.joining(", "));
    String order =
        isGrouped || isDistinct
            ? orderByAllColumns(random, generator, columns.size())
            : orderByKeys(random, generator);
    String limit =
        generator.pick(
            "",
            " LIMIT 5",
            " LIMIT 20",
            " LIMIT 7 OFFSET 3",
            " OFFSET 2",
            " LIMIT 50",
            " FETCH FIRST 30 ROWS ONLY");
    return "SELECT " + (isDistinct ? "DISTINCT " : "") + selectList + from + order + limit;
  }

  /** Groups by the given columns, appends aggregates to them, and returns GROUP BY and HAVING. */
  private static String addAggregates(
      Random random, ExpressionGenerator generator, List<String> columns) {
    String keys =
        IntStream.range(0, columns.size())
            .mapToObj(
                i ->
                    generator.pick(
                        "c" + i,
                        "" + (i + 1),
                        columns.get(i).contains("SELECT") ? "c" + i : columns.get(i)))
            .collect(Collectors.joining(", "));
    List<Alias> scope = generator.getScope();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      columns.add(
          generator.pick(
              "count(*)",
              "count(DISTINCT " + generator.pickFrom(scope).name() + ".dossier_id)",
              generator.generateAggregate(scope, generator.pick(ColumnType.values())),
              generator.generateAggregate(scope, ColumnType.DECIMAL) + " / (1 + count(*))"));
    }
    return (keys.isEmpty() ? "" : " GROUP BY " + keys)
        + (random.nextInt(3) > 0
            ? ""
            : " HAVING "
                + generator.generateAggregate(scope, ColumnType.INTEGER)
                + generator.pickOperator()
                + "2");
  }

  private static String orderByAllColumns(
      Random random, ExpressionGenerator generator, int columnCount) {
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < columnCount; i++) {
      keys.add(generator.pick("c" + i, "" + (i + 1)) + pickDirection(generator));
    }
    Collections.shuffle(keys, random);
    return " ORDER BY " + String.join(", ", keys);
  }

  /**
   * Only PostgreSQL receives the tie-breakers that docfed promises: the identity, then item keys.
   */
  private static String orderByKeys(Random random, ExpressionGenerator generator) {
    List<Alias> scope = generator.getScope();
    List<String> keys = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      String key =
          random.nextInt(4) == 0
              ? scope.getFirst().name() + ".dossier_id"
              : generator.generateValue(
                  generator.pick(ColumnType.values()), generator.pick(0, 0, 0, 2));
      keys.add(key + pickDirection(generator));
    }
    List<String> tieBreakers =
        new ArrayList<>(List.of(scope.getFirst().name() + ".dossier_id DESC"));
    scope.stream()
        .filter(alias -> !alias.table().isHeader())
        .forEach(
            alias ->
                tieBreakers.add(alias.name() + "." + alias.table().attributes().getFirst().name()));
    return keys.isEmpty()
        ? "«¦ ORDER BY " + String.join(", ", tieBreakers) + "»"
        : " ORDER BY " + String.join(", ", keys) + "«¦, " + String.join(", ", tieBreakers) + "»";
  }

  private static String pickDirection(ExpressionGenerator generator) {
    return generator.pick("", " ASC", " DESC", " DESC")
        + generator.pick("", "", "", " NULLS FIRST", " NULLS LAST");
  }
}
