package io.docfed.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.DatabaseServer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engine with an evaluator over whole documents. {@code -Ddifferential.firstSeed} and
 * {@code -Ddifferential.seedCount} select other federations.
 */
class DifferentialTest {
  private static final int STEP_COUNT = 400;

  static LongStream listSeeds() {
    return LongStream.concat(listSeeds(2, 4), LongStream.of(QueryGenerator.FIRST_JOIN_SEED + 1));
  }

  static LongStream listSeeds(long defaultFirstSeed, long defaultCount) {
    long firstSeed = Long.getLong("differential.firstSeed", defaultFirstSeed);
    return LongStream.range(
        firstSeed, firstSeed + Long.getLong("differential.seedCount", defaultCount));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds()")
  void answersEqualThoseOfTheReferenceEvaluator(long seed) throws Exception {
    checkSeed(seed, STEP_COUNT, List.of());
  }

  /** Runs one federation. */
  static void checkSeed(long seed, int stepCount, List<DatabaseServer> databases) throws Exception {

    try (DifferentialRun run = new DifferentialRun(seed, databases)) {
      run.runSteps(stepCount);
      // Each call stops one source.
      run.checkRowFilters(stepCount / 20);
      run.checkRowFilters(stepCount / 20);
      assertThat(run.getMismatches()).withFailMessage(() -> "seed " + seed + ":\n" + run).isEmpty();
    }
  }
}
