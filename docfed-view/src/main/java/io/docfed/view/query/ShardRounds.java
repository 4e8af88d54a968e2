package io.docfed.view.query;

import static java.util.Objects.requireNonNull;

import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.ViewDirectory;
import io.docfed.view.summary.HeaderBounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The shards that one search has yet to ask, from which it takes one round at a time. A shard is
 * dropped unasked only if its bounds are proven to exclude every match. Estimates only order the
 * shards and size the rounds. For one thread.
 */
final class ShardRounds {
  /** The first round searches at least this share of its first shard's documents. */
  private static final double FIRST_ROUND_FRACTION = 0.5;

  private final ShardBounds bounds;
  private final Snapshot snapshot;
  private final MaterializedView view;
  private final List<FieldFilter> filters = new ArrayList<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private double searchedDocumentCount;
  private int roundCount;

  /** The range of {@code narrowed} has only the ids that may match. */
  private record Candidate(ViewDirectory.ViewShard whole, ViewDirectory.ViewShard narrowed) {}

  /**
   * What the bounds show of a shard.
   *
   * @param documentCount about how many documents pass the range filters
   */
  private record Estimate(Exclusion exclusion, double documentCount) {}

  private enum Exclusion {
    NONE,
    /** The follower is still behind the snapshot. It seldom is one round later. */
    UNPROVEN,
    PROVEN
  }

  ShardRounds(
      ViewPlanner planner,
      Snapshot snapshot,
      MaterializedView view,
      Condition condition,
      IdRange limit) {
    this.snapshot = snapshot;
    this.view = view;
    bounds = planner.getBounds();
    if (condition.equals(Condition.Any.FALSE)) {
      return;
    }
    condition.getHeaderFilters().forEach(this::addFilter);
    IdRange matchRange = Conditions.getRange(condition.getConjuncts()).intersect(limit);
    IdList ids = Conditions.findIds(condition.getConjuncts());
    for (ViewDirectory.ViewShard shard : planner.getDirectory().listShards(view.name())) {
      IdRange range = shard.range().intersect(matchRange);
      IdList ownIds = ids == null ? null : ids.within(range);
      if (ownIds == null ? !range.isEmpty() : !ownIds.isEmpty()) {
        Candidate candidate =
            new Candidate(shard, shard.withRange(ownIds == null ? range : ownIds.getRange()));
        if (estimate(candidate).exclusion() != Exclusion.PROVEN) {
          candidates.add(candidate);
        }
      }
    }
  }

  /** Adds a header filter that every remaining match satisfies. */
  void addFilter(FieldFilter filter) {
    if (bounds.isBounded(filter.field())) {
      filters.add(filter);
    }
  }

  int getRemainingCount() {
    return candidates.size();
  }

  int getRoundCount() {
    return roundCount;
  }

  /** Returns about how many documents of the rounds so far pass the range filters. */
  double getSearchedDocumentCount() {
    return searchedDocumentCount;
  }

  /**
   * Sorts the shards by where their matches probably lie in the order. Returns false if the first
   * shards cannot make a later one unnecessary, because the field does not follow the identity.
   */
  boolean sortShards(Order order) {
    Field field = order.field();
    if (field == null) {
      if (order.descending()) {
        Collections.reverse(candidates);
      }
      return candidates.size() > 1;
    }
    if (!SliceSearch.isRangeOrder(field) || !bounds.isBounded(field) || candidates.size() < 2) {
      return false;
    }
    IdentityHashMap<Candidate, HeaderBounds> values = new IdentityHashMap<>();
    candidates.forEach(candidate -> values.put(candidate, getValues(candidate, field).bounds()));
    Comparator<Candidate> ascending =
        Comparator.comparingLong(
            candidate ->
                requireNonNull(values.get(candidate)).getFirstValue(field, order.descending()));
    candidates.sort(order.descending() ? ascending.reversed() : ascending);
    long maxOfMins =
        values.values().stream().mapToLong(own -> own.getMin(field)).max().orElseThrow();
    return values.values().stream().anyMatch(own -> own.getMax(field) < maxOfMins);
  }

  /** Returns about the least that is worth a round, so that the edge of a range is not one. */
  double getFirstRoundDocumentCount() {
    return FIRST_ROUND_FRACTION * Math.max(1, candidates.getFirst().whole().documentCount());
  }

  /**
   * Removes and returns the next shards that have about documentCount, and none only at the end.
   */
  List<ViewDirectory.ViewShard> takeRound(double documentCount) {
    List<ViewDirectory.ViewShard> shards = new ArrayList<>();
    List<Candidate> deferred = new ArrayList<>();
    double takenCount = 0;
    for (Candidate candidate : candidates) {
      Estimate estimate = estimate(candidate);
      if (estimate.exclusion() == Exclusion.NONE && takenCount < documentCount) {
        takenCount += estimate.documentCount();
        shards.add(candidate.narrowed());
      } else if (estimate.exclusion() != Exclusion.PROVEN) {
        deferred.add(candidate);
      }
    }
    candidates.clear();
    if (shards.isEmpty()) {
      deferred.forEach(candidate -> shards.add(candidate.narrowed()));
    } else {
      candidates.addAll(deferred);
    }
    searchedDocumentCount += takenCount;
    roundCount++;
    return shards;
  }

  /** Like {@link #takeRound}, for all shards that may have a match. */
  List<ViewDirectory.ViewShard> takeFullRound() {
    return takeRound(Double.POSITIVE_INFINITY);
  }

  /** Drops the shards whose ids all follow {@code id} in an order by identity. */
  void dropShardsAfter(DocumentId id, boolean descending) {
    IdRange preceding = Conditions.getRangeAfter(id, !descending);
    candidates.removeIf(candidate -> candidate.narrowed().range().intersect(preceding).isEmpty());
  }

  private Estimate estimate(Candidate candidate) {
    Exclusion exclusion = Exclusion.NONE;
    double documentCount = Math.max(1, candidate.whole().documentCount());
    for (FieldFilter filter : filters) {
      ShardBounds.Values values = getValues(candidate, filter.field());
      if (values.bounds().excludes(filter)) {
        if (values.isProven()) {
          return new Estimate(Exclusion.PROVEN, 0);
        }
        exclusion = Exclusion.UNPROVEN;
      } else if (filter instanceof FieldFilter.Range(Field field, long min, long max)) {
        double low = values.bounds().getMin(field);
        double high = values.bounds().getMax(field);
        documentCount *=
            (Math.min(high, (double) max) - Math.max(low, (double) min) + 1) / (high - low + 1);
      }
    }
    return new Estimate(exclusion, documentCount);
  }

  private ShardBounds.Values getValues(Candidate candidate, Field field) {
    return bounds.getValues(view, candidate.whole(), field, snapshot);
  }
}
