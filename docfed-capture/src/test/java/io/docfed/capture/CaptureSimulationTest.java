package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.capture.batch.Batch;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CaptureSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("docfed.capture.seeds", 60);

  private final AtomicInteger divergenceCount = new AtomicInteger();

  @TempDir Path directory;

  @Test
  void mirrorsHoldAPrefixOfTheTransactionsAndConverge() {

    assertThat(IntStream.range(0, SEED_COUNT).parallel().map(seed -> runSeed(seed, false)).sum())
        .isGreaterThan(SEED_COUNT);
  }

  /** The further seeds have found defects. */
  @Test
  void amendmentsLoseNoUpdateAndLeaveNoPreparedTransaction() {
    assertThat(
            IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(175, 252, 349))
                .parallel()
                .map(seed -> runSeed(seed, true))
                .sum())
        .isGreaterThan(5 * SEED_COUNT);
    assertThat(divergenceCount).hasValueGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void mirrorFollowsHeadersThatKeepArrivingAmongItemsWithoutOne() {
    for (int seed = 0; seed < 3; seed++) {
      assertThat(
              new CaptureSimulation(
                      seed,
                      CaptureSimulation.Defect.NONE,
                      false,
                      new Batch.Settings(directory, 1 << 20))
                  .runWithHeaderInserts(300))
          .as("the headers that the mirror lacks with seed %d", seed)
          .isLessThan(100);
    }
  }

  /** Returns the count of bulk captures, or of the committed parts of amendments. */
  private int runSeed(int seed, boolean hasAmendments) {
    try {
      CaptureSimulation simulation =
          new CaptureSimulation(seed, CaptureSimulation.Defect.NONE, hasAmendments, directory);
      int bulkCaptureCount = simulation.run();
      divergenceCount.addAndGet(simulation.getDivergenceCount());
      return hasAmendments ? simulation.countCommittedParts() : bulkCaptureCount;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsAnInjectedDefect(CaptureSimulation.Defect defect) {
    boolean hasAmendments =
        defect == CaptureSimulation.Defect.IGNORES_ROW_LOCKS
            || defect == CaptureSimulation.Defect.COMMITS_BEFORE_RELEASE
            || defect == CaptureSimulation.Defect.KEEPS_LEDGER_IN_RESTORE;
    assertThatThrownBy(
            () ->
                IntStream.range(0, SEED_COUNT)
                    .forEach(
                        seed ->
                            new CaptureSimulation(seed, defect, hasAmendments, directory).run()))
        .isInstanceOf(AssertionError.class);
  }
}
