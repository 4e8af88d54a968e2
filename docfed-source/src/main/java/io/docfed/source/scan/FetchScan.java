package io.docfed.source.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.RowCodec;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Writes one projection's block for each id of a fetch, from one scan for each batch of ids. Holds
 * no rows.
 */
final class FetchScan implements AutoCloseable {
  /**
   * After this many rows of one document that are only counted, the system is asked for the count.
   */
  private static final int MAX_COUNTED_ROWS = 1000;

  private static final int PAGE_ROW_COUNT = 2000;

  private final CheckedScanner scanner;
  private final Subquery.Fetch fetch;
  private final RowProjection projection;
  private final IdList ids;
  private Stream<ScannedRow> stream = Stream.empty();
  private PeekingIterator<ScannedRow> rows = Iterators.peekingIterator(Collections.emptyIterator());

  /** The index of the first id that the open scan does not cover. */
  private int scanEnd;

  private FetchScan(
      CheckedScanner scanner, Subquery.Fetch fetch, RowProjection projection, IdList ids) {
    this.scanner = scanner;
    this.fetch = fetch;
    this.projection = projection;
    this.ids = ids;
  }

  static FetchResult execute(CheckedScanner scanner, Subquery.Fetch fetch) {
    RecordScanner records = scanner.getUncheckedScanner().findRecordScanner();
    IdList ids = selectIds(scanner, fetch);
    return records == null
            || (fetch.projections().size() <= 1
                && !records.getLayout().needsVersionsAcrossPages(fetch.projections()))
        ? readSeparately(scanner, fetch, ids)
        : new ProvenFetch(scanner, records, fetch).execute(ids);
  }

  /** The header's selection also decides which items belong to the source. */
  private static IdList selectIds(CheckedScanner scanner, Subquery.Fetch fetch) {
    Source source = scanner.getSource();
    boolean readsItems =
        fetch.projections().stream().anyMatch(projection -> !projection.getFragment().isHeader());
    return readsItems && !source.getHeaderSelection().isEmpty()
        ? scanner.filterIds(Atom.of(source.views().getFirst().fragment()), fetch.ids())
        : fetch.ids();
  }

  static RowScan createScan(
      CheckedScanner scanner, Subquery.Fetch fetch, RowProjection projection, IdList ids) {
    return scanner.createScan(
        projection.atom(),
        IdRange.ALL,
        ids,
        projection.fields(),
        false,
        projection.getFragment().isHeader() ? null : fetch.afterKey(),
        PAGE_ROW_COUNT);
  }

  /** Reads each projection once, with its own scans. */
  private static FetchResult readSeparately(
      CheckedScanner scanner, Subquery.Fetch fetch, IdList ids) {
    List<FetchScan> scans =
        fetch.projections().stream()
            .map(projection -> new FetchScan(scanner, fetch, projection, ids))
            .toList();
    try {
      FetchResult.Builder result = new FetchResult.Builder(fetch);
      for (int i = 0; i < ids.size(); i++) {
        int index = i;
        if (scans.stream().anyMatch(scan -> scan.hasRow(index))) {
          result.addDocument(ids.get(index));
          scans.forEach(scan -> scan.writeBlock(index, result));
        }
      }
      return result.build();
    } finally {
      scans.forEach(FetchScan::close);
    }
  }

  @Override
  public void close() {
    stream.close();
  }

  private boolean hasRow(int index) {
    if (index >= scanEnd) {
      stream.close();
      scanEnd = Math.min(ids.size(), index + scanner.getBatchSize());
      stream = scanner.scan(createScan(scanner, fetch, projection, ids.slice(index, scanEnd)));
      rows = Iterators.peekingIterator(stream.iterator());
    }
    return rows.hasNext() && rows.peek().id().equals(ids.get(index));
  }

  private void writeBlock(int index, FetchResult.Builder result) {
    int rowCount = 0;
    for (; hasRow(index) && rowCount < projection.maxRows() && !result.isFull(); rowCount++) {
      RowCodec.write(result.getData(), projection.fields(), rows.next().row());
    }
    int totalCount = rowCount;
    while (hasRow(index)) {
      rows.next();
      totalCount++;
      OptionalLong count =
          fetch.afterKey() != null
              ? OptionalLong.of(totalCount)
              : totalCount - rowCount == MAX_COUNTED_ROWS && isUnfiltered()
                  ? scanner
                      .getUncheckedScanner()
                      .countItems(projection.getFragment(), ids.get(index))
                  : OptionalLong.empty();
      if (count.isPresent()) {
        totalCount = Math.max(totalCount, Math.toIntExact(count.getAsLong()));
        scanEnd = index + 1;
        break;
      }
    }
    result.endBlock(rowCount, totalCount);
  }

  private boolean isUnfiltered() {
    return projection.atom().filters().isEmpty()
        && scanner.getSource().getView(projection.getFragment()).selection().isEmpty();
  }
}
