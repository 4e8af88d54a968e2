package io.docfed.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Single loopback ports from a block that this process reserves for its lifetime. Neither another
 * test process nor an outgoing connection takes such a port while its server restarts.
 */
public final class TestPorts {
  private static final int LOWEST_PORT = 18_000;
  private static final int PORT_COUNT = 100;
  private static final int BLOCK_COUNT = 20;

  private static @Nullable PortBlock block;
  private static int allocationCount;

  private TestPorts() {}

  /** Returns a free port, which is not returned again until all others have been. */
  public static synchronized int allocatePort() {
    if (block == null) {
      try {
        block = PortBlock.reserve(LOWEST_PORT, PORT_COUNT, BLOCK_COUNT);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = block.firstPort() + allocationCount++ % PORT_COUNT;
      if (PortBlock.isFree(port)) {
        return port;
      }
    }
    throw new IllegalStateException(
        "all " + PORT_COUNT + " ports from " + block.firstPort() + " are in use");
  }
}
