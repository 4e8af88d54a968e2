package io.docfed.rpc;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The succession of connections for one traffic class of one peer.
 *
 * <p>After a refusal or a reset, the next call simply connects again, which fails quickly and
 * detects a restarted peer immediately. After an inactivity timeout that would make every call
 * wait, so calls fail immediately while one connection attempt at a time waits for the peer. That
 * ends when the node answers on any connection of the transport, so that all users of a node agree
 * on whether it is reachable.
 */
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final TrafficClass trafficClass;
  volatile long lastReadNanos = System.nanoTime();
  private final Transport transport;
  private final Topology.Node node;
  private final Outbox outbox;
  private final AtomicLong nodeReadNanos;
  private volatile @Nullable ClientConnection connection;
  private volatile @Nullable String timeoutReason;
  private volatile long timeoutNanos;
  private volatile long stallPingNanos = lastReadNanos;
  private volatile boolean failed;
  private volatile long attemptNanos;
  private boolean closed;

  Link(Transport transport, Topology.Node node, TrafficClass trafficClass, Outbox outbox) {
    this.trafficClass = trafficClass;
    this.outbox = outbox;
    this.transport = transport;
    this.node = node;
    nodeReadNanos = transport.getLastReadNanos(node);
  }

  void startCall(ClientCall call) {
    if (timeoutReason != null) {
      clearOutdatedTimeout();
    }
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

  /** Replaces the pending attempt too, whose packets may have been lost during the outage. */
  private synchronized void clearOutdatedTimeout() {
    if (timeoutReason != null && nodeReadNanos.get() - timeoutNanos > 0) {
      abortConnection("a new connection replaces it");
      connection = null;
      timeoutReason = null;
    }
  }

  void recordRead() {
    long nowNanos = System.nanoTime();
    lastReadNanos = nowNanos;
    nodeReadNanos.setRelease(nowNanos);
  }

  /** Returns whether calls wait for a peer that has not answered the ping of an earlier check. */
  boolean isStalled() {
    ClientConnection current = connection;
    long nowNanos = System.nanoTime();
    if (current == null || timeoutReason != null || !current.isAwaitingPeer()) {
      stallPingNanos = lastReadNanos;
      return false;
    }
    if (lastReadNanos - stallPingNanos >= 0) {
      stallPingNanos = nowNanos;
      current.sendPing();
    }
    return nowNanos - stallPingNanos >= STALL_NANOS;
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

  synchronized void handleConnected(ClientConnection source) {
    if (source != connection) {
      return;
    }
    if (failed) {
      LOG.info("Node {} is reachable", node.name());
    }
    timeoutReason = null;
    failed = false;
  }

  synchronized void handleFailure(ClientConnection source, String reason, boolean silent) {
    if (source != connection) {
      return;
    }
    if (!failed && !closed) {
      LOG.warn("Node {} is unreachable: {}", node.name(), reason);
    }
    failed = true;
    if (timeoutReason == null) {
      timeoutNanos = System.nanoTime();
    }
    timeoutReason = silent ? reason : null;
    connection = null;
    if (silent) {
      connect();
    }
  }

  synchronized void close() {
    closed = true;
    abortConnection("the client is closed");
  }

  private void abortConnection(String reason) {
    ClientConnection current = connection;
    if (current != null) {
      current.submit(() -> current.abort(reason, false));
    }
  }
}
