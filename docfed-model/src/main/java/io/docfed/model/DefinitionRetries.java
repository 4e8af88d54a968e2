package io.docfed.model;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Repeats an import or a backup that a change of the definition has ended, such as a split. */
public final class DefinitionRetries {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** One run, under the definition that is active at its start. */
  public interface Attempt<R, E extends Exception> {
    R run() throws IOException, E;
  }

  private DefinitionRetries() {}

  /** Returns the result of the first attempt without a {@link DefinitionChangedException}. */
  public static <R, E extends Exception> R runAttempts(
      BooleanSupplier canRepeat, Attempt<R, E> attempt) throws IOException, E {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.run();
      } catch (DefinitionChangedException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !canRepeat.getAsBoolean()) {
          throw e;
        }
      }
    }
  }
}
