package io.docfed.mediator.search;

import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.cost.WindowPlanner;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a range filter on a header field into an id range, which then limits every other source.
 * The bounds come from the header's sources at the query's snapshot. This saves work only for
 * fields that grow with the identity, which it learns from the bounds. Thread-safe.
 */
public final class RangeNarrower {
  /** After this many useless bounds in a row, a field is only retried occasionally. */
  private static final int MAX_FAILURES = 8;

  /** Bounds also delay the search by a round trip, and their gain depends on estimates. */
  private static final double BOUNDS_COST_FACTOR = 3;

  private static final int RETRY_INTERVAL = 128;
  private static final double MAX_NARROWED_FRACTION = 0.9;

  private final Map<Field, AtomicInteger> failureCounts = new ConcurrentHashMap<>();

  /**
   * A request for the bounds of a lookup's matches.
   *
   * @param cost of the whole search with the bounds
   */
  record Narrowing(LookupOperator operator, List<FieldFilter> ranges, double cost) {}

  /** Returns the lookup's range filters on fields that may grow with the identity. */
  List<FieldFilter> findRanges(LookupOperator operator) {
    return listRanges(operator)
        .filter(filter -> getFailureCount(filter).get() < MAX_FAILURES)
        .toList();
  }

  private static Stream<FieldFilter> listRanges(LookupOperator operator) {
    Atom atom = operator.getLookup().atoms().getFirst();
    return atom.fragment().isHeader() && !operator.getLookup().branches().isEmpty()
        ? atom.filters().stream().filter(FieldFilter.Range.class::isInstance)
        : Stream.empty();
  }

  /** Returns null unless bounds are expected to save more work than they cost. */
  @Nullable Narrowing plan(Search search, IdRange range, long targetCount) {
    if (search.root().getOperands().size() < 2) {
      return null;
    }
    for (LookupOperator operator : search.getLookups()) {
      List<FieldFilter> ranges = listRanges(operator).filter(this::shouldTryNarrowing).toList();
      if (ranges.isEmpty() || operator.hasListed()) {
        continue;
      }
      WindowPlanner planner = search.root().createPlanner(range, (double) targetCount);
      double fraction = estimateFraction(operator, ranges, search.context().statistics());
      double cost =
          BOUNDS_COST_FACTOR * operator.estimate().getRoundCost()
              + planner
                  .restrictTo(search.root().getOperands().indexOf(operator), fraction)
                  .estimateCost();
      if (cost < planner.estimateCost()) {
        return new Narrowing(operator, ranges, cost);
      }
    }
    return null;
  }

  /** Returns the part of the range that holds the lookup's matches. */
  IdRange narrow(Narrowing narrowing, IdRange range, SearchContext context) {
    FederationStatistics statistics = context.statistics();
    // An unreachable source's documents are not in a partial answer, so its bounds are not needed.
    LookupOperator operator = narrowing.operator();
    IdRange bounds =
        operator.scatter(Subquery.Bounds::new, range).stream()
            .reduce(
                IdRange.empty(context.getFederation().getSchema().identityType()), IdRange::span);
    double fraction = statistics.estimateFraction(bounds) / statistics.estimateFraction(range);
    for (FieldFilter filter : narrowing.ranges()) {
      if (fraction < MAX_NARROWED_FRACTION && narrowing.ranges().size() == 1) {
        getFailureCount(filter).set(0);
      } else if (fraction >= MAX_NARROWED_FRACTION
          && estimateFraction(operator, List.of(filter), statistics) < 0.5) {
        getFailureCount(filter).incrementAndGet();
      }
    }
    operator.restrictTo(bounds);
    return range.intersect(bounds);
  }

  private boolean shouldTryNarrowing(FieldFilter filter) {
    AtomicInteger failureCount = getFailureCount(filter);
    return failureCount.get() < MAX_FAILURES
        || failureCount.incrementAndGet() % RETRY_INTERVAL == 0;
  }

  private AtomicInteger getFailureCount(FieldFilter filter) {
    return failureCounts.computeIfAbsent(filter.field(), _ -> new AtomicInteger());
  }

  private static double estimateFraction(
      LookupOperator operator, List<FieldFilter> ranges, FederationStatistics statistics) {
    return statistics
        .get(operator.getLookup().branches().getFirst().source())
        .estimateRowFraction(ranges);
  }
}
