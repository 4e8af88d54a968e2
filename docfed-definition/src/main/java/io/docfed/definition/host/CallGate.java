package io.docfed.definition.host;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/**
 * Passes a node's calls to its current runtime, as a {@link CallAdmission} decides. Held calls keep
 * their order. Thread-safe.
 */
public final class CallGate {
  /** Answers once the node serves the caller's version. */
  public static final int AWAIT_VERSION_METHOD = 400;

  /** A node that takes longer to switch counts as unreachable. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(100);

  private record State(CallAdmission admission, Routes routes, String closedReason) {}

  private record HeldCall(ServerCall call, Deadline expiry) {}

  private final String nodeName;
  private final IntPredicate isWriteMethod;
  private final Runnable laterVersionListener;
  private final List<HeldCall> heldCalls = new ArrayList<>();

  /** Counts the held calls, and the released ones that have not run yet. */
  private final AtomicInteger delayedCount = new AtomicInteger();

  private volatile State state =
      new State(CallAdmission.CLOSED, new Routes(), "it has not reached the commit log yet");
  private boolean isExpiring;

  CallGate(String nodeName, IntPredicate isWriteMethod, Runnable laterVersionListener) {
    this.nodeName = nodeName;
    this.isWriteMethod = isWriteMethod;
    this.laterVersionListener = laterVersionListener;
  }

  /** Passes calls to {@code routes} from now on. */
  public void open(CallAdmission admission, Routes routes) {
    setState(new State(admission, routes, ""));
  }

  public synchronized void setPhase(CallAdmission.Phase phase) {
    setState(new State(state.admission().withPhase(phase), state.routes(), state.closedReason()));
  }

  /** Refuses all calls, with a reason that continues "node NAME is recovering: ". */
  public void close(String reason) {
    setState(new State(CallAdmission.CLOSED, new Routes(), reason));
  }

  /** Returns why the node has no runtime, or an empty text. */
  public String getClosedReason() {
    return state.closedReason();
  }

  /** Runs on the event loop. */
  void admit(ServerCall call) {
    if (delayedCount.get() > 0 || !tryDispatch(call)) {
      hold(new HeldCall(call, Deadline.after(HOLD_TIMEOUT)));
    }
  }

  /** Returns false if the call must be held. */
  private boolean tryDispatch(ServerCall call) {
    State current = state;
    CallAdmission.Action action = decide(current, call);
    if (action == CallAdmission.Action.REFUSE) {
      refuse(
          call,
          current.closedReason().isEmpty()
              ? "serves version %d of the cluster definition, and the caller has version %d"
                  .formatted(current.admission().version(), call.getDefinitionVersion())
              : "is recovering: " + current.closedReason());
    } else if (action == CallAdmission.Action.SERVE && call.getMethod() == AWAIT_VERSION_METHOD) {
      call.respond(new byte[0]);
    } else if (action == CallAdmission.Action.SERVE) {
      current.routes().dispatch(call);
    }
    return action != CallAdmission.Action.HOLD;
  }

  private CallAdmission.Action decide(State current, ServerCall call) {
    return current
        .admission()
        .decide(call.getDefinitionVersion(), isWriteMethod.test(call.getMethod()));
  }

  private void refuse(ServerCall call, String reason) {
    call.fail(new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "node " + nodeName + " " + reason));
  }

  private synchronized void hold(HeldCall held) {
    delayedCount.incrementAndGet();
    if (held.call().getDefinitionVersion() > state.admission().version()) {
      laterVersionListener.run();
    }
    if (!tryRelease(held)) {
      heldCalls.add(held);
      if (!isExpiring) {
        isExpiring = true;
        Thread.startVirtualThread(this::expireCalls);
      }
    }
  }

  private synchronized void setState(State next) {
    state = next;
    heldCalls.removeIf(this::tryRelease);
  }

  private boolean tryRelease(HeldCall held) {
    ServerCall call = held.call();
    if (decide(state, call) != CallAdmission.Action.HOLD) {
      call.runOnEventLoop(_ -> resume(held));
      return true;
    }
    if (!held.expiry().isExpired() && !call.getDeadline().isExpired()) {
      return false;
    }
    delayedCount.decrementAndGet();
    refuse(call, "is recovering: it is switching to another version of the cluster definition");
    return true;
  }

  private void resume(HeldCall held) {
    delayedCount.decrementAndGet();
    if (!held.call().getDeadline().isCancelled() && !tryDispatch(held.call())) {
      hold(held);
    }
  }

  private void expireCalls() {
    do {
      LockSupport.parkNanos(EXPIRY_INTERVAL.toNanos());
    } while (releaseExpiredCalls());
  }

  /** Returns whether calls are still held. */
  private synchronized boolean releaseExpiredCalls() {
    heldCalls.removeIf(this::tryRelease);
    isExpiring = !heldCalls.isEmpty();
    return isExpiring;
  }
}
