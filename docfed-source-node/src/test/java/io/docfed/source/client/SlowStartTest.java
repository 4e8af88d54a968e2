package io.docfed.source.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowStartTest {
  private static final long SHARD_LATENCY_NANOS = 1_000_000;

  private final SlowStart slowStart = new SlowStart();

  private void recordResponses(long latencyNanos, long nowNanos) {
    for (int i = 0; i < 300; i++) {
      slowStart.recordResponse(latencyNanos, SHARD_LATENCY_NANOS, nowNanos);
    }
  }

  @Test
  void shareGrowsFromTheFirstResponseAfterAnOutage() {
    assertThat(slowStart.getShare(0)).isEqualTo(1);
    slowStart.recordOutage();
    long returnNanos = 10 * SlowStart.MAX_NANOS;
    assertThat(slowStart.getShare(returnNanos)).isZero();
    recordResponses(SHARD_LATENCY_NANOS, returnNanos);
    assertThat(slowStart.getShare(returnNanos + SlowStart.RAMP_NANOS / 2)).isEqualTo(0.25);
    recordResponses(SHARD_LATENCY_NANOS, returnNanos + SlowStart.RAMP_NANOS);
    assertThat(slowStart.isActive()).isFalse();
  }

  @Test
  void slowReplicaHasNoShareUntilItsLatencyRecovers() {
    slowStart.recordOutage();
    recordResponses(50 * SHARD_LATENCY_NANOS, 0);
    assertThat(slowStart.getShare(SlowStart.RAMP_NANOS / 2)).isZero();
    recordResponses(SHARD_LATENCY_NANOS, SlowStart.RAMP_NANOS / 2);
    assertThat(slowStart.getShare(SlowStart.RAMP_NANOS / 2)).isEqualTo(0.25);
  }

  @Test
  void slowStartEndsForAReplicaThatStaysSlow() {
    slowStart.recordOutage();
    recordResponses(50 * SHARD_LATENCY_NANOS, 0);
    recordResponses(50 * SHARD_LATENCY_NANOS, SlowStart.RAMP_NANOS);
    assertThat(slowStart.isActive()).isTrue();
    recordResponses(50 * SHARD_LATENCY_NANOS, SlowStart.MAX_NANOS);
    assertThat(slowStart.getShare(SlowStart.MAX_NANOS)).isEqualTo(1);
  }
}
