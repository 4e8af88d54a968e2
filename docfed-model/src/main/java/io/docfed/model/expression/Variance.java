package io.docfed.model.expression;

import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The running state of a variance: exact for exact numbers, and by Youngs-Cramer for others. */
final class Variance {
  private long valueCount;
  private BigDecimal exactSum = BigDecimal.ZERO;
  private BigDecimal exactSumOfSquares = BigDecimal.ZERO;
  private double sum;
  private double sumOfSquaredDeviations;

  void add(Number value) {
    valueCount++;
    if (!FloatingPoint.isInstance(value)) {
      BigDecimal number = Arithmetic.toDecimal(value);
      exactSum = exactSum.add(number);
      exactSumOfSquares = exactSumOfSquares.add(number.multiply(number));
      return;
    }
    sum += value.doubleValue();
    double deviation = value.doubleValue() * valueCount - sum;
    sumOfSquaredDeviations +=
        deviation * deviation / ((double) valueCount * Math.max(1, valueCount - 1));
  }

  @Nullable Object getResult(AggregateFunction function, DataType type) {
    boolean isSample =
        function == AggregateFunction.STDDEV_SAMP || function == AggregateFunction.VAR_SAMP;
    boolean isDeviation =
        function == AggregateFunction.STDDEV_SAMP || function == AggregateFunction.STDDEV_POP;
    long divisor = isSample ? valueCount - 1 : valueCount;
    if (divisor == 0) {
      return null;
    }
    if (type.isFloatingPoint()) {
      double variance = sumOfSquaredDeviations / divisor;
      return isDeviation ? Math.sqrt(variance) : variance;
    }
    BigDecimal total = BigDecimal.valueOf(valueCount);
    BigDecimal numerator = exactSumOfSquares.multiply(total).subtract(exactSum.multiply(exactSum));
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        (BigDecimal)
            Arithmetic.apply(
                ScalarFunction.DIVIDE,
                numerator,
                total.multiply(BigDecimal.valueOf(divisor)),
                DataType.NUMERIC);
    return isDeviation ? MathFunctions.computeSquareRoot(variance, variance.scale()) : variance;
  }
}
