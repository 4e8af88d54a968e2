package io.docfed.planner.logical;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds to each predicate that only the mediator can evaluate a weaker one that sources can, so that
 * the mediator sees few documents that do not match.
 */
final class ImpliedFilters {
  private static final Expression FIRST_POSITION = new Literal(1L, DataType.INTEGER);

  private ImpliedFilters() {}

  /** Returns a condition that is true exactly where the given one is. */
  static Expression addTo(Expression condition) {
    return switch (condition) {
      case Expression.And _ ->
          Expressions.and(condition.children().stream().map(ImpliedFilters::addTo).toList());
      case Expression.Or _ ->
          Expressions.and(
              deriveDocumentLists(condition), condition.mapChildren(ImpliedFilters::addTo));
      case Expression.Exists _ -> condition.mapChildren(ImpliedFilters::addTo);
      case Expression.Not(Expression.Exists exists) -> new Expression.Not(addTo(exists));
      case Comparison comparison
          when Expressions.isConstant(comparison.left())
              && !Expressions.isConstant(comparison.right()) ->
          Expressions.and(
              derive(
                  new Comparison(
                      comparison.operator().commute(), comparison.right(), comparison.left())),
              condition);
      default -> Expressions.and(derive(condition), condition);
    };
  }

  /**
   * Lists the values to which every disjunct restricts the identity or a header field. If the
   * disjuncts also test an item, as in {@code (id, key) IN (...)}, no source can evaluate them.
   */
  private static Expression deriveDocumentLists(Expression disjunction) {
    Map<Expression, List<Expression>> common = null;
    boolean testsItem = false;
    for (Expression disjunct : disjunction.children()) {
      Map<Expression, List<Expression>> lists = new LinkedHashMap<>();
      for (Expression conjunct : Expressions.getConjuncts(disjunct)) {
        testsItem |=
            Expressions.getBoundVariable(conjunct) == null
                && conjunct.children().stream().anyMatch(Expression.ItemField.class::isInstance);
        addDocumentList(conjunct, lists);
      }
      if (common == null) {
        common = lists;
      } else {
        common.keySet().retainAll(lists.keySet());
        common.forEach((operand, values) -> values.addAll(lists.getOrDefault(operand, List.of())));
      }
    }
    return common == null || !testsItem
        ? Expression.TRUE
        : Expressions.and(
            common.entrySet().stream()
                .<Expression>map(
                    list -> new InList(list.getKey(), list.getValue().stream().distinct().toList()))
                .toList());
  }

  private static void addDocumentList(
      Expression conjunct, Map<Expression, List<Expression>> lists) {
    if (conjunct instanceof InList
        || (conjunct instanceof Comparison comparison
            && comparison.operator() == ComparisonOperator.EQUAL)) {
      List<Expression> operands =
          conjunct instanceof Comparison && Expressions.isConstant(conjunct.children().getFirst())
              ? conjunct.children().reversed()
              : conjunct.children();
      List<Expression> values = operands.subList(1, operands.size());
      if ((operands.getFirst() instanceof Identity || operands.getFirst() instanceof HeaderField)
          && values.stream()
              .allMatch(
                  value ->
                      Expressions.isConstant(value) && !Expressions.hasUndefinedInputs(value))) {
        lists.putIfAbsent(operands.getFirst(), new ArrayList<>(values));
      }
    }
  }

  /** Returns TRUE if nothing is implied. */
  private static Expression derive(Expression predicate) {
    Expression operand = findOnlyOperand(predicate);
    if (operand == null) {
      return Expression.TRUE;
    }
    if (operand instanceof ItemAggregate item
        && (item.function() == AggregateFunction.ONLY_VALUE
            || item.function() == AggregateFunction.FIRST_VALUE)) {
      // The value of one item satisfies the predicate only if that of some item does.
      Expression value =
          item.argument().children().isEmpty() ? null : item.argument().children().getLast();
      if (!(value instanceof Expression.ItemField)) {
        return Expression.TRUE;
      }
      Expression someItem =
          JoinNormalizer.quantify(
              item.variable(),
              addTo(
                  Expressions.and(
                      item.condition(), Expressions.replace(predicate, Map.of(operand, value)))));
      return item.function() == AggregateFunction.FIRST_VALUE || fixesKey(item)
          ? someItem
          : Expressions.or(someItem, testSeveralItems(item));
    }
    if (predicate instanceof Call call && call.function() == ScalarFunction.MATCH_REGEX) {
      return call.children().getLast().equals(Expressions.FALSE)
          ? matchPrefix(operand, ScalarFunction.REGEX_PREFIX_PATTERN, call.children().get(1))
          : Expression.TRUE;
    }
    if (!(predicate instanceof Comparison comparison)) {
      return Expression.TRUE;
    }
    return comparison.operator() == ComparisonOperator.EQUAL && isPrefix(operand)
        ? matchPrefix(
            operand.children().getFirst(), ScalarFunction.PREFIX_PATTERN, comparison.right())
        : TimeBounds.derive(comparison);
  }

  /** Returns whether the aggregate's condition admits at most one item. */
  private static boolean fixesKey(ItemAggregate item) {
    return Expressions.getConjuncts(item.condition()).stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && comparison.children().contains(Expressions.getKey(item.variable()))
                    && comparison.children().stream().anyMatch(Expressions::isConstant));
  }

  /** A document with several such items fails the query, so no implied filter may exclude it. */
  private static Expression testSeveralItems(ItemAggregate item) {
    return new Comparison(
        ComparisonOperator.GREATER,
        new ItemAggregate(
            AggregateFunction.COUNT,
            false,
            item.variable(),
            Expression.TRUE,
            item.condition(),
            DataType.BIGINT),
        new Literal(1L, DataType.BIGINT));
  }

  /** Returns the operand that a predicate tests against constants, which is NULL if that is. */
  private static @Nullable Expression findOnlyOperand(Expression predicate) {
    List<Expression> operands = predicate.children();
    boolean isTest =
        predicate instanceof Comparison
            || predicate instanceof InList
            || predicate instanceof Like
            || (predicate instanceof Call call && call.function() == ScalarFunction.MATCH_REGEX);
    if (predicate instanceof Call call
        && call.function() == ScalarFunction.ANY
        && operands.size() == 3) {
      return operands.getLast();
    }
    return isTest && operands.stream().skip(1).allMatch(Expressions::isConstant)
        ? operands.getFirst()
        : null;
  }

  private static boolean isPrefix(Expression text) {
    return text instanceof Call call
        && (call.function() == ScalarFunction.LEFT
            || (call.function() == ScalarFunction.SUBSTRING
                && call.children().get(1).equals(FIRST_POSITION)));
  }

  private static Expression matchPrefix(
      Expression text, ScalarFunction function, Expression constant) {
    Expression pattern =
        Simplifier.foldConstants(new Call(function, List.of(constant), DataType.VARCHAR));
    boolean isRestrictive =
        text instanceof Expression.Leaf && !pattern.equals(new Literal("%", DataType.VARCHAR));
    return isRestrictive ? new Like(text, pattern, false) : Expression.TRUE;
  }
}
