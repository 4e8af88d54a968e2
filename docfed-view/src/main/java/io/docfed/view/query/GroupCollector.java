package io.docfed.view.query;

import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.GroupTotals;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the partial groups of one call into a response of bounded size. Thread-safe. */
final class GroupCollector {
  /**
   * Beyond this size of the result, the remaining ranges are left to another call. Every core may
   * hold groups of this size, at several times as many bytes of heap.
   */
  static final int TARGET_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 256 / Runtime.getRuntime().availableProcessors(),
          1 << 20,
          4 << 20);

  /**
   * Each thread can reach {@link #TARGET_BYTES} before it sees another's totals. Totals that would
   * exceed this size are discarded, and their slice is left to another call.
   */
  private static final int MAX_BYTES = Transport.MAX_PAYLOAD_BYTES / 2;

  private final GroupTotals merged;
  private final List<IdRange> pendingRanges = new ArrayList<>();

  GroupCollector(RowGrouping grouping) {
    merged = new GroupTotals(grouping, Long.MAX_VALUE);
  }

  /** Returns whether a thread that holds groups of byteCount should read more documents. */
  synchronized boolean hasCapacity(long byteCount) {
    return merged.estimateBytes() + byteCount < TARGET_BYTES;
  }

  /**
   * Adds the groups of one slice.
   *
   * @param unreadRange the part of sliceRange that the groups omit, or null if there is none
   */
  synchronized void addSlice(IdRange sliceRange, List<Row> groups, @Nullable IdRange unreadRange) {
    long byteCount = groups.stream().mapToLong(GroupTotals::estimateBytes).sum();
    if (merged.estimateBytes() > 0 && merged.estimateBytes() + byteCount > MAX_BYTES) {
      pendingRanges.add(sliceRange);
      return;
    }
    groups.forEach(merged::add);
    if (unreadRange != null && !unreadRange.isEmpty()) {
      pendingRanges.add(unreadRange);
    }
  }

  synchronized ViewOperation.Groups getGroups() {
    return new ViewOperation.Groups(merged.getResult().groups(), pendingRanges);
  }
}
