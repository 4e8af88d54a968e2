package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request being served. Any thread may end it, and only the first outcome counts. */
public final class ServerCall {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCall.class);

  record Request(int method, long queryId, long definitionVersion, byte[] payload) {}

  final int id;

  /** Whether the caller has received a stream item. Used only on the event loop. */
  boolean hasSentItem;

  /** The routes that have dispatched the call last. */
  volatile @Nullable Routes routes;

  private final ServerConnection connection;
  private final Request request;
  private final Deadline deadline;

  private long creditBytes = Frames.STREAM_WINDOW_BYTES;

  ServerCall(ServerConnection connection, int id, Request request, Deadline deadline) {
    this.connection = connection;
    this.id = id;
    this.request = request;
    this.deadline = deadline;
  }

  /** Returns an unstarted call with the same request and expiry. */
  ServerCall copy() {
    return new ServerCall(
        connection, id, request, Deadline.after(Duration.ofNanos(deadline.getRemainingNanos())));
  }

  String getNodeName() {
    return connection.getNodeName();
  }

  public int getMethod() {
    return request.method();
  }

  /** Returns the version of the caller's {@link DefinitionBinding}. */
  public long getDefinitionVersion() {
    return request.definitionVersion();
  }

  /** Runs {@code handler} on the call's event loop, as {@link #runHandler} does. */
  public void runOnEventLoop(Routes.Handler handler) {
    connection.submit(() -> runHandler(handler));
  }

  public byte[] getPayload() {
    return request.payload();
  }

  /** Returns the caller's deadline, which is cancelled when it cancels or disconnects. */
  public Deadline getDeadline() {
    return deadline;
  }

  /** Returns the caller's {@link QueryId}, or 0. */
  public long getQueryId() {
    return request.queryId();
  }

  /** Ends the call with a response. {@code response} must not change afterwards. */
  public void respond(byte[] response) {
    Frames.checkPayloadSize(response);
    connection.sendFrame(this, Frames.RESPONSE, response);
  }

  /** Ends the call with an error. Anything but a {@link DocfedException} is also logged. */
  public void fail(Throwable failure) {
    DocfedException error;
    Routes owner = routes;
    if (owner != null && owner.isClosed() && mayResultFromClosing(failure)) {
      LOG.debug("A call of query {} met a stopping node", QueryId.format(getQueryId()), failure);
      error = createStoppingError();
    } else if (failure instanceof DocfedException expected) {
      error = expected;
    } else {
      LOG.error("A call of query {} failed", QueryId.format(getQueryId()), failure);
      error = new DocfedException(ErrorCode.INTERNAL, failure.toString());
    }
    connection.sendFrame(this, Frames.ERROR, Frames.encodeError(error));
  }

  /** A bounded executor that has shut down looks like a full one. */
  private static boolean mayResultFromClosing(Throwable failure) {
    return !(failure instanceof DocfedException expected)
        || expected.getCode() == ErrorCode.INTERNAL
        || expected.getCode() == ErrorCode.OVERLOADED;
  }

  DocfedException createStoppingError() {
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE, "node " + getNodeName() + " is stopping");
  }

  /**
   * Sends one item of a stream, after waiting until the reader has granted credit for it.
   *
   * @throws DocfedException {@code TIMEOUT} if the call was cancelled or passed its deadline
   */
  public void sendItem(byte[] item) throws InterruptedException {
    Frames.checkPayloadSize(item);
    synchronized (this) {
      deadline.check();
      while (creditBytes <= 0) {
        wait(1000);
        deadline.check();
      }
      creditBytes -= Frames.getCreditCost(item);
    }
    connection.sendFrame(this, Frames.ITEM, item);
  }

  /** Runs {@code handler}, and ends the call with whatever it throws. */
  public void runHandler(Routes.Handler handler) {
    try {
      handler.handle(this);
    } catch (Exception | Error failure) {
      fail(failure);
    }
  }

  synchronized void addCredit(int byteCount) {
    creditBytes = Math.min(creditBytes + byteCount, Frames.STREAM_WINDOW_BYTES);
    notifyAll();
  }

  void cancel() {
    deadline.cancel();
    addCredit(0);
  }
}
