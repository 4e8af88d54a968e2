package io.docfed.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * The methods that a server offers. The commit log uses numbers 1..99, sources 100..199, mediators
 * 200..299, and materialized views 300 and above. The highest number is that of {@link DiskUsage}.
 *
 * <p>A handler's {@link io.docfed.model.DocfedException} reaches the caller with its code and
 * message. Any other exception is logged, and reaches the caller as {@code INTERNAL}, unless the
 * routes are {@linkplain #close closed}.
 */
public final class Routes {
  /** Serves a call and returns nothing. */
  public interface Handler {
    void handle(ServerCall call) throws Exception;
  }

  /** Serves a call and returns its response. */
  public interface Responder {
    byte[] respond(ServerCall call) throws Exception;
  }

  private final Map<Integer, Handler> handlers = new HashMap<>();
  private Handler fallback = Routes::refuseUnknownMethod;
  private volatile boolean isClosed;

  /** Adds a handler that runs on the event loop, never blocks, and ends the call now or later. */
  @CanIgnoreReturnValue
  public Routes addInline(int method, Handler handler) {
    checkArgument(method > 0 && method <= Short.MAX_VALUE, "method %s is out of range", method);
    checkArgument(handlers.putIfAbsent(method, handler) == null, "method %s is taken", method);
    return this;
  }

  /** Adds a handler that runs on a virtual thread. Cancellation does not interrupt it. */
  @CanIgnoreReturnValue
  public Routes addBlocking(int method, Responder responder) {
    Handler handler = call -> call.respond(responder.respond(call));
    return addInline(method, call -> Thread.startVirtualThread(() -> call.runHandler(handler)));
  }

  /** Adds a handler that calls {@link ServerCall#sendItem} on a virtual thread until it returns. */
  @CanIgnoreReturnValue
  public Routes addStream(int method, Handler producer) {
    return addBlocking(
        method,
        call -> {
          producer.handle(call);
          return Frames.EMPTY;
        });
  }

  /** Sets the inline handler of all methods that have no other. */
  @CanIgnoreReturnValue
  public Routes setFallback(Handler handler) {
    fallback = handler;
    return this;
  }

  /** Runs the handler of the call's method. No handler may be added concurrently. */
  public void dispatch(ServerCall call) {
    call.routes = this;
    if (isClosed) {
      call.fail(call.createStoppingError());
    } else {
      call.runHandler(handlers.getOrDefault(call.getMethod(), fallback));
    }
  }

  /**
   * Makes the node unreachable for new calls, and for running calls that fail unexpectedly. An
   * owner calls this before it closes the executors and the files that the handlers use.
   */
  public void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  private static void refuseUnknownMethod(ServerCall call) {
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "node " + call.getNodeName() + " has no method " + call.getMethod());
  }
}
