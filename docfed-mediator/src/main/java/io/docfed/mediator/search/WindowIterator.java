package io.docfed.mediator.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Walks a search's id range in windows. It keeps the position, narrows the range once that saves
 * work, and bounds what the locator caches.
 */
final class WindowIterator {
  private final Search search;
  private final boolean descending;
  private final @Nullable SearchOperator deferred;
  private @Nullable IdRange remainder;
  private boolean isNarrowed;

  /**
   * Creates an iterator.
   *
   * @param deferred an operand that the caller applies to each window itself
   */
  WindowIterator(Search search, boolean descending, @Nullable SearchOperator deferred) {
    this.search = search;
    this.descending = descending;
    this.deferred = deferred;
    remainder = search.range();
  }

  boolean hasNext() {
    return remainder != null && !remainder.isEmpty();
  }

  /**
   * Returns the next window, which may have fewer or more than targetCount matches.
   *
   * @param retainedIds the earlier matches that the caller has yet to fetch
   */
  Window next(long targetCount, IdList retainedIds) {
    SearchContext context = search.context();
    context.bindJoin().getLocator().retain(retainedIds);
    IdRange range = Objects.requireNonNull(remainder);
    RangeNarrower.Narrowing narrowing =
        isNarrowed ? null : context.narrower().plan(search, range, targetCount);
    if (narrowing != null) {
      range = context.narrower().narrow(narrowing, range, context);
      isNarrowed = true;
    }
    Window window =
        range.isEmpty()
            ? Window.EMPTY
            : search.root().generate(range, descending, targetCount, deferred);
    remainder = window.remainder();
    return window;
  }
}
