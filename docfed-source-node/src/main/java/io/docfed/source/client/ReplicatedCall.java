package io.docfed.source.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.ClientCall;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One call to one shard. It moves to another replica when one cannot answer, and is sent to a
 * second one as well when the first is slow. All replicas give the same answer at a snapshot.
 */
abstract class ReplicatedCall<T> extends CompletableFuture<T> {
  private final ReplicaGroup group;
  private final Request request;
  private final List<Attempt> activeAttempts = new ArrayList<>(2);
  private final long callStartNanos = System.nanoTime();
  private long triedMask;
  private @Nullable Timeout hedgeTimeout;

  record Request(
      int method,
      byte[] payload,
      boolean bulk,
      Deadline deadline,
      long queryId,
      IntConsumer responseBudget) {}

  ReplicatedCall(ReplicaGroup group, Request request) {
    this.group = group;
    this.request = request;
  }

  /** Runs on an event loop. Throws a RuntimeException if the payload is malformed. */
  abstract T decodeResponse(byte[] payload, long latencyNanos);

  void start(Timer timer) {
    Attempt first = tryNextReplica();
    if (first != null && isReplicated()) {
      if (group.eagerHedging.isActive()) {
        scheduleCheck(timer, group.getEagerDelayNanos(), () -> hedgeEagerly(timer, first));
      } else {
        scheduleCheck(timer, group.getInactivityNanos(), () -> checkProgress(timer, first, false));
      }
      group.mirrorCall(getTriedMask(), request);
    }
  }

  /** Returns whether the call is interactive, and has several replicas to go to. */
  private boolean isReplicated() {
    return group.replicas.size() >= 2 && !request.bulk();
  }

  private synchronized long getTriedMask() {
    return triedMask;
  }

  private synchronized void scheduleCheck(Timer timer, long delayNanos, Runnable check) {
    if (!isDone()) {
      hedgeTimeout = timer.newTimeout(_ -> check.run(), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * A ping distinguishes a stalled machine from a long subquery within a few round trips. A replica
   * that answers it gets the latency that few calls exceed.
   */
  private void checkProgress(Timer timer, Attempt attempt, boolean hasPinged) {
    if (isDone()) {
      return;
    }
    Peer peer = attempt.replica.peer;
    if (peer.isSilentSince(attempt.startNanos)) {
      if (!hasPinged) {
        peer.sendPing();
        scheduleCheck(timer, group.getInactivityNanos(), () -> checkProgress(timer, attempt, true));
        return;
      }
      attempt.replica.startBackoff();
      if (tryHedge(group.stallBudget)) {
        return;
      }
    }
    scheduleCheck(
        timer,
        group.getHedgeDelayNanos() - (System.nanoTime() - attempt.startNanos),
        () -> tryHedge(group.slowCallBudget));
  }

  /** Needs no budget, because hedges that mostly lose end the eager hedging. */
  private void hedgeEagerly(Timer timer, Attempt first) {
    if (tryNextReplica() == null) {
      checkProgress(timer, first, false);
    }
  }

  @CanIgnoreReturnValue
  private boolean tryHedge(HedgeBudget budget) {
    return !isDone() && budget.tryAcquire() && tryNextReplica() != null;
  }

  /** Returns null if every replica has been tried. */
  @CanIgnoreReturnValue
  private @Nullable Attempt tryNextReplica() {
    Attempt attempt;
    synchronized (this) {
      int index = group.chooseReplica(triedMask);
      if (index < 0 || isDone()) {
        return null;
      }
      triedMask |= 1L << index;
      attempt = new Attempt(group.replicas.get(index));
      activeAttempts.add(attempt);
    }
    attempt.send();
    return attempt;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean cancelled = super.cancel(mayInterruptIfRunning);
    cancelAttempts(null);
    return cancelled;
  }

  private synchronized void cancelAttempts(@Nullable Attempt respondingReplica) {
    if (hedgeTimeout != null) {
      hedgeTimeout.cancel();
    }
    if (respondingReplica != null && activeAttempts.size() > 1) {
      group.eagerHedging.recordHedge(activeAttempts.getFirst() != respondingReplica);
    }
    while (!activeAttempts.isEmpty()) {
      Attempt attempt = activeAttempts.getLast();
      attempt.end();
      if (respondingReplica != null && attempt.startNanos - respondingReplica.startNanos < 0) {
        group.recordHedgeWinner(respondingReplica.replica);
        attempt.replica.startBackoff();
      }
      ClientCall call = attempt.call;
      if (call != null && attempt != respondingReplica) {
        call.cancel();
      }
    }
  }

  /** Returns whether another replica could succeed where one failed with {@code code}. */
  private static boolean isReplicaSpecific(ErrorCode code) {
    return switch (code) {
      case SOURCE_UNREACHABLE, SNAPSHOT_EXPIRED, OVERLOADED, INTERNAL -> true;
      default -> false;
    };
  }

  private final class Attempt implements ResponseListener {
    final Replica replica;
    final long startNanos = System.nanoTime();
    volatile @Nullable ClientCall call;

    Attempt(Replica replica) {
      this.replica = replica;
      replica.activeCallCount.incrementAndGet();
    }

    void send() {
      TrafficClass trafficClass = request.bulk() ? TrafficClass.BULK : TrafficClass.INTERACTIVE;
      ClientCall sent =
          replica.peer.sendIdempotent(
              trafficClass,
              request.method(),
              request.payload(),
              request.deadline(),
              request.queryId(),
              this);
      call = sent;
      if (isDone()) {
        sent.cancel();
      }
    }

    void end() {
      synchronized (ReplicatedCall.this) {
        if (activeAttempts.remove(this)) {
          replica.activeCallCount.decrementAndGet();
        }
      }
    }

    @Override
    public void onResponse(byte[] payload) {
      long latencyNanos = System.nanoTime() - startNanos;
      replica.recordResponse(latencyNanos, group.getMeanLatencyNanos());
      if (isReplicated()) {
        group.recordLatency(latencyNanos);
        group.recordCallLatency(System.nanoTime() - callStartNanos);
      }
      if (!isDone()) {
        completeWithPayload(payload, latencyNanos);
      }
      cancelAttempts(this);
    }

    private void completeWithPayload(byte[] payload, long latencyNanos) {
      try {
        request.responseBudget().accept(payload.length);
      } catch (DocfedException refusal) {
        completeExceptionally(refusal);
        return;
      }
      try {
        complete(decodeResponse(payload, latencyNanos));
      } catch (RuntimeException malformed) {
        String message = "node " + replica.peer.getNode().name() + " sent a malformed result";
        completeExceptionally(new DocfedException(ErrorCode.INTERNAL, message, malformed));
      }
    }

    @Override
    public void onFailure(DocfedException failure) {
      if (isReplicaSpecific(failure.getCode())) {
        if (failure.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
          replica.recordRefusal();
        }
        tryNextReplica();
        synchronized (ReplicatedCall.this) {
          end();
          if (!activeAttempts.isEmpty()) {
            return;
          }
        }
      }
      completeExceptionally(group.toShardFailure(failure));
      cancelAttempts(null);
    }
  }
}
