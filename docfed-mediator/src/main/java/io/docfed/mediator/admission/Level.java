package io.docfed.mediator.admission;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The levels of the scheduler, a multilevel feedback queue. Each has its own slots, so none can
 * starve another. A request keeps its slot for a whole quantum: requests that shared the slots in
 * short slices would all time out under overload. See journal/admission.md.
 */
enum Level {
  AMENDMENT(Duration.ofNanos(Long.MAX_VALUE)),

  /** Every query starts here. Its quantum ends only if it has also done some work. */
  INTERACTIVE(Duration.ofMillis(200)),

  /** The first seconds of a heavy query, so that a short one never waits for long ones. */
  HEAVY(Duration.ofSeconds(2)),

  LONG(Duration.ofSeconds(8)),

  /** A heavy query that has sent output. It cannot be refused, and its client expects progress. */
  STREAMING(Duration.ofMillis(20));

  private final long quantumNanos;

  Level(Duration quantum) {
    quantumNanos = quantum.toNanos();
  }

  long getQuantumNanos() {
    return quantumNanos;
  }

  boolean isBulk() {
    return this != AMENDMENT && this != INTERACTIVE;
  }

  static Map<Level, FairLane> createLanes(
      AdmissionLimits limits, BooleanSupplier hasStalledPeer, LongSupplier nanoClock) {
    FairLane interactive = new FairLane(INTERACTIVE.getCapacity(limits), hasStalledPeer, nanoClock);
    return Maps.immutableEnumMap(
        Maps.toMap(
            List.of(values()),
            level ->
                level == INTERACTIVE
                    ? interactive
                    : new FairLane(
                        level.getCapacity(limits),
                        level == AMENDMENT ? interactive : null,
                        hasStalledPeer,
                        nanoClock)));
  }

  private FairLane.Capacity getCapacity(AdmissionLimits limits) {
    int interactiveSlots = limits.interactiveSlots();
    int amendmentSlots = limits.amendmentSlots();
    return switch (this) {
      case AMENDMENT ->
          new FairLane.Capacity(amendmentSlots, amendmentSlots, 32 * amendmentSlots, true);
      case INTERACTIVE ->
          new FairLane.Capacity(
              interactiveSlots, 32 * interactiveSlots, 7 * interactiveSlots, true);
      case HEAVY, LONG, STREAMING ->
          new FairLane.Capacity(
              limits.bulkSlots(), limits.bulkSlots(), 3 * limits.bulkSlots(), false);
    };
  }
}
