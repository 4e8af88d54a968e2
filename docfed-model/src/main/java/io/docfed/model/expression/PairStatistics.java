package io.docfed.model.expression;

import org.jspecify.annotations.Nullable;

/** The running state of corr, by the Youngs-Cramer algorithm. */
final class PairStatistics {
  private double count;
  private double sumX;
  private double sumY;
  private double squaresX;
  private double squaresY;
  private double products;

  /** Ignores a pair with a NULL. */
  void add(RowValue pair) {
    if (!(pair.values().getFirst() instanceof Double y
        && pair.values().getLast() instanceof Double x)) {
      return;
    }
    count++;
    sumX += x;
    sumY += y;
    if (count > 1) {
      double deviationX = x * count - sumX;
      double deviationY = y * count - sumY;
      double scale = 1 / (count * (count - 1));
      squaresX += deviationX * deviationX * scale;
      squaresY += deviationY * deviationY * scale;
      products += deviationX * deviationY * scale;
    }
  }

  @Nullable Double getResult() {
    return squaresX == 0 || squaresY == 0 ? null : products / Math.sqrt(squaresX * squaresY);
  }
}
