package io.docfed.definition.placement;

/**
 * What one observer has seen of a node or an agent.
 *
 * @param failedMillis how long it was DOWN or BLOCKED since it was last CURRENT. A process that
 *     keeps crashing therefore adds up
 * @param currentMillis how long it has been CURRENT without interruption
 */
public record NodeHealth(
    Condition condition, String detail, long failedMillis, long currentMillis) {
  /** For a node that has not been probed yet. */
  public static final NodeHealth UNKNOWN =
      new NodeHealth(Condition.CATCHING_UP, "it was not probed yet", 0, 0);

  /** The result of a probe. */
  public enum Condition {
    /** It answers, and has every commit up to the active definition. */
    CURRENT,
    CATCHING_UP,
    /** It runs, but cannot get its data. */
    BLOCKED,
    /** It has commits that the log lacks, so its files may be the only ones that have them. */
    DIVERGED,
    /** It does not answer, or its disk has failed. */
    DOWN
  }

  /** Returns the health after another probe, {@code elapsedMillis} after the last. */
  public NodeHealth recordProbe(Condition next, String nextDetail, long elapsedMillis) {
    long sameMillis = next == condition ? elapsedMillis : 0;
    return switch (next) {
      case CURRENT -> new NodeHealth(next, nextDetail, 0, currentMillis + sameMillis);
      case CATCHING_UP, DIVERGED -> new NodeHealth(next, nextDetail, failedMillis, 0);
      case BLOCKED, DOWN -> new NodeHealth(next, nextDetail, failedMillis + sameMillis, 0);
    };
  }

  public boolean isCurrent() {
    return condition == Condition.CURRENT;
  }

  boolean hasFailedFor(long millis) {
    return (condition == Condition.DOWN || condition == Condition.BLOCKED)
        && failedMillis >= millis;
  }
}
