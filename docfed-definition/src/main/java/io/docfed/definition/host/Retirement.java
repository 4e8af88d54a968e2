package io.docfed.definition.host;

import io.docfed.model.Deadline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that the definition has removed open for the requests of its last version, which
 * cannot turn to its successor once they have begun to respond. Used by one thread.
 */
public final class Retirement {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private @Nullable Deadline expiry;
  private long lastRequestCount;

  /** Returns false once {@code requestCount} has not changed for {@link #IDLE_TIMEOUT}. */
  public boolean isServing(long requestCount) {
    if (expiry == null || requestCount != lastRequestCount) {
      expiry = Deadline.after(IDLE_TIMEOUT);
      lastRequestCount = requestCount;
    }
    return !expiry.isExpired();
  }

  public void reset() {
    expiry = null;
  }
}
