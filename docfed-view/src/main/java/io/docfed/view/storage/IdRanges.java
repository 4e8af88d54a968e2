package io.docfed.view.storage;

import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Operations on lists of disjoint id ranges. */
public final class IdRanges {
  public static final Comparator<IdRange> BY_START =
      Comparator.comparing(IdRange::start, Comparator.nullsFirst(Comparator.naturalOrder()));

  private IdRanges() {}

  public static boolean overlap(IdRange left, IdRange right) {
    return !left.intersect(right).isEmpty();
  }

  public static boolean contains(IdRange outer, IdRange inner) {
    return outer.intersect(inner).equals(inner);
  }

  /** Returns the parts of {@code range} outside all of {@code removed}, in ascending order. */
  public static List<IdRange> subtract(IdRange range, List<IdRange> removed) {
    List<IdRange> remainder = new ArrayList<>();
    IdRange above = range;
    for (IdRange next : removed.stream().sorted(BY_START).toList()) {
      if (!overlap(above, next)) {
        continue;
      }
      if (next.start() != null && overlap(above, IdRange.below(next.start()))) {
        remainder.add(above.intersect(IdRange.below(next.start())));
      }
      if (next.end() == null) {
        return remainder;
      }
      above = above.intersect(IdRange.atLeast(next.end()));
    }
    if (!above.isEmpty()) {
      remainder.add(above);
    }
    return remainder;
  }
}
