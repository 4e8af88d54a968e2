package io.docfed.definition.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlacementSimulationTest {
  private static final int SEED_COUNT = 200;

  @Test
  void noScheduleLosesDataOrKeepsTheClusterFromConverging() {
    long versionCount =
        LongStream.range(0, SEED_COUNT)
            .map(
                seed -> {
                  try {
                    return new PlacementSimulation(seed, PlacementSimulation.Defect.NONE).run();
                  } catch (AssertionError e) {
                    throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
                  }
                })
            .sum();
    assertThat(versionCount).isGreaterThan(10L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void injectedDefectIsCaught(PlacementSimulation.Defect defect) {
    assertThatThrownBy(
            () ->
                LongStream.range(0, SEED_COUNT)
                    .forEach(seed -> new PlacementSimulation(seed, defect).run()))
        .isInstanceOf(AssertionError.class);
  }
}
