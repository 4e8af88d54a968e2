package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryDescriptions;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.fetch.SubqueryRunner.Reply;
import io.docfed.mediator.read.PlanStep;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The union of one subquery over the sources that may hold matching rows. */
final class LookupOperator implements SearchOperator, SearchOperator.Generator {
  /** A shard is asked for at least this many ids, since matches often cluster at one source. */
  private static final int MIN_SHARD_LIMIT = 64;

  private final SearchPlan.Lookup lookup;
  private final SearchContext context;
  private final List<Source> sources;
  private final Map<Source, Branch> branchesBySource = new HashMap<>();
  private final double[] estimatedCounts;
  private final double estimatedCount;

  private final boolean isBound;
  private final int shardCount;

  /** The cost of one id at one source, with its recheck. */
  private final double idCost;

  private PassRate passRate;
  private PassRate density;
  private boolean hasGenerated;

  /** The ids that match, and those that an unreachable source leaves undecided. */
  record Probe(IdList matchingIds, IdList unknownIds) {}

  LookupOperator(SearchPlan.Lookup lookup, SearchContext context) {
    this.lookup = lookup;
    this.context = context;
    sources = lookup.sources();
    estimatedCounts = new double[sources.size()];
    double totalCount = 0;
    int totalShardCount = 0;
    for (int i = 0; i < sources.size(); i++) {
      Branch branch = lookup.branches().get(i);
      branchesBySource.put(branch.source(), branch);
      estimatedCounts[i] =
          context.getStatistics(branch.source()).estimateDocumentCount(branch.pushedAtoms());
      totalCount += estimatedCounts[i];
      totalShardCount += branch.source().shardCount();
    }
    estimatedCount = totalCount;
    shardCount = totalShardCount;
    isBound = lookup.isBound();
    idCost = Costs.REMOTE_ID + (lookup.isExact() ? 0 : Costs.ROW);
    density = new PassRate(estimatedCount / context.statistics().documentCount());
    passRate = new PassRate(density.get() * (lookup.isExact() ? 1 : Costs.DEFAULT_SELECTIVITY));
  }

  SearchPlan.Lookup lookup() {
    return lookup;
  }

  /** Returns the same lookup at only the sources that satisfy {@code predicate}. */
  LookupOperator selectSources(Predicate<Source> predicate) {
    List<Branch> branches =
        lookup.branches().stream().filter(branch -> predicate.test(branch.source())).toList();
    return new LookupOperator(
        new SearchPlan.Lookup(lookup.atoms(), branches, lookup.exclusive()), context);
  }

  double getIdCost() {
    return idCost;
  }

  /** Returns the fixed cost of one subquery to every shard. */
  double getRoundCost() {
    return shardCount * Costs.REMOTE_CALL;
  }

  /**
   * Corrects the estimates for a search range that holds all matches in this fraction of the
   * documents.
   */
  void concentrate(double rangeFraction) {
    density = new PassRate(density.get() / rangeFraction);
    passRate = new PassRate(passRate.get() / rangeFraction);
  }

  @Override
  public IdList filter(IdList ids) {
    return probe(ids).matchingIds();
  }

  /**
   * Sends the ids to the sources, or fetches the sources' own ids in their range if those are
   * fewer.
   */
  Probe probe(IdList ids) {
    IdList matchingIds = IdList.EMPTY;
    IdList undecidedIds = ids;
    double expectedCount = density.get() * context.estimateDocumentCount(ids.getRange());
    if (isCheaperToGenerate(ids, expectedCount)) {
      Window window =
          generate(
              ids.getRange(),
              true,
              (int) Math.min(Subquery.MAX_IDS, 2 * expectedCount + MIN_SHARD_LIMIT));
      matchingIds = window.ids().intersect(ids);
      undecidedIds = window.rest() == null ? IdList.EMPTY : ids.within(window.rest());
    }
    IdList unknownIds = IdList.EMPTY;
    if (!undecidedIds.isEmpty()) {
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
                              new Selection(
                                  IdRange.ALL, routedIds, getBranch(source).pushedAtoms()),
                              Order.IDENTITY_ASCENDING,
                              routedIds.size(),
                              List.of())));
      Probe checked = collectMatches(answer.replies(), IdRange.ALL);
      matchingIds = matchingIds.union(checked.matchingIds());
      unknownIds = answer.getUnknownIds().union(checked.unknownIds());
    }
    passRate.record(ids.size(), matchingIds.size());
    return new Probe(matchingIds, unknownIds);
  }

  /**
   * A partial answer always binds, because only that tells which ids a failure leaves undecided.
   */
  private boolean isCheaperToGenerate(IdList ids, double expectedCount) {
    if (!isBound
        || ids.size() < MIN_SHARD_LIMIT
        || sources.isEmpty()
        || context.alwaysBindsIds()
        || context.runner().options().allowPartial()) {
      return false;
    }
    long routedIdCount = context.bindJoin().countRoutedIds(ids, sources, lookup.exclusive());
    double bindCallCount =
        Math.max(
            (double) Math.min(shardCount, routedIdCount),
            (double) routedIdCount / sources.getFirst().capabilities().maxBoundIds());
    return getRoundCost() + 2 * expectedCount * idCost
        < bindCallCount * getRoundCost() / shardCount + routedIdCount * Costs.REMOTE_ID;
  }

  @Override
  public Window generate(IdRange range, boolean descending, int targetCount) {
    Order order = descending ? Order.IDENTITY_DESCENDING : Order.IDENTITY_ASCENDING;
    List<Reply<FindResult>> replies =
        scatter(
            (branch, limit) ->
                new Subquery.Find(
                    new Selection(range, null, branch.pushedAtoms()), order, limit, List.of()),
            targetCount);
    // The window ends where the first shard reached its limit.
    DocumentId lastId = null;
    int receivedCount = 0;
    for (Reply<FindResult> reply : replies) {
      IdList ids = reply.result().ids();
      if (isTruncated(reply, targetCount)) {
        DocumentId shardLastId = descending ? ids.getFirst() : ids.getLast();
        lastId =
            lastId == null || order.compare(null, shardLastId, null, lastId) < 0
                ? shardLastId
                : lastId;
      }
    }
    Window extent =
        lastId == null ? Window.EMPTY : Window.endingAt(lastId, IdList.EMPTY, range, descending);
    IdRange covered = extent.getCoveredRange(range, descending);
    for (Reply<FindResult> reply : replies) {
      receivedCount += reply.result().ids().within(covered).size();
    }
    density.record(context.estimateDocumentCount(covered), receivedCount);
    hasGenerated = true;
    return new Window(collectMatches(replies, covered).matchingIds(), extent.rest())
        .limit(2 * targetCount, range, descending);
  }

  /**
   * Sends a subquery to every shard, with a limit in proportion to the shard's expected matches.
   */
  <R> List<Reply<R>> scatter(
      BiFunction<Branch, Integer, Subquery<R>> subqueryFactory, int targetCount) {
    List<Call<R>> calls = new ArrayList<>(shardCount);
    for (int i = 0; i < sources.size(); i++) {
      Subquery<R> subquery =
          subqueryFactory.apply(lookup.branches().get(i), getShardLimit(i, targetCount));
      for (Shard shard : context.runner().federation().getShards(sources.get(i))) {
        calls.add(new Call<>(shard, subquery));
      }
    }
    return context.runner().run(calls);
  }

  /** Returns whether the shard may have more matches than it returned to a {@link #scatter}. */
  boolean isTruncated(Reply<FindResult> reply, int targetCount) {
    int size = reply.result().ids().size();
    return size >= Math.min(targetCount, MIN_SHARD_LIMIT)
        && size >= getShardLimit(sources.indexOf(reply.shard().source()), targetCount);
  }

  private int getShardLimit(int sourceIndex, int targetCount) {
    double share =
        shardCount == 1
            ? 1
            : (estimatedCounts[sourceIndex] + 1)
                / (estimatedCount + sources.size())
                / sources.get(sourceIndex).shardCount();
    return (int) Math.min(targetCount, 2 * share * targetCount + MIN_SHARD_LIMIT);
  }

  /**
   * Merges the replies' ids in the range, after applying the filters that their sources did not
   * accept.
   */
  Probe collectMatches(List<Reply<FindResult>> replies, IdRange range) {
    List<IdList> matches = new ArrayList<>();
    RowRecheck recheck = new RowRecheck(context);
    for (Reply<FindResult> reply : replies) {
      IdList ids = reply.result().ids().within(range);
      if (ids.isEmpty()) {
        continue;
      }
      Branch branch = getBranch(reply.shard().source());
      context.bindJoin().locator().record(branch.source(), ids);
      if (branch.rechecks().isEmpty()) {
        matches.add(ids);
      } else {
        recheck.add(branch, ids);
      }
    }
    Probe rechecked = recheck.execute();
    return new Probe(
        IdList.unionAll(matches).union(rechecked.matchingIds()), rechecked.unknownIds());
  }

  private Branch getBranch(Source source) {
    return Objects.requireNonNull(branchesBySource.get(source));
  }

  @Override
  public double getSelectivity() {
    return passRate.get();
  }

  /** Candidates from elsewhere go to every partition. */
  @Override
  public double getFilterCost() {
    return idCost + Math.max(0, sources.size() - 1) * Costs.REMOTE_ID / 4;
  }

  @Override
  public @Nullable Generator asGenerator() {
    return isBound ? this : null;
  }

  /** Until it has generated, what this lookup did as a filter is the only observation. */
  @Override
  public double getDensity() {
    return hasGenerated || !lookup.isExact()
        ? density.get()
        : Math.min(density.get(), passRate.get());
  }

  @Override
  public double getGenerateCost() {
    return getDensity() * idCost;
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
        Math.round(estimatedCount),
        rechecks);
  }
}
