package io.docfed.view.build;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows in key order that are read again by each iteration, and are never all on the heap. */
final class StreamedRows extends AbstractList<Row> {
  private static final int PAGE_BYTES = 1 << 20;

  private final Iterable<Row> rows;
  private final int rowCount;

  private StreamedRows(Iterable<Row> rows, int rowCount) {
    this.rows = rows;
    this.rowCount = rowCount;
  }

  /** Returns the {@code rowCount} rows that a shard has of one document's fragment. */
  static List<Row> fetch(
      SourceCalls calls, Shard shard, DocumentId id, RowProjection limited, int rowCount) {
    RowProjection projection = RowProjection.of(limited.getFragment(), limited.fields());
    Iterable<List<Row>> pages =
        () ->
            new AbstractIterator<>() {
              private int readCount;
              private @Nullable Object lastKey;

              @Override
              protected @Nullable List<Row> computeNext() {
                if (readCount >= rowCount) {
                  return endOfData();
                }
                List<Row> page =
                    calls
                        .call(
                            shard,
                            new Subquery.Fetch(
                                IdList.of(id), List.of(projection), lastKey, PAGE_BYTES))
                        .readRows(0, 0, projection);
                readCount += page.size();
                lastKey = page.getLast().get(0);
                return page;
              }
            };
    return new StreamedRows(Iterables.concat(pages), rowCount);
  }

  /** Returns the items of two partitions of a collection. */
  static List<Row> merge(List<Row> left, List<Row> right) {
    return left.isEmpty() || right.isEmpty()
        ? (left.isEmpty() ? right : left)
        : new StreamedRows(
            Iterables.mergeSorted(
                List.of(left, right), Comparator.comparing(Row::getKey, Values::compare)),
            left.size() + right.size());
  }

  /** Returns whether two consecutive rows have the same key. */
  static boolean hasDuplicateKey(List<Row> rows) {
    return !Comparators.isInStrictOrder(rows, Comparator.comparing(Row::getKey, Values::compare));
  }

  @Override
  public Iterator<Row> iterator() {
    return rows.iterator();
  }

  @Override
  public Row get(int index) {
    return Iterables.get(rows, index);
  }

  @Override
  public int size() {
    return rowCount;
  }
}
