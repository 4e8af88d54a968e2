package io.docfed.definition.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeSimulationTest {
  private static final int SEED_COUNT = 200;

  @Test
  void keepsTheInvariantsUnderFaults() {
    long changeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        changeCount += new ChangeSimulation(seed, ChangeSimulation.Defect.NONE).run() - 2;
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(changeCount)
        .as("the changes that were activated under faults")
        .isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "ACTIVATES_WITHOUT_PRECONDITION, D6",
    "TAKES_NO_ANSWER_FOR_REJECTION, D1",
    "SERVES_LATER_VERSION, D3"
  })
  void findsAnInjectedDefect(ChangeSimulation.Defect defect, String invariant) {
    assertThatThrownBy(
            () ->
                IntStream.range(0, SEED_COUNT)
                    .forEach(seed -> new ChangeSimulation(seed, defect).run()))
        .hasMessageContaining(invariant + ": ");
  }
}
