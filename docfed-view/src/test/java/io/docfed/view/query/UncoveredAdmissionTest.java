package io.docfed.view.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UncoveredAdmissionTest {
  private final UncoveredAdmission admission = new UncoveredAdmission(1, 0);

  /** Returns a limited search whose every page runs the action. */
  private PagedSearch createSearch(Runnable action) {
    PagedSearch search =
        new PagedSearch() {
          @Override
          public List<Scan.Position> findPage(
              Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
            action.run();
            return List.of();
          }

          @Override
          public void aggregate(Condition restriction, AggregateRequest request) {
            throw new UnsupportedOperationException();
          }

          @Override
          public PlanStep explain(Condition restriction, Order order) {
            throw new UnsupportedOperationException();
          }
        };
    return admission.limit(search, Deadline.after(Duration.ofMinutes(1)));
  }

  private static List<Scan.Position> readPage(PagedSearch search) {
    return search.findPage(Condition.All.TRUE, Order.IDENTITY_DESCENDING, null, 1);
  }

  @Test
  void refusesSearchBeyondTheLimitAndReleasesThePermitOfAFailedOne() {
    PagedSearch second = createSearch(() -> {});
    PagedSearch first = createSearch(() -> assertThat(readPage(second)).isEmpty());
    assertThatThrownBy(() -> readPage(first))
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(readPage(second)).isEmpty();
  }
}
