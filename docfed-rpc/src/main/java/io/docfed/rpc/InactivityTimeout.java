package io.docfed.rpc;

import java.lang.management.ManagementFactory;
import java.lang.management.OperatingSystemMXBean;

/**
 * Decides when an unresponsive peer counts as unreachable. Inactivity is counted in timer ticks, so
 * a pause of this process is never attributed to the peer. The limit is about a second, and up to
 * four times that on an oversubscribed machine, where a healthy peer can wait that long for a
 * processor.
 */
final class InactivityTimeout {
  static final int TICK_MILLIS = 200;
  static final int PING_TICKS = 2;

  private static final int MIN_TICKS = 6;
  private static final int MAX_FACTOR = 4;

  /** The first handshake of a process loads and interprets its cryptography classes. */
  private static final int HANDSHAKE_FACTOR = 2;

  /** Giving up on a long transfer costs more than waiting out a collector's pause at its peer. */
  private static final int BULK_FACTOR = 3;

  private static final int TRANSFER_TICKS = 60_000 / TICK_MILLIS;

  private InactivityTimeout() {}

  static boolean isExceeded(int silentTicks, TrafficClass trafficClass, boolean duringHandshake) {
    if (trafficClass == TrafficClass.TRANSFER && !duringHandshake) {
      return silentTicks >= TRANSFER_TICKS;
    }
    int limit =
        MIN_TICKS
            * (trafficClass != TrafficClass.INTERACTIVE
                ? BULK_FACTOR
                : duringHandshake ? HANDSHAKE_FACTOR : 1);
    if (silentTicks < limit) {
      return false;
    }
    OperatingSystemMXBean system = ManagementFactory.getOperatingSystemMXBean();
    double loadPerProcessor = system.getSystemLoadAverage() / system.getAvailableProcessors();
    return silentTicks >= limit * Math.clamp(loadPerProcessor, 1, MAX_FACTOR);
  }
}
