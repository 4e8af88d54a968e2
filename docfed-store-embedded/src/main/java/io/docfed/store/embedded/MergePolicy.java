package io.docfed.store.embedded;

import io.docfed.store.embedded.state.SegmentView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the segments to merge, so that a search visits few while each document is rewritten few
 * times.
 */
final class MergePolicy {
  /** When small segments are merged. journal/embedded-store-writes.md compares the two. */
  enum Eagerness {
    /** Keeps the fewest segments. */
    EAGER(4, 2),
    /** Keeps about two more, and rewrites half as many rows in a third as many merges. */
    LAZY(1, 4);

    /** A segment joins the smaller ones once it has at most this many times their rows. */
    private final int sizeRatio;

    private final int minInputCount;

    Eagerness(int sizeRatio, int minInputCount) {
      this.sizeRatio = sizeRatio;
      this.minInputCount = minInputCount;
    }
  }

  private static final double MAX_SMALL_FILL = 0.5;

  /** An imported segment of this size is not merged with flushed documents. */
  private static final long MIN_BULK_ROW_COUNT = 1 << 16;

  private static final double MIN_LIVE_FRACTION = 0.6;

  /** The most large segments whose ranges may contain one id. */
  private static final int MAX_OVERLAP_DEPTH = 4;

  private MergePolicy() {}

  /** Returns small segments with at most maxRowCount live rows, or none. */
  static List<SegmentView> selectSmall(
      List<SegmentView> segments, long maxRowCount, Eagerness eagerness) {
    List<SegmentView> candidates =
        segments.stream()
            .filter(MergePolicy::isSmall)
            .sorted(Comparator.comparingDouble(MergePolicy::getLiveRowCount))
            .toList();
    int selectedCount = 0;
    double rowCount = 0;
    double fill = 0;
    for (int i = 0; i < candidates.size(); i++) {
      SegmentView view = candidates.get(i);
      boolean isSimilar =
          i + 1 >= eagerness.minInputCount
              && getLiveRowCount(view) <= eagerness.sizeRatio * Math.max(1, rowCount);
      rowCount += getLiveRowCount(view);
      fill += getLiveFill(view);
      if (isSimilar && rowCount <= maxRowCount && fill <= 1) {
        selectedCount = i + 1;
      }
    }
    return candidates.subList(0, selectedCount);
  }

  /** Returns segments of any size, or none. */
  static List<SegmentView> select(
      List<SegmentView> segments, String configuration, Eagerness eagerness) {
    List<SegmentView> small = selectSmall(segments, Long.MAX_VALUE, eagerness);
    if (!small.isEmpty()) {
      return small;
    }
    for (SegmentView view : segments) {
      if (view.getLiveFraction() < MIN_LIVE_FRACTION
          || !view.segment().getConfiguration().equals(configuration)) {
        return List.of(view);
      }
    }
    return selectOverlapping(
        segments.stream().filter(view -> !isSmall(view)).toList(), MAX_OVERLAP_DEPTH);
  }

  /**
   * Returns a group of transitively overlapping segments of which more than maxDepth contain one
   * id, or none.
   */
  static List<SegmentView> selectOverlapping(List<SegmentView> segments, int maxDepth) {
    List<SegmentView> group = new ArrayList<>();
    List<SegmentView> covering = new ArrayList<>();
    boolean tooDeep = false;
    for (SegmentView view : segments.stream().sorted(SegmentView.BY_FIRST_ID).toList()) {
      covering.removeIf(earlier -> earlier.getIdRange().intersect(view.getIdRange()).isEmpty());
      if (covering.isEmpty()) {
        if (tooDeep) {
          break;
        }
        group.clear();
      }
      covering.add(view);
      group.add(view);
      tooDeep |= covering.size() > maxDepth;
    }
    return tooDeep ? group : List.of();
  }

  private static boolean isSmall(SegmentView view) {
    return getLiveFill(view) < MAX_SMALL_FILL
        && (view.segment().importPosition() == 0 || getLiveRowCount(view) < MIN_BULK_ROW_COUNT);
  }

  private static double getLiveFill(SegmentView view) {
    return view.segment().getFill() * view.getLiveFraction();
  }

  private static double getLiveRowCount(SegmentView view) {
    return view.segment().getRowCount() * view.getLiveFraction();
  }
}
