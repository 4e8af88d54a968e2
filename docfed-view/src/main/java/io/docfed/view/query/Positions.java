package io.docfed.view.query;

import io.docfed.mediator.read.Scan;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Operations on lists of positions that are sorted in one order. */
final class Positions {
  private Positions() {}

  static Comparator<Scan.Position> createComparator(Order order) {
    return (left, right) ->
        order.compare(left.sortValue(), left.id(), right.sortValue(), right.id());
  }

  /** Returns the first {@code limit} distinct positions of both lists. */
  static List<Scan.Position> merge(
      List<Scan.Position> left, List<Scan.Position> right, Order order, int limit) {
    if (left.isEmpty() || right.isEmpty()) {
      List<Scan.Position> only = left.isEmpty() ? right : left;
      return only.size() <= limit ? only : only.subList(0, limit);
    }
    Comparator<Scan.Position> comparator = createComparator(order);
    List<Scan.Position> merged = new ArrayList<>(Math.min(limit, left.size() + right.size()));
    int leftIndex = 0;
    int rightIndex = 0;
    while (merged.size() < limit && (leftIndex < left.size() || rightIndex < right.size())) {
      int comparison =
          leftIndex == left.size()
              ? 1
              : rightIndex == right.size()
                  ? -1
                  : comparator.compare(left.get(leftIndex), right.get(rightIndex));
      merged.add(comparison <= 0 ? left.get(leftIndex) : right.get(rightIndex));
      leftIndex += comparison <= 0 ? 1 : 0;
      rightIndex += comparison >= 0 ? 1 : 0;
    }
    return merged;
  }

  /** Returns the number of positions that precede all ids of the range, in an order by identity. */
  static int countPreceding(List<Scan.Position> positions, IdRange range, boolean descending) {
    IdRange reached =
        descending ? new IdRange(null, range.end()) : new IdRange(range.start(), null);
    int count = positions.size();
    while (count > 0 && reached.contains(positions.get(count - 1).id())) {
      count--;
    }
    return count;
  }

  static IdList collectIds(List<Scan.Position> positions) {
    IdList.Builder ids = new IdList.Builder(positions.size());
    positions.forEach(position -> ids.add(position.id()));
    return ids.build();
  }
}
