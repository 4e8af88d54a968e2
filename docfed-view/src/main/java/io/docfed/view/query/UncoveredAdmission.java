package io.docfed.view.query;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the searches that the sources run instead of a view. The sources are sized for what views
 * leave to them, so the traffic of an unreachable view would otherwise delay every query's fetch.
 * Thread-safe.
 */
final class UncoveredAdmission {
  private final Semaphore permits;
  private final int maxQueueLength;

  UncoveredAdmission(int maxRunningCount, int maxQueueLength) {
    permits = new Semaphore(maxRunningCount, true);
    this.maxQueueLength = maxQueueLength;
  }

  /** Returns the search, with each of its calls under this limit. */
  PagedSearch limit(PagedSearch search, Deadline deadline) {
    return new PagedSearch() {
      @Override
      public List<Scan.Position> findPage(
          Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
        acquirePermit(deadline);
        try {
          return search.findPage(restriction, order, after, limit);
        } finally {
          permits.release();
        }
      }

      @Override
      public void aggregate(Condition restriction, AggregateRequest request) {
        acquirePermit(deadline);
        try {
          search.aggregate(restriction, request);
        } finally {
          permits.release();
        }
      }

      @Override
      public PlanStep explain(Condition restriction, Order order) {
        return search.explain(restriction, order);
      }
    };
  }

  private void acquirePermit(Deadline deadline) {
    if (permits.availablePermits() == 0 && permits.getQueueLength() >= maxQueueLength) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "the queue of %d queries for ids that no materialized view covers is full; retry later"
              .formatted(maxQueueLength));
    }
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        permits, deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
      throw deadline.toException();
    }
  }
}
