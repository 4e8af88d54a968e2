package io.docfed.source.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.docfed.model.subquery.SourceCosts;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CostEstimatorTest {
  private final CostEstimator estimator = new CostEstimator();
  private final Random random = new Random(1);

  @Test
  void separatesTheCostsOfCallsBoundIdsAndResultIds() {
    addSamples(new SourceCosts(900_000, 4000, 700, 3_000_000), 5000);

    SourceCosts costs = estimator.getCosts();
    assertThat(costs.callNanos()).isCloseTo(900_000, withinPercentage(25));
    assertThat(costs.boundIdNanos()).isCloseTo(4000, withinPercentage(25));
    assertThat(costs.resultIdNanos()).isCloseTo(700, withinPercentage(25));
    assertThat(costs.roundTripNanos()).isCloseTo(3_000_000, withinPercentage(5));
  }

  @Test
  void estimatesTheCostOfASlowSourceAfterAFewCalls() {
    for (int i = 0; i < 8; i++) {
      estimator.addSample(10, 10, 50_000_000, 51_000_000);
    }

    assertThat(estimator.getCosts().callNanos()).isGreaterThan(25_000_000);
  }

  @Test
  void singleOutlierHasABoundedEffectOnTheEstimate() {
    addSamples(SourceCosts.DEFAULT, 1000);
    double callNanos = estimator.getCosts().callNanos();

    estimator.addSample(0, 0, 2_000_000_000, 2_000_000_000);

    assertThat(estimator.getCosts().callNanos()).isCloseTo(callNanos, withinPercentage(25));
  }

  private void addSamples(SourceCosts actual, int sampleCount) {
    for (int i = 0; i < sampleCount; i++) {
      int boundIdCount = random.nextBoolean() ? 0 : 1 << random.nextInt(14);
      int resultIdCount =
          boundIdCount == 0 ? 1 << random.nextInt(16) : random.nextInt(boundIdCount);
      long serviceNanos =
          (long)
              (actual.estimateNanos(1, boundIdCount, resultIdCount) * random.nextDouble(.5, 1.5));
      estimator.addSample(
          boundIdCount, resultIdCount, serviceNanos, serviceNanos + (long) actual.roundTripNanos());
    }
  }
}
