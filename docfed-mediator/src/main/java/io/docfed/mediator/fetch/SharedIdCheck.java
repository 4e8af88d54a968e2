package io.docfed.mediator.fetch;

import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.PartitionProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, for one query, that no other partition holds an id that a read-only partition has
 * returned. Its owner writes without the checks that keep partitions disjoint. The probes travel
 * with the query's next round of subqueries.
 */
final class SharedIdCheck {
  private static final int MAX_REMEMBERED_IDS = 2 * Subquery.MAX_IDS;

  private final Federation federation;
  private final boolean hasRowFilter;
  private final Map<Shard, IdList> checkedIds = new HashMap<>();
  private final List<PendingProbe> pendingProbes = new ArrayList<>(0);
  private Map<Source, Set<Source>> unreachablePartitionsByOrigin = Map.of();

  /** A probe for ids that {@code origin} has returned, or one that only has to be answered. */
  record PendingProbe(Source origin, PartitionProbe probe, boolean ignoresResult) {
    Call<FindResult> toCall() {
      return new Call<>(probe.shard(), probe.find());
    }
  }

  SharedIdCheck(Federation federation, boolean hasRowFilter) {
    this.federation = federation;
    this.hasRowFilter = hasRowFilter;
  }

  boolean isNeeded(Source source) {
    return source.readOnly()
        && (source.shardCount() > 1 || !federation.listOtherPartitions(source).isEmpty());
  }

  /** Queues the probes for one round's results, of which those of unreachable shards are null. */
  void addResults(List<? extends Call<?>> calls, List<@Nullable Object> results) {
    for (int i = 0; i < calls.size(); i++) {
      Shard shard = calls.get(i).shard();
      if (!isNeeded(shard.source())) {
        continue;
      }
      IdList checked = checkedIds.getOrDefault(shard, IdList.EMPTY);
      IdList returnedIds = getReturnedIds(results.get(i));
      if (hasRowFilter && results.get(i) != null) {
        probeAbsentIds(calls.get(i), returnedIds);
      }
      IdList ids = returnedIds.subtract(checked);
      if (ids.isEmpty()) {
        continue;
      }
      if (shard.selectIds(ids).size() < ids.size()) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "shard " + shard + " holds rows of a document that belongs to another shard");
      }
      checkedIds.put(
          shard, checked.size() + ids.size() > MAX_REMEMBERED_IDS ? ids : checked.union(ids));
      for (Shard other : federation.listOtherPartitions(shard.source())) {
        PartitionProbe.createProbes(other, ids.subtract(findAbsentIds(other, calls, results)))
            .forEach(probe -> pendingProbes.add(new PendingProbe(shard.source(), probe, false)));
      }
    }
  }

  /** A returned id may be hidden, so an outage must fail a query for an absent one alike. */
  private void probeAbsentIds(Call<?> call, IdList returnedIds) {
    Selection requested;
    if (call.subquery() instanceof Subquery.Fetch fetch) {
      requested = Selection.of().withIds(fetch.ids());
    } else if (call.subquery() instanceof Subquery.Find find) {
      requested = find.selection();
    } else {
      return;
    }
    Source origin = call.shard().source();
    for (Shard other : federation.listOtherPartitions(origin)) {
      List<PartitionProbe> probes = List.of();
      if (requested.ids() != null) {
        probes = PartitionProbe.createProbes(other, requested.ids().subtract(returnedIds));
      } else if (other.selectIds(returnedIds).isEmpty() && other.source().capabilities().scan()) {
        probes = List.of(PartitionProbe.createRangeProbe(other, IdList.EMPTY, requested.range()));
      }
      probes.forEach(probe -> pendingProbes.add(new PendingProbe(origin, probe, true)));
    }
  }

  /** Returns the ids whose header the round has fetched from the shard in vain. */
  private static IdList findAbsentIds(
      Shard shard, List<? extends Call<?>> calls, List<@Nullable Object> results) {
    IdList absentIds = IdList.EMPTY;
    for (int i = 0; i < calls.size(); i++) {
      Call<?> call = calls.get(i);
      if (call.shard().equals(shard)
          && results.get(i) != null
          && call.subquery() instanceof Subquery.Fetch fetch
          && fetch.projections().stream()
              .map(RowProjection::atom)
              .anyMatch(atom -> atom.fragment().isHeader() && atom.filters().isEmpty())) {
        absentIds = absentIds.union(fetch.ids().subtract(getReturnedIds(results.get(i))));
      }
    }
    return absentIds;
  }

  /** Returns the ids of which the result shows a row. */
  static IdList getReturnedIds(@Nullable Object result) {
    if (result instanceof FetchResult rows) {
      return rows.getIdsWithRows();
    }
    return result instanceof FindResult found ? found.ids() : IdList.EMPTY;
  }

  /** Returns a copy of the queued probes. */
  List<PendingProbe> listProbes() {
    return pendingProbes.isEmpty() ? List.of() : List.copyOf(pendingProbes);
  }

  /**
   * Removes the queued probes. The caller then passes each one's result to {@link #checkResult}.
   */
  void clearProbes() {
    pendingProbes.clear();
  }

  boolean hasProbes() {
    return !pendingProbes.isEmpty();
  }

  void recordUnreachable(PendingProbe pending) {
    if (unreachablePartitionsByOrigin.isEmpty()) {
      unreachablePartitionsByOrigin = new HashMap<>();
    }
    unreachablePartitionsByOrigin
        .computeIfAbsent(pending.origin(), _ -> new LinkedHashSet<>())
        .add(pending.probe().shard().source());
  }

  /** Returns the partitions that did not answer a probe for the origin's ids. */
  Set<Source> getUnreachablePartitions(Source origin) {
    return unreachablePartitionsByOrigin.isEmpty()
        ? Set.of()
        : unreachablePartitionsByOrigin.getOrDefault(origin, Set.of());
  }

  /** The error omits the id, which the user's policy may hide. */
  void checkResult(PendingProbe pending, FindResult result) {
    if (result.ids().isEmpty() || pending.ignoresResult()) {
      return;
    }
    if (pending.probe().isExact()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "the sources %s and %s hold rows with the same %s"
              .formatted(
                  pending.origin(),
                  pending.probe().shard().source(),
                  federation.schema().identityName()));
    }
    pending
        .probe()
        .createExactProbes()
        .forEach(probe -> pendingProbes.add(new PendingProbe(pending.origin(), probe, false)));
  }
}
