package io.docfed.mediator.fetch;

import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.fetch.SubqueryRunner.Reply;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Sends ids to the shards that may hold them, within each source's limit on bound ids. */
public final class BindJoin {
  /** A source answers each call on one thread, so a large request is split into several calls. */
  public static final int MAX_IDS_PER_CALL = 16_384;

  private final SubqueryRunner runner;
  private final DocumentLocator locator;
  private final KnownLocations knownLocations;

  /** What may show that a partition does not hold a document, besides an earlier reply. */
  public enum KnownLocations {
    /** A further subquery for the bare ids. */
    ALL,
    /** Only that another partition returns the id to the same request. */
    MATCHES,
    /** Nothing: an unreachable partition is reported, although the rows of others are used. */
    NONE
  }

  /**
   * A subquery for each shard of the sources that may hold some of the ids.
   *
   * @param exclusive whether a document's rows are at one of the sources only
   */
  public record Request<R>(
      IdList ids,
      List<Source> sources,
      boolean exclusive,
      BiFunction<Source, IdList, Subquery<R>> subqueryFactory) {}

  /** The replies, and for each unreachable source the ids for which it may hold rows. */
  public record Answer<R>(List<Reply<R>> replies, Map<Source, IdList> unknownIdsBySource) {
    public IdList getUnknownIds() {
      return unknownIdsBySource.isEmpty()
          ? IdList.EMPTY
          : IdList.unionAll(List.copyOf(unknownIdsBySource.values()));
    }

    /** That a source holds a document says nothing about the rows of its own failed call. */
    private void excludeOtherSources(Source holder, IdList heldIds) {
      unknownIdsBySource.replaceAll(
          (source, ids) -> source.equals(holder) ? ids : ids.subtract(heldIds));
      unknownIdsBySource.values().removeIf(IdList::isEmpty);
    }
  }

  record Assignment(Shard shard, IdList ids) {}

  public BindJoin(SubqueryRunner runner) {
    this(runner, new DocumentLocator(), KnownLocations.ALL);
  }

  private BindJoin(SubqueryRunner runner, DocumentLocator locator, KnownLocations knownLocations) {
    this.runner = runner;
    this.locator = locator;
    this.knownLocations = knownLocations;
  }

  /** Returns a join that shares this one's locator. */
  public BindJoin withKnownLocations(KnownLocations allowed) {
    return new BindJoin(runner, locator, allowed);
  }

  public SubqueryRunner getRunner() {
    return runner;
  }

  public KnownLocations getKnownLocations() {
    return knownLocations;
  }

  public DocumentLocator getLocator() {
    return locator;
  }

  public <R> Answer<R> execute(Request<R> request) {
    return execute(List.of(request)).getFirst();
  }

  /**
   * Runs the requests in one round trip. A source is reported only if it leaves some id undecided.
   */
  public <R> List<Answer<R>> execute(List<Request<R>> requests) {
    List<List<Assignment>> assignmentsByRequest = new ArrayList<>();
    List<Call<R>> calls = new ArrayList<>();
    Map<Source, IdList> sharedSources = findSharedReadOnlySources(requests);
    for (Request<R> request : requests) {
      List<Assignment> assignments = route(request, sharedSources);
      assignmentsByRequest.add(assignments);
      for (Assignment assignment : assignments) {
        calls.add(
            new Call<>(
                assignment.shard(),
                request.subqueryFactory().apply(assignment.shard().source(), assignment.ids())));
      }
    }
    Iterator<@Nullable R> results =
        runner.getFederation().hasReadOnlySource()
            ? ReadOnlyFetches.attempt(runner, calls).iterator()
            : runner.attempt(calls).iterator();
    List<Answer<R>> answers = new ArrayList<>();
    List<Source> unreachable = new ArrayList<>(0);
    for (int i = 0; i < requests.size(); i++) {
      Answer<R> answer = new Answer<>(new ArrayList<>(), new HashMap<>());
      List<Assignment> answered = new ArrayList<>();
      for (Assignment assignment : assignmentsByRequest.get(i)) {
        R result = results.next();
        if (result == null) {
          IdList unknownIds = assignment.ids().intersect(requests.get(i).ids());
          if (!unknownIds.isEmpty()) {
            answer
                .unknownIdsBySource()
                .merge(assignment.shard().source(), unknownIds, IdList::union);
          }
        } else {
          answer.replies().add(new Reply<>(assignment.shard(), result));
          answered.add(assignment);
        }
      }
      if (!answer.unknownIdsBySource().isEmpty() && requests.get(i).exclusive()) {
        if (knownLocations == KnownLocations.NONE) {
          unreachable.addAll(answer.unknownIdsBySource().keySet());
        }
        excludeOtherPartitions(answer, answered);
      }
      unreachable.addAll(answer.unknownIdsBySource().keySet());
      answers.add(answer);
    }
    runner.reportUnreachable(unreachable);
    return answers;
  }

  /** A document that a reachable partition holds is not at the unreachable one. */
  private void excludeOtherPartitions(Answer<?> answer, List<Assignment> answered) {
    for (Reply<?> reply : answer.replies()) {
      answer.excludeOtherSources(reply.shard().source(), reply.getReturnedIds());
    }
    if (knownLocations == KnownLocations.ALL && !answer.unknownIdsBySource().isEmpty()) {
      locateUnknownIds(answer, answered);
    }
  }

  /**
   * Asks each partition about the unknown ids for which its own call has succeeded. One that now
   * fails may hold the ids too.
   */
  private void locateUnknownIds(Answer<?> answer, List<Assignment> answered) {
    IdList unknownIds = answer.getUnknownIds();
    List<Call<FindResult>> calls = new ArrayList<>();
    List<IdList> idsByCall = new ArrayList<>();
    for (Assignment assignment : answered) {
      IdList ids = assignment.ids().intersect(unknownIds);
      if (!ids.isEmpty()) {
        idsByCall.add(ids);
        calls.add(
            new Call<>(
                assignment.shard(),
                new Subquery.Find(
                    Selection.of().withIds(ids), Order.IDENTITY_ASCENDING, ids.size(), List.of())));
      }
    }
    List<@Nullable FindResult> results = runner.attempt(calls);
    for (int i = 0; i < calls.size(); i++) {
      if (results.get(i) == null) {
        answer
            .unknownIdsBySource()
            .merge(calls.get(i).shard().source(), idsByCall.get(i), IdList::union);
      }
    }
    for (int i = 0; i < calls.size(); i++) {
      FindResult result = results.get(i);
      if (result != null) {
        answer.excludeOtherSources(calls.get(i).shard().source(), result.ids());
      }
    }
  }

  /** Returns the read-only sources that several of the requests read, with all their ids. */
  private static Map<Source, IdList> findSharedReadOnlySources(
      List<? extends Request<?>> requests) {
    Map<Source, IdList> read = new HashMap<>();
    Map<Source, IdList> shared = new HashMap<>();
    for (Request<?> request : requests) {
      for (Source source : request.sources()) {
        if (source.readOnly() && read.putIfAbsent(source, request.ids()) != null) {
          shared.put(source, read.merge(source, request.ids(), IdList::union));
        }
      }
    }
    return shared;
  }

  /** A shared source gets the same ids from every request, so that its fetches can be merged. */
  private List<Assignment> route(Request<?> request, Map<Source, IdList> sharedSources) {
    boolean isPartitioned = request.exclusive() && request.sources().size() > 1;
    IdList unlocated =
        isPartitioned ? locator.findUnlocated(request.ids(), request.sources()) : request.ids();
    List<Assignment> assignments = new ArrayList<>();
    for (Source source : request.sources()) {
      IdList ids =
          sharedSources.containsKey(source)
              ? sharedSources.get(source)
              : isPartitioned
                  ? locator.getIds(source).intersect(request.ids()).union(unlocated)
                  : unlocated;
      if (!ids.isEmpty()) {
        assignments.addAll(assignToShards(runner.getFederation(), source, ids));
      }
    }
    return assignments;
  }

  static List<Assignment> assignToShards(Federation federation, Source source, IdList ids) {
    List<Assignment> assignments = new ArrayList<>();
    List<Shard> shards = federation.getShards(source);
    if (shards.size() == 1) {
      assignInChunks(shards.getFirst(), ids, assignments);
      return assignments;
    }
    IdList.@Nullable Builder[] builders = new IdList.Builder[shards.size()];
    int firstIndex = shards.getFirst().index();
    boolean hasSplits = shards.size() > source.ranges().getLast().getEndShardNumber();
    for (int i = 0; i < ids.size(); i++) {
      int number =
          ids.isText() ? source.getShardNumber(ids.get(i)) : source.getShardNumber(ids.getLong(i));
      int position =
          hasSplits ? federation.getShard(source.name(), number).index() - firstIndex : number;
      IdList.Builder builder = builders[position];
      if (builder == null) {
        builder = new IdList.Builder(ids.size() / shards.size());
        builders[position] = builder;
      }
      builder.add(ids, i);
    }
    for (Shard shard : shards) {
      IdList.Builder builder = builders[shard.index() - firstIndex];
      if (builder != null) {
        assignInChunks(shard, builder.build(), assignments);
      }
    }
    return assignments;
  }

  private static void assignInChunks(Shard shard, IdList ids, List<Assignment> assignments) {
    int chunkSize = Math.min(MAX_IDS_PER_CALL, shard.source().capabilities().maxBoundIds());
    ids.partition(chunkSize).forEach(chunk -> assignments.add(new Assignment(shard, chunk)));
  }
}
