package io.docfed.definition.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlacementSimulationTest {
  private static final int SEED_COUNT = 200;
  private static final int RESHARD_SEED_COUNT = 60;

  @Test
  void noScheduleLosesDataOrKeepsTheClusterFromConverging() {
    long versionCount =
        LongStream.range(0, SEED_COUNT)
            .map(
                seed -> {
                  try {
                    return new PlacementSimulation(seed, PlacementSimulation.Defect.NONE, false)
                        .run();
                  } catch (AssertionError e) {
                    throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
                  }
                })
            .sum();
    assertThat(versionCount).isGreaterThan(10L * SEED_COUNT);
  }

  @Test
  void noScheduleWithSplitsAndRolloversLosesData() {
    long splitCount = 0;
    long rolloverCount = 0;
    for (long seed = 0; seed < RESHARD_SEED_COUNT; seed++) {
      PlacementSimulation simulation =
          new PlacementSimulation(seed, PlacementSimulation.Defect.NONE, true);
      assertThatCode(simulation::run).as("seed %d", seed).doesNotThrowAnyException();
      splitCount += simulation.countReshards().getFirst();
      rolloverCount += simulation.countReshards().getLast();
    }
    assertThat(splitCount).isGreaterThan(RESHARD_SEED_COUNT);
    assertThat(rolloverCount).isGreaterThan(RESHARD_SEED_COUNT / 10);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void injectedDefectIsCaught(PlacementSimulation.Defect defect) {
    assertThatThrownBy(
            () ->
                LongStream.range(0, SEED_COUNT)
                    .forEach(
                        seed ->
                            new PlacementSimulation(
                                    seed,
                                    defect,
                                    defect.compareTo(
                                            PlacementSimulation.Defect.RESHARD_NEEDS_ONE_VOTE)
                                        >= 0)
                                .run()))
        .isInstanceOf(AssertionError.class);
  }
}
