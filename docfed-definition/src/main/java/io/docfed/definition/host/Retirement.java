package io.docfed.definition.host;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that the definition has removed open for the requests of its last version, which
 * cannot turn to its successor once they have begun to respond. Only {@link #addRoute} is
 * thread-safe.
 */
public final class Retirement {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Mediators repeat their call every second. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(15);

  private static final int HOLD_METHOD = 403;

  private volatile Deadline holdExpiry = Deadline.afterMillis(0);
  private @Nullable Deadline expiry;
  private long lastRequestCount;

  /**
   * Returns false once {@code requestCount} has not changed for {@link #IDLE_TIMEOUT}, and no
   * mediator holds the node.
   */
  public boolean isServing(long requestCount) {
    if (expiry == null || requestCount != lastRequestCount) {
      expiry = Deadline.after(IDLE_TIMEOUT);
      lastRequestCount = requestCount;
    }
    return !expiry.isExpired() || !holdExpiry.isExpired();
  }

  /** Adds the method that {@link #holdNode} calls. */
  public Routes addRoute(Routes routes) {
    return routes.addInline(
        HOLD_METHOD,
        call -> {
          holdExpiry = Deadline.after(HOLD_TIMEOUT);
          call.respond(new byte[0]);
        });
  }

  /** Keeps a removed node open for a request that may be idle, such as a cursor. Does not block. */
  public static void holdNode(Topology.Node node, Transport transport) {
    Thread.startVirtualThread(
        () -> {
          try (Peer peer = transport.connect(node)) {
            var _ =
                peer.call(
                    TrafficClass.INTERACTIVE,
                    HOLD_METHOD,
                    new byte[0],
                    Deadline.after(IDLE_TIMEOUT));
          } catch (DocfedException _) {
            // The node has stopped, or its release lacks the method.
          }
        });
  }

  public void reset() {
    expiry = null;
  }
}
