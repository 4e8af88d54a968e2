package io.docfed.systemtests.differential;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws the conditions and values of one query, and collects its parameters. */
final class TermGenerator {
  private static final List<String> PATTERNS =
      List.of(
          "a%",
          "A%", "ab%", "%", "a", "a_", "a_b", "a\\_b", "a\\%%", "%b", "%c%", "_", "\u00e9%",
          "\ufffd%", "");

  private final RandomSchema schema;
  private final RandomChoices draws;
  private final List<Object> parameters = new ArrayList<>();
  private int aliasCount;

  TermGenerator(RandomSchema schema, RandomChoices draws) {
    this.schema = schema;
    this.draws = draws;
  }

  List<Object> getParameters() {
    return parameters;
  }

  /** Draws a condition on the document {@code d}. */
  Term drawFilter(int depth) {
    return drawFormula(
        depth,
        () ->
            switch (draws.drawInt(0, 11)) {
              case 0, 1, 2, 3 -> drawPredicate("d", schema.header());
              case 4, 5, 6, 7 -> drawExists();
              case 8 -> drawIdentityPredicate();
              case 9 -> drawAggregateDifference();
              default -> drawTest(drawScalarAggregate());
            });
  }

  /** Draws an equality on a required field of the header or of some item, with no parameter. */
  Term drawEquality() {
    String collection = schema.drawCollection(draws);
    boolean isOnHeader = draws.drawBernoulli(30);
    Column column =
        isOnHeader ? schema.header().getFirst() : schema.collections().get(collection).get(1);
    Term equality =
        Term.ofColumn(isOnHeader ? "d" : "common", column)
            .compareWith("=", createLiteral(column.type(), column.values().get(1)));
    return isOnHeader ? equality : createExists(collection, "common", equality);
  }

  /** Draws a condition on the fields of one alias. */
  Term drawRowFilter(String alias, List<Column> columns) {
    return drawFormula(draws.drawOneOf(0, 0, 1, 1, 2), () -> drawPredicate(alias, columns));
  }

  /** Draws a condition on the header of {@code d}, with no parameter. */
  Term drawPolicyFilter() {
    Term filter =
        drawFormula(
            draws.drawOneOf(0, 0, 1, 2),
            () ->
                draws.drawBernoulli(15)
                    ? drawIdentityPredicate()
                    : drawPredicate("d", schema.header()));
    String sql = filter.sql();
    for (int number = parameters.size(); number > 0; number--) {
      sql = sql.replace("$" + number, ValueType.formatLiteral(parameters.get(number - 1)));
    }
    return filter.withSql(sql);
  }

  private Term drawFormula(int depth, Supplier<Term> leaves) {
    Term term =
        depth == 0
            ? leaves.get()
            : Term.connect(
                draws.drawBernoulli(35),
                IntStream.range(0, draws.drawOneOf(2, 2, 3))
                    .mapToObj(_ -> drawFormula(draws.drawInt(0, depth - 1), leaves))
                    .toList());
    return draws.drawBernoulli(15) ? term.negate() : term;
  }

  private Term drawPredicate(String alias, List<Column> columns) {
    Term column = Term.ofColumn(alias, draws.drawFrom(columns));
    if (draws.drawBernoulli(8)) {
      // Compares two fields, possibly of different sources.
      Term other =
          draws.drawBernoulli(50)
              ? Term.ofColumn("d", draws.drawFrom(schema.header()))
              : Term.ofColumn(alias, draws.drawFrom(columns));
      if (other.type() == column.type()
          || (other.type().isNumeric() && column.type().isNumeric())) {
        return column.compareWith(drawOperator(), other);
      }
    }
    return drawTest(draws.drawBernoulli(12) ? drawFunctionOf(column) : column);
  }

  /** Draws a test of one value against constants. */
  private Term drawTest(Term value) {
    Supplier<Term> constants = () -> drawConstant(value.type());
    int choice = draws.drawInt(0, 9);
    if (choice == 0) {
      Term isNull =
          new Term(
              value.sql() + " IS NULL",
              ValueType.BOOLEAN,
              bindings ->
                  value.evaluate(bindings) == Term.UNKNOWN
                      ? Term.UNKNOWN
                      : value.evaluate(bindings) == null);
      return draws.drawBernoulli(50)
          ? isNull
          : isNull.negate().withSql(value.sql() + " IS NOT NULL");
    }
    if (choice <= 3 && value.type() == ValueType.VARCHAR && draws.drawBernoulli(70)) {
      return drawLike(value);
    }
    return drawComparison(value, constants, choice);
  }

  private Term drawComparison(Term value, Supplier<Term> constants, int choice) {
    if (choice == 1 || choice == 2) {
      List<Term> members = Stream.generate(constants).limit(draws.drawInt(1, 5)).toList();
      Term in =
          Term.connect(
              true, members.stream().map(member -> value.compareWith("=", member)).toList());
      return drawNegation(
          value,
          in,
          members.stream().map(Term::sql).collect(Collectors.joining(", ", "IN (", ")")));
    }
    Term constant = constants.get();
    if (choice == 3) {
      Term high = constants.get();
      Term between =
          Term.connect(
              false, List.of(value.compareWith(">=", constant), value.compareWith("<=", high)));
      return drawNegation(value, between, "BETWEEN " + constant.sql() + " AND " + high.sql());
    }
    return draws.drawBernoulli(85)
        ? value.compareWith(drawOperator(), constant)
        : constant.compareWith(drawOperator(), value);
  }

  private Term drawNegation(Term value, Term test, String testSql) {
    return draws.drawBernoulli(25)
        ? test.negate().withSql(value.sql() + " NOT " + testSql)
        : test.withSql(value.sql() + " " + testSql);
  }

  private Term drawLike(Term value) {
    String pattern = draws.drawFrom(PATTERNS);
    boolean ignoresCase = draws.drawBernoulli(20);
    StringBuilder regex = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      regex.append(
          switch (character) {
            case '%' -> ".*";
            case '_' -> ".";
            case '\\' -> Pattern.quote(String.valueOf(pattern.charAt(++index)));
            default -> Pattern.quote(String.valueOf(character));
          });
    }
    Pattern compiled =
        Pattern.compile(regex.toString(), ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
    return drawNegation(
        value,
        value.applyStrict("", ValueType.BOOLEAN, text -> compiled.matcher((String) text).matches()),
        (ignoresCase ? "ILIKE " : "LIKE ") + createConstant(ValueType.VARCHAR, pattern).sql());
  }

  private Term drawIdentityPredicate() {
    Column identity = schema.identity();
    return drawComparison(
        Term.ofColumn("d", identity),
        () ->
            draws.drawBernoulli(90)
                ? createConstant(identity.type(), draws.drawFrom(identity.values()))
                : drawConstant(identity.type()),
        draws.drawInt(1, 6));
  }

  /** Draws a function call or arithmetic expression whose argument is {@code value}. */
  Term drawFunctionOf(Term value) {
    ValueType type = value.type();
    if (draws.drawBernoulli(30)) {
      return createCoalesce(value, createLiteral(type, draws.drawFrom(type.getStorableValues())));
    }
    if (type.supportsArithmetic()) {
      return drawArithmetic(value, createLiteral(type, draws.drawFrom(type.getStorableValues())));
    }
    if (type == ValueType.VARCHAR) {
      return draws.drawBernoulli(50)
          ? value.applyStrict(
              "lower(" + value.sql() + ")", type, text -> ((String) text).toLowerCase(Locale.ROOT))
          : value.applyStrict(
              "substring(" + value.sql() + " FROM 1 FOR 1)",
              type,
              text ->
                  ((String) text)
                      .codePoints()
                      .limit(1)
                      .mapToObj(Character::toString)
                      .collect(Collectors.joining()));
    }
    if (type == ValueType.TIMESTAMP) {
      return draws.drawBernoulli(50)
          ? value.applyStrict(
              "date_trunc('day', " + value.sql() + ")",
              type,
              time -> ((Instant) time).truncatedTo(ChronoUnit.DAYS))
          : value.applyStrict(
              "CAST(" + value.sql() + " AS DATE)",
              ValueType.DATE,
              time -> LocalDate.ofInstant((Instant) time, ZoneOffset.UTC));
    }
    Term condition = Term.ofColumn("d", schema.header().getFirst());
    Term test =
        condition.compareWith(
            drawOperator(), createLiteral(condition.type(), condition.type().drawConstant(draws)));
    return new Term(
        "CASE WHEN " + test.sql() + " THEN " + value.sql() + " END",
        type,
        bindings -> test.isTrue(bindings) ? value.evaluate(bindings) : null);
  }

  private static Term createCoalesce(Term value, Term fallback) {
    return new Term(
        "COALESCE(" + value.sql() + ", " + fallback.sql() + ")",
        value.type(),
        bindings ->
            Objects.requireNonNullElse(value.evaluate(bindings), fallback.evaluate(bindings)));
  }

  private Term drawArithmetic(Term left, Term right) {
    String operator = draws.drawOneOf("+", "-", "-", "*");
    return left.combineStrict(
        "(" + left.sql() + " " + operator + " " + right.sql() + ")",
        left.type(),
        right,
        (first, second) ->
            switch (operator) {
              case "+" -> ((BigDecimal) first).add((BigDecimal) second);
              case "-" -> ((BigDecimal) first).subtract((BigDecimal) second);
              default -> ((BigDecimal) first).multiply((BigDecimal) second);
            });
  }

  private Term drawExists() {
    String collection = schema.drawCollection(draws);
    String alias = "x" + aliasCount++;
    Term filter =
        draws.drawBernoulli(90) ? drawRowFilter(alias, schema.collections().get(collection)) : null;
    Term exists = createExists(collection, alias, filter);
    if (draws.drawBernoulli(15)) {
      String subquery =
          "IN (SELECT %s.id FROM %s %s%s)"
              .formatted(alias, collection, alias, filter == null ? "" : " WHERE " + filter.sql());
      return drawNegation(Term.ofColumn("d", schema.identity()), exists, subquery);
    }
    return draws.drawBernoulli(20) ? exists.negate().withSql("NOT " + exists.sql()) : exists;
  }

  private Term createExists(String collection, String alias, Term filter) {
    return new Term(
        "EXISTS (SELECT 1 " + drawFromClause(collection, alias, filter) + ")",
        ValueType.BOOLEAN,
        bindings -> {
          if (!selectItems(bindings, collection, alias, filter).isEmpty()) {
            return true;
          }
          return bindings.incompleteCollections().contains(collection) ? Term.UNKNOWN : false;
        });
  }

  /** Draws a subquery that aggregates the document's items of one collection. */
  Term drawScalarAggregate() {
    String collection = schema.drawCollection(draws);
    List<Column> columns = schema.collections().get(collection);
    String alias = "x" + aliasCount++;
    Aggregate aggregate = Aggregate.draw(draws, Term.ofColumn(alias, draws.drawFrom(columns)));
    Term filter = draws.drawBernoulli(50) ? drawRowFilter(alias, columns) : null;
    return new Term(
        "(SELECT " + aggregate.sql() + " " + drawFromClause(collection, alias, filter) + ")",
        aggregate.type(),
        bindings ->
            bindings.incompleteCollections().contains(collection)
                ? Term.UNKNOWN
                : aggregate.evaluator().apply(selectItems(bindings, collection, alias, filter)));
  }

  private Term drawAggregateDifference() {
    Term left = drawScalarAggregate();
    Term right = drawScalarAggregate();
    if (!left.type().supportsArithmetic() || !right.type().supportsArithmetic()) {
      return Term.connect(false, List.of(drawTest(left), drawTest(right)));
    }
    return drawTest(
        drawArithmetic(left, createCoalesce(right, createLiteral(right.type(), BigDecimal.ZERO))));
  }

  /** Draws one of the two spellings of a document's collection. */
  private String drawFromClause(String collection, String alias, Term filter) {
    if (draws.drawBernoulli(50)) {
      return "FROM d."
          + collection
          + " "
          + alias
          + (filter == null ? "" : " WHERE " + filter.sql());
    }
    String join = draws.drawOneOf(alias + ".id = d.id", "d.id = " + alias + ".id");
    return "FROM "
        + collection
        + " "
        + alias
        + " WHERE "
        + join
        + (filter == null ? "" : " AND " + filter.sql());
  }

  private static List<Bindings> selectItems(
      Bindings bindings, String collection, String alias, Term filter) {
    return bindings.bindItems(alias, collection).stream()
        .filter(item -> filter == null || filter.isTrue(item))
        .toList();
  }

  private String drawOperator() {
    return draws.drawOneOf("=", "=", "=", "<>", "!=", "<", "<=", ">", ">=");
  }

  private Term drawConstant(ValueType type) {
    return createConstant(type, draws.drawBernoulli(3) ? null : type.drawConstant(draws));
  }

  /** Writes a constant as a literal or as a parameter. */
  private Term createConstant(ValueType type, Object value) {
    // PostgreSQL gives a parameter the type of the other operand, so it has to fit that type.
    boolean fitsType =
        !(value instanceof BigDecimal)
            || type.getStorableValues().contains(value)
            || type == ValueType.MONEY;
    if (draws.drawBernoulli(60) || !fitsType) {
      return createLiteral(type, value);
    }
    parameters.add(value);
    return new Term("$" + parameters.size(), type, _ -> value);
  }

  private static Term createLiteral(ValueType type, Object value) {
    return new Term(ValueType.formatLiteral(value), type, _ -> value);
  }
}
