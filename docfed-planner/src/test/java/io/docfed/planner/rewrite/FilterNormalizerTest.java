package io.docfed.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Comparisons with a constant that is no value of the field. */
class FilterNormalizerTest {
  private static final Federation READ_ONLY =
      FederationLoader.parse(
          "{document: orders, identity: {id: BIGINT}, fields: {total: 'DECIMAL(9,2)', due: DATE}, sources: {shop: {view: 'SELECT * FROM orders', read_only: true}}}");
  private static final Field TOTAL = READ_ONLY.getSchema().getHeader().getField("total");
  private static final Field DUE = READ_ONLY.getSchema().getHeader().getField("due");

  /**
   * A store reports an invalid value next to a range, so 1.005 needs one that holds 1.00 or 1.01.
   */
  @Test
  void readsTheValuesBetweenAdjacentBounds() {
    BigDecimal low = new BigDecimal("1.00");
    BigDecimal high = new BigDecimal("1.01");
    for (ComparisonOperator above :
        List.of(ComparisonOperator.GREATER, ComparisonOperator.NOT_EQUAL)) {
      for (ComparisonOperator below :
          List.of(ComparisonOperator.LESS, ComparisonOperator.NOT_EQUAL)) {
        List<Expression> bounds =
            List.of(createComparison(TOTAL, above, low), createComparison(TOTAL, below, high));
        assertReadsGap(new Expression.And(bounds), 100);
        assertReadsGap(new Expression.And(bounds.reversed()), 100);
      }
    }
    assertReadsGap(
        new Expression.And(
            List.of(
                createComparison(DUE, ComparisonOperator.GREATER, LocalDate.ofEpochDay(7)),
                createComparison(DUE, ComparisonOperator.LESS, LocalDate.ofEpochDay(8)))),
        7);
  }

  @Test
  void readsAnInvalidValueOfAnInList() {
    List<Expression> values =
        List.of(
            new Expression.Literal(new BigDecimal("1.005"), DataType.NUMERIC),
            new Expression.Literal(BigDecimal.TEN, DataType.NUMERIC));
    assertReadsGap(new Expression.InList(new Expression.HeaderField(TOTAL), values), 100);
  }

  @Test
  void keepsOtherStrictBoundsExact() {
    Expression filter =
        new Expression.And(
            List.of(
                createComparison(TOTAL, ComparisonOperator.GREATER, BigDecimal.ONE),
                createComparison(TOTAL, ComparisonOperator.LESS, BigDecimal.TEN)));
    assertThat(new FilterNormalizer(READ_ONLY, new Object[0]).normalize(filter))
        .isInstanceOf(Condition.Match.class);
  }

  private static Expression createComparison(
      Field field, ComparisonOperator operator, Object value) {
    return new Expression.Comparison(
        operator, new Expression.HeaderField(field), new Expression.Literal(value, field.type()));
  }

  private static void assertReadsGap(Expression filter, long floor) {
    Condition condition = new FilterNormalizer(READ_ONLY, new Object[0]).normalize(filter);
    assertThat(selectsByRange(condition, floor) || selectsByRange(condition, floor + 1))
        .as("%s", condition)
        .isTrue();
    assertThat(condition.getConjuncts()).hasAtLeastOneElementOfType(Condition.Residual.class);
  }

  private static boolean selectsByRange(Condition condition, long storedValue) {
    return switch (condition) {
      case Condition.All all ->
          all.operands().stream().allMatch(operand -> selectsByRange(operand, storedValue));
      case Condition.Any any ->
          any.operands().stream().anyMatch(operand -> selectsByRange(operand, storedValue));
      case Condition.Match match ->
          match.atom().filters().getFirst() instanceof FieldFilter.Range range
              && range.matches(storedValue);
      default -> true;
    };
  }

  @ParameterizedTest
  @CsvSource({
    "EQUAL, 1.005, 100, 101",
    "GREATER, 1.001, 100, 9223372036854775807",
    "LESS, 1.009, -9223372036854775808, 101",
    "GREATER, 1e19, 9223372036854775806, 9223372036854775807",
    "LESS, 1e19, -9223372036854775808, 9223372036854775807"
  })
  void sendsEnclosingRangeOnlyToAReadOnlySource(
      ComparisonOperator operator, BigDecimal constant, long min, long max) {
    for (boolean readOnly : new boolean[] {true, false}) {
      Federation federation =
          FederationLoader.parse(
              "{document: orders, identity: {id: BIGINT}, fields: {total: 'DECIMAL(9,2)'}, sources: {shop: {view: 'SELECT * FROM orders', read_only: %s}}}"
                  .formatted(readOnly));
      Field total = federation.getSchema().getHeader().getField("total");
      Expression comparison =
          new Expression.Comparison(
              operator,
              new Expression.HeaderField(total),
              new Expression.Literal(constant, DataType.decimal(38, 3)));
      Condition condition = new FilterNormalizer(federation, new Object[0]).normalize(comparison);
      assertThat(condition.getConjuncts().contains(new Condition.Residual(comparison)))
          .isEqualTo(readOnly);
      if (readOnly) {
        assertThat(condition.getHeaderFilters())
            .containsExactly(new FieldFilter.Range(total, min, max));
      }
    }
  }
}
