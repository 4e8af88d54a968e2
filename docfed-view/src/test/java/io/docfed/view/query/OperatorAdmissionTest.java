package io.docfed.view.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.expression.WorkMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OperatorAdmissionTest {
  private final OperatorAdmission admission = new OperatorAdmission(1, Duration.ZERO);
  private final Deadline deadline = Deadline.after(Duration.ofMinutes(1));
  private final AtomicLong reservedBytes = new AtomicLong();

  @Test
  void queuedHeavySearchesHoldNoMemoryAndLetALightSearchPass() {
    CompletableFuture<Boolean> mayFinish = new CompletableFuture<>();
    List<CompletableFuture<Long>> heavySearches = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      heavySearches.add(
          startSearch(
              context -> {
                context.getGovernor().reserveMemory(100);
                started.complete(true);
                while (!mayFinish.isDone()) {
                  deadline.check();
                  context.getGovernor().admitWork(context);
                  LockSupport.parkNanos(1_000_000);
                }
                return 7L;
              }));
      assertThat(deadline.await(started)).isTrue();
    }

    assertThat(deadline.await(startSearch(_ -> reservedBytes.get()))).isEqualTo(100);

    mayFinish.complete(true);
    assertThat(heavySearches.stream().map(deadline::await)).containsOnly(7L);
    assertThat(reservedBytes).hasValue(0);
  }

  private CompletableFuture<Long> startSearch(Function<QueryContext, Long> search) {
    return CompletableFuture.supplyAsync(
        () ->
            new WorkMeter(deadline, () -> {}, reservedBytes::addAndGet)
                .runMetered(
                    () -> admission.runSearch(QueryContext.createUnlimited(deadline), search)),
        Thread.ofPlatform().daemon()::start);
  }
}
