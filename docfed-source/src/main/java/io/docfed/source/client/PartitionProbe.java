package io.docfed.source.client;

import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.List;

/** A subquery that asks a partition of the header whether it holds one of {@code ids}. */
public record PartitionProbe(Shard shard, IdList ids, Subquery.Find find) {
  /** More ids are sent only if the partition holds some id in their range. */
  private static final int MAX_DIRECTLY_BOUND_IDS = 4096;

  /** Returns the probes for those of {@code ids} that the shard covers. */
  public static List<PartitionProbe> createProbes(Shard shard, IdList ids) {
    IdList candidates = shard.selectIds(ids);
    if (candidates.isEmpty()) {
      return List.of();
    }
    return candidates.size() > MAX_DIRECTLY_BOUND_IDS && shard.source().capabilities().scan()
        ? List.of(createRangeProbe(shard, candidates, candidates.getRange()))
        : createBoundProbes(shard, candidates);
  }

  /** Returns an inexact probe, which needs a shard that can scan. */
  public static PartitionProbe createRangeProbe(Shard shard, IdList ids, IdRange range) {
    return createProbe(shard, ids, selectHeaders(shard).withRange(range));
  }

  /** Returns whether an id in the result is one of {@code ids}. */
  public boolean isExact() {
    return find.selection().ids() != null;
  }

  /** Returns the exact probes that must follow an inexact one whose result is not empty. */
  public List<PartitionProbe> createExactProbes() {
    return createBoundProbes(shard, ids);
  }

  private static List<PartitionProbe> createBoundProbes(Shard shard, IdList ids) {
    return ids.partition(shard.source().capabilities().maxBoundIds()).stream()
        .map(batch -> createProbe(shard, batch, selectHeaders(shard).withIds(batch)))
        .toList();
  }

  private static Selection selectHeaders(Shard shard) {
    return Selection.of(Atom.of(shard.source().views().getFirst().fragment()));
  }

  private static PartitionProbe createProbe(Shard shard, IdList ids, Selection selection) {
    return new PartitionProbe(
        shard, ids, new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 1, List.of()));
  }
}
