package io.docfed.commitlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
  /** A longer search: {@code -Ddocfed.simulation.seeds=100000}. */
  private static final int SEED_COUNT = Integer.getInteger("docfed.simulation.seeds", 400);

  @Test
  void invariantsHoldAndTheClusterRecoversUnderEverySeed() {
    long busyRunCount =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runSeed(seed, Simulation.Defect.NONE))
            .filter(
                run ->
                    run.checker.getHorizon() > 0
                        && run.checker.getLastVisibleNumber() > 100
                        && run.memberChangeCount > 0)
            .count();
    assertThat(busyRunCount)
        .as("runs with many commits, expired snapshots and changed members")
        .isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(runSeed(7, Simulation.Defect.NONE).checker.getLastPosition())
        .isEqualTo(runSeed(7, Simulation.Defect.NONE).checker.getLastPosition())
        .isNotEqualTo(runSeed(8, Simulation.Defect.NONE).checker.getLastPosition());
  }

  @ParameterizedTest
  @CsvSource({
    "NO_RECOVERY_GATE, was replaced|two leaders|stale read|diverged",
    "NO_FENCE, was replaced|two leaders|stale read|diverged",
    "NO_QUORUM_READ, stale read",
    "QUORUM_OF_CLIENT_LIST, stale read",
    "FRESH_EPOCH_ON_RETRY, reported as aborted"
  })
  void detectsInjectedDefect(Simulation.Defect defect, String violations) {
    assertThatThrownBy(() -> LongStream.range(0, 1000).forEach(seed -> runSeed(seed, defect)))
        .hasMessageFindingMatch(violations);
  }

  @CanIgnoreReturnValue
  private static Simulation runSeed(long seed, Simulation.Defect defect) {
    try {
      return new Simulation(seed, defect).run();
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
