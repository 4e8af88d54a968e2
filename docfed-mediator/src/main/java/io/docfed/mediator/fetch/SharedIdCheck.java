package io.docfed.mediator.fetch;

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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that no two partitions hold a document with the same id. The owner of a read-only
 * partition writes without the checks that keep partitions disjoint. A partition that is
 * unreachable is not compared: the check never makes a source relevant to a query.
 */
public record SharedIdCheck(SubqueryRunner runner, DocumentLocator locator) {
  /** Returns whether the source's ids are verified, so that its counts cannot be used. */
  public boolean isNeeded(Source source) {
    return source.readOnly()
        && (source.getShardCount() > 1
            || !runner.getFederation().listOtherPartitions(source).isEmpty());
  }

  /**
   * Throws SOURCE_ERROR if two partitions hold one of the ids. Callers pass the ids that enter an
   * answer, and those that rows of the other document could have excluded from it.
   */
  public void verify(IdList ids) {
    for (ViewGroup group : runner.getFederation().getGroups()) {
      if (group.fragment().isHeader()
          && group.sources().size() > 1
          && group.sources().stream().anyMatch(Source::readOnly)) {
        verify(ids.subtract(findManagedIds(group)), group);
      }
    }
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

  private void verify(IdList ids, ViewGroup group) {
    Selection headers = Selection.of(Atom.of(group.fragment()));
    List<Call<FindResult>> calls = new ArrayList<>();
    for (Source source : group.sources()) {
      for (BindJoin.Assignment assignment :
          BindJoin.assignToShards(runner.getFederation(), source, ids)) {
        if (runner.isReachable(assignment.shard())) {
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
      if (result != null && !result.ids().isEmpty()) {
        idsBySource.merge(calls.get(i).shard().source(), result.ids(), IdList::union);
      }
    }
    List<IdList> heldIds = List.copyOf(idsBySource.values());
    if (IdList.unionAll(heldIds).size() < heldIds.stream().mapToInt(IdList::size).sum()) {
      throw createOverlapError(idsBySource);
    }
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
