package io.docfed.cli.agent;

import java.util.HashMap;
import java.util.Map;

/** Turns the nodes' counts of answered subqueries into rates. For one thread. */
final class LoadMeter {
  /** The time constant of the moving average, which keeps a short burst from moving a replica. */
  private static final double AVERAGING_MILLIS = 30_000;

  private Map<String, Long> previousCounts = Map.of();
  private Map<String, Double> ratesByNode = Map.of();

  /** Returns the subqueries a second of the nodes in {@code countsByNode}. */
  Map<String, Double> recordCounts(Map<String, Long> countsByNode, long elapsedMillis) {
    double weight = -Math.expm1(-elapsedMillis / AVERAGING_MILLIS);
    Map<String, Double> rates = new HashMap<>();
    countsByNode.forEach(
        (name, count) -> {
          // A count starts again when the node opens its store.
          long addedCount = Math.max(0, count - previousCounts.getOrDefault(name, count));
          double rate = 1000.0 * addedCount / Math.max(1, elapsedMillis);
          rates.put(name, (1 - weight) * ratesByNode.getOrDefault(name, 0.0) + weight * rate);
        });
    previousCounts = countsByNode;
    ratesByNode = rates;
    return rates;
  }
}
