package io.docfed.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CarrierLimitTest {
  private static final int MAX_LIMIT = 16;

  private final CarrierLimit limit = new CarrierLimit(MAX_LIMIT);

  @Test
  void fallsToTheLoadAndSomeSpareCarriers() {
    addSamples(10 * CarrierLimit.SAMPLES_PER_WINDOW, 4, 0);
    assertThat(limit.getLimit()).isEqualTo(5);

    addSamples(10 * CarrierLimit.SAMPLES_PER_WINDOW, 1, 0);
    assertThat(limit.getLimit()).isEqualTo(CarrierLimit.MIN_LIMIT);
  }

  @Test
  void risesToTheMaximumWithinFifteenSamplesWhileTasksWait() {
    addSamples(10 * CarrierLimit.SAMPLES_PER_WINDOW, 1, 0);

    addSamples(CarrierLimit.MAX_SATURATED_COUNT - 1, MAX_LIMIT, 1);
    assertThat(limit.getLimit()).isEqualTo(CarrierLimit.MIN_LIMIT);
    addSamples(15 - CarrierLimit.MAX_SATURATED_COUNT, MAX_LIMIT, 1);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);

    addSamples(10 * CarrierLimit.SAMPLES_PER_WINDOW, MAX_LIMIT, 1);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void idleProcessHasNoLimit() {
    addSamples(10 * CarrierLimit.SAMPLES_PER_WINDOW, 1, 0);

    addSamples(CarrierLimit.SAMPLES_PER_WINDOW, 0, 0);

    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  private void addSamples(int sampleCount, int busyCount, int queuedCount) {
    for (int index = 0; index < sampleCount; index++) {
      limit.addSample(busyCount, queuedCount);
    }
  }
}
