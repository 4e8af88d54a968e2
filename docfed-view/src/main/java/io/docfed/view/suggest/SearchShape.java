package io.docfed.view.suggest;

import com.google.common.collect.Lists;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.LinearComparison;
import io.docfed.view.query.Conditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a view must hold to answer one search.
 *
 * @param fields those that the search tests, orders by or aggregates
 * @param expressions the sums of item totals that it compares with constants
 */
record SearchShape(Set<Field> fields, Set<List<LinearComparison.Term>> expressions) {
  static SearchShape of(
      SelectPlan plan, Condition condition, Schema schema, @Nullable Object[] slots) {
    SearchShape shape = new SearchShape(new HashSet<>(), new HashSet<>());
    shape.addCondition(condition, schema, slots);
    List<Expression> outputs =
        new ArrayList<>(Lists.transform(plan.sortKeys(), SortKey::expression));
    plan.groupings().forEach(grouping -> outputs.addAll(grouping.getInputs()));
    shape.fields.addAll(Projection.readBy(schema, outputs).headerFields());
    return shape;
  }

  private void addCondition(Condition condition, Schema schema, @Nullable Object[] slots) {
    switch (condition) {
      case Condition.All(List<Condition> operands) ->
          operands.forEach(operand -> addCondition(operand, schema, slots));
      case Condition.Any(List<Condition> operands) ->
          operands.forEach(operand -> addCondition(operand, schema, slots));
      case Condition.Residual(Expression predicate) -> {
        LinearComparison comparison = LinearComparison.analyze(predicate, Expression.TRUE, slots);
        if (comparison == null) {
          fields.addAll(Conditions.listFields(condition, schema));
        } else {
          expressions.add(comparison.terms());
        }
      }
      default -> fields.addAll(Conditions.listFields(condition, schema));
    }
  }
}
