package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs the lanes on a simulated clock. The requests that hold a slot share the processors. */
class AmendmentOverloadTest {
  private static final int PROCESSOR_COUNT = 8;
  private static final int QUERY_COST_MILLIS = 2;
  private static final int WAIT_MILLIS = 5;

  private long nowMillis;
  private final Map<Level, FairLane> lanes =
      Level.createLanes(
          new AdmissionLimits(32, 2, 128, 1000),
          () -> false,
          () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
  private final List<Request> activeRequests = new ArrayList<>();
  private final List<Request> queries = new ArrayList<>();
  private final List<Request> amendments = new ArrayList<>();
  private int amendmentCostMillis = 6;

  /** It waits for other nodes, and then computes. */
  private final class Request {
    final FairLane.@Nullable Claim claim;
    final long startMillis = nowMillis;
    int waitMillis = WAIT_MILLIS;
    double workMillis;
    long latencyMillis = -1;
    boolean isRefused;

    Request(Level level, int costMillis) {
      claim = Objects.requireNonNull(lanes.get(level)).tryClaim("user", Long.MAX_VALUE);
      workMillis = costMillis;
      isRefused = claim == null;
      if (!isRefused) {
        activeRequests.add(this);
      }
    }

    boolean isRunning() {
      if (claim == null || claim.isQueued()) {
        return false;
      }
      isRefused = !claim.awaitSlot(Deadline.createUnlimited(), 0);
      return !isRefused;
    }
  }

  @Test
  void floodOfAmendmentsIsRefusedAndQueriesStayQuick() {
    run(5000, 1000, 100);
    run(3000, 1000, 5000);
    clearResults();
    run(10_000, 1000, 5000);

    assertThat(queries).noneMatch(query -> query.isRefused);
    assertThat(getPercentileMillis(queries, 99)).isLessThanOrEqualTo(35);
    // The processors that the queries leave could run 1,000 a second.
    assertThat(listLatencies(amendments)).hasSizeGreaterThan(8000);
    assertThat(getPercentileMillis(amendments, 99)).isLessThan(500);

    run(5000, 1000, 100);
    clearResults();
    run(2000, 1000, 900);
    assertThat(amendments).noneMatch(amendment -> amendment.isRefused);
  }

  @Test
  void floodOfQueriesRefusesNoAmendment() {
    run(3000, 1000, 100);
    run(10_000, 20_000, 100);

    assertThat(queries).anyMatch(query -> query.isRefused);
    assertThat(amendments).noneMatch(amendment -> amendment.isRefused);
  }

  @Test
  void amendmentsThatAllOutlastTheirLeaseAreRefusedInsteadOfAdmitted() {
    amendmentCostMillis = 150;
    run(20_000, 0, 100);
    clearResults();
    run(20_000, 0, 100);

    assertThat(amendments).anyMatch(amendment -> amendment.isRefused);
    assertThat(listLatencies(amendments)).hasSizeGreaterThan(700);
    assertThat(getPercentileMillis(amendments, 99)).isLessThan(10_000);
  }

  private void clearResults() {
    queries.clear();
    amendments.clear();
  }

  private void run(int durationMillis, int queriesPerSecond, int amendmentsPerSecond) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      for (long i = countArrivals(queriesPerSecond); i > 0; i--) {
        queries.add(new Request(Level.INTERACTIVE, QUERY_COST_MILLIS));
      }
      for (long i = countArrivals(amendmentsPerSecond); i > 0; i--) {
        amendments.add(new Request(Level.AMENDMENT, amendmentCostMillis));
      }
      List<Request> computing = new ArrayList<>();
      for (Request request : activeRequests) {
        if (request.isRunning() && request.waitMillis-- <= 0) {
          computing.add(request);
        }
      }
      for (Request request : computing) {
        request.workMillis -= Math.min(1, (double) PROCESSOR_COUNT / computing.size());
        if (request.workMillis <= 0 && request.claim != null) {
          request.latencyMillis = nowMillis - request.startMillis;
          request.claim.release();
        }
      }
      activeRequests.removeIf(request -> request.isRefused || request.latencyMillis >= 0);
    }
  }

  private long countArrivals(int perSecond) {
    return (nowMillis + 1) * perSecond / 1000 - nowMillis * perSecond / 1000;
  }

  private static List<Long> listLatencies(List<Request> requests) {
    return requests.stream()
        .map(request -> request.latencyMillis)
        .filter(millis -> millis >= 0)
        .sorted()
        .toList();
  }

  private static long getPercentileMillis(List<Request> requests, int percentile) {
    List<Long> latencies = listLatencies(requests);
    return latencies.get(latencies.size() * percentile / 100);
  }
}
