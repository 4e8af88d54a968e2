package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A query as a pipeline: the documents that match filter and the joins with their items, or else
 * the rows of input; then the groupings, the sort, the offset and limit, and the columns.
 *
 * <p>A grouping publishes its keys and aggregates in parameter slots, and every later expression
 * reads only those.
 *
 * @param filter true exactly for the documents that yield a joined row. Null if there is an input
 * @param groupings each GROUP BY, aggregation of all rows and DISTINCT, innermost first
 * @param sortKeys ORDER BY followed by tie-breakers, so that no two rows are equal
 * @param wholeDocuments whether each row is a document. The values of its columns then read that
 *     document, even after a grouping
 * @param documentId the identity of the document whose collections a row shows, if it shows any
 * @param limit of type BIGINT, and NULL for no limit. Likewise offset
 */
public record SelectPlan(
    @Nullable Expression filter,
    @Nullable DerivedInput input,
    List<ItemJoin> joins,
    List<Grouping> groupings,
    List<SortKey> sortKeys,
    List<OutputColumn> columns,
    boolean wholeDocuments,
    @Nullable Expression documentId,
    Expression limit,
    Expression offset) {
  public boolean hasLimit() {
    return !limit.equals(QueryBlock.NO_ROW_COUNT) || !offset.equals(QueryBlock.NO_ROW_COUNT);
  }

  /** Returns the plan with other columns, which are scalar, and without a shown document. */
  public SelectPlan withColumns(List<OutputColumn> scalars) {
    return new SelectPlan(
        filter, input, joins, groupings, sortKeys, scalars, false, null, limit, offset);
  }

  SelectPlan withSource(
      @Nullable Expression newFilter, @Nullable DerivedInput newInput, List<ItemJoin> newJoins) {
    return new SelectPlan(
        newFilter,
        newInput,
        newJoins,
        groupings,
        sortKeys,
        columns,
        wholeDocuments,
        documentId,
        limit,
        offset);
  }

  /** Returns the most operators on one path to a leaf, without those that pass rows through. */
  public int getOperatorDepth() {
    return input == null ? 0 : getDepth(input.root());
  }

  private static int getDepth(PlanNode<SelectPlan> node) {
    return node instanceof PlanNode.Query<SelectPlan> leaf
        ? leaf.query().getOperatorDepth()
        : node.listInputs().stream().mapToInt(SelectPlan::getDepth).max().orElse(0)
            + (passesRowsThrough(node) ? 0 : 1);
  }

  private static boolean passesRowsThrough(PlanNode<SelectPlan> node) {
    return node instanceof PlanNode.Values
        || node instanceof PlanNode.Append
        || node instanceof PlanNode.Filter;
  }

  /** Returns the operators below the plan, including those of the plans at their leaves. */
  public List<PlanNode<SelectPlan>> listOperators() {
    List<PlanNode<SelectPlan>> nodes = new ArrayList<>();
    if (input != null) {
      nodes.addAll(input.root().flatten());
      input.root().listQueries().forEach(leaf -> nodes.addAll(leaf.listOperators()));
    }
    return nodes;
  }

  /**
   * Returns the plan with its expressions and those of its input mapped.
   *
   * @param filters maps the document filters, and mapper all other expressions
   */
  public SelectPlan mapExpressions(
      UnaryOperator<Expression> mapper, UnaryOperator<Expression> filters) {
    return new SelectPlan(
        filter == null ? null : filters.apply(filter),
        input == null ? null : input.mapExpressions(mapper, filters),
        joins.stream()
            .map(
                join ->
                    new ItemJoin(
                        join.variable(),
                        join.outer(),
                        mapper.apply(join.condition()),
                        mapper.apply(join.postFilter())))
            .toList(),
        groupings.stream().map(grouping -> grouping.mapExpressions(mapper)).toList(),
        sortKeys.stream().map(key -> key.mapExpression(mapper)).toList(),
        OutputColumn.mapValues(columns, mapper),
        wholeDocuments,
        documentId,
        mapper.apply(limit),
        mapper.apply(offset));
  }

  /** Returns the expressions of the plan and of its input. */
  public List<Expression> listExpressions() {
    List<Expression> expressions = new ArrayList<>();
    UnaryOperator<Expression> collector =
        expression -> {
          expressions.add(expression);
          return expression;
        };
    SelectPlan _ = mapExpressions(collector, collector);
    return expressions;
  }
}
