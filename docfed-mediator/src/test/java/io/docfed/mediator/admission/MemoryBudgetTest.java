package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(1000);

  @Test
  void reservationFailsWithoutWaitingOnceOthersWaitForAQuarter() throws Exception {
    budget.adjust("user", 1000);
    FutureTask<Boolean> first = startReservation(200);
    FutureTask<Boolean> second = startReservation(50);
    FutureTask<Boolean> third = startReservation(1);

    budget.adjust("user", -1000);

    assertThat(first.get()).isTrue();
    assertThat(second.get()).isTrue();
    assertThat(third.get()).isFalse();
  }

  /** Returns once the reservation waits or has ended. */
  private FutureTask<Boolean> startReservation(long byteCount) throws InterruptedException {
    FutureTask<Boolean> result =
        new FutureTask<>(() -> budget.reserve("user", byteCount, false, Duration.ofMinutes(5)));
    Thread thread = Thread.ofPlatform().daemon().start(result);
    while (!result.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return result;
  }
}
