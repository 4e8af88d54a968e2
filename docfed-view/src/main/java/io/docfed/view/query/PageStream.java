package io.docfed.view.query;

import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.MatchStream;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The matches of a search, read in pages of the size that the caller expects to consume. */
final class PageStream implements MatchStream {
  /** A page of an order by a field may be larger, because each one searches all documents. */
  private static final int MAX_IDENTITY_PAGE_SIZE = 16_384;

  private static final int MAX_UNRESERVED_PAGE_SIZE = 4096;
  private static final int BYTES_PER_POSITION = 96;

  private final PagedSearch search;
  private final Order order;
  private final ResourceGovernor governor;
  private Scan.@Nullable Position after;
  private List<Scan.Position> page = List.of();
  private int pageIndex;
  private boolean isLastPage;
  private long reservedBytes;

  PageStream(
      PagedSearch search, Order order, Scan.@Nullable Position after, ResourceGovernor governor) {
    this.search = search;
    this.order = order;
    this.after = after;
    this.governor = governor;
  }

  @Override
  public List<Scan.Position> next(int count, long expectedCount) {
    List<Scan.Position> positions = new ArrayList<>();
    while (positions.size() < count && (pageIndex < page.size() || !isLastPage)) {
      if (pageIndex == page.size()) {
        readPage(Math.max(count, expectedCount) - positions.size());
      }
      int end = Math.min(page.size(), pageIndex + count - positions.size());
      positions.addAll(page.subList(pageIndex, end));
      pageIndex = end;
    }
    if (pageIndex == page.size() && reservedBytes > 0) {
      governor.releaseMemory(reservedBytes);
      reservedBytes = 0;
    }
    return positions;
  }

  private void readPage(long expectedCount) {
    int limit =
        (int)
            Math.min(
                expectedCount, order.field() == null ? MAX_IDENTITY_PAGE_SIZE : Subquery.MAX_IDS);
    page = search.findPage(Condition.All.TRUE, order, after, limit);
    pageIndex = 0;
    isLastPage = page.size() < limit;
    if (!page.isEmpty()) {
      after = page.getLast();
    }
    long byteCount = (long) page.size() * BYTES_PER_POSITION;
    if (page.size() > MAX_UNRESERVED_PAGE_SIZE && byteCount > reservedBytes) {
      governor.reserveMemory(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }
}
