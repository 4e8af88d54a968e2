package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Generates well-typed expressions that cannot fail at run time, since which error a statement
 * meets depends on the order of evaluation. Where the two systems need different text, it is
 * written as «docfed¦PostgreSQL».
 */
final class ExpressionGenerator {
  /** A table in a FROM clause. */
  record Alias(String name, Table table, boolean isPadded) {}

  private final Random random;
  private final List<Alias> scope = new ArrayList<>();
  private final List<Object> parameters = new ArrayList<>();
  private final FunctionGenerator functions = new FunctionGenerator(this);
  private final SetGenerator sets = new SetGenerator(this);
  private final boolean usesParameters;
  private boolean allowsParameters;
  private int aliasCount;

  ExpressionGenerator(Random random) {
    this.random = random;
    this.usesParameters = random.nextBoolean();
  }

  List<Object> getParameters() {
    return parameters;
  }

  List<Alias> getScope() {
    return scope;
  }

  Alias addAlias(Table table, boolean isPadded) {
    Alias alias = new Alias("t" + aliasCount++, table, isPadded);
    scope.add(alias);
    return alias;
  }

  /** Generates text that reads none of the tables that are now in scope. */
  String generateInNewScope(Supplier<String> generation) {
    List<Alias> enclosing = List.copyOf(scope);
    scope.clear();
    String text = generation.get();
    scope.clear();
    scope.addAll(enclosing);
    return text;
  }

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T pickFrom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Expands a template of {@link FunctionGenerator}. */
  String expand(String template) {
    return functions.expand(template, "", 0);
  }

  /** Generates a condition that may hold parameters, which is safe where text is never repeated. */
  String generateFilter(int depth) {
    allowsParameters = usesParameters;
    String condition = generateCondition(depth);
    allowsParameters = false;
    return condition;
  }

  String generateCondition(int depth) {
    if (depth <= 0) {
      return generateAtom();
    }
    ColumnType type = pick(ColumnType.values());
    return switch (random.nextInt(19)) {
      case 16, 17, 18 -> sets.generateTest(depth);
      case 0, 1, 2 -> generateCondition(depth - 1) + " AND " + generateCondition(depth - 1);
      case 3, 4 -> "(" + generateCondition(depth - 1) + " OR " + generateCondition(depth - 1) + ")";
      case 5 -> "NOT (" + generateCondition(depth - 1) + ")";
      case 6, 7 ->
          pick("", "NOT ") + "EXISTS " + generateSubquery(_ -> pick("1", "*"), true, depth);
      case 8 -> generateIdentityMembership(depth);
      case 9 -> generateValue(type, depth - 1) + pickOperator() + generateValue(type, depth - 1);
      case 10 ->
          "("
              + generateCondition(depth - 1)
              + ") IS "
              + pick("", "NOT ")
              + pick("TRUE", "FALSE", "NULL", "UNKNOWN");
      case 11 ->
          "("
              + generateValue(type, depth - 1)
              + " IS "
              + pick("", "NOT ")
              + "DISTINCT FROM "
              + generateValue(type, 0)
              + ")";
      case 15 -> generateItemValue(type, depth) + pickOperator() + formatTypedLiteral(type);
      case 12 ->
          generateSubquery(_ -> "count(*)", false, depth)
              + pickOperator()
              + pick("0", "1", "2", "-1");
      case 14 ->
          generateSubquery(alias -> generateAggregate(List.of(alias), type), false, depth)
              + pick(" IS NULL", " IS NOT NULL", pickOperator() + formatTypedLiteral(type));
      case 13 ->
          generateValue(type, 0)
              + pick(" IN ", " NOT IN ")
              + generateSubquery(_ -> generateValue(type, 0), true, depth);
      default -> generateAtom();
    };
  }

  String generateValue(ColumnType type, int depth) {
    if (depth <= 0 || random.nextInt(4) == 0) {
      return generateColumn(scope, type);
    }
    String operand = generateValue(type, depth - 1);
    return switch (random.nextInt(13)) {
      case 3 -> sets.generateScalar(type, depth);
      case 4 -> generateItemValue(type, depth);
      case 0 ->
          "CASE WHEN "
              + generateCondition(depth - 1)
              + " THEN "
              + operand
              + pick("", " ELSE " + formatTypedLiteral(type))
              + " END";
      case 1 ->
          pick("coalesce(", "greatest(", "least(", "nullif(")
              + operand
              + ", "
              + generateValue(type, depth - 1)
              + ")";
      case 2 ->
          "coalesce("
              + generateSubquery(alias -> generateAggregate(List.of(alias), type), false, depth)
              + ", "
              + operand
              + ")";
      default -> functions.generateCall(type, operand, depth - 1);
    };
  }

  /** The argument always reads one of the aliases, so that the aggregate belongs to their query. */
  String generateAggregate(List<Alias> aliases, ColumnType type) {
    Alias own = pickFrom(aliases);
    String isOwnRow =
        own.name() + "." + own.table().attributes().getFirst().name() + " IS NOT NULL";
    String column = generateColumn(aliases, type);
    String argument =
        column.matches("t\\d+\\.\\w+")
            ? column
            : "CASE WHEN " + isOwnRow + " THEN " + column + " END";
    String distinct = pick("", "", "DISTINCT ");
    String filter = random.nextInt(6) == 0 ? " FILTER (WHERE " + generateAtom() + ")" : "";
    return switch (type) {
      case INTEGER ->
          "("
              + pick("count(" + distinct, "sum(" + distinct, "min(", "max(")
              + argument
              + ")"
              + filter
              + ")::integer";
      case DECIMAL ->
          pick("sum(", "sum(", "avg(", "min(", "max(", "stddev(", "var_pop(")
              + distinct
              + argument
              + ")"
              + filter;
      case TEXT ->
          pick(
                  "min(%1$s)%3$s",
                  "max(%1$s)%3$s",
                  "string_agg(%2$s%1$s, ', ' ORDER BY %1$s DESC)%3$s",
                  "(bool_or(%1$s > 'K')%3$s)::text",
                  "(bool_and(%1$s > 'K')%3$s)::text")
              .formatted(argument, distinct, filter);
      default -> pick("min(", "max(") + argument + ")" + filter;
    };
  }

  String pickOperator() {
    return pick(" = ", " = ", " <> ", " != ", " < ", " <= ", " > ", " >= ");
  }

  /**
   * Returns a table, as a path from a document in scope if possible, and the condition that links
   * it.
   */
  List<String> linkTable(Alias alias, Alias parent) {
    String table = alias.table().name() + " " + alias.name();
    String link = alias.name() + ".dossier_id = " + parent.name() + ".dossier_id";
    return parent.table().isHeader() && !alias.table().isHeader() && random.nextBoolean()
        ? List.of("«" + parent.name() + ".¦»" + table, "«true¦" + link + "»")
        : List.of(table, link);
  }

  /** Returns a subquery for a value of one item, chosen by its key or by an order. */
  private String generateItemValue(ColumnType type, int depth) {
    String[] suffix = new String[1];
    String subquery =
        generateSubquery(
            alias -> {
              Attribute key = alias.table().attributes().getFirst();
              String keyColumn = alias.name() + "." + key.name();
              suffix[0] =
                  pick(
                      " AND " + keyColumn + " = " + sets.generateLiteral(key),
                      " ORDER BY "
                          + alias.name()
                          + "."
                          + pickFrom(alias.table().attributes()).name()
                          + pick("", " DESC")
                          + ", "
                          + keyColumn
                          + " LIMIT 1");
              return generateColumn(List.of(alias), type);
            },
            false,
            depth);
    return subquery.substring(0, subquery.length() - 1) + suffix[0] + ")";
  }

  private String generateAtom() {
    Alias alias = random.nextBoolean() ? scope.getLast() : pickFrom(scope);
    if (random.nextInt(12) == 0 && alias.table().hasIdentity()) {
      return alias.name()
          + ".dossier_id"
          + pick(
              " IS NULL",
              " IS NOT NULL",
              " < 40",
              " >= 100",
              " IN (0, 3, 9007199254740993)",
              " <> 6",
              " = 12",
              " > 20.5");
    }
    return generateAttributeTest(alias);
  }

  String generateAttributeTest(Alias alias) {
    Attribute attribute = pickFrom(alias.table().attributes());
    String column = alias.name() + "." + attribute.name();
    return switch (random.nextInt(10)) {
      case 0 -> column + pick(" IS NULL", " IS NOT NULL");
      case 1, 2 ->
          column
              + pick(" IN (", " IN (", " NOT IN (")
              + formatLiteral(attribute)
              + ", "
              + formatLiteral(attribute)
              + ")";
      case 3 ->
          column
              + pick(" BETWEEN ", " NOT BETWEEN ")
              + formatLiteral(attribute)
              + " AND "
              + formatLiteral(attribute);
      case 4, 5 ->
          attribute.type() == ColumnType.TEXT
              ? column
                  + pick(" LIKE ", " NOT LIKE ", " ILIKE ")
                  + pick(
                      "'85%'",
                      "'a%'",
                      "'%E%'",
                      "'_'",
                      "'%\\%'",
                      "'b\\_c'",
                      "'_ %'",
                      "'%é%'",
                      "'%\\\\%'",
                      "'%!%' ESCAPE '!'",
                      "'%'",
                      "'M_'")
              : formatLiteral(attribute) + pickOperator() + column;
      case 6 ->
          switch (attribute.type()) {
            case TEXT ->
                functions.expand(
                    random.nextInt(3) == 0
                        ? "‹left(@, 2)‖substring(@, 1, 1)‖left(@, -1)› = '‹85‖a‖M1‖b_‖›'"
                        : "@ ‹~‖~‖~*‖!~‖!~*› '‹^a‖e$‖^[A-C][0-9]$‖(me|ME) ?l*‖\\d{2,}‖^\\w+$‖[[:upper:]]{2}‖\\s.‖[^a-zA-Z]‖^85(01|02)‖^ac?m‖^M1|0‖^M2*1‖^P0[12]›'",
                    column,
                    0);
            case INTEGER, DECIMAL ->
                column
                    + pickOperator()
                    + sets.generateLiteral(attribute)
                    + pick("::float8", "::real");
            case DATE, TIMESTAMP ->
                random.nextInt(3) == 0
                    ? functions
                        .expand(
                            "‹extract(year FROM @) # 2025‖date_part('year', @) # 2024‖to_char(@, 'YYYY-MM') # '2025-0‹1‖›'‖TIMESTAMP '2025-02-01' - @ # INTERVAL '1 month 1 day'›",
                            column,
                            0)
                        .replace(" # ", pickOperator())
                    : functions.expand(
                            "‹(@::timestamp AT TIME ZONE 'UTC' AT TIME ZONE {ZONE})‹‖::date›‖(@ ‹+‖-› INTERVAL '‹1 month‖1 day‖-1 year›')‖date_trunc('month', @::timestamp AT TIME ZONE {ZONE}, {ZONE}) AT TIME ZONE 'UTC'›",
                            column,
                            0)
                        + pickOperator()
                        + sets.generateLiteral(attribute);
          };
      default -> column + pickOperator() + formatLiteral(attribute);
    };
  }

  private String generateIdentityMembership(int depth) {
    Alias outer =
        pickFrom(
            scope.stream()
                .filter(alias -> !alias.isPadded() && alias.table().hasIdentity())
                .toList());
    Alias inner =
        addAlias(random.nextInt(5) == 0 ? Table.HEADER : pickFrom(Table.COLLECTIONS), false);
    String text =
        "%s.dossier_id %s (SELECT %s.dossier_id FROM %s %s WHERE %s"
            .formatted(
                outer.name(),
                pick("IN", "NOT IN"),
                inner.name(),
                inner.table().name(),
                inner.name(),
                generateCondition(depth - 1));
    if (!inner.table().isHeader() && random.nextInt(3) == 0) {
      text +=
          " GROUP BY "
              + inner.name()
              + ".dossier_id HAVING "
              + generateAggregate(List.of(inner), ColumnType.INTEGER)
              + " > 1";
    }
    scope.removeLast();
    return text + ")";
  }

  private String generateSubquery(
      Function<Alias, String> selectList, boolean allowsJoin, int depth) {
    int scopeSize = scope.size();
    Alias parent = pickFrom(scope.stream().filter(alias -> alias.table().hasIdentity()).toList());
    Alias alias =
        addAlias(
            allowsJoin && random.nextInt(6) == 0 ? Table.HEADER : pickFrom(Table.COLLECTIONS),
            false);
    List<String> link = linkTable(alias, parent);
    String from = link.getFirst();
    if (allowsJoin && random.nextInt(4) == 0) {
      from += generateJoin(alias);
    }
    String where =
        link.getLast() + (random.nextInt(5) == 0 ? "" : " AND " + generateCondition(depth - 1));
    String text = "(SELECT " + selectList.apply(alias) + " FROM " + from + " WHERE " + where + ")";
    scope.subList(scopeSize, scope.size()).clear();
    return text;
  }

  /** Adds a table to the scope, and returns its JOIN clause. */
  String generateJoin(Alias parent) {
    boolean isOuter = random.nextBoolean();
    Alias alias =
        addAlias(random.nextInt(5) == 0 ? Table.HEADER : pickFrom(Table.COLLECTIONS), isOuter);
    List<String> link = linkTable(alias, parent);
    return (isOuter ? " LEFT JOIN " : " JOIN ")
        + link.getFirst()
        + " ON "
        + link.getLast()
        + (random.nextBoolean() ? "" : " AND " + generateCondition(random.nextInt(4) / 3));
  }

  String generateColumn(List<Alias> aliases, ColumnType type) {
    List<String> columns = new ArrayList<>();
    for (Alias alias : aliases) {
      alias.table().attributes().stream()
          .filter(attribute -> attribute.type() == type)
          .forEach(attribute -> columns.add(alias.name() + "." + attribute.name()));
    }
    return columns.isEmpty() || random.nextInt(8) == 0
        ? formatTypedLiteral(type)
        : pickFrom(columns);
  }

  private String formatTypedLiteral(ColumnType type) {
    return switch (type) {
      case TEXT -> pick("'a'", "'PAID'", "''", "NULL") + "::text";
      case INTEGER -> pick("0", "3", "(-2)", "NULL") + "::int";
      case DECIMAL -> pick("0.5", "1e3", "0.00007", "12345.678", "3.0") + "::numeric";
      case DATE -> "DATE '2025-01-31'";
      case TIMESTAMP -> "TIMESTAMP '2025-01-31 12:30:45.5'";
    };
  }

  private String formatLiteral(Attribute attribute) {
    String text = pickFrom(attribute.values());
    Object value =
        text.equals("null") || random.nextInt(40) == 0
            ? null
            : switch (attribute.type()) {
              case INTEGER, DECIMAL ->
                  new BigDecimal(text).add(new BigDecimal(pick("0", "0", "0", "0.005", "-1")));
              case TIMESTAMP -> random.nextInt(4) == 0 ? text.substring(0, 10) : text;
              case DATE, TEXT -> text;
            };
    String literal =
        value instanceof String string
            ? "'" + string.replace("'", "''") + "'"
            : String.valueOf(value);
    return chooseParameter(value, literal);
  }

  /** Returns the literal, or text in which docfed gets the value as a parameter. */
  String chooseParameter(Object value, String literal) {
    if (!allowsParameters || random.nextBoolean()) {
      return literal;
    }
    parameters.add(value);
    return "«$" + parameters.size() + "¦" + literal + "»";
  }
}
