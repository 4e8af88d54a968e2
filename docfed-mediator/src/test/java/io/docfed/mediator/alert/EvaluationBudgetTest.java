package io.docfed.mediator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.expression.WorkMeter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EvaluationBudgetTest {
  private long nowNanos;
  private final EvaluationBudget budget = new EvaluationBudget(() -> nowNanos);

  /** Returns the number of slices of 100 ms that an endless search of the user runs. */
  private int countSlices(String user) {
    WorkMeter meter = budget.createMeter(new Owner(user, ""), () -> {});
    for (int sliceCount = 1; ; sliceCount++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      try {
        meter.addWork(1 << 20);
      } catch (EvaluationBudget.ExhaustedException _) {
        return sliceCount;
      }
    }
  }

  @Test
  void ownerRegainsATwentiethOfTheElapsedTime() {
    assertThat(countSlices("ann")).isBetween(50, 55);
    budget.startChange();
    assertThat(countSlices("ann")).isLessThanOrEqualTo(2);
    nowNanos += Duration.ofSeconds(20).toNanos();
    assertThat(countSlices("ann")).isBetween(10, 13);
  }

  @Test
  void oneOwnerCannotUseUpTheTimeOfAChange() {
    assertThat(countSlices("ann")).isBetween(50, 55);
    assertThat(countSlices("bob")).isBetween(45, 55);
    assertThat(countSlices("cy")).isEqualTo(1);
    budget.startChange();
    assertThat(countSlices("cy")).isBetween(50, 55);
  }
}
