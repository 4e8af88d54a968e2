package io.docfed.store.embedded.segment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The filters of one atom, compiled for one table. Ranges of rows exclude their end. For one
 * thread.
 */
public final class RowMatcher {
  /** The cost of testing the next row of a scan, in postings read. */
  private static final double SCAN_COST = 0.3;

  /** The same for a string without a dictionary, which a test must decode. */
  private static final double TEXT_SCAN_COST = 30;

  /** The cost of testing a row that has its page and its checksum block to itself. */
  static final double SCATTERED_TEST_COST = 45;

  /** Fewer rows than this are tested one by one, without zone maps or postings. */
  static final int MIN_SCAN_ROWS = 256;

  private static final Comparator<PostingIndex.Lookup> BY_LIST_COUNT =
      Comparator.comparingInt(PostingIndex.Lookup::listCount);

  private final Table table;
  private final Prefetcher prefetcher;
  private final ColumnFilter[] filters;
  private final RowPredicate[] predicates;
  private final boolean unsatisfiable;
  private @Nullable List<PostingLists> candidates;
  private @Nullable DocumentProbe probe;

  /** The most selective lookup in a text index. Set with candidates. */
  private @Nullable TextLookup textLookup;

  public RowMatcher(Table table, List<PreparedFilter> preparedFilters, Prefetcher prefetcher) {
    this.table = table;
    this.prefetcher = prefetcher;
    filters = new ColumnFilter[preparedFilters.size()];
    predicates = new RowPredicate[filters.length];
    int count = 0;
    for (; count < filters.length; count++) {
      ColumnFilter filter = table.compile(preparedFilters.get(count));
      if (filter == null) {
        break;
      }
      filters[count] = filter;
      predicates[count] = filter.predicate();
    }
    unsatisfiable = count < filters.length || table.getRowCount() == 0;
  }

  public Table getTable() {
    return table;
  }

  public boolean isUnsatisfiable() {
    return unsatisfiable;
  }

  public boolean test(int row) {
    if (unsatisfiable) {
      return false;
    }
    for (RowPredicate predicate : predicates) {
      if (!predicate.test(row)) {
        return false;
      }
    }
    return true;
  }

  public boolean hasZoneMaps() {
    for (int i = 0; !unsatisfiable && i < filters.length; i++) {
      if (filters[i].column() instanceof NumberColumn column && column.getZoneMap() != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first row in from..to that the zone maps do not exclude, or to. */
  public int skipForward(int from, int to) {
    if (unsatisfiable) {
      return to;
    }
    int row = from;
    for (ColumnFilter filter : filters) {
      if (filter.column() instanceof NumberColumn column && column.getZoneMap() != null) {
        row = column.getZoneMap().skipForward(row, to, filter.min(), filter.max());
      }
    }
    return row;
  }

  /** Returns the row after the last one in from..to that the zone maps do not exclude, or from. */
  public int skipBackward(int from, int to) {
    if (unsatisfiable) {
      return from;
    }
    int end = to;
    for (ColumnFilter filter : filters) {
      if (filter.column() instanceof NumberColumn column && column.getZoneMap() != null) {
        end = column.getZoneMap().skipBackward(from, end, filter.min(), filter.max());
      }
    }
    return end;
  }

  /** Estimates how many of rowCount consecutive rows match, from the indexes alone. */
  public double estimateMatchCount(int rowCount) {
    int postingCount = table.getRowCount();
    for (PostingLists lists : getCandidates()) {
      postingCount = Math.min(postingCount, lists.getPostingCount());
    }
    double matchCount =
        textLookup == null ? postingCount : Math.min(postingCount, textLookup.estimateMatchCount());
    return unsatisfiable ? 0 : matchCount * rowCount / table.getRowCount();
  }

  /** Estimates the cost of testing a row, if the tested rows lie rowGap apart. */
  public static double estimateTestCost(double rowGap) {
    return 2 + Math.min(SCATTERED_TEST_COST, rowGap * SCAN_COST / 2);
  }

  /** Estimates the cost of {@link #scan} over rowCount rows, in postings read. */
  public double estimateCost(double rowCount) {
    PostingLists lists = chooseLists(rowCount);
    return lists == null
        ? estimateCostWithoutLists(rowCount)
        : lists.estimateCost(rowCount / table.getRowCount());
  }

  /**
   * Passes on the matching rows in from..to. Returns false if the sink stopped the scan.
   *
   * @param expectedFraction how much of the range is likely to be read before the sink stops
   */
  @CanIgnoreReturnValue
  public boolean scan(
      int from, int to, boolean descending, double expectedFraction, BatchSink sink) {
    if (unsatisfiable || from >= to) {
      return true;
    }
    PostingLists selected = chooseLists((to - from) * expectedFraction);
    if (selected != null) {
      return selected.scan(
          from,
          to,
          descending,
          (rows, count, testMask) ->
              sink.accept(rows, filterMasked(selected.getResiduals(), rows, count, testMask)));
    }
    if (textLookup != null) {
      return textLookup.scan(
          from,
          to,
          descending,
          (rows, count) -> sink.accept(rows, filterScattered(predicates, rows, count)));
    }
    int[] rows = new int[BatchSink.BATCH_SIZE];
    int start = from;
    int end = to;
    while (true) {
      if (descending) {
        end = skipBackward(start, end);
      } else {
        start = skipForward(start, end);
      }
      if (start >= end) {
        return true;
      }
      int first = descending ? end - 1 : start;
      int step = descending ? -1 : 1;
      int count =
          Math.min(
              end - start,
              descending ? first % rows.length + 1 : rows.length - first % rows.length);
      for (int i = 0; i < count; i++) {
        rows[i] = first + i * step;
      }
      if (descending) {
        end -= count;
      } else {
        start += count;
      }
      if (!sink.accept(rows, filter(predicates, rows, count))) {
        return false;
      }
    }
  }

  /** Returns whether a row in from..to matches, other than the sorted excludedRows. */
  public boolean anyMatch(int from, int to, int[] excludedRows) {
    if (to - from < MIN_SCAN_ROWS) {
      for (int row = from; row < to; row++) {
        if (test(row) && Arrays.binarySearch(excludedRows, row) < 0) {
          return true;
        }
      }
      return false;
    }
    return !scan(
        from,
        to,
        false,
        1,
        (rows, count) ->
            Arrays.stream(rows, 0, count)
                .allMatch(row -> Arrays.binarySearch(excludedRows, row) >= 0));
  }

  /** Calls the action for each matching row in from..to, in ascending order. */
  public void forEachMatch(int from, int to, IntConsumer action) {
    if (to - from < MIN_SCAN_ROWS) {
      for (int row = from; row < to; row++) {
        if (test(row)) {
          action.accept(row);
        }
      }
      return;
    }
    scan(
        from,
        to,
        false,
        1,
        (rows, count) -> {
          for (int i = 0; i < count; i++) {
            action.accept(rows[i]);
          }
          return true;
        });
  }

  /**
   * Moves the ordinals of the documents with a matching row to the front, and returns their count.
   */
  public int filterDocuments(int[] ordinals, int count) {
    if (unsatisfiable) {
      return 0;
    }
    if (table.hasOneRowPerDocument()) {
      return filterScattered(predicates, ordinals, count);
    }
    if (probe == null) {
      probe = new DocumentProbe(this, predicates);
    }
    return probe.filter(ordinals, count);
  }

  /** Moves the matching ones of the ascending rows to the front, and returns their count. */
  public int filterRows(int[] rows, int count) {
    if (unsatisfiable || count == 0) {
      return 0;
    }
    table.getRowSection().verifyAscendingRows(rows, count);
    int matchCount = count;
    for (RowPredicate predicate : predicates) {
      matchCount = predicate.filterVerified(rows, matchCount);
    }
    return matchCount;
  }

  /** Returns whether {@link #scan} reads fewer than all of rowCount consecutive rows. */
  public boolean canSkipRows(int rowCount) {
    return unsatisfiable || chooseLists(rowCount) != null || textLookup != null;
  }

  /** Estimates the cost of {@link #filterByPostings} for documents within rowCount rows. */
  public double estimateIntersectionCost(double documentCount, double rowCount) {
    PostingLists lists = chooseIntersectedLists(documentCount, rowCount);
    return lists == null
        ? Double.POSITIVE_INFINITY
        : lists.estimateMarkCost(documentCount, rowCount / table.getRowCount());
  }

  /** Like {@link #filterDocuments} for any number of ascending ordinals, with an index. */
  public int filterByPostings(int[] ordinals, int count) {
    if (count == 0) {
      return 0;
    }
    int[] starts = new int[count];
    int[] ends = new int[count];
    table.getRowRanges(ordinals, count, starts, ends);
    boolean[] marks = new boolean[count];
    Objects.requireNonNull(chooseIntersectedLists(count, ends[count - 1] - starts[0]))
        .markRanges(starts, ends, count, marks);
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      ordinals[matchCount] = ordinals[i];
      matchCount += marks[i] ? 1 : 0;
    }
    return matchCount;
  }

  private @Nullable PostingLists chooseIntersectedLists(double documentCount, double rowCount) {
    PostingLists best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (PostingLists lists : getCandidates()) {
      double cost = lists.estimateMarkCost(documentCount, rowCount / table.getRowCount());
      if (cost < bestCost) {
        best = lists;
        bestCost = cost;
      }
    }
    return best;
  }

  /** Filters ascending or descending runs of rows, which may lie on many pages. */
  int filterScattered(RowPredicate[] tests, int[] rows, int count) {
    if (tests.length == 0 || count == 0) {
      return count;
    }
    if (prefetcher.isRequesting()) {
      table.getRowSection().requestRows(rows, count);
    }
    long startNanos = System.nanoTime();
    int matchCount = filter(tests, rows, count);
    prefetcher.endBatch(startNanos, Math.min(count, BatchSink.BATCH_SIZE));
    return matchCount;
  }

  /** Filters the rows whose bit is in testMask, and keeps the others. */
  private int filterMasked(RowPredicate[] tests, int[] rows, int count, long testMask) {
    if (testMask == 0 || Long.bitCount(testMask) >= count) {
      return testMask == 0 ? count : filterScattered(tests, rows, count);
    }
    int[] tested = new int[Long.bitCount(testMask)];
    long remainingMask = testMask;
    for (int i = 0; i < tested.length; i++, remainingMask &= remainingMask - 1) {
      tested[i] = rows[Long.numberOfTrailingZeros(remainingMask)];
    }
    int passedCount = filterScattered(tests, tested, tested.length);
    int matchCount = 0;
    for (int i = 0, next = 0; i < count; i++) {
      boolean passed = next < passedCount && tested[next] == rows[i];
      next += passed ? 1 : 0;
      if (passed || ((testMask >>> i) & 1) == 0) {
        rows[matchCount++] = rows[i];
      }
    }
    return matchCount;
  }

  private static int filter(RowPredicate[] predicates, int[] rows, int count) {
    int matchCount = count;
    for (RowPredicate predicate : predicates) {
      matchCount = predicate.filter(rows, matchCount);
    }
    return matchCount;
  }

  /** Returns the cheapest lists for rowCount consecutive rows, or null if a scan is cheaper. */
  private @Nullable PostingLists chooseLists(double rowCount) {
    PostingLists best = null;
    List<PostingLists> choices = getCandidates();
    double bestCost = estimateCostWithoutLists(rowCount);
    for (PostingLists lists : choices) {
      double cost = lists.estimateCost(rowCount / table.getRowCount());
      if (cost < bestCost) {
        best = lists;
        bestCost = cost;
      }
    }
    return best;
  }

  private double estimateCostWithoutLists(double rowCount) {
    if (textLookup != null) {
      return textLookup.estimateCost(rowCount);
    }
    boolean decodesEachRow =
        !unsatisfiable && filters.length > 0 && filters[0].column() instanceof TextColumn;
    return rowCount * (decodesEachRow ? TEXT_SCAN_COST : SCAN_COST);
  }

  private void chooseTextLookup() {
    for (int i = 0; !unsatisfiable && i < predicates.length; i++) {
      TextLookup lookup = predicates[i] instanceof TextPredicate text ? text.findLookup() : null;
      if (lookup != null
          && (textLookup == null
              || lookup.estimateMatchCount() < textLookup.estimateMatchCount())) {
        textLookup = lookup;
      }
    }
  }

  /** Looks up the indexes on first use, which a probe of a few small documents never reaches. */
  private List<PostingLists> getCandidates() {
    if (candidates == null) {
      candidates = new ArrayList<>(2);
      chooseTextLookup();
      List<PostingIndex.Lookup> lookups = new ArrayList<>();
      for (int i = 0; !unsatisfiable && i < table.getIndexes().size(); i++) {
        PostingIndex.Lookup lookup = table.getIndexes().get(i).planLookup(filters);
        if (lookup != null) {
          lookups.add(lookup);
        }
      }
      lookups.sort(BY_LIST_COUNT);
      double bestCost = table.getRowCount() + PostingLists.MIN_LIST_COST;
      for (int i = 0; i < lookups.size(); i++) {
        PostingIndex.Lookup lookup = lookups.get(i);
        boolean shouldIntersect = lookup.listCount() <= 1 + bestCost / PostingLists.MIN_LIST_COST;
        for (int earlier = 0; shouldIntersect && earlier < i; earlier++) {
          shouldIntersect = lookup.mayBeMoreSelectiveThan(lookups.get(earlier));
        }
        if (shouldIntersect) {
          candidates.add(lookup.readLists());
          bestCost = Math.min(bestCost, candidates.getLast().estimateCost(1));
        }
      }
    }
    return candidates;
  }
}
