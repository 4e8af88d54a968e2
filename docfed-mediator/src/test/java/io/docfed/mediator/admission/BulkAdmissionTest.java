package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkAdmissionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** One query runs, three are in the round-robin queue, and the last is deferred. */
  private static final int QUERY_COUNT = 5;

  private static final long SLICE_NANOS = FairLane.LEASE_NANOS / 2;
  private static final int TRIAL_SLICE_COUNT = (int) (Ticket.TRIAL_SLOT_NANOS / SLICE_NANOS);

  private final AtomicLong nowNanos = new AtomicLong();
  private final AdmissionController admission =
      new AdmissionController(new AdmissionLimits(1, 1, 1, 1000), () -> false, nowNanos::get);
  private final Deadline deadline = Deadline.after(TIMEOUT);
  private final List<Ticket> tickets = new ArrayList<>();
  private final List<FutureTask<Boolean>> admissions = new ArrayList<>();

  @BeforeEach
  void fillLane() throws InterruptedException {
    for (int i = 0; i < QUERY_COUNT; i++) {
      tickets.add(admission.createQueryTicket("a"));
      admissions.add(startBulkWork(tickets.getLast()));
    }
  }

  @AfterEach
  void cancelQueries() {
    deadline.cancel();
  }

  @Test
  void deferredQueryGetsNoSliceUntilAnotherEnds() throws Exception {
    for (Ticket ticket : tickets.subList(0, QUERY_COUNT - 1)) {
      assertThat(ticket.isQueued()).isFalse();
      nowNanos.addAndGet(Ticket.BULK_SLICE_NANOS);
      admissions.add(startBulkWork(ticket));
    }
    assertThat(tickets.getLast().isQueued()).isTrue();

    tickets.subList(0, QUERY_COUNT - 1).forEach(Ticket::close);

    assertThat(tickets.getLast().isQueued()).isFalse();
  }

  @Test
  void standingBacklogRefusesOnlyThatUsersQueriesWithoutOutput() throws Exception {
    // Slots pass on when their leases expire, so the backlog must outlast that.
    for (int i = 0; i < FairLane.MAX_OVERDUE_PER_SLOT; i++) {
      admissions.add(startBulkWork(admission.createQueryTicket("a")));
    }
    nowNanos.addAndGet(TIMEOUT.toNanos() / 3);
    Ticket streaming = admission.createQueryTicket("a");
    streaming.recordOutput(1);

    FutureTask<Boolean> refused = startBulkWork(admission.createQueryTicket("a"));

    assertThat(refused.isDone()).isTrue();
    assertThatThrownBy(refused::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(startBulkWork(streaming).state()).isNotEqualTo(Future.State.FAILED);
    assertThat(startBulkWork(admission.createQueryTicket("b")).state())
        .isNotEqualTo(Future.State.FAILED);
  }

  @Test
  void queriesOfManyUsersAreDeferredUntilOthersEnd() throws Exception {
    List<Ticket> admitted = fillLaneWithDistinctUsers();
    for (Ticket ticket : admitted) {
      assertThat(ticket.isQueued()).isFalse();
      nowNanos.addAndGet(Ticket.BULK_SLICE_NANOS);
      admissions.add(startBulkWork(ticket));
    }
    assertThat(tickets.getLast().isQueued()).isTrue();

    admitted.forEach(Ticket::close);

    assertThat(tickets.getLast().isQueued()).isFalse();
  }

  @Test
  void queriesWithLongTimeoutsDoNotDeferAnotherUsersShortQuery() throws Exception {
    List<Ticket> admitted = fillLaneWithDistinctUsers();
    try (Ticket shortQuery = admission.createQueryTicket("b")) {
      admissions.add(startBulkWork(shortQuery, Deadline.after(TIMEOUT.dividedBy(10))));
      for (Ticket ticket : admitted) {
        nowNanos.addAndGet(Ticket.BULK_SLICE_NANOS);
        admissions.add(startBulkWork(ticket));
      }

      assertThat(shortQuery.isQueued()).isFalse();
    }
  }

  @Test
  void shortQueriesOvertakeLongOnes() throws Exception {
    runSlices(QUERY_COUNT * TRIAL_SLICE_COUNT * 2);

    for (int i = 0; i < 3; i++) {
      try (Ticket shortQuery = addQuery()) {
        assertThat(runSlices(QUERY_COUNT * 2)).contains(shortQuery);
        tickets.remove(shortQuery);
      }
    }
  }

  @Test
  void longQueriesHaveOneTrialRunInTurnAndKeepTheirPositions() throws Exception {
    Ticket older = tickets.getLast();
    Ticket newer = addQuery();

    List<Ticket> holders = runSlices(QUERY_COUNT * TRIAL_SLICE_COUNT * 4);

    assertThat(Collections.frequency(holders, older)).isEqualTo(TRIAL_SLICE_COUNT);
    assertThat(Collections.frequency(holders, newer)).isEqualTo(TRIAL_SLICE_COUNT);
    assertThat(holders.lastIndexOf(newer)).isLessThan(holders.indexOf(older));

    tickets.removeFirst().close();

    assertThat(runSlices(QUERY_COUNT * 2)).contains(older).doesNotContain(newer);
  }

  @Test
  void queryWithOutputIsNotDeferredAfterItsTrialRun() throws Exception {
    Ticket streaming = tickets.getLast();
    assertThat(runSlices(QUERY_COUNT * 2)).contains(streaming);
    streaming.recordOutput(1);

    List<Ticket> holders = runSlices(QUERY_COUNT * TRIAL_SLICE_COUNT * 2);

    assertThat(Collections.frequency(holders, streaming)).isEqualTo(TRIAL_SLICE_COUNT * 2);
  }

  @Test
  void queryThatHadItsTrialRunIsNoStandingBacklog() throws Exception {
    runSlices((int) (TIMEOUT.toNanos() / 3 / SLICE_NANOS) + 1);

    Ticket shortQuery = addQuery();

    assertThat(admissions.getLast().state()).isNotEqualTo(Future.State.FAILED);
    assertThat(runSlices(QUERY_COUNT * 2)).contains(shortQuery);
  }

  private Ticket addQuery() throws InterruptedException {
    tickets.add(admission.createQueryTicket("a"));
    admissions.add(startBulkWork(tickets.getLast()));
    return tickets.getLast();
  }

  /** Returns the ticket that held the slot in each slice. */
  private List<Ticket> runSlices(int sliceCount) throws InterruptedException {
    List<Ticket> holders = new ArrayList<>();
    for (int i = 0; i < sliceCount; i++) {
      holders.add(tickets.stream().filter(ticket -> !ticket.isQueued()).findFirst().orElseThrow());
      nowNanos.addAndGet(SLICE_NANOS);
      admissions.add(startBulkWork(holders.getLast()));
    }
    return holders;
  }

  /** Replaces the tickets, and returns all but the last. */
  private List<Ticket> fillLaneWithDistinctUsers() throws InterruptedException {
    tickets.forEach(Ticket::close);
    tickets.clear();
    for (int i = 0; i < QUERY_COUNT; i++) {
      tickets.add(admission.createQueryTicket("user" + i));
      admissions.add(startBulkWork(tickets.getLast()));
    }
    return tickets.subList(0, QUERY_COUNT - 1);
  }

  private FutureTask<Boolean> startBulkWork(Ticket ticket) throws InterruptedException {
    return startBulkWork(ticket, deadline);
  }

  /** Returns once the query waits, holds a slot or has failed. */
  private FutureTask<Boolean> startBulkWork(Ticket ticket, Deadline queryDeadline)
      throws InterruptedException {
    QueryContext context = new QueryContext(1, queryDeadline, ticket);
    context.recordProcessedIds((int) Ticket.BULK_PROCESSED_IDS + 1);
    FutureTask<Boolean> result = new FutureTask<>(() -> ticket.admitWork(context));
    Thread thread = Thread.ofPlatform().daemon().start(result);
    while (!result.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return result;
  }
}
