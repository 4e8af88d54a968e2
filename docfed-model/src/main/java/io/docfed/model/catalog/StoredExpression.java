package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sum of signed aggregates, which a materialized view stores in a header field so that a
 * comparison with it is a filter on that field.
 *
 * <p>A value beyond the range of a long is stored as the nearest long. A comparison with a constant
 * strictly inside that range is therefore exact.
 */
public record StoredExpression(Field field, List<Term> terms) {
  /**
   * One summand.
   *
   * @param aggregateIndex into {@link MaterializedView#aggregates}
   * @param nullable whether a sum of no values makes the expression NULL, as it does without
   *     COALESCE
   */
  public record Term(int aggregateIndex, boolean negated, boolean nullable) {}

  /** Returns the stored value. */
  @Nullable Long evaluate(List<StoredAggregate> aggregates, List<StoredAggregate.Value> values) {
    BigInteger total = BigInteger.ZERO;
    for (Term term : terms) {
      StoredAggregate.Value value = values.get(term.aggregateIndex());
      if (term.nullable() && value.count() == 0) {
        return null;
      }
      Field summedField = aggregates.get(term.aggregateIndex()).summedField();
      int scale = summedField == null ? 0 : summedField.type().scale();
      BigInteger summand =
          (summedField == null ? BigInteger.valueOf(value.count()) : value.sum())
              .multiply(BigInteger.TEN.pow(field.type().scale() - scale));
      total = term.negated() ? total.subtract(summand) : total.add(summand);
    }
    if (total.bitLength() < Long.SIZE) {
      return total.longValue();
    }
    return total.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
