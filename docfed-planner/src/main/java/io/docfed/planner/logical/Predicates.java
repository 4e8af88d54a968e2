package io.docfed.planner.logical;

import com.google.common.collect.Ordering;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.RowValue;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the predicates that PostgreSQL names by an operator, for one value or for any of a set, in
 * forms that the view rewriter can push down. The operators are the comparisons, ~~ (LIKE), ~~*
 * (ILIKE), ~ and ~*, and the last four after ! for their negations.
 */
public final class Predicates {
  private static final Map<String, ComparisonOperator> COMPARISONS =
      Arrays.stream(ComparisonOperator.values())
          .collect(
              Collectors.toUnmodifiableMap(ComparisonOperator::getSymbol, operator -> operator));

  /** More rows than this are tested by one look-up, after a superset filter on each column. */
  private static final int MAX_DISJOINED_ROW_COUNT = 4;

  private static final long MAX_DISJUNCTION_NODE_COUNT = 100_000;
  private static final Expression NULL = Expressions.createNull(DataType.BOOLEAN);

  private Predicates() {}

  public static boolean isComparison(String operator) {
    return COMPARISONS.containsKey(operator);
  }

  /** Returns the operator that is true exactly where the given one is false. */
  public static String negate(String operator) {
    ComparisonOperator comparison = COMPARISONS.get(operator);
    return comparison != null
        ? comparison.negate().getSymbol()
        : operator.startsWith("!") ? operator.substring(1) : "!" + operator;
  }

  public static Expression create(String operator, Expression left, Expression right) {
    ComparisonOperator comparison = COMPARISONS.get(operator);
    if (comparison != null) {
      return new Comparison(comparison, left, right);
    }
    if (operator.startsWith("!")) {
      return Expressions.not(create(negate(operator), left, right));
    }
    boolean ignoreCase = operator.endsWith("*");
    return operator.startsWith("~~")
        ? new Like(left, right, ignoreCase)
        : new Call(
            ScalarFunction.MATCH_REGEX,
            List.of(left, right, new Literal(ignoreCase, DataType.BOOLEAN)),
            DataType.BOOLEAN);
  }

  /** Compares two rows of equal length. They are ordered by their first unequal pair. */
  public static Expression create(String operator, List<Expression> left, List<Expression> right) {
    if (left.size() > 1 && operator.equals("<>")) {
      return Expressions.not(create("=", left, right));
    }
    Expression result = create(operator, left.getLast(), right.getLast());
    for (int i = left.size() - 2; i >= 0; i--) {
      result = Expressions.and(create("=", left.get(i), right.get(i)), result);
      if (!operator.equals("=")) {
        result =
            Expressions.or(create(operator.substring(0, 1), left.get(i), right.get(i)), result);
      }
    }
    return result;
  }

  /** Returns a placeholder for {@link #createAny} over the rows that a slot will hold. */
  public static Expression createPlaceholder(
      String operator, List<Expression> operands, Parameter set) {
    List<Expression> arguments =
        new ArrayList<>(List.of(set, new Literal(operator, DataType.VARCHAR)));
    arguments.addAll(operands);
    return new Call(ScalarFunction.ANY, List.copyOf(arguments), DataType.BOOLEAN);
  }

  public static String getPlaceholderOperator(Call placeholder) {
    return (String) Objects.requireNonNull(((Literal) placeholder.children().get(1)).value());
  }

  /** Replaces a placeholder, given the SQL values of its set's rows. */
  public static Expression expandPlaceholder(
      Call placeholder, List<? extends List<? extends @Nullable Object>> rows) {
    List<Expression> operands = placeholder.children().subList(2, placeholder.children().size());
    List<List<Expression>> literals = new ArrayList<>(rows.size());
    for (List<? extends @Nullable Object> row : rows) {
      Expression[] values = new Expression[operands.size()];
      Arrays.setAll(values, i -> new Literal(row.get(i), operands.get(i).type()));
      literals.add(List.of(values));
    }
    return createAny(getPlaceholderOperator(placeholder), operands, literals);
  }

  /** Returns {@code operands operator ANY (rows)}. */
  public static Expression createAny(
      String operator, List<Expression> operands, List<List<Expression>> rows) {
    Map<Boolean, List<List<Expression>>> rowsByIsKnown =
        rows.stream()
            .collect(Collectors.partitioningBy(row -> row.stream().allMatch(Predicates::isKnown)));
    List<List<Expression>> known = rowsByIsKnown.getOrDefault(true, List.of());
    List<List<Expression>> others = rowsByIsKnown.getOrDefault(false, List.of());
    if (operands.size() > 1) {
      return operator.equals("=") && known.size() > MAX_DISJOINED_ROW_COUNT
          ? Expressions.or(lookUpRow(operands, known), disjoin(operator, operands, others))
          : disjoin(operator, operands, rows);
    }
    if (operator.equals("=")) {
      // NULL stays outside the list, so that a list of literals is tested by one look-up.
      List<Expression> values =
          getColumn(rows, 0).stream().filter(value -> !Expressions.isNull(value)).toList();
      return Expressions.or(
          values.isEmpty() ? Expressions.FALSE : new InList(operands.getFirst(), values),
          values.size() < rows.size() ? NULL : Expressions.FALSE);
    }
    return isComparison(operator) && !known.isEmpty()
        ? Expressions.or(
            compareWithExtremes(operator, operands.getFirst(), getColumn(known, 0)),
            disjoin(operator, operands, others))
        : disjoin(operator, operands, rows);
  }

  /** Returns a row with the given {@link RowValue#directions}. */
  public static Expression createRow(long directions, List<Expression> values) {
    List<Expression> arguments = new ArrayList<>(List.of(new Literal(directions, DataType.BIGINT)));
    arguments.addAll(values);
    return new Call(ScalarFunction.ROW, List.copyOf(arguments), DataType.ROW);
  }

  private static Expression compareWithExtremes(
      String operator, Expression operand, List<Expression> literals) {
    Ordering<Expression> order =
        Ordering.from((left, right) -> SqlValues.compare(getValue(left), getValue(right)));
    return Expressions.or(
        operator.contains("<") ? create(operator, operand, order.max(literals)) : Expressions.FALSE,
        operator.contains(">")
            ? create(operator, operand, order.min(literals))
            : Expressions.FALSE);
  }

  private static Expression lookUpRow(List<Expression> operands, List<List<Expression>> rows) {
    List<Expression> conjuncts = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      conjuncts.add(new InList(operands.get(i), getColumn(rows, i).stream().distinct().toList()));
    }
    List<Expression> rowLiterals = new ArrayList<>(rows.size());
    for (List<Expression> row : rows) {
      RowValue value =
          new RowValue(row.stream().<@Nullable Object>map(Predicates::getValue).toList(), 0);
      rowLiterals.add(new Literal(value, DataType.ROW));
    }
    // With a NULL in a pair, the lists of the columns already give the result.
    boolean needsFallback =
        operands.size() > 2 && !operands.stream().allMatch(Expressions::isNeverNull);
    conjuncts.add(
        new Call(
            ScalarFunction.CASE,
            List.of(
                Expressions.or(operands.stream().<Expression>map(IsNull::new).toList()),
                needsFallback ? disjoin("=", operands, rows) : NULL,
                new InList(createRow(0, operands), rowLiterals)),
            DataType.BOOLEAN));
    return Expressions.and(conjuncts);
  }

  private static Expression disjoin(
      String operator, List<Expression> operands, List<List<Expression>> rows) {
    List<List<Expression>> distinctRows = rows.stream().distinct().toList();
    long operandNodeCount = operands.stream().mapToLong(Expressions::countNodes).sum();
    if (operandNodeCount * distinctRows.size() > MAX_DISJUNCTION_NODE_COUNT) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "comparing with %d patterns or rows repeats more than %d subexpressions"
              .formatted(distinctRows.size(), MAX_DISJUNCTION_NODE_COUNT));
    }
    return Expressions.or(
        distinctRows.stream().map(row -> create(operator, operands, row)).toList());
  }

  private static List<Expression> getColumn(List<List<Expression>> rows, int index) {
    return IntStream.range(0, rows.size()).mapToObj(i -> rows.get(i).get(index)).toList();
  }

  private static boolean isKnown(Expression value) {
    return value instanceof Literal literal && literal.value() != null;
  }

  private static @Nullable Object getValue(Expression literal) {
    return ((Literal) literal).value();
  }
}
