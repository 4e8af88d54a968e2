package io.docfed.planner.sql;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.JoinNormalizer;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SingleColumnContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns one subquery into EXISTS tests and aggregates over the items of the current document. One
 * that does not fit restarts the analysis, and becomes a subplan.
 */
final class CorrelatedSubquery {
  private final Scope scope;
  private final SelectContext select;
  private final FromClause from;
  private final @Nullable Grouping grouping;
  private final QueryBlock.Output output;
  private final boolean isDistinct;

  CorrelatedSubquery(SelectAnalyzer.Clauses clauses, SelectContext select) {
    this.scope = clauses.scope();
    this.select = select;
    this.from = clauses.from();
    this.grouping = clauses.grouping();
    this.output = clauses.output();
    this.isDistinct = clauses.isDistinct();
    if (from.continuesPipeline()
        || clauses.needsOperators()
        || !output.offset().equals(QueryBlock.NO_ROW_COUNT)
        || (grouping != null
            && !grouping.keys().stream().allMatch(key -> key.expression() instanceof Identity))) {
      throw requireSubplan();
    }
  }

  List<OutputColumn> getColumns() {
    return output.columns();
  }

  Expression testExistence() {
    checkLimit(Long.MAX_VALUE);
    from.getLinks().check(true);
    return testExistence(Expression.TRUE);
  }

  /** Returns whether the current document's identity is in the subquery's column of identities. */
  Expression testMembership() {
    checkLimit(0);
    Relation inner =
        select.selectItem(0) instanceof SingleColumnContext column
            ? scope.findIdentityRelation(column.expression())
            : null;
    if (inner != null) {
      from.getLinks().linkToEnclosingQuery(inner);
    }
    from.getLinks().check(true);
    if (grouping != null && grouping.keys().isEmpty()) {
      throw SelectAnalyzer.createUngroupedError(select.selectItem(0));
    }
    return testExistence(Expression.TRUE);
  }

  /** Returns the three-valued OR of a comparison over the subquery's rows. */
  Expression testAny(Expression comparison) {
    checkLimit(0);
    from.getLinks().check(true);
    if (grouping != null || Expressions.hasOperatorResult(comparison)) {
      throw requireSubplan();
    }
    scope.getContext().countCopies(Expressions.and(comparison, from.getCondition()), 1, select);
    return Expressions.or(
        testExistence(comparison),
        Expressions.and(
            Expressions.createNull(DataType.BOOLEAN), testExistence(new IsNull(comparison))));
  }

  /** Returns the value of the only row or, after LIMIT 1, of the first. */
  Expression selectValue(Expression value) {
    checkLimit(1);
    from.getLinks().check(true);
    if (grouping != null) {
      return Expressions.createConditional(
          testExistence(Expression.TRUE), resolveAggregates(value));
    }
    Expression condition = Simplifier.simplifyFilter(from.getCondition());
    if (from.getJoins().isEmpty()) {
      return Expressions.createConditional(condition, value);
    }
    Variable variable = getOnlyVariable();
    boolean isFirst = !output.limit().equals(QueryBlock.NO_ROW_COUNT);
    List<SortKey> order = new ArrayList<>();
    if (isFirst) {
      order.addAll(
          output.sortKeys().isEmpty() ? from.toBlock().output().sortKeys() : output.sortKeys());
      order.add(SortKey.of(Expressions.getKey(variable), false));
    }
    return new ItemAggregate(
        isFirst ? AggregateFunction.FIRST_VALUE : AggregateFunction.ONLY_VALUE,
        isDistinct && !isFirst,
        variable,
        AggregateAnalyzer.createOrderedRow(order, List.of(value), select),
        condition,
        value.type());
  }

  /**
   * Returns whether the subquery, restricted by extraCondition if it has no aggregate, has a row.
   */
  private Expression testExistence(Expression extraCondition) {
    // An aggregate without GROUP BY yields one row even from no input.
    Expression input =
        grouping != null && grouping.keys().isEmpty()
            ? Expression.TRUE
            : new JoinNormalizer(
                    from.getJoins(), Expressions.and(from.getCondition(), extraCondition))
                .buildFilter();
    Expression having = grouping == null ? Expression.TRUE : resolveAggregates(grouping.having());
    return Expressions.isTrue(Simplifier.simplifyFilter(Expressions.and(input, having)));
  }

  /** Replaces the slots of the aggregates in an expression that follows the grouping. */
  private Expression resolveAggregates(Expression expression) {
    if (from.getJoins().stream()
        .anyMatch(join -> Expressions.readsVariable(expression, join.variable()))) {
      throw SelectAnalyzer.createUngroupedError(select);
    }
    Map<Expression, Expression> definitions = new HashMap<>();
    Expression condition = Simplifier.simplifyFilter(from.getCondition());
    for (Grouping.Aggregate aggregate :
        grouping == null ? List.<Grouping.Aggregate>of() : grouping.aggregates()) {
      definitions.put(
          aggregate.slot(),
          new ItemAggregate(
              aggregate.function(),
              aggregate.distinct(),
              getOnlyVariable(),
              aggregate.argument(),
              condition,
              aggregate.slot().type()));
    }
    long copyCount =
        Expressions.flatten(expression).stream().filter(definitions::containsKey).count();
    scope.getContext().countCopiedNodes(copyCount * Expressions.countNodes(condition), select);
    return Expressions.replace(expression, definitions);
  }

  private Variable getOnlyVariable() {
    if (from.getJoins().size() != 1 || from.getJoins().getFirst().outer()) {
      throw requireSubplan();
    }
    return from.getJoins().getFirst().variable();
  }

  private void checkLimit(long maxLimit) {
    if (!output.limit().equals(QueryBlock.NO_ROW_COUNT)
        && !(output.limit() instanceof Literal(Long limit, DataType _)
            && limit >= 1
            && limit <= maxLimit)) {
      throw requireSubplan();
    }
  }

  private RuntimeException requireSubplan() {
    return scope.getContext().requireSubplan(select);
  }
}
