package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryDescriptions;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.fetch.SubqueryRunner.Reply;
import io.docfed.mediator.read.PlanStep;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.Candidates;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.cost.WindowPlanner;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The union of one subquery over the sources that may hold matching rows. */
final class LookupOperator implements SearchOperator {
  private final SearchPlan.Lookup lookup;
  private final SearchContext context;
  private final List<Source> sources;
  private final Map<Source, Branch> branchesBySource = new HashMap<>();
  private final LookupListing listing;
  private final Estimate.Shards shards;
  private final boolean canList;
  private final double recheckCost;
  private final PassRate recheckRate;

  /** Null until this lookup has filtered. It differs from the density if predicates correlate. */
  private @Nullable PassRate passRate;

  /** The direction in which the search advances, which a filter's listing follows. */
  private boolean descending = true;

  /** The ids that match, and those that an unreachable source leaves undecided. */
  record Probe(IdList matchingIds, IdList unknownIds) {}

  LookupOperator(SearchPlan.Lookup lookup, SearchContext context) {
    this.lookup = lookup;
    this.context = context;
    sources = lookup.getSources();
    lookup.branches().forEach(branch -> branchesBySource.put(branch.source(), branch));
    listing = new LookupListing(lookup, context);
    shards = context.describeShards(sources, lookup.exclusive());
    canList = lookup.isBound() && !context.readsOnlyCandidates();
    recheckCost = Costs.ROW * RowRecheck.estimateRowCount(lookup, context);
    recheckRate = new PassRate(lookup.isExact() ? 1 : Costs.DEFAULT_SELECTIVITY);
  }

  SearchPlan.Lookup getLookup() {
    return lookup;
  }

  /** Returns the same lookup at only the sources that satisfy {@code predicate}. */
  LookupOperator selectSources(Predicate<Source> predicate) {
    List<Branch> branches =
        lookup.branches().stream().filter(branch -> predicate.test(branch.source())).toList();
    return new LookupOperator(
        new SearchPlan.Lookup(lookup.atoms(), branches, lookup.exclusive()), context);
  }

  /** Returns whether this lookup has listed ids, which skips to its matches without bounds. */
  boolean hasListed() {
    return listing.hasListed();
  }

  /** Starts the estimates again, for a range that holds all matches. */
  void restrictTo(IdRange range) {
    listing.getDensity().reset(listing.getEstimatedCount() / context.estimateDocumentCount(range));
    passRate = null;
  }

  @Override
  public Estimate.Lookup estimate() {
    double density = listing.getDensity().get();
    double selectivity = passRate == null ? density * recheckRate.get() : passRate.get();
    if (!listing.hasListed() && recheckCost == 0) {
      // What this lookup did as a filter is the only observation.
      density = Math.min(density, selectivity);
    }
    return new Estimate.Lookup(
        selectivity, density, recheckRate.get(), recheckCost, canList, shards);
  }

  @Override
  public IdList filter(IdList ids) {
    return probe(ids).matchingIds();
  }

  /**
   * Compares the ids with the sources' own while that is cheaper, and sends the rest to the
   * sources. Only that determines which ids an unreachable source leaves undecided.
   */
  Probe probe(IdList ids) {
    PassRate observedRate = passRate == null ? new PassRate(estimate().selectivity()) : passRate;
    Map<Source, IdList> found = new LinkedHashMap<>();
    IdList undecidedIds = matchListedIds(ids, found);
    while (!undecidedIds.isEmpty() && listing.listUnreachableSources().isEmpty()) {
      Candidates candidates = context.describeCandidates(undecidedIds);
      Estimate.Lookup estimate = estimate();
      if (!estimate.prefersListing(candidates)) {
        break;
      }
      var _ =
          listing.read(
              undecidedIds.getRange(),
              descending,
              WindowPlanner.getListingSize(
                  listing.getDensity().get() * candidates.documentCount()));
      undecidedIds = matchListedIds(undecidedIds, found);
    }
    BindJoin.Answer<FindResult> answer =
        context
            .bindJoin()
            .execute(
                new BindJoin.Request<>(
                    undecidedIds,
                    sources,
                    lookup.exclusive(),
                    (source, routedIds) ->
                        new Subquery.Find(
                            new Selection(IdRange.ALL, routedIds, getPushedAtoms(source)),
                            Order.IDENTITY_ASCENDING,
                            routedIds.size(),
                            List.of())));
    answer.replies().forEach(reply -> addIds(found, reply.shard().source(), reply.result().ids()));
    Probe checked = recheck(found);
    observedRate.record(ids.size(), checked.matchingIds().size());
    passRate = observedRate;
    return new Probe(checked.matchingIds(), answer.getUnknownIds().union(checked.unknownIds()));
  }

  /** Adds the matches that the buffered listing decides to found, and returns the other ids. */
  private IdList matchListedIds(IdList ids, Map<Source, IdList> found) {
    IdRange covered = listing.findCoveredRange();
    IdList decidedIds = covered == null ? IdList.EMPTY : ids.within(covered);
    if (decidedIds.isEmpty()) {
      return ids;
    }
    for (ShardListing shard : listing.getShards()) {
      addIds(
          found,
          shard.getShard().source(),
          shard.readIds(decidedIds.getRange()).intersect(decidedIds));
    }
    return decidedIds.size() == ids.size() ? IdList.EMPTY : ids.subtract(decidedIds);
  }

  @Override
  public void prefetch(IdRange range, boolean descending, int targetCount, CallBatch batch) {
    this.descending = descending;
    listing.request(range, descending, targetCount, batch);
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    this.descending = descending;
    IdRange remainder = listing.read(range, descending, targetCount);
    context.getRunner().reportUnreachable(listing.listUnreachableSources());
    Window window = new Window(IdList.EMPTY, remainder);
    Map<Source, IdList> found = readListedIds(window.getCoveredRange(range, descending));
    if (found.values().stream().mapToLong(IdList::size).sum() > 2L * targetCount) {
      window =
          new Window(IdList.unionAll(List.copyOf(found.values())), remainder)
              .limit(targetCount, range, descending);
      found = readListedIds(window.getCoveredRange(range, descending));
    }
    return new Window(recheck(found).matchingIds(), window.remainder());
  }

  private Map<Source, IdList> readListedIds(IdRange range) {
    Map<Source, List<IdList>> idsBySource = new LinkedHashMap<>();
    for (ShardListing shard : listing.getShards()) {
      idsBySource
          .computeIfAbsent(shard.getShard().source(), _ -> new ArrayList<>(1))
          .add(shard.readIds(range));
    }
    Map<Source, IdList> found = new LinkedHashMap<>();
    idsBySource.forEach((source, lists) -> addIds(found, source, IdList.unionAll(lists)));
    return found;
  }

  /** A shard's reply to {@link #scatter}, and the limit that it had. */
  record LimitedReply<R>(Reply<R> reply, int limit) {}

  /** Sends a subquery to every shard, with the shard's share of a limit for the range. */
  <R> List<LimitedReply<R>> scatter(
      BiFunction<List<Atom>, Integer, Subquery<R>> subqueryFactory, IdRange range, int limit) {
    int[] limits = listing.divideLimit(limit, range);
    Map<Shard, Integer> limitsByShard = new HashMap<>();
    List<Call<R>> calls = new ArrayList<>(limits.length);
    for (ShardListing shard : listing.getShards()) {
      int shardLimit = Math.min(limits[calls.size()], Subquery.MAX_IDS);
      limitsByShard.put(shard.getShard(), shardLimit);
      calls.add(
          new Call<>(
              shard.getShard(),
              subqueryFactory.apply(shard.getBranch().pushedAtoms(), shardLimit)));
    }
    return context.getRunner().run(calls).stream()
        .map(reply -> new LimitedReply<>(reply, limitsByShard.getOrDefault(reply.shard(), 0)))
        .toList();
  }

  /** Sends a subquery for the range's matches to every shard, and returns the results. */
  <R> List<R> scatter(Function<Selection, Subquery<R>> subqueryFactory, IdRange range) {
    return scatter((atoms, _) -> subqueryFactory.apply(new Selection(range, null, atoms)), range, 0)
        .stream()
        .map(limited -> limited.reply().result())
        .toList();
  }

  List<Atom> getPushedAtoms(Source source) {
    return Objects.requireNonNull(branchesBySource.get(source)).pushedAtoms();
  }

  /** Adds ids that match the source's pushed filters. */
  static void addIds(Map<Source, IdList> found, Source source, IdList ids) {
    if (!ids.isEmpty()) {
      found.merge(source, ids, IdList::union);
    }
  }

  /** Merges the ids, after applying the filters that their sources did not accept. */
  Probe recheck(Map<Source, IdList> found) {
    List<IdList> matches = new ArrayList<>(found.size());
    List<IdList> unknown = new ArrayList<>(0);
    Map<Source, Probe> rechecked =
        recheckCost == 0 ? Map.of() : RowRecheck.execute(lookup, found, context);
    long foundCount = 0;
    for (Map.Entry<Source, IdList> entry : found.entrySet()) {
      Probe probe =
          rechecked.getOrDefault(entry.getKey(), new Probe(entry.getValue(), IdList.EMPTY));
      context.bindJoin().getLocator().record(entry.getKey(), probe.matchingIds());
      matches.add(probe.matchingIds());
      unknown.add(probe.unknownIds());
      foundCount += entry.getValue().size();
    }
    IdList matchingIds = IdList.unionAll(matches);
    if (recheckCost > 0) {
      recheckRate.record((double) foundCount, matchingIds.size());
    }
    return new Probe(matchingIds, IdList.unionAll(unknown));
  }

  @Override
  public PlanStep describe() {
    List<PlanStep> rechecks =
        lookup.branches().stream()
            .flatMap(branch -> branch.rechecks().stream())
            .map(recheck -> new Atom(recheck.pushedAtom().fragment(), recheck.filters()).toString())
            .distinct()
            .map(detail -> new PlanStep("recheck", detail, List.of(), 0, List.of()))
            .toList();
    return new PlanStep(
        "subquery",
        SubqueryDescriptions.describe(lookup.atoms()),
        sources.stream().map(Source::name).toList(),
        Math.round(listing.getEstimatedCount()),
        rechecks);
  }
}
