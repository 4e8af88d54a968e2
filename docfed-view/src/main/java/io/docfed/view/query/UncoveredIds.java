package io.docfed.view.query;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The ids for which the responses of one round, or of several, give no answer. */
final class UncoveredIds {
  private static final Comparator<IdRange> START_ORDER =
      Comparator.comparing(IdRange::start, Comparator.nullsFirst(Comparator.naturalOrder()));

  private final List<IdRange> ranges = new ArrayList<>(0);
  private IdList ids = IdList.EMPTY;

  void add(ViewResponse<?> response) {
    ranges.addAll(response.uncoveredRanges());
    ids = ids.union(response.uncoveredIds());
  }

  boolean isEmpty() {
    return ranges.isEmpty() && ids.isEmpty();
  }

  /** Returns the single ids, none of which lies in a range. */
  IdList getIds() {
    return ids;
  }

  /** Returns the ranges in ascending order, with adjacent ones joined. */
  List<IdRange> listRanges() {
    return joinAdjacent(ranges);
  }

  /** Returns disjoint ranges in ascending order, with adjacent ones joined. */
  static List<IdRange> joinAdjacent(List<IdRange> disjointRanges) {
    List<IdRange> joined = new ArrayList<>();
    for (IdRange range : disjointRanges.stream().sorted(START_ORDER).toList()) {
      boolean isAdjacent =
          !joined.isEmpty() && Objects.equals(joined.getLast().end(), range.start());
      joined.add(isAdjacent ? joined.removeLast().span(range) : range);
    }
    return joined;
  }

  /** Returns disjoint conditions on the id, whose union is all that is uncovered. */
  List<Condition> listRestrictions() {
    List<Condition> restrictions = new ArrayList<>();
    listRanges().forEach(range -> restrictions.add(new Condition.IdWithin(range)));
    if (!ids.isEmpty()) {
      restrictions.add(new Condition.IdIn(ids));
    }
    return restrictions;
  }

  /** Returns the ids that lie in none of the ranges. */
  static IdList subtractRanges(IdList ids, List<IdRange> ranges) {
    IdList remaining = ids;
    for (IdRange range : ranges) {
      remaining = remaining.subtract(remaining.within(range));
    }
    return remaining;
  }

  /** Returns the candidates that are uncovered. */
  IdList select(IdList candidates) {
    IdList selected = candidates.intersect(ids);
    for (IdRange range : ranges) {
      selected = selected.union(candidates.within(range));
    }
    return selected;
  }
}
