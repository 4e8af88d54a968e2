package io.docfed.benchmark.workload;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How a {@link SearchGenerator} draws the parameters of its searches.
 *
 * @param isUniform whether carriers, ports, traders, codes and origins are uniform, not Zipf(1.0)
 * @param matchFactor above 1, the parameters are less selective, so that a search has about as many
 *     matches as in a data set that many times as large, or else as many as it can have
 */
public record SearchParameters(boolean isUniform, double matchFactor) {
  public static final SearchParameters STANDARD = new SearchParameters(false, 1);

  public SearchParameters {
    checkArgument(matchFactor >= 1, "the match factor must be at least 1, but is %s", matchFactor);
  }

  /**
   * Returns the index whose frequency is matchFactor times that of {@code index}, or 0, in data
   * with this Zipf exponent.
   */
  int scaleIndex(long index, double dataExponent) {
    return (int) (index / Math.pow(matchFactor, 1 / dataExponent));
  }
}
