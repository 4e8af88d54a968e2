package io.docfed.mediator.search;

import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.FederationStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns a range filter on a header field into an id range, which then limits every other source.
 * The bounds come from the header's sources at the query's snapshot. This only pays for fields that
 * grow with the identity, which it learns from the bounds. Thread-safe.
 */
public final class RangeNarrower {
  /** After this many useless bounds in a row, a field is only retried occasionally. */
  private static final int MAX_FAILURES = 8;

  private static final int RETRY_INTERVAL = 128;
  private static final double USELESS_FRACTION = 0.9;

  private final Map<Field, AtomicInteger> failureCounts = new ConcurrentHashMap<>();

  /**
   * Returns the search with a narrower range if that is expected to save work.
   *
   * @param expectedCount the number of matches after which the search stops
   */
  Search narrow(Search search, long expectedCount) {
    List<LookupOperator> lookups = search.getLookups();
    if (search.root().operands().size() < 2
        || search.range().isEmpty()
        || search.root().chooseDriver() instanceof IdListOperator) {
      return search;
    }
    for (LookupOperator operator : lookups) {
      Atom atom = operator.lookup().atoms().getFirst();
      if (!atom.fragment().isHeader()
          || !operator.lookup().isBound()
          || operator.lookup().branches().isEmpty()) {
        continue;
      }
      List<FieldFilter> ranges =
          atom.filters().stream()
              .filter(filter -> filter instanceof FieldFilter.Range && isPromising(filter.field()))
              .toList();
      if (!ranges.isEmpty() && isWorthwhile(search, operator, ranges, expectedCount)) {
        return narrow(search, operator, ranges);
      }
    }
    return search;
  }

  private boolean isPromising(Field field) {
    AtomicInteger failureCount = failureCounts.get(field);
    return failureCount == null
        || failureCount.get() < MAX_FAILURES
        || failureCount.incrementAndGet() % RETRY_INTERVAL == 0;
  }

  /**
   * A driver that has the range filter skips the other ids itself. Another driver has to walk them.
   */
  private static boolean isWorthwhile(
      Search search, LookupOperator operator, List<FieldFilter> ranges, long expectedCount) {
    double rangeFraction = estimateFraction(search, operator, ranges);
    if (search.root().chooseDriver() != operator) {
      return search.estimateTotalCost() * (1 - rangeFraction) > 2 * operator.getRoundCost();
    }
    double searchedFraction = Math.min(1, expectedCount / Math.max(1, search.estimateMatchCount()));
    return search.estimateTotalCost() * searchedFraction > 4 * operator.getRoundCost()
        && search.root().operands().stream()
            .anyMatch(operand -> operand != operator && operand.asGenerator() != null);
  }

  private static double estimateFraction(
      Search search, LookupOperator operator, List<FieldFilter> ranges) {
    return search
        .context()
        .getStatistics(operator.lookup().branches().getFirst().source())
        .estimateRowFraction(ranges);
  }

  private Search narrow(Search search, LookupOperator operator, List<FieldFilter> ranges) {
    List<SubqueryRunner.Reply<IdRange>> replies =
        operator.scatter(
            (branch, _) ->
                new Subquery.Bounds(new Selection(search.range(), null, branch.pushedAtoms())),
            0);
    IdRange bounds = IdRange.empty(search.context().views().federation().schema().identityType());
    for (SubqueryRunner.Reply<IdRange> reply : replies) {
      bounds = bounds.span(reply.result());
    }
    FederationStatistics statistics = search.context().statistics();
    double fraction =
        statistics.estimateFraction(bounds) / statistics.estimateFraction(search.range());
    for (FieldFilter range : ranges) {
      AtomicInteger failureCount =
          failureCounts.computeIfAbsent(range.field(), _ -> new AtomicInteger());
      if (fraction < USELESS_FRACTION && ranges.size() == 1) {
        failureCount.set(0);
      } else if (fraction >= USELESS_FRACTION
          && estimateFraction(search, operator, List.of(range)) < 0.5) {
        failureCount.incrementAndGet();
      }
    }
    operator.concentrate(fraction);
    // An unreachable source's documents are not in a partial answer, so its bounds are not needed.
    return search.within(bounds);
  }
}
