package io.docfed.view.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BuildProblemTest {
  @Test
  void oldFailureIsNeitherCurrentNorBlocking() {
    long start = System.nanoTime() - TimeUnit.SECONDS.toNanos(100);
    BuildProblem old = new BuildProblem("unreachable: north", false, start, start + 1);

    assertThat(old.isCurrent()).isFalse();
    assertThat(old.isBlocking()).isFalse();
    assertThat(BuildProblem.ofFailure("unreachable: south", old).isBlocking()).isFalse();
    assertThat(BuildProblem.ofFailure(old.message(), old).isBlocking()).isTrue();
  }
}
