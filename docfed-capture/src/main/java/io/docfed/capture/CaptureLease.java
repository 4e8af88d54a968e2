package io.docfed.capture;

import io.docfed.capture.mirror.CaptureWriter;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One holder's chain of compare-and-sets on a source's state in the log. Once the lease is lost,
 * every later request fails. Thread-safe.
 */
final class CaptureLease {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** A change whose outcome stays unknown after so many attempts ends the lease. */
  private static final int MAX_ATTEMPTS = 3;

  private final CaptureEnvironment environment;
  private final long holderId = ThreadLocalRandom.current().nextLong();
  private final MirrorHead initialHead;
  private final boolean hasBeenReset;
  private long definitionVersion;
  private long sequence;
  private volatile Checkpoint checkpoint;
  private LeaderTime freshAsOf;
  private long lastRequestNanos;
  private volatile long lastAcceptedNanos;
  private volatile boolean isLost;

  /** A request without a change whose outcome is unknown. It is repeated before the next one. */
  private @Nullable CaptureRequest undecidedRequest;

  private volatile CaptureStatus status;

  private CaptureLease(CaptureEnvironment environment, CaptureState state, CaptureStatus status) {
    this.environment = environment;
    this.status = status;
    initialHead = state.head();
    hasBeenReset = state.resetCommit() > 0;
    definitionVersion = environment.log().readHead(environment.lifetime()).definitionVersion();
    sequence = state.sequence();
    checkpoint = Checkpoint.decode(state.checkpoint());
    freshAsOf = state.head().freshAsOf();
  }

  /** Takes the lease, or throws if the state is outdated. */
  static CaptureLease acquire(
      CaptureEnvironment environment, CaptureState state, CaptureStatus status) {
    CaptureLease lease = new CaptureLease(environment, state, status);
    lease.renew();
    return lease;
  }

  MirrorCondition readInitialCondition() {
    return environment
        .log()
        .getCaptureLog()
        .readCondition(environment.source().name(), initialHead, environment.lifetime());
  }

  /** Returns whether the mirror had ever been emptied when the lease began. */
  boolean hasBeenReset() {
    return hasBeenReset;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  CaptureStatus getStatus() {
    return status;
  }

  /** The next request reports the phase. */
  void setPhase(CaptureStatus.Phase phase, String detail) {
    status = new CaptureStatus(status.nodeName(), phase, detail, status.retainedBytes());
  }

  void setRetainedBytes(long byteCount) {
    status =
        new CaptureStatus(
            status.nodeName(), status.phase(), status.detail(), Math.max(0, byteCount));
  }

  synchronized void renewIfDue() {
    if (environment.clock().getAsLong() - lastRequestNanos >= RENEWAL_INTERVAL.toNanos()) {
      renew();
    }
  }

  synchronized void renew() {
    repeatUndecidedRequest();
    commit(checkpoint, null, null);
  }

  /**
   * Advances the checkpoint, and commits the change with it.
   *
   * @param newFreshAsOf null if the mirror is known to be no fresher than before
   * @throws CaptureWriter.ConflictException if the lease is still held, and nothing was committed
   */
  synchronized void commit(
      Checkpoint next, @Nullable LeaderTime newFreshAsOf, CaptureRequest.@Nullable Change change) {
    repeatUndecidedRequest();
    CaptureRequest request =
        new CaptureRequest(
            environment.source().name(),
            sequence,
            ThreadLocalRandom.current().nextLong(),
            holderId,
            definitionVersion,
            next.encode(),
            status,
            Objects.requireNonNullElse(newFreshAsOf, freshAsOf),
            change);
    sendRequest(request);
  }

  private void repeatUndecidedRequest() {
    checkHeld();
    if (undecidedRequest != null) {
      sendRequest(undecidedRequest);
    }
  }

  private void sendRequest(CaptureRequest request) {
    lastRequestNanos = environment.clock().getAsLong();
    undecidedRequest = request;
    Decision decision = null;
    for (int attempt = 1; decision == null; attempt++) {
      try {
        decision = commitUnderActiveVersion(request);
      } catch (DocfedException e) {
        boolean isTransient = e.getCode() == ErrorCode.COMMIT_LOG_UNAVAILABLE;
        if (!isTransient || request.change() == null || attempt == MAX_ATTEMPTS) {
          // The session cannot know what the mirror holds after an undecided change.
          isLost = !isTransient || request.change() != null;
          throw e;
        }
      }
    }
    undecidedRequest = null;
    isLost = decision instanceof Decision.Aborted;
    checkDecision(decision);
    sequence++;
    lastAcceptedNanos = lastRequestNanos;
    checkpoint = Checkpoint.decode(request.checkpoint());
    freshAsOf = request.freshAsOf();
  }

  /**
   * The log's client reveals a later version only if this node has adopted it without restarting
   * capture, because it changes only other sources' replicas.
   */
  private Decision commitUnderActiveVersion(CaptureRequest request) {
    while (true) {
      Decision decision =
          environment
              .log()
              .getCaptureLog()
              .commitCapture(
                  request.withDefinitionVersion(definitionVersion), environment.lifetime());
      if (!(decision instanceof Decision.Aborted)) {
        return decision;
      }
      long activeVersion = environment.log().readHead(environment.lifetime()).definitionVersion();
      if (activeVersion == definitionVersion) {
        return decision;
      }
      definitionVersion = activeVersion;
    }
  }

  void checkHeld() {
    if (isLost) {
      throw createLostError();
    }
  }

  private DocfedException createLostError() {
    return new DocfedException(
        ErrorCode.VERSION_CONFLICT, "the capture lease of " + environment.source() + " has ended");
  }

  /** Returns whether it is too early for another replica to have taken the lease. */
  boolean isRecent() {
    return environment.clock().getAsLong() - lastAcceptedNanos < 2 * RENEWAL_INTERVAL.toNanos();
  }

  boolean isLost() {
    return isLost;
  }

  /** See {@link CaptureWriter.Uploader}. */
  void uploadChunk(ImportChunkId id, long checkedSnapshot, List<DocumentWrite> writes) {
    CaptureChunk chunk =
        new CaptureChunk(environment.source().name(), holderId, id, checkedSnapshot, writes);
    checkDecision(environment.log().getCaptureLog().uploadChunk(chunk, environment.lifetime()));
  }

  private void checkDecision(Decision decision) {
    if (decision instanceof Decision.Conflict) {
      throw new CaptureWriter.ConflictException();
    }
    if (decision instanceof Decision.Aborted) {
      throw createLostError();
    }
  }
}
