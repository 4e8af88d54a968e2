package io.docfed.source.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class SubquerySchedulerTest {
  private static final Subquery<?> COUNT = new Subquery.Count(Selection.of());
  private static final Subquery<?> BOUNDS = new Subquery.Bounds(Selection.of());

  @Test
  void refusesAHeavySubqueryThatWouldOnlyTimeOutAndStillRunsALightOne() {
    CountDownLatch release = new CountDownLatch(1);
    try (SubqueryScheduler scheduler = new SubqueryScheduler(false)) {
      Runnable sleep = () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      for (int index = 0; index < 3; index++) {
        assertThat(schedule(scheduler, true, Deadline.createUnlimited(), sleep).join()).isTrue();
      }
      for (int index = 0; index < 4000; index++) {
        var _ =
            schedule(
                scheduler,
                true,
                Deadline.createUnlimited(),
                () -> Uninterruptibles.awaitUninterruptibly(release));
      }

      assertThat(schedule(scheduler, true, Deadline.afterMillis(1000), () -> {}))
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .havingCause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      assertThat(schedule(scheduler, false, Deadline.createUnlimited(), () -> {}).join()).isTrue();
    } finally {
      release.countDown();
    }
  }

  private static CompletableFuture<Boolean> schedule(
      SubqueryScheduler scheduler, boolean isBulk, Deadline deadline, Runnable work) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduler.schedule(
        isBulk ? COUNT : BOUNDS,
        isBulk,
        deadline,
        new SubqueryScheduler.Task() {
          @Override
          public void run(Deadline taskDeadline) {
            work.run();
            result.complete(true);
          }

          @Override
          public void fail(Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
