package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.segment.RowMatcher;
import io.docfed.store.embedded.segment.Table;
import io.docfed.store.embedded.state.SegmentView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches one segment. The cheapest of the bound ids and the atoms drives the search, and its
 * documents are tested against the others in batches, the most selective first.
 */
final class SegmentSearch extends SourceSearch {
  /** Up to this many bound ids are probed without consulting zone maps or indexes. */
  private static final int MAX_UNPLANNED_IDS = 32;

  /** The cost of turning an id into an ordinal or back, in postings read. */
  private static final double ID_COST = 4;

  /** The rest of a matched document is skipped by a new scan if it has more rows than this. */
  private static final int MAX_REREAD_ROWS = 1024;

  /** How many rows at each edge are tested to tighten the bounds that zone maps give. */
  private static final int EDGE_ROW_COUNT = 2 * BatchSink.BATCH_SIZE;

  private final RowMatcher[] matchers;
  private final boolean planned;
  private @Nullable BatchFilter firstFilter;

  /** Moves the ordinals to keep to the front of a batch, and returns their count. */
  interface BatchFilter {
    int filter(int[] ordinals, int count);
  }

  SegmentSearch(
      SegmentView view,
      IdRange range,
      @Nullable IdList ids,
      ReadContext context,
      List<PreparedAtom> atoms) {
    super(view, range, ids, context);
    planned = ids == null || ids.size() > MAX_UNPLANNED_IDS;
    matchers = new RowMatcher[atoms.size()];
    for (int i = 0; i < matchers.length && from < to; i++) {
      Table table = view.segment().findTable(atoms.get(i).getFragmentIndex());
      if (table == null) {
        to = from;
      } else {
        matchers[i] = atoms.get(i).compile(table);
        if (matchers[i].isUnsatisfiable() || (planned && matchers[i].hasZoneMaps())) {
          narrow(matchers[i], 0);
        }
      }
    }
    if (planned && from < to && matchers.length > 1) {
      Arrays.sort(
          matchers,
          Comparator.comparingDouble(
              matcher -> matcher.estimateMatchCount(matcher.getTable().getRowCount())));
    }
  }

  @Override
  void tightenBounds() {
    for (int i = 0; i < matchers.length && from < to; i++) {
      narrow(matchers[i], EDGE_ROW_COUNT);
    }
  }

  /** Sets a cheap test that runs before the probes. */
  void setFirstFilter(BatchFilter filter) {
    firstFilter = filter;
  }

  /** Estimates how many documents the driver yields in start..end. */
  double estimateCandidateCount(int start, int end) {
    double count = ids == null ? end - start : (double) ids.size() * (end - start) / (to - from);
    for (int i = 0; planned && i < matchers.length; i++) {
      count = Math.min(count, matchers[i].estimateMatchCount(countRows(matchers[i], start, end)));
    }
    return count;
  }

  @Override
  void scan(int start, int end, boolean descending, int expectedCount, BatchSink sink) {
    IdList boundIds = getIds(start, end);
    RowMatcher driver = null;
    double matchCount = boundIds == null ? end - start : estimateHeldCount(boundIds, start, end);
    double heldCount = matchCount;
    double idCost = boundIds == null ? 0 : Math.min(boundIds.size(), end - start) * ID_COST / 2;
    double bestCost = idCost + heldCount * estimateProbeCost(0, (end - start) / heldCount);
    for (int i = 0; planned && i < matchers.length; i++) {
      int rowCount = countRows(matchers[i], start, end);
      double candidateCount = Math.min(end - start, matchers[i].estimateMatchCount(rowCount));
      double probeCost =
          boundIds != null
              ? ID_COST
              : estimateFilterCost(i == 0 ? 1 : 0, (end - start) / Math.max(1, candidateCount));
      double cost = matchers[i].estimateCost(rowCount) + candidateCount * probeCost;
      matchCount *= candidateCount / (end - start);
      if (cost < bestCost || (driver == null && boundIds == null)) {
        driver = matchers[i];
        bestCost = cost;
      }
    }
    if (boundIds != null
        && planned
        && matchers.length > 0
        && idCost
                + matchers[0].estimateIntersectionCost(
                    heldCount, countRows(matchers[0], start, end))
            < bestCost * Math.min(1, expectedCount / matchCount)) {
      scanIntersection(boundIds, start, end, descending, sink);
      return;
    }
    RowMatcher chosen = driver;
    BatchSink probes =
        (ordinals, count) -> sink.accept(ordinals, filter(chosen, boundIds, ordinals, count));
    if (driver != null) {
      scanMatcher(
          driver,
          start,
          end,
          descending,
          Math.min(1, expectedCount / Math.max(1, matchCount)),
          probes);
    } else if (boundIds != null) {
      scanIds(boundIds, start, end, descending, probes);
    } else {
      scanAll(start, end, descending, probes);
    }
  }

  /** Intersects all bound ids with the postings of the first atom, and probes the other atoms. */
  private void scanIntersection(
      IdList boundIds, int start, int end, boolean descending, BatchSink sink) {
    IntArrayList held = new IntArrayList();
    scanIds(
        boundIds,
        start,
        end,
        false,
        (ordinals, count) -> {
          held.addElements(held.size(), ordinals, 0, count);
          return true;
        });
    context.recordWork(held.size());
    int matchCount = matchers[0].filterByPostings(held.elements(), held.size());
    IntArrays.reverse(held.elements(), 0, descending ? matchCount : 0);
    int[] batch = new int[BatchSink.BATCH_SIZE];
    for (int done = 0; done < matchCount; done += batch.length) {
      int count = Math.min(batch.length, matchCount - done);
      System.arraycopy(held.elements(), done, batch, 0, count);
      if (!sink.accept(batch, filter(matchers[0], null, batch, count))) {
        return;
      }
    }
  }

  /** A partition holds only its share of the ids in a range. */
  private double estimateHeldCount(IdList boundIds, int start, int end) {
    double span =
        boundIds.size() < 2 || boundIds.isText()
            ? 1
            : (double) boundIds.getLong(boundIds.size() - 1) - boundIds.getLong(0);
    return Math.max(1, boundIds.size() * Math.min(1, (end - start) / Math.max(1, span)));
  }

  /** A probe reads all rows of documents that lie documentGap apart. */
  private double estimateProbeCost(int matcherIndex, double documentGap) {
    if (matcherIndex >= matchers.length) {
      return 0;
    }
    double rowCount =
        (double) matchers[matcherIndex].getTable().getRowCount() / source.getDocumentCount();
    return rowCount + RowMatcher.estimateTestCost(documentGap * rowCount);
  }

  /** Returns the cost for each document of a full batch, by the cheaper of the two methods. */
  private double estimateFilterCost(int matcherIndex, double documentGap) {
    return matcherIndex >= matchers.length
        ? 0
        : Math.min(
            estimateProbeCost(matcherIndex, documentGap),
            estimateIntersectionCost(matcherIndex, BatchSink.BATCH_SIZE, documentGap)
                / BatchSink.BATCH_SIZE);
  }

  private double estimateIntersectionCost(int matcherIndex, int documentCount, double documentGap) {
    double rowsPerDocument =
        (double) matchers[matcherIndex].getTable().getRowCount() / source.getDocumentCount();
    return matchers[matcherIndex].estimateIntersectionCost(
        documentCount,
        Math.min(source.getDocumentCount(), documentCount * documentGap) * rowsPerDocument);
  }

  /** Scattered documents have a page of rows each, whereas their postings share a few pages. */
  private int filterByMatcher(int matcherIndex, int[] ordinals, int count) {
    RowMatcher matcher = matchers[matcherIndex];
    double documentGap = Math.abs((double) ordinals[count - 1] - ordinals[0]) / count;
    if (!planned
        || estimateIntersectionCost(matcherIndex, count, documentGap)
            >= count * estimateProbeCost(matcherIndex, documentGap)) {
      return matcher.filterDocuments(ordinals, count);
    }
    boolean descending = ordinals[0] > ordinals[count - 1];
    IntArrays.reverse(ordinals, 0, descending ? count : 0);
    int matchCount = matcher.filterByPostings(ordinals, count);
    IntArrays.reverse(ordinals, 0, descending ? matchCount : 0);
    return matchCount;
  }

  private int filter(
      @Nullable RowMatcher driver, @Nullable IdList boundIds, int[] ordinals, int count) {
    context.recordWork(BatchSink.BATCH_SIZE);
    int matchCount = firstFilter == null ? count : firstFilter.filter(ordinals, count);
    matchCount =
        driver != null && boundIds != null
            ? filterByIds(boundIds, ordinals, matchCount)
            : matchCount;
    for (int i = 0; i < matchers.length && matchCount > 0; i++) {
      if (matchers[i] != driver) {
        matchCount = filterByMatcher(i, ordinals, matchCount);
      }
    }
    return context.filterVisible(source, ordinals, matchCount);
  }

  private static void scanMatcher(
      RowMatcher matcher,
      int start,
      int end,
      boolean descending,
      double expectedFraction,
      BatchSink sink) {
    Table table = matcher.getTable();
    if (table.hasOneRowPerDocument()) {
      matcher.scan(start, end, descending, expectedFraction, sink);
      return;
    }
    DocumentAdapter adapter = new DocumentAdapter(table, descending, sink);
    int firstRow = table.getFirstRow(start);
    int endRow = table.getFirstRow(end);
    while (!matcher.scan(firstRow, endRow, descending, expectedFraction, adapter)
        && !adapter.stopped) {
      if (descending) {
        endRow = table.getFirstRow(adapter.lastOrdinal);
      } else {
        firstRow = table.getFirstRow(adapter.lastOrdinal + 1);
      }
    }
  }

  private static int countRows(RowMatcher matcher, int start, int end) {
    return matcher.getTable().getFirstRow(end) - matcher.getTable().getFirstRow(start);
  }

  private void narrow(RowMatcher matcher, int edgeRowCount) {
    Table table = matcher.getTable();
    int endRow = table.getFirstRow(to);
    int firstRow = matcher.skipForward(table.getFirstRow(from), endRow);
    endRow = matcher.skipBackward(firstRow, endRow);
    for (int i = 0; i < edgeRowCount && firstRow < endRow && !matcher.test(firstRow); i++) {
      firstRow++;
    }
    for (int i = 0; i < edgeRowCount && firstRow < endRow && !matcher.test(endRow - 1); i++) {
      endRow--;
    }
    if (firstRow < endRow) {
      from = table.getOrdinal(firstRow);
      to = table.getOrdinal(endRow - 1) + 1;
    } else {
      to = from;
    }
  }

  /**
   * Turns rows into distinct ordinals, and interrupts the scan inside a large document that has
   * matched.
   */
  private static final class DocumentAdapter implements BatchSink {
    private final Table table;
    private final boolean descending;
    private final BatchSink sink;
    private int lastOrdinal = -1;
    private boolean stopped;

    DocumentAdapter(Table table, boolean descending, BatchSink sink) {
      this.table = table;
      this.descending = descending;
      this.sink = sink;
    }

    @Override
    public boolean accept(int[] batch, int count) {
      int lastRow = count == 0 ? 0 : batch[count - 1];
      int ordinalCount = 0;
      for (int i = 0; i < count; i++) {
        int ordinal = table.getOrdinal(batch[i]);
        batch[ordinalCount] = ordinal;
        ordinalCount += ordinal != lastOrdinal ? 1 : 0;
        lastOrdinal = ordinal;
      }
      stopped = !sink.accept(batch, ordinalCount);
      boolean repeated = count > 0 && ordinalCount == 0;
      return !stopped
          && !(repeated
              && Math.abs(table.getFirstRow(descending ? lastOrdinal : lastOrdinal + 1) - lastRow)
                  > MAX_REREAD_ROWS);
    }
  }
}
