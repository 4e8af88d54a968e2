package io.docfed.view.build;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Why a view's build does not advance.
 *
 * @param isLimit whether a limit on space has stopped it, and not a failure that is being retried
 * @param firstNanos when the first of the repeated failures happened
 * @param lastNanos when the latest did
 */
public record BuildProblem(String message, boolean isLimit, long firstNanos, long lastNanos) {
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(30);

  /** A retry that has run this long is past the failure. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);

  static BuildProblem ofFailure(String message, @Nullable BuildProblem previous) {
    long now = System.nanoTime();
    boolean isRepeated =
        previous != null && (previous.isCurrent() || previous.message().equals(message));
    return new BuildProblem(
        message, false, previous != null && isRepeated ? previous.firstNanos() : now, now);
  }

  static BuildProblem ofLimit(String message) {
    long now = System.nanoTime();
    return new BuildProblem(message, true, now, now);
  }

  boolean isCurrent() {
    return System.nanoTime() - lastNanos < RECOVERY_TIME.toNanos();
  }

  /** Returns whether the build probably needs an operator. */
  public boolean isBlocking() {
    return isLimit || lastNanos - firstNanos > BLOCKED_TIMEOUT.toNanos();
  }
}
