package io.docfed.store.postgresql.driver;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The server has announced a row of COPY or of a replication stream that the driver must not
 * allocate.
 */
public final class OversizedRowException extends IOException {
  private static final long serialVersionUID = 1;

  /** A row is copied several times before it is stored. */
  static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  OversizedRowException(long byteCount) {
    super("a row has %d bytes, and this node's heap allows %d".formatted(byteCount, MAX_BYTES));
  }

  public static @Nullable OversizedRowException findCause(Throwable error) {
    return Iterables.getFirst(
        Iterables.filter(Throwables.getCausalChain(error), OversizedRowException.class), null);
  }
}
