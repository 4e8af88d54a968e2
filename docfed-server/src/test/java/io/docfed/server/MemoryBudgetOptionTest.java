package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.admission.Ticket;
import io.docfed.model.ErrorCode;
import io.docfed.model.config.ConfigNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MemoryBudgetOptionTest {
  private static final long BUDGET_BYTES = 64 << 20;

  private final AdmissionController admission =
      new AdmissionController(
          ServerOptions.parse(ConfigNode.parse("mediator", "{memory_budget_mib: 64}"), Path.of(""))
              .limits());

  @Test
  void reservationsAndResponsesTogetherStayWithinTheBudget() {
    int responseBytes = 1 << 20;
    admission.createQueryTicket("a").reserveMemoryNow(BUDGET_BYTES / 2);

    assertThatThrownBy(
            () -> {
              for (long byteCount = BUDGET_BYTES / 2;
                  byteCount <= BUDGET_BYTES;
                  byteCount += responseBytes) {
                admission.createQueryTicket("b").reserveResponseMemory(responseBytes);
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  @Test
  void heavyRequestMayUseHalfOfTheBudget() {
    Ticket ticket = admission.createQueryTicket("a");
    ticket.recordOutput(BUDGET_BYTES);
    assertThat(ticket.isBulk()).isTrue();

    ticket.reserveMemoryNow(BUDGET_BYTES / 2);

    assertThatThrownBy(() -> ticket.reserveMemoryNow(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }
}
