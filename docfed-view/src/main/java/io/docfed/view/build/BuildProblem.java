package io.docfed.view.build;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Why a view's build does not advance.
 *
 * @param isLimit whether a limit on space has stopped it, and not a failure that is being retried
 * @param startNanos when the first of the consecutive failures happened
 */
public record BuildProblem(String message, boolean isLimit, long startNanos) {
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(30);

  static BuildProblem ofFailure(String message, @Nullable BuildProblem previous) {
    return new BuildProblem(
        message, false, previous == null ? System.nanoTime() : previous.startNanos());
  }

  static BuildProblem ofLimit(String message) {
    return new BuildProblem(message, true, System.nanoTime());
  }

  /** Returns whether the build probably needs an operator. */
  public boolean isBlocking() {
    return isLimit || System.nanoTime() - startNanos > BLOCKED_TIMEOUT.toNanos();
  }
}
