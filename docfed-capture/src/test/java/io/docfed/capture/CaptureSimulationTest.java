package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CaptureSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("docfed.capture.seeds", 60);

  @TempDir Path directory;

  @Test
  void mirrorsHoldAPrefixOfTheTransactionsAndConverge() {

    assertThat(IntStream.range(0, SEED_COUNT).parallel().map(this::runSeed).sum())
        .isGreaterThan(SEED_COUNT);
  }

  /** Returns the count of bulk captures. */
  private int runSeed(int seed) {
    try {
      return new CaptureSimulation(seed, CaptureSimulation.Defect.NONE, directory).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsAnInjectedDefect(CaptureSimulation.Defect defect) {
    assertThatThrownBy(
            () ->
                IntStream.range(0, SEED_COUNT)
                    .forEach(seed -> new CaptureSimulation(seed, defect, directory).run()))
        .isInstanceOf(AssertionError.class);
  }
}
