package io.docfed.rpc;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The succession of connections for one lane of one peer.
 *
 * <p>After a refusal or a reset, the next call simply connects again, which fails quickly and
 * detects a restarted peer immediately. After an inactivity timeout that would make every call
 * wait, so calls fail immediately while one connection attempt at a time waits for the peer.
 */
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final Lane lane;
  volatile long lastReadNanos = System.nanoTime();
  private final Transport transport;
  private final Topology.Node node;
  private final Outbox outbox;
  private volatile @Nullable ClientConnection connection;
  private volatile @Nullable String timeoutReason;
  private volatile boolean failed;
  private volatile long attemptNanos;
  private boolean closed;

  Link(Transport transport, Topology.Node node, Lane lane, Outbox outbox) {
    this.lane = lane;
    this.outbox = outbox;
    this.transport = transport;
    this.node = node;
  }

  void startCall(ClientCall call) {
    String reason = timeoutReason;
    ClientConnection current = connection;
    if (reason == null && current == null) {
      current = connect();
    }
    if (reason != null || current == null) {
      call.listener.onFailure(
          new PeerUnavailableException(
              node.name(), reason == null ? "the client is closed" : reason));
    } else {
      current.startCall(call);
    }
  }

  void sendPing() {
    ClientConnection current = connection;
    if (current != null) {
      current.sendPing();
    }
  }

  boolean isAvailable() {
    if (failed && connection == null && System.nanoTime() - attemptNanos > PROBE_INTERVAL_NANOS) {
      connect();
    }
    return !failed;
  }

  private synchronized @Nullable ClientConnection connect() {
    ClientConnection current = connection;
    if (current == null && !closed) {
      attemptNanos = System.nanoTime();
      current = new ClientConnection(transport, node, this, outbox);
      connection = current;
      current.open();
    }
    return current;
  }

  synchronized void handleConnected() {
    if (failed) {
      LOG.info("Node {} is reachable", node.name());
    }
    timeoutReason = null;
    failed = false;
  }

  synchronized void handleFailure(String reason, boolean silent) {
    if (!failed && !closed) {
      LOG.warn("Node {} is unreachable: {}", node.name(), reason);
    }
    failed = true;
    timeoutReason = silent ? reason : null;
    connection = null;
    if (silent) {
      connect();
    }
  }

  synchronized void close() {
    closed = true;
    ClientConnection current = connection;
    if (current != null) {
      current.submit(() -> current.abort("the client is closed", false));
    }
  }
}
