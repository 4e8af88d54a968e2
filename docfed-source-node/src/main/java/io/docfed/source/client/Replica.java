package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** One node of a shard, with what this client has observed about it. */
final class Replica {
  private static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Small differences in load do not count: calls that stay on one replica share system calls. */
  private static final int CALLS_PER_RANK = 4;

  /**
   * A slow replica, or one in slow start, still takes calls when the others have this many more.
   */
  private static final int SLOW_PENALTY_CALLS = 256;

  private static final long REFUSING_RANK = 1L << Integer.SIZE;
  private static final long UNAVAILABLE_RANK = 2 * REFUSING_RANK;
  private static final int MAX_MIRRORED_CALLS = 4;
  private static final Duration MIRROR_TIMEOUT = Duration.ofSeconds(1);

  final Peer peer;
  final AtomicInteger activeCallCount = new AtomicInteger();
  private final SlowStart slowStart = new SlowStart();
  private final Semaphore mirrorPermits = new Semaphore(MAX_MIRRORED_CALLS);
  private volatile long backoffEndNanos = System.nanoTime();
  private volatile boolean isRejectingCalls;

  Replica(Peer peer) {
    this.peer = peer;
  }

  /**
   * Prefers the other replicas for {@link #BACKOFF_NANOS}, after this one failed or a hedged call
   * responded first.
   */
  void startBackoff() {
    backoffEndNanos = System.nanoTime() + BACKOFF_NANOS;
  }

  void beginSlowStart() {
    slowStart.recordOutage();
  }

  /** Records that the node was unreachable or not ready. */
  void recordRefusal() {
    startBackoff();
    isRejectingCalls = true;
    slowStart.recordOutage();
  }

  void recordResponse(long latencyNanos, long shardLatencyNanos) {
    if (isRejectingCalls) {
      isRejectingCalls = false;
    }
    if (slowStart.isActive()) {
      slowStart.recordResponse(latencyNanos, shardLatencyNanos, System.nanoTime());
    }
  }

  boolean isLastKnownReady() {
    return peer.isAvailable() && !(isRejectingCalls && backoffEndNanos - System.nanoTime() > 0);
  }

  /** Returns a rank, where the lowest is the best replica for the next call. */
  long getRank() {
    if (!peer.isAvailable()) {
      slowStart.recordOutage();
      return UNAVAILABLE_RANK;
    }
    long nowNanos = System.nanoTime();
    boolean isInBackoff = backoffEndNanos - nowNanos > 0;
    if (isInBackoff && isRejectingCalls) {
      return REFUSING_RANK;
    }
    boolean isCold =
        slowStart.isActive()
            && ThreadLocalRandom.current().nextDouble() >= slowStart.getShare(nowNanos);
    // One lost hedge must not move all calls from a warm replica to a cold one.
    int penaltyCalls =
        (isCold ? 2 : 0) * SLOW_PENALTY_CALLS + (isInBackoff ? SLOW_PENALTY_CALLS : 0);
    return ((long) activeCallCount.get() + penaltyCalls) / CALLS_PER_RANK;
  }

  /**
   * During slow start, sends a copy of a call that another replica answers, and discards the
   * result. This warms the node and measures its latency while no query waits for it.
   */
  void mirrorCall(ReplicatedCall.Request request, long shardLatencyNanos) {
    if (!slowStart.isActive() || !isLastKnownReady() || !mirrorPermits.tryAcquire()) {
      return;
    }
    long startNanos = System.nanoTime();
    ResponseListener listener =
        new ResponseListener() {
          @Override
          public void onResponse(byte[] payload) {
            mirrorPermits.release();
            recordResponse(System.nanoTime() - startNanos, shardLatencyNanos);
          }

          @Override
          public void onFailure(DocfedException failure) {
            mirrorPermits.release();
            if (failure.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
              recordRefusal();
            }
          }
        };
    peer.sendIdempotent(
        TrafficClass.INTERACTIVE,
        request.method(),
        request.payload(),
        Deadline.after(MIRROR_TIMEOUT),
        request.queryId(),
        listener);
  }
}
