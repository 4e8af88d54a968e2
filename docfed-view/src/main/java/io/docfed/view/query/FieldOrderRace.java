package io.docfed.view.query;

import com.google.common.base.Suppliers;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.MatchStream;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page in an order by a field, when a view holds that field and the sources evaluate some
 * conjuncts. Two methods alternate with growing budgets, since estimates of rare values are
 * inaccurate:
 *
 * <ul>
 *   <li>Walk the order in the view, and filter each window at the sources. This ends soon if the
 *       sources pass many candidates, or the view has few.
 *   <li>List the sources' matches, and rank them in the view. This ends soon if they are few.
 * </ul>
 */
final class FieldOrderRace {
  private static final int GROWTH_FACTOR = 4;

  /** Walking to one candidate and probing it costs as much as listing and ranking this many ids. */
  private static final int LISTED_IDS_PER_CANDIDATE = 8;

  /** The estimate is trusted not to exceed the number of the sources' matches by more than this. */
  private static final int MAX_OVERESTIMATE = 8;

  private static final int MAX_FIRST_WINDOW_SIZE = 4096;

  /** The pass rate of a window with fewer matches is too uncertain to plan by. */
  private static final int MIN_OBSERVED_MATCH_COUNT = 3;

  /** A window is sized for this many times the matches that are missing. */
  private static final double WINDOW_MARGIN = 1.5;

  private final PagedSearch view;
  private final SourceSearch sources;
  private final Condition restriction;
  private final Order order;
  private final int limit;
  private final List<Scan.Position> walkedMatches = new ArrayList<>();
  private Scan.@Nullable Position position;

  /**
   * The sources' matches, within the ids that the view's matches span.
   *
   * @param expectedCount infinite if the sources cannot list them
   */
  record Listing(double expectedCount, Supplier<MatchStream> opener) {}

  FieldOrderRace(
      PagedSearch view,
      SourceSearch sources,
      Condition restriction,
      Order order,
      Scan.@Nullable Position after,
      int limit) {
    this.view = view;
    this.sources = sources;
    this.restriction = restriction;
    this.order = order;
    this.limit = limit;
    position = after;
  }

  /**
   * Returns the page.
   *
   * @param passRate the expected fraction of candidates that the sources pass
   * @param listingFactory may call the view, and runs only if the first window is not expected to
   *     fill the page
   */
  List<Scan.Position> findPage(double passRate, Supplier<Listing> listingFactory) {
    double expectedWindowSize = WINDOW_MARGIN * limit / passRate;
    long windowSize = (long) Math.max(limit, Math.min(expectedWindowSize, MAX_FIRST_WINDOW_SIZE));
    if (windowSize >= (long) expectedWindowSize) {
      if (walkWindow(windowSize) || walkByObservedRate(windowSize, passRate, listingFactory)) {
        return walkedMatches;
      }
      windowSize *= GROWTH_FACTOR;
    }
    Listing listing = listingFactory.get();
    Supplier<MatchStream> stream = Suppliers.memoize(listing.opener()::get);
    List<Scan.Position> ranked = List.of();
    for (long budget = 0; ; windowSize = Math.min(windowSize * GROWTH_FACTOR, Subquery.MAX_IDS)) {
      budget += windowSize * LISTED_IDS_PER_CANDIDATE;
      for (long remainder = windowSize * LISTED_IDS_PER_CANDIDATE;
          remainder > 0 && listing.expectedCount() <= (double) budget * MAX_OVERESTIMATE;
          remainder -= Subquery.MAX_IDS) {
        int count = (int) Math.min(remainder, Subquery.MAX_IDS);
        List<Scan.Position> batch = stream.get().next(count, count);
        ranked = Positions.merge(ranked, rank(batch), order, limit);
        if (batch.size() < count) {
          return Positions.merge(walkedMatches, ranked, order, limit);
        }
      }
      if (walkWindow(windowSize)) {
        return walkedMatches;
      }
    }
  }

  /**
   * After a first window of windowSize, walks one more that should complete the page, unless
   * listing looks cheaper at the pass rate that the first has shown. Returns whether the page is
   * complete.
   */
  private boolean walkByObservedRate(
      long windowSize, double estimatedRate, Supplier<Listing> listingFactory) {
    if (walkedMatches.size() < MIN_OBSERVED_MATCH_COUNT) {
      return false;
    }
    double observedRate = (double) walkedMatches.size() / windowSize;
    double neededCount = WINDOW_MARGIN * (limit - walkedMatches.size()) / observedRate;
    return (neededCount <= windowSize
            || neededCount * LISTED_IDS_PER_CANDIDATE
                < listingFactory.get().expectedCount() * observedRate / estimatedRate)
        && walkWindow(Math.max(limit, (long) neededCount));
  }

  /** Returns the first of the ids that the view matches, after those that were walked. */
  private List<Scan.Position> rank(List<Scan.Position> batch) {
    return batch.isEmpty()
        ? List.of()
        : view.findPage(
            Conditions.and(new Condition.IdIn(Positions.collectIds(batch)), restriction),
            order,
            position,
            limit);
  }

  /** Returns whether the page is complete. */
  private boolean walkWindow(long windowSize) {
    int count = (int) Math.min(windowSize, Subquery.MAX_IDS);
    List<Scan.Position> candidates = view.findPage(restriction, order, position, count);
    IdList matchingIds = sources.filter(Positions.collectIds(candidates));
    candidates.stream()
        .filter(candidate -> matchingIds.contains(candidate.id()))
        .limit(limit - walkedMatches.size())
        .forEach(walkedMatches::add);
    if (walkedMatches.size() == limit || candidates.size() < count) {
      return true;
    }
    position = candidates.getLast();
    return false;
  }
}
