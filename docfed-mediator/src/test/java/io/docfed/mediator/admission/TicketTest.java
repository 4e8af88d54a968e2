package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResponseMemory;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.memory.MemoryPool;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TicketTest {
  private static final long BUDGET_BYTES = 1000;

  private final MemoryPool pool = MemoryPool.createRoot(2 * BUDGET_BYTES);
  private final AdmissionController admission =
      new AdmissionController(
          new AdmissionLimits(1, 1, 1, BUDGET_BYTES), () -> false, pool, () -> 0);
  private final Deadline deadline = Deadline.after(Duration.ofSeconds(30));

  private Ticket enqueueQuery(String user) {
    Ticket ticket = admission.createQueryTicket(user);
    ticket.enqueue();
    return ticket;
  }

  @Test
  void bulkQueryReleasesItsInteractiveSlot() {
    Ticket heavy = enqueueQuery("a");
    Ticket light = enqueueQuery("b");
    QueryContext context = new QueryContext(1, deadline, heavy);
    assertThat(heavy.admitWork(context)).isFalse();
    assertThat(light.isQueued()).isTrue();

    context.recordProcessedIds((int) Ticket.BULK_PROCESSED_IDS + 1);
    assertThat(heavy.admitWork(context)).isTrue();
    assertThat(light.isQueued()).isFalse();
    assertThat(admission.getLaneLoads().get("bulk").running()).isEqualTo(1);
  }

  @Test
  void responsesCountUntilTheOutermostScopeOrTheTicketCloses() {
    int budgetBytes = 256 << 20;
    int responseBytes = 200 << 20;
    AdmissionController controller =
        new AdmissionController(new AdmissionLimits(1, 1, 1, budgetBytes));
    Ticket secondTicket = controller.createQueryTicket("b");
    ResponseMemory first =
        new QueryContext(1, deadline, controller.createQueryTicket("a")).getResponseMemory();
    ResponseMemory second = new QueryContext(2, deadline, secondTicket).getResponseMemory();

    try (var _ = first.openScope()) {
      try (var _ = first.openScope()) {
        first.addResponse(responseBytes);
      }
      assertThatThrownBy(() -> second.addResponse(responseBytes))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      assertThatThrownBy(() -> first.addResponse(responseBytes))
          .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }
    second.addResponse(responseBytes);
    secondTicket.close();
    second.addResponse(responseBytes);
    first.addResponse(responseBytes);
  }

  @Test
  void newQueriesCannotTakeTheMemoryOfAStartedResponse() {
    Ticket streaming = enqueueQuery("a");
    streaming.reserveMemoryNow(100);
    streaming.recordOutput(Ticket.BULK_OUTPUT_BYTES + 1);
    streaming.retainMemory();
    streaming.releaseMemory(80);
    Ticket other = enqueueQuery("a");
    enqueueQuery("a").reserveMemoryNow(400);
    other.reserveMemoryNow(385);
    assertThatThrownBy(() -> other.reserveMemoryNow(20)).isInstanceOf(DocfedException.class);

    streaming.reserveMemoryNow(100);

    assertThat(admission.getReservedBytes()).isEqualTo(905);
    streaming.releaseMemory(120);
    streaming.releaseRetainedMemory();
    assertThat(admission.getReservedBytes()).isEqualTo(785);
  }

  @Test
  void aSuspendedRequestHoldsNoSlot() {
    Ticket slowReader = enqueueQuery("a");
    Ticket other = enqueueQuery("a");
    slowReader.suspend();
    assertThat(other.isQueued()).isFalse();
  }

  @Test
  void amendmentsDoNotWaitForQueries() {
    enqueueQuery("a");
    assertThat(enqueueQuery("a").isQueued()).isTrue();
    Ticket amendment = admission.createAmendmentTicket("a");
    amendment.enqueue();
    assertThat(amendment.isQueued()).isFalse();
  }

  @Test
  void oneUserCannotTakeTheWholeMemoryBudget() {
    enqueueQuery("a").reserveMemoryNow(440);
    enqueueQuery("a").reserveMemoryNow(440);
    assertThatThrownBy(() -> enqueueQuery("a").reserveMemoryNow(50))
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    enqueueQuery("b").reserveMemoryNow(50);
    assertThat(admission.getReservedBytes()).isEqualTo(930);
  }

  @Test
  void idleBulkQueriesOfOneUserLeaveBulkMemoryToOthers() {
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 100; count++) {
                createIdleBulkQuery("a").reserveMemoryNow(25);
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(admission.getReservedBytes()).isEqualTo(550);

    createIdleBulkQuery("b").reserveMemoryNow(150);
    assertThat(admission.getReservedBytes()).isEqualTo(700);
  }

  @Test
  void singleBulkQueryCanReserveHalfOfTheBudget() {
    AdmissionController controller =
        new AdmissionController(
            AdmissionLimits.createForBudget(1, 1, 1, 1100), () -> false, pool, () -> 0);
    Ticket ticket = controller.createQueryTicket("a");
    ticket.enqueue();
    ticket.recordOutput(Ticket.BULK_OUTPUT_BYTES + 1);
    assertThat(ticket.isBulk()).isTrue();

    ticket.reserveMemoryNow(500);
    ticket.reserveMemoryNow(50);

    assertThat(controller.getReservedBytes()).isEqualTo(550);
  }

  private Ticket createIdleBulkQuery(String user) {
    Ticket ticket = enqueueQuery(user);
    ticket.recordOutput(Ticket.BULK_OUTPUT_BYTES + 1);
    assertThat(ticket.isBulk()).isTrue();
    ticket.suspend();
    return ticket;
  }

  @Test
  void requestsAndOtherConsumersTogetherStayWithinThePool() {
    MemoryPool other = pool.createChild(2 * BUDGET_BYTES);
    Ticket ticket = enqueueQuery("a");
    assertThat(other.tryReserve(1700)).isTrue();

    ticket.reserveMemoryNow(200);

    assertThatThrownBy(() -> ticket.reserveMemoryNow(200))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(other.tryReserve(200)).isFalse();
    ticket.close();
    assertThat(other.tryReserve(300)).isTrue();
  }

  @Test
  void aRequestThatCouldNeverFitIsRefusedAsTooLarge() {
    assertThatThrownBy(() -> enqueueQuery("a").reserveMemory(BUDGET_BYTES))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  @Test
  void unsentBytesStayReservedUntilTheTicketCloses() {
    Ticket ticket = enqueueQuery("a");
    ticket.reserveMemory(300);
    ticket.finishWork(20);
    assertThat(admission.getReservedBytes()).isEqualTo(20);
    ticket.close();
    ticket.releaseMemory(300);
    assertThat(admission.getReservedBytes()).isZero();
  }
}
