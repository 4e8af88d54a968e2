package io.docfed.capture.mirror;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mirror's rows of one document and fragment in key order, read a page at a time. */
final class RowCursor {
  /** Returns the next rows after a key, or the first ones for null. Empty only at the end. */
  interface PageReader {
    List<Row> readPage(@Nullable Object afterKey);
  }

  private final Supplier<List<Row>> firstPage;
  private final PageReader reader;
  private @Nullable List<Row> page;
  private boolean hasNextPage;
  private int index;

  /** The first page is decoded only if it is used. It may be empty even if rows follow. */
  RowCursor(Supplier<List<Row>> firstPage, boolean hasNextPage, PageReader reader) {
    this.firstPage = firstPage;
    this.hasNextPage = hasNextPage;
    this.reader = reader;
  }

  static RowCursor createEmpty() {
    return new RowCursor(List::of, false, _ -> List.of());
  }

  /** Returns the current row, or null at the end. */
  @Nullable Row peekRow() {
    List<Row> rows = getPage();
    if (index == rows.size() && hasNextPage) {
      rows = readPage(rows.isEmpty() ? null : rows.getLast().getKey());
    }
    return index < rows.size() ? rows.get(index) : null;
  }

  void advance() {
    index++;
  }

  /** Returns the item with the key, or null, and moves past it without reading distant pages. */
  @Nullable Row takeItem(Object key) {
    List<Row> rows = getPage();
    if (hasNextPage && (rows.isEmpty() || Values.compare(rows.getLast().getKey(), key) < 0)) {
      Object below = findKeyBelow(key);
      Object last = rows.isEmpty() ? null : rows.getLast().getKey();
      readPage(below != null && (last == null || Values.compare(last, below) < 0) ? below : last);
    }
    for (Row row = peekRow();
        row != null && Values.compare(row.getKey(), key) <= 0;
        row = peekRow()) {
      advance();
      if (row.getKey().equals(key)) {
        return row;
      }
    }
    return null;
  }

  private static @Nullable Object findKeyBelow(Object key) {
    if (key instanceof Long number) {
      return number == Long.MIN_VALUE ? null : number - 1;
    }
    String text = (String) key;
    return text.isEmpty() ? null : text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }

  private List<Row> getPage() {
    if (page == null) {
      page = firstPage.get();
    }
    return page;
  }

  @CanIgnoreReturnValue
  private List<Row> readPage(@Nullable Object afterKey) {
    page = reader.readPage(afterKey);
    hasNextPage = !page.isEmpty();
    index = 0;
    return page;
  }
}
