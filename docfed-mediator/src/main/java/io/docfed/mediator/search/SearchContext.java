package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SharedIdCheck;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.planner.cost.Candidates;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the operators of one search share.
 *
 * @param readsOnlyCandidates whether a filter must read no documents but its candidates
 * @param extraOperands further operands of the top-level intersection
 */
record SearchContext(
    BindJoin bindJoin,
    ViewSelector views,
    FederationStatistics statistics,
    RangeNarrower narrower,
    boolean readsOnlyCandidates,
    List<SearchOperator> extraOperands) {
  SubqueryRunner getRunner() {
    return bindJoin.getRunner();
  }

  Federation getFederation() {
    return views.getFederation();
  }

  SharedIdCheck getIdCheck() {
    return new SharedIdCheck(getRunner(), bindJoin.getLocator());
  }

  /**
   * Checks ids that rows of another partition's document could have excluded. The row filter's own
   * operators, whose known locations are restricted, exclude hidden ids, which must cause no call
   * or error.
   */
  void verifyExcludedIds(IdList ids, Supplier<Collection<Source>> readSources) {
    if (!evaluatesRowFilter()) {
      var _ = getIdCheck().verify(ids, readSources);
    }
  }

  /** Returns whether these are the row filter's own operators, which read hidden documents. */
  boolean evaluatesRowFilter() {
    return bindJoin.getKnownLocations() != BindJoin.KnownLocations.ALL;
  }

  SearchContext restrict(BindJoin.KnownLocations knownLocations, boolean onlyCandidates) {
    return new SearchContext(
        bindJoin.withKnownLocations(knownLocations),
        views,
        statistics,
        narrower,
        onlyCandidates,
        extraOperands);
  }

  double estimateDocumentCount(IdRange range) {
    return statistics.getDocumentCount() * statistics.estimateFraction(range);
  }

  Candidates describeCandidates(IdList ids) {
    return ids.isEmpty()
        ? new Candidates(0, 0, true)
        : new Candidates(
            ids.size(),
            Math.max(ids.size(), estimateDocumentCount(ids.getRange())),
            bindJoin.getLocator().isLocated(ids.getLast()));
  }

  /** Describes the sources of one subquery by their mean costs. */
  Estimate.Shards describeShards(List<Source> sources, boolean exclusive) {
    int shardCount = 0;
    int maxBoundIds = BindJoin.MAX_IDS_PER_CALL;
    double callNanos = 0;
    double boundIdNanos = 0;
    double resultIdNanos = 0;
    double documentCount = 0;
    for (Source source : sources) {
      SourceCosts costs = getRunner().getCosts(source);
      double weight = statistics.get(source).getDocumentCount() + 1;
      shardCount += source.getShardCount();
      maxBoundIds = Math.min(maxBoundIds, source.capabilities().maxBoundIds());
      callNanos += costs.callNanos() * source.getShardCount();
      boundIdNanos += costs.boundIdNanos() / sources.size();
      resultIdNanos += costs.resultIdNanos() * weight;
      documentCount += weight;
    }
    return new Estimate.Shards(
        shardCount,
        sources.size(),
        exclusive && sources.size() > 1,
        maxBoundIds,
        new SourceCosts(
            callNanos / Math.max(1, shardCount),
            boundIdNanos,
            resultIdNanos / Math.max(1, documentCount),
            0));
  }
}
