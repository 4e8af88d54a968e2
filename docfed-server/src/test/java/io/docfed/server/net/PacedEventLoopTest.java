package io.docfed.server.net;

import static io.docfed.server.net.PacedEventLoop.MAX_INTERVAL_NANOS;
import static io.docfed.server.net.PacedEventLoop.computeIntervalNanos;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacedEventLoopTest {
  @Test
  void pausesOnlyIfRequestsAreBothFrequentAndConcurrent() {
    assertThat(computeIntervalNanos(50_000, 4)).isZero();
    assertThat(computeIntervalNanos(100, 5000)).isZero();
    assertThat(computeIntervalNanos(1000, 30)).isStrictlyBetween(0L, MAX_INTERVAL_NANOS);
    assertThat(computeIntervalNanos(50_000, 5000)).isEqualTo(MAX_INTERVAL_NANOS);
  }
}
