package io.docfed.mediator.fetch;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Fetches all the targets that one view holds, in one call to each of its shards. */
final class CopyFetch {
  private final List<TargetFetch> targets;
  private final List<RowProjection> projections;
  private final RowCopies.Copy copy;

  private CopyFetch(
      List<TargetFetch> targets, List<RowProjection> projections, RowCopies.Copy copy) {
    this.targets = targets;
    this.projections = projections;
    this.copy = copy;
  }

  /** Returns few fetches that together read each target that a view holds. */
  static List<CopyFetch> planFetches(List<TargetFetch> targets, RowCopies copies) {
    List<CopyFetch> fetches = new ArrayList<>(1);
    for (TargetFetch target : targets) {
      RowCopies.Copy copy =
          target.getSources().isEmpty() ? null : copies.findCopy(target.getCopyProjections());
      if (copy != null && !tryExtend(fetches, target, copies)) {
        fetches.add(new CopyFetch(List.of(target), target.getCopyProjections(), copy));
      }
    }
    return fetches;
  }

  /** Adds the target to the first fetch with which it shares a view. */
  private static boolean tryExtend(List<CopyFetch> fetches, TargetFetch target, RowCopies copies) {
    for (int index = 0; index < fetches.size(); index++) {
      CopyFetch fetch = fetches.get(index);
      List<RowProjection> projections = new ArrayList<>(fetch.projections);
      projections.addAll(target.getCopyProjections());
      RowCopies.Copy copy = copies.findCopy(projections);
      if (copy != null) {
        List<TargetFetch> targets = new ArrayList<>(fetch.targets);
        targets.add(target);
        fetches.set(index, new CopyFetch(targets, projections, copy));
        return true;
      }
    }
    return false;
  }

  List<TargetFetch> getTargets() {
    return targets;
  }

  Source getView() {
    return copy.getSource();
  }

  /**
   * Starts the fetch. The supplier adds the rows to the batch, and returns the ids that each
   * target's sources must answer for, because the view does not cover them.
   */
  Supplier<Map<TargetFetch, IdList>> startFetch(TargetFetch.Batch batch) {
    Supplier<RowCopies.Rows> pending =
        copy.startFetch(batch.createFetch(batch.getIds(), projections, targets.size()));
    return () -> {
      RowCopies.Rows rows = pending.get();
      Set<byte[]> arrays = Sets.newIdentityHashSet();
      for (FetchResult result : rows.results()) {
        batch.addByteCount(result, arrays.add(result.getArray()) ? result.getArray().length : 0);
        int firstProjectionIndex = 0;
        for (TargetFetch target : targets) {
          target.addCopiedRows(copy, result, firstProjectionIndex, batch);
          firstProjectionIndex += target.getCopyProjections().size();
        }
      }
      return Maps.toMap(targets, _ -> rows.uncoveredIds());
    };
  }
}
