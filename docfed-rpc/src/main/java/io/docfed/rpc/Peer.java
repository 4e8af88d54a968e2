package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * A thread-safe client for one other node. Connections open on first use and after a failure.
 *
 * <p>Every call ends at its deadline, and within 200 ms of that deadline's cancellation. A peer
 * that sends nothing for a second (longer on the bulk traffic class, and while this machine is
 * oversubscribed) fails its calls, and further calls fail immediately until it answers again. A
 * request that has been sent is never sent again here, except by {@link #sendIdempotent}.
 */
public final class Peer implements AutoCloseable {
  private static final Duration CLOSE_DELAY = Duration.ofHours(12);

  private final Transport transport;
  private final Topology.Node node;
  final PeerLinks links;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  Peer(Transport transport, Topology.Node node, PeerLinks links) {
    this.transport = transport;
    this.node = node;
    this.links = links;
  }

  public Topology.Node getNode() {
    return node;
  }

  /** Starts a call without blocking. {@code payload} must not change afterwards. */
  public ClientCall send(
      TrafficClass trafficClass,
      int method,
      byte[] payload,
      Deadline deadline,
      ResponseListener listener) {
    return startCall(
        trafficClass, createCall(method, payload, deadline, QueryId.getCurrent(), false, listener));
  }

  /**
   * Starts a call that may run twice, on behalf of {@code queryId}. It does not wait for an idle
   * connection to be verified, and is sent again if that has been reset.
   */
  public ClientCall sendIdempotent(
      TrafficClass trafficClass,
      int method,
      byte[] payload,
      Deadline deadline,
      long queryId,
      ResponseListener listener) {
    return startCall(trafficClass, createCall(method, payload, deadline, queryId, true, listener));
  }

  private ClientCall createCall(
      int method,
      byte[] payload,
      Deadline deadline,
      long queryId,
      boolean isIdempotent,
      ResponseListener listener) {
    return new ClientCall(
        method,
        payload,
        deadline,
        queryId,
        isIdempotent,
        CallObservers.decorate(listener, queryId, node, method, payload.length),
        transport.getBinding());
  }

  private ClientCall startCall(TrafficClass trafficClass, ClientCall call) {
    Frames.checkPayloadSize(call.payload);
    if (isClosed.get()) {
      call.listener.onFailure(new PeerUnavailableException(node.name(), "the client is closed"));
    } else {
      links.selectLink(trafficClass).startCall(call);
    }
    return call;
  }

  /**
   * Makes a call and waits for its response. An interrupt cancels it with {@code TIMEOUT}.
   *
   * @throws DocfedException as {@link ResponseListener#onFailure} describes
   */
  public byte[] call(TrafficClass trafficClass, int method, byte[] payload, Deadline deadline) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    ResponseListener listener = ResponseListener.createCompleting(response);
    ClientCall call = send(trafficClass, method, payload, deadline, listener);
    Runnable canceller =
        () -> {
          call.cancel();
          listener.onFailure(deadline.toException());
        };
    deadline.addCancelListener(canceller);
    try {
      return response.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DocfedException failure
          ? failure
          : new IllegalStateException(e);
    } catch (InterruptedException e) {
      call.cancel();
      Thread.currentThread().interrupt();
      throw new DocfedException(
          ErrorCode.TIMEOUT, "the call to node " + node.name() + " was cancelled");
    } finally {
      deadline.removeCancelListener(canceller);
    }
  }

  /** Starts a call to a method that was added with {@link Routes#addStream}. */
  public ResponseStream openStream(
      TrafficClass trafficClass, int method, byte[] payload, Deadline deadline) {
    return new ResponseStream(this, trafficClass, method, payload, deadline);
  }

  /**
   * Returns false from a failure of the interactive connection until a new one is up. Asking starts
   * a new attempt at times, so a caller that avoids unavailable peers sees them return.
   */
  public boolean isAvailable() {
    return links.interactive.isAvailable();
  }

  /** Returns whether nothing has arrived on the interactive connection since that nanoTime. */
  public boolean isSilentSince(long startNanos) {
    return links.interactive.lastReadNanos - startNanos < 0;
  }

  /** Makes a running peer send a frame, however long its calls take. */
  public void sendPing() {
    links.interactive.sendPing();
  }

  Stream<Link> streamQueryLinks() {
    return Stream.of(links.interactive, links.bulk);
  }

  /** Closes this client once the calls in flight have had ample time to end. */
  public void closeLater() {
    CompletableFuture.delayedExecutor(CLOSE_DELAY.toNanos(), TimeUnit.NANOSECONDS)
        .execute(this::close);
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      links.release();
      transport.removePeer(this);
    }
  }
}
