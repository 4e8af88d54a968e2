package io.docfed.mediator.query;

import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PartialInput;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.planner.sql.UncorrelatedSubquery;
import java.util.stream.Stream;

/**
 * A statement as the plan cache holds it. Immutable.
 *
 * @param needsBinding whether each request runs subqueries or expands arrays before the query
 * @param needsAllSources whether rows that an input lacks could add or change a row of the answer
 * @param isSpooled whether its pages are {@link SpooledPages}, since a key cannot resume its
 *     operators
 */
record CompiledStatement(
    AnalyzedStatement analysis,
    PreparedQuery query,
    boolean needsBinding,
    boolean needsAllSources,
    boolean isSpooled,
    long estimatedBytes) {
  private static final int BYTES_PER_PLAN = 3000;
  private static final int BYTES_PER_EXPRESSION = 200;
  private static final int BYTES_PER_NODE = 64;

  static CompiledStatement create(AnalyzedStatement analysis, DocumentAccess access) {
    return new CompiledStatement(
        analysis,
        new PreparedQuery(analysis.plan(), access, _ -> true),
        !analysis.subqueries().isEmpty()
            || analysis.slots().stream()
                .anyMatch(
                    slot ->
                        slot.origin() == AnalyzedStatement.Origin.PARAMETER
                            && slot.type().kind() == DataType.Kind.ARRAY),
        !PartialInput.isSafe(analysis.plan()),
        analysis.plan().getOperatorDepth() > 0,
        Stream.concat(
                Stream.of(analysis.plan()),
                analysis.subqueries().stream().map(UncorrelatedSubquery::plan))
            .mapToLong(CompiledStatement::estimateBytes)
            .sum());
  }

  /**
   * Returns whether the result depends only on the documents that match one filter, and its first
   * row needs only the first of them.
   */
  boolean isOrderedSearch() {
    SelectPlan plan = query.plan();
    return analysis.mode() == AnalyzedStatement.Mode.EXECUTE
        && !needsBinding
        && !isSpooled
        && plan.input() == null
        && plan.filter() != null
        && plan.groupings().isEmpty()
        && query.scanOrder().sortedKeyCount() == plan.sortKeys().size();
  }

  private static long estimateBytes(SelectPlan plan) {
    return BYTES_PER_PLAN * (1L + plan.listOperators().size())
        + plan.listExpressions().stream()
            .mapToLong(
                expression ->
                    BYTES_PER_EXPRESSION + BYTES_PER_NODE * Expressions.countNodes(expression))
            .sum();
  }
}
