package io.docfed.mediator.fetch;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.FieldFilters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that no two partitions hold a document with the same id. The owner of a read-only
 * partition writes without the checks that keep partitions disjoint. A partition that is
 * unreachable is not compared. It is needed only to join such a header to other sources' rows.
 */
public record SharedIdCheck(SubqueryRunner runner, DocumentLocator locator) {
  /** Ids of a read-only partition that an unreachable one may hold too. */
  record UncomparedIds(ViewGroup group, Source holder, Source unreachableSource, IdList ids) {
    /** Returns whether the sources' rows for these ids may belong to another document. */
    boolean affects(Collection<Source> sources) {
      return group.isRoot()
          ? sources.stream()
              .anyMatch(
                  source ->
                      !source.equals(holder)
                          && !FieldFilters.areDisjoint(
                              source.getHeaderSelection(), holder.getHeaderSelection()))
          : sources.contains(holder);
    }
  }

  /** Returns whether the source's ids are verified, so that its counts cannot be used. */
  public boolean isNeeded(Source source) {
    return source.readOnly()
        && (source.getShardCount() > 1
            || !runner.getFederation().listOtherPartitions(source).isEmpty());
  }

  /**
   * Throws SOURCE_ERROR if two partitions hold one of the ids. Callers pass the ids that enter an
   * answer, and those that rows of the other document could have excluded from it.
   *
   * @param readSources gives the sources whose rows have decided that
   * @return the ids for which those rows are uncertain. Their unreachable partition is reported
   */
  public IdList verify(IdList ids, Supplier<Collection<Source>> readSources) {
    IdList uncertainIds = IdList.EMPTY;
    for (UncomparedIds uncompared : verify(ids)) {
      if (uncompared.affects(readSources.get())) {
        runner.reportUnreachable(List.of(uncompared.unreachableSource()));
        uncertainIds = uncertainIds.union(uncompared.ids());
      }
    }
    return uncertainIds;
  }

  List<UncomparedIds> verify(IdList ids) {
    List<UncomparedIds> uncompared = new ArrayList<>(0);
    for (ViewGroup group : listCheckedGroups()) {
      uncompared.addAll(verifyGroup(ids.subtract(findManagedIds(group)), group));
    }
    return uncompared;
  }

  private List<ViewGroup> listCheckedGroups() {
    return runner.getFederation().hasReadOnlySource()
        ? runner.getFederation().getGroups().stream()
            .filter(
                group ->
                    group.fragment().isHeader()
                        && group.sources().size() > 1
                        && group.sources().stream().anyMatch(Source::readOnly))
            .toList()
        : List.of();
  }

  /** Returns false if every comparison of this request has been complete. */
  public boolean hasFailedPartition() {
    return listCheckedGroups().stream()
        .flatMap(group -> group.sources().stream())
        .anyMatch(runner.getContext()::hasFailedCall);
  }

  /** Returns the ids that only managed partitions have returned, whose rows are their own. */
  private IdList findManagedIds(ViewGroup group) {
    Map<Boolean, List<IdList>> idsByReadOnly =
        group.sources().stream()
            .collect(
                Collectors.partitioningBy(
                    Source::readOnly, Collectors.mapping(locator::getIds, Collectors.toList())));
    return IdList.unionAll(idsByReadOnly.getOrDefault(false, List.of()))
        .subtract(IdList.unionAll(idsByReadOnly.getOrDefault(true, List.of())));
  }

  private List<UncomparedIds> verifyGroup(IdList ids, ViewGroup group) {
    Selection headers = Selection.of(Atom.of(group.fragment()));
    List<Call<FindResult>> calls = new ArrayList<>();
    List<IdList> idsByCall = new ArrayList<>();
    Map<Source, IdList> unknownIdsBySource = new LinkedHashMap<>();
    for (Source source : group.sources()) {
      for (BindJoin.Assignment assignment :
          BindJoin.assignToShards(runner.getFederation(), source, ids)) {
        if (!runner.isReachable(assignment.shard())) {
          runner.getContext().recordFailedCall(assignment.shard());
          unknownIdsBySource.merge(source, assignment.ids(), IdList::union);
        } else {
          idsByCall.add(assignment.ids());
          calls.add(
              new Call<>(
                  assignment.shard(),
                  new Subquery.Find(
                      headers.withIds(assignment.ids()),
                      Order.IDENTITY_ASCENDING,
                      assignment.ids().size(),
                      List.of())));
        }
      }
    }
    List<@Nullable FindResult> results = runner.attempt(calls);
    Map<Source, IdList> idsBySource = new LinkedHashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      FindResult result = results.get(i);
      if (result == null) {
        unknownIdsBySource.merge(calls.get(i).shard().source(), idsByCall.get(i), IdList::union);
      } else if (!result.ids().isEmpty()) {
        idsBySource.merge(calls.get(i).shard().source(), result.ids(), IdList::union);
      }
    }
    List<IdList> heldIds = List.copyOf(idsBySource.values());
    if (IdList.unionAll(heldIds).size() < heldIds.stream().mapToInt(IdList::size).sum()) {
      throw createOverlapError(idsBySource);
    }
    List<UncomparedIds> uncompared = new ArrayList<>(0);
    for (Source holder : Iterables.filter(group.sources(), Source::readOnly)) {
      unknownIdsBySource.forEach(
          (source, unknownIds) -> {
            IdList ownIds =
                idsBySource
                    .getOrDefault(holder, IdList.EMPTY)
                    .union(locator.getIds(holder))
                    .intersect(unknownIds);
            if (!source.equals(holder) && !ownIds.isEmpty()) {
              uncompared.add(new UncomparedIds(group, holder, source, ownIds));
            }
          });
    }
    return uncompared;
  }

  /** The error omits the id, which the user's policy may hide. */
  private DocfedException createOverlapError(Map<Source, IdList> idsBySource) {
    List<String> names =
        idsBySource.entrySet().stream()
            .filter(
                own ->
                    idsBySource.entrySet().stream()
                        .anyMatch(
                            other ->
                                !other.getKey().equals(own.getKey())
                                    && !other.getValue().intersect(own.getValue()).isEmpty()))
            .map(own -> own.getKey().name())
            .toList();
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "the sources %s hold rows with the same %s"
            .formatted(
                String.join(" and ", names), runner.getFederation().getSchema().identityName()));
  }

  /** Throws SOURCE_ERROR if a read-only shard has returned a document of another shard. */
  static void checkShard(SubqueryRunner.Reply<?> reply) {
    Shard shard = reply.shard();
    if (shard.source().readOnly() && shard.source().getShardCount() > 1) {
      IdList ids = reply.getReturnedIds();
      if (shard.selectIds(ids).size() < ids.size()) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "shard " + shard + " holds rows of a document that belongs to another shard");
      }
    }
  }
}
