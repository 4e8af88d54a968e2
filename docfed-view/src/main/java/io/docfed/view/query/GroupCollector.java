package io.docfed.view.query;

import io.docfed.model.id.IdRange;
import io.docfed.model.value.Row;
import io.docfed.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the partial aggregates of one call into a response of bounded size. Thread-safe. */
final class GroupCollector {
  /** Beyond this size of the result, the remaining ranges are left to another call. */
  private static final int TARGET_BYTES = 1 << 20;

  /**
   * Each thread can reach {@link #TARGET_BYTES} before it sees another's totals. Totals that would
   * exceed this size are discarded, and their slice is left to another call.
   */
  private static final int MAX_BYTES = Transport.MAX_PAYLOAD_BYTES / 2;

  private final List<Row> rows = new ArrayList<>();
  private final List<IdRange> pendingRanges = new ArrayList<>();
  private long byteCount;

  /** Returns whether a thread that has computed totals so far should read more documents. */
  synchronized boolean hasCapacity(GroupTotals totals) {
    return byteCount + totals.estimateBytes() < TARGET_BYTES;
  }

  /**
   * Adds the totals of one slice.
   *
   * @param unreadRange the part of sliceRange that totals omit, or null if there is none
   */
  synchronized void addSlice(
      IdRange sliceRange, GroupTotals totals, @Nullable IdRange unreadRange) {
    if (!rows.isEmpty() && byteCount + totals.estimateBytes() > MAX_BYTES) {
      pendingRanges.add(sliceRange);
      return;
    }
    rows.addAll(totals.toRows());
    byteCount += totals.estimateBytes();
    if (unreadRange != null && !unreadRange.isEmpty()) {
      pendingRanges.add(unreadRange);
    }
  }

  synchronized ViewOperation.Groups getGroups() {
    return new ViewOperation.Groups(rows, pendingRanges);
  }
}
