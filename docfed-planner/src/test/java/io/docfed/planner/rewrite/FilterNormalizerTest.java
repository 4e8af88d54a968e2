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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Comparisons with a constant that is no value of the field. */
class FilterNormalizerTest {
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
