package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the scheduler on a simulated clock. The queries that hold a slot share four processors. */
class SchedulerSimulationTest {
  private static final int PROCESSOR_COUNT = 4;
  private static final int TICK_MILLIS = 10;
  private static final int HOUR_MILLIS = 3_600_000;

  private long nowMillis;
  private final Map<Level, FairLane> lanes =
      Level.createLanes(
          new AdmissionLimits(32, 2, 1, 1000),
          () -> false,
          () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
  private final List<Query> activeQueries = new ArrayList<>();

  private enum Outcome {
    RUNNING,
    ANSWERED,
    REFUSED,
    TIMED_OUT
  }

  private final class Query {
    final SlotHolder slot;
    final long startMillis = nowMillis;
    final int costMillis;
    final int timeoutMillis;
    double workMillis;
    long latencyMillis;
    Outcome outcome = Outcome.RUNNING;

    Query(String user, int costMillis, int timeoutMillis) {
      this.costMillis = costMillis;
      this.timeoutMillis = timeoutMillis;
      slot = new SlotHolder(user, lanes, Level.INTERACTIVE);
      if (slot.tryEnqueue()) {
        activeQueries.add(this);
      } else {
        outcome = Outcome.REFUSED;
      }
    }

    /** The work never reaches a threshold that makes a query heavy by itself. */
    void runStep(double stepMillis) {
      workMillis += stepMillis;
      long remainingNanos = TimeUnit.MILLISECONDS.toNanos(startMillis + timeoutMillis - nowMillis);
      slot.recordStep(
          workMillis < 20 ? SlotHolder.Work.LIGHT : SlotHolder.Work.MEDIUM, remainingNanos);
      if (workMillis >= costMillis) {
        finish(Outcome.ANSWERED);
      } else if (slot.tryClaimSlot(remainingNanos) == null) {
        finish(Outcome.REFUSED);
      }
    }

    void finish(Outcome result) {
      outcome = result;
      latencyMillis = nowMillis - startMillis;
      slot.finish();
      activeQueries.remove(this);
    }
  }

  private void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      List<Query> running = activeQueries.stream().filter(query -> !query.slot.isQueued()).toList();
      double share = Math.min(1, (double) PROCESSOR_COUNT / running.size());
      running.forEach(query -> query.runStep(TICK_MILLIS * share));
      activeQueries.stream()
          .filter(query -> nowMillis - query.startMillis > query.timeoutMillis)
          .toList()
          .forEach(query -> query.finish(Outcome.TIMED_OUT));
    }
  }

  private static long countOutcome(List<Query> queries, Outcome outcome) {
    return queries.stream().filter(query -> query.outcome == outcome).count();
  }

  @ParameterizedTest
  @CsvSource({
    "350, 30, 10000, 1",
    "350, 30, 10000, 1000",
    "1500, 120, 30000, 1",
    "1500, 120, 30000, 1000",
    "4000, 300, 30000, 1",
    "4000, 300, 30000, 1000",
    "8000, 600, 30000, 1"
  })
  void overloadOfAnyCostIsRefusedAndDelaysNoLookup(
      int costMillis, int intervalMillis, int timeoutMillis, int userCount) {
    List<Query> queries = new ArrayList<>();
    List<Query> lookups = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      queries.add(new Query("user" + index % userCount, costMillis, timeoutMillis));
      lookups.add(new Query("other", 1, timeoutMillis));
      runFor(intervalMillis);
    }
    long capacity = nowMillis * PROCESSOR_COUNT / costMillis;
    runFor(timeoutMillis);

    assertThat(countOutcome(queries, Outcome.ANSWERED)).isGreaterThan(capacity / 5);
    assertThat(countOutcome(queries, Outcome.TIMED_OUT)).isLessThan(10);
    assertThat(lookups)
        .allMatch(lookup -> lookup.outcome == Outcome.ANSWERED && lookup.latencyMillis <= 20);
  }

  @Test
  void burstThatCanCompleteInTimeIsNotRefused() {
    List<Query> queries = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      queries.add(new Query("user", 800, 30_000));
    }

    runFor(30_000);

    assertThat(countOutcome(queries, Outcome.ANSWERED)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"same", "other"})
  void shortHeavyQueryDoesNotWaitForLongOnes(String user) {
    List<Query> longQueries = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      longQueries.add(new Query("same", 100_000, HOUR_MILLIS));
    }
    runFor(20_000);

    Query shortQuery = new Query(user, 1500, 30_000);
    runFor(HOUR_MILLIS / 5);

    assertThat(shortQuery.outcome).isEqualTo(Outcome.ANSWERED);
    assertThat(shortQuery.latencyMillis).isLessThan(2000);
    assertThat(countOutcome(longQueries, Outcome.ANSWERED)).isEqualTo(8);
  }

  @Test
  void userWithOneHeavyQueryOvertakesTheBacklogOfAnother() {
    for (int index = 0; index < 200; index++) {
      var _ = new Query("flooding", 1500, 30_000);
      runFor(100);
    }

    Query query = new Query("other", 1500, 30_000);
    runFor(5000);

    assertThat(query.outcome).isEqualTo(Outcome.ANSWERED);
  }

  @Test
  void streamingQueriesAreNeverRefusedAndAllAdvance() {
    List<Query> exports = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      exports.add(new Query("user", 100_000, 30_000));
      exports.getLast().slot.recordOutput();
    }
    runFor(5000);

    for (int second = 0; second < 10; second++) {
      exports.forEach(export -> export.workMillis = 20);
      runFor(1000);
      assertThat(exports)
          .allMatch(export -> export.outcome == Outcome.RUNNING && export.workMillis > 20);
    }
  }
}
