package io.docfed.planner.rewrite;

import com.google.common.collect.ImmutableList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Algebra on conjunctions of field filters. */
public final class FieldFilters {
  private static final int MAX_PAIRWISE_COUNT = 8;

  private FieldFilters() {}

  /**
   * Returns the equivalent conjunction with one filter for each field, followed by the text
   * filters, or null if it is unsatisfiable.
   */
  public static @Nullable List<FieldFilter> intersect(List<FieldFilter> filters) {
    if (filters.size() < 2) {
      return filters;
    }
    if (filters.size() <= MAX_PAIRWISE_COUNT && haveDistinctFields(filters)) {
      return filters;
    }
    Map<Field, FieldFilter> filtersByField = new LinkedHashMap<>();
    for (FieldFilter filter : filters) {
      if (filter instanceof FieldFilter.Text) {
        continue;
      }
      FieldFilter previous = filtersByField.get(filter.field());
      if (previous != null && previous.excludes(filter)) {
        return null;
      }
      filtersByField.put(filter.field(), previous == null ? filter : intersect(previous, filter));
    }
    Set<FieldFilter> textFilters = new LinkedHashSet<>();
    for (FieldFilter filter : filters) {
      if (filter instanceof FieldFilter.Text) {
        textFilters.add(filter);
      }
    }
    return ImmutableList.<FieldFilter>builder()
        .addAll(filtersByField.values())
        .addAll(textFilters)
        .build();
  }

  /** Is false for any text filter. */
  private static boolean haveDistinctFields(List<FieldFilter> filters) {
    for (int index = 0; index < filters.size(); index++) {
      FieldFilter filter = filters.get(index);
      if (filter instanceof FieldFilter.Text) {
        return false;
      }
      for (int earlier = 0; earlier < index; earlier++) {
        if (filters.get(earlier).field().equals(filter.field())) {
          return false;
        }
      }
    }
    return true;
  }

  private static FieldFilter intersect(FieldFilter left, FieldFilter right) {
    if (left instanceof FieldFilter.In in) {
      return new FieldFilter.In(in.field(), in.values().stream().filter(right::matches).toList());
    }
    if (right instanceof FieldFilter.In) {
      return intersect(right, left);
    }
    if (left instanceof FieldFilter.Range first && right instanceof FieldFilter.Range second) {
      return new FieldFilter.Range(
          first.field(), Math.max(first.min(), second.min()), Math.min(first.max(), second.max()));
    }
    return left.implies(right) ? left : right;
  }

  /** Returns true only if no row satisfies both conjunctions. */
  public static boolean areDisjoint(List<FieldFilter> left, List<FieldFilter> right) {
    for (FieldFilter first : left) {
      for (FieldFilter second : right) {
        if (first.excludes(second)) {
          return true;
        }
      }
    }
    return false;
  }
}
