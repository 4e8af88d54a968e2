package io.docfed.view.query;

import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.util.List;

/**
 * Learns, for each shape of search, whether its first shards fill a page. If they ever do, asking
 * the others at once would multiply the load. If they hardly do, asking those afterwards would cost
 * a round trip. Thread-safe: a lost update or a collision only costs a sample.
 */
final class FanOutHistory {
  private static final int SHAPE_BITS = 10;
  private static final float SAMPLE_WEIGHT = 1f / 32;
  private static final float MAX_MISS_RATE = 0.8f;

  private final float[] missRates = new float[1 << SHAPE_BITS];

  static int getShape(MaterializedView view, Condition condition, Order order) {
    return ((view.hashCode() + order.hashCode() + hashShape(condition)) * 0x9E3779B9)
        >>> (Integer.SIZE - SHAPE_BITS);
  }

  boolean expectsFirstShardToFillPage(int shape) {
    return missRates[shape] < MAX_MISS_RATE;
  }

  void record(int shape, boolean didFirstShardFillPage) {
    missRates[shape] += ((didFirstShardFillPage ? 0 : 1) - missRates[shape]) * SAMPLE_WEIGHT;
  }

  private static int hashShape(Condition condition) {
    return switch (condition) {
      case Condition.All(List<Condition> operands) -> hashShapes(operands);
      case Condition.Any(List<Condition> operands) -> ~hashShapes(operands);
      case Condition.Match(Atom atom) -> hashShape(atom);
      case Condition.NoMatch(Atom atom) -> ~hashShape(atom);
      case Condition.IdIn _ -> 1;
      case Condition.IdWithin _ -> 2;
      case Condition.Residual _ -> 3;
    };
  }

  private static int hashShapes(List<Condition> operands) {
    int hash = 0;
    for (Condition operand : operands) {
      hash = hash * 31 + hashShape(operand);
    }
    return hash;
  }

  private static int hashShape(Atom atom) {
    int hash = atom.fragment().index();
    for (FieldFilter filter : atom.filters()) {
      hash = hash * 31 + filter.field().hashCode();
    }
    return hash;
  }
}
