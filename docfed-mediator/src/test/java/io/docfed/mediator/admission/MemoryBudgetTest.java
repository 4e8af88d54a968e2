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

  @Test
  void largeRoundsLeaveRoomForOtherUsersAndSmallRounds() {
    while (budget.tryReserveResponse("heavy", 10, true)) {
      assertThat(budget.tryReserve("light", 0, false)).isTrue();
    }

    assertThat(budget.tryReserveResponse("other", 70, true)).isTrue();
    assertThat(budget.tryReserveResponse("light", 50, true)).isFalse();
    assertThat(budget.tryReserveResponse("light", 50, false)).isTrue();
    assertThat(budget.tryReserve("light", 50, false)).isFalse();
    budget.adjustResponseBytes("light", -50);
    assertThat(budget.tryReserve("light", 50, false)).isTrue();
  }

  @Test
  void bytesOfWaitingReservationsCountTowardsTheLimit() throws Exception {
    budget.adjust("user", 800);
    budget.adjustResponseBytes("user", 350);
    FutureTask<Boolean> waiting = startReservation(200);

    assertThat(budget.tryReserve("other", 50, false)).isFalse();
    assertThat(budget.tryReserveResponse("other", 50, false)).isFalse();
    budget.adjust("user", -150);
    assertThat(waiting.get()).isTrue();
  }

  /** Returns once the reservation waits or has ended. */
  private FutureTask<Boolean> startReservation(long byteCount) throws InterruptedException {
    FutureTask<Boolean> result =
        new FutureTask<>(() -> budget.reserve("user", byteCount, 0, false, Duration.ofMinutes(5)));
    Thread thread = Thread.ofPlatform().daemon().start(result);
    while (!result.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return result;
  }
}
