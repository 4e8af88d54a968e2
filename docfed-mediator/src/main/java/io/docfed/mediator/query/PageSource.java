package io.docfed.mediator.query;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.change.Snapshot;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies the tuples of one page, and the cursor of the next. */
interface PageSource {
  /** Returns the page's tuples. A further one may follow them, to show that a page does. */
  Iterator<@Nullable Object[]> open();

  /** Records a row of this page. */
  default void addRow(@Nullable Object[] tuple) {}

  /**
   * Returns the cursor that follows this page's rowCount rows, or null if it is the last.
   *
   * @param lastSortKey that of the last row, if a further tuple followed it
   */
  @Nullable Cursor createCursor(
      long rowCount,
      @Nullable Object @Nullable [] lastSortKey,
      Snapshot snapshot,
      Supplier<LogPosition> logPosition);
}
