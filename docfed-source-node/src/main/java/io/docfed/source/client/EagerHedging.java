package io.docfed.source.client;

/**
 * Decides whether a shard's calls are hedged early, without a ping. That pays while the replicas
 * stall often, as on hosts that withhold CPU, and then most hedges win. A hedge of a call that is
 * long in itself, or that queues under overload, mostly loses to the first attempt. See
 * journal/hedging.md. Thread-safe; a lost update only costs a sample.
 */
final class EagerHedging {
  private static final double MIN_WIN_RATE = 0.3;

  /** The inverse weight of a hedge in the win rate. */
  private static final int SMOOTHING = 32;

  private volatile double winRate;

  boolean isActive() {
    return winRate >= MIN_WIN_RATE;
  }

  void recordHedge(boolean hasWon) {
    double rate = winRate;
    winRate = rate + ((hasWon ? 1 : 0) - rate) / SMOOTHING;
  }
}
