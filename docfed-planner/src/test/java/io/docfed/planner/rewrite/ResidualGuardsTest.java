package io.docfed.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResidualGuardsTest {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          "{document: orders, identity: {id: BIGINT}, fields: {due: DATE}, collections: {lines: {number: INTEGER}}, sources: {shop: {view: 'SELECT *, lines FROM orders'}}}");
  private static final Fragment LINES = FEDERATION.getSchema().getFragment(1);
  private static final Expression TWO = new Expression.Literal(2L, DataType.BIGINT);

  /** The slots differ if the statement repeats the subquery. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void existsGuardsADivisionByACount(int countSlot) {
    Variable tested = new Variable(0, LINES);
    Variable counted = new Variable(countSlot, LINES);
    Expression guard = new Expression.Exists(tested, createItemFilter(tested));
    Expression count =
        new Expression.ItemAggregate(
            AggregateFunction.COUNT,
            false,
            counted,
            Expression.TRUE,
            createItemFilter(counted),
            DataType.BIGINT);
    Expression division =
        new Expression.Comparison(
            ComparisonOperator.LESS,
            new Expression.Call(ScalarFunction.DIVIDE, List.of(TWO, count), DataType.BIGINT),
            TWO);
    Expression filter = new Expression.And(List.of(guard, division));

    assertThat(new FilterNormalizer(FEDERATION, new Object[0]).normalize(filter).getConjuncts())
        .filteredOn(Condition.Residual.class::isInstance)
        .containsExactly(new Condition.Residual(filter));
  }

  private static Expression createItemFilter(Variable variable) {
    return new Expression.Comparison(
        ComparisonOperator.GREATER,
        new Expression.ItemField(variable, LINES.getField("number")),
        TWO);
  }
}
