package io.docfed.source.client;

import java.util.concurrent.TimeUnit;

/**
 * The share of calls for a replica that has returned from an outage, and whose JVM and page cache
 * may be cold. The share grows with time, and is zero while the replica is much slower than its
 * shard. Thread-safe; a lost update only costs a sample.
 */
final class SlowStart {
  static final long RAMP_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A replica that is still slow after this long is not cold, and the ordinary ranking applies. */
  static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int LATENCY_FACTOR = 2;
  private static final long LATENCY_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int LATENCY_WINDOW = 32;

  private enum Phase {
    INACTIVE,
    AWAITING_RESPONSE,
    RAMPING
  }

  private volatile Phase phase = Phase.INACTIVE;
  private volatile long startNanos;
  private volatile long meanLatencyNanos;
  private volatile boolean isSlow;

  /** Makes the share zero. The ramp begins with the replica's next response. */
  void recordOutage() {
    phase = Phase.AWAITING_RESPONSE;
  }

  boolean isActive() {
    return phase != Phase.INACTIVE;
  }

  void recordResponse(long latencyNanos, long shardLatencyNanos, long nowNanos) {
    if (phase == Phase.INACTIVE) {
      return;
    }
    if (phase == Phase.AWAITING_RESPONSE) {
      startNanos = nowNanos;
      meanLatencyNanos = latencyNanos;
      phase = Phase.RAMPING;
    }
    long mean = meanLatencyNanos;
    meanLatencyNanos = mean + (latencyNanos - mean) / LATENCY_WINDOW;
    isSlow = meanLatencyNanos > LATENCY_FACTOR * shardLatencyNanos + LATENCY_TOLERANCE_NANOS;
    if (nowNanos - startNanos >= (isSlow ? MAX_NANOS : RAMP_NANOS)) {
      phase = Phase.INACTIVE;
    }
  }

  /** Returns the fraction of calls, in 0..1, for which the replica competes as an equal. */
  double getShare(long nowNanos) {
    if (phase == Phase.INACTIVE) {
      return 1;
    }
    double progress = Math.min(1, (double) (nowNanos - startNanos) / RAMP_NANOS);
    return phase == Phase.AWAITING_RESPONSE || isSlow ? 0 : progress * progress;
  }
}
