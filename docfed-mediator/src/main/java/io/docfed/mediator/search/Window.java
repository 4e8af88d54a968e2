package io.docfed.mediator.search;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import org.jspecify.annotations.Nullable;

/**
 * All matching ids in the leading part of a requested range.
 *
 * @param remainder the part of the range that is not covered, or null if there is none
 */
public record Window(IdList ids, @Nullable IdRange remainder) {
  public static final Window EMPTY = new Window(IdList.EMPTY, null);

  /** Returns the window that ends with lastId. Ids beyond it are dropped. */
  public static Window createEndingAt(
      DocumentId lastId, IdList ids, IdRange range, boolean descending) {
    IdRange remainder = range.intersect(descending ? IdRange.below(lastId) : IdRange.above(lastId));
    return new Window(ids.subtract(ids.within(remainder)), remainder.isEmpty() ? null : remainder);
  }

  /** Returns a window of at most count ids of the range. */
  public Window limit(int count, IdRange range, boolean descending) {
    return ids.size() <= count
        ? this
        : createEndingAt(
            ids.get(descending ? ids.size() - count : count - 1), ids, range, descending);
  }

  public IdRange getCoveredRange(IdRange range, boolean descending) {
    return remainder == null
        ? range
        : descending
            ? new IdRange(remainder.end(), range.end())
            : new IdRange(range.start(), remainder.start());
  }
}
