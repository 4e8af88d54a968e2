package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.capture.amendment.DivergenceException;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.capture.amendment.RecordRetention;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.source.capture.ContinuityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs capture of one source on one of its nodes. The node whose lease the log records follows the
 * database, and the others stand by. Correctness does not depend on the lease's timing.
 */
public final class CaptureService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CaptureService.class);
  private static final Duration LEASE_TIMEOUT = CaptureLease.RENEWAL_INTERVAL.multipliedBy(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration DIVERGED_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(2);
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETENTION_INTERVAL = Duration.ofMinutes(1);

  /** After this many failures in a row, a node lets another replica try. */
  private static final int FAILURES_PER_LEASE = 10;

  /** It also does after failures that took this long, such as timeouts of its connections. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(8);

  private final CaptureEnvironment environment;
  private final String nodeName;
  private final boolean hasStandby;
  private final Thread captureThread;
  private final Thread renewalThread;
  private final Thread expiryThread;
  private final Thread monitorThread;
  private final Thread retentionThread;
  private final Thread verificationThread;
  private final BooleanSupplier isShardLost;
  private final EarlierDatabase earlierDatabase;
  private volatile boolean mayNeedReset;
  private final OwnerAmendments amendments;
  private volatile @Nullable CaptureLease lease;
  private volatile @Nullable CaptureSession runningSession;
  private CaptureStatus status;
  private @Nullable String resynchronizationReason;
  private int failureCount;
  private long lastProgressNanos;

  private CaptureService(
      CaptureEnvironment environment,
      String nodeName,
      boolean hasStandby,
      BooleanSupplier isShardLost,
      EarlierDatabase earlierDatabase) {
    this.isShardLost = isShardLost;
    this.earlierDatabase = earlierDatabase;
    this.environment = environment;
    this.nodeName = nodeName;
    this.hasStandby = hasStandby;
    status = new CaptureStatus(nodeName, CaptureStatus.Phase.CONNECTING, "", 0);
    captureThread = Thread.ofPlatform().daemon().name("capture").unstarted(this::runSessions);
    // An Error must let another replica take the lease.
    captureThread.setUncaughtExceptionHandler(
        (_, failure) -> {
          lease = null;
          LOG.error("Capture of {} has ended", environment.source(), failure);
        });
    renewalThread = Thread.ofPlatform().daemon().name("capture-lease").unstarted(this::renewLeases);
    amendments = new OwnerAmendments(environment);
    expiryThread =
        Thread.ofPlatform().daemon().name("prepared-transactions").unstarted(this::expireAttempts);
    monitorThread = Thread.ofVirtual().name("mirror-monitor").unstarted(this::monitorMirror);
    retentionThread = Thread.ofVirtual().name("record-retention").unstarted(this::expireRecords);
    verificationThread =
        Thread.ofPlatform()
            .daemon()
            .name("mirror-verification")
            .unstarted(new BackgroundVerification(environment, amendments));
  }

  /**
   * Starts the service, which cancels the environment's lifetime when it is closed.
   *
   * @param isShardLost see {@link MirrorMonitor#isShardLost}
   */
  public static CaptureService start(
      CaptureEnvironment environment,
      String nodeName,
      boolean hasStandby,
      BooleanSupplier isShardLost,
      EarlierDatabase earlierDatabase) {
    CaptureService service =
        new CaptureService(environment, nodeName, hasStandby, isShardLost, earlierDatabase);
    service.listThreads().forEach(Thread::start);
    return service;
  }

  private List<Thread> listThreads() {
    return List.of(
        captureThread,
        renewalThread,
        expiryThread,
        monitorThread,
        retentionThread,
        verificationThread);
  }

  OwnerAmendments getAmendments() {
    return amendments;
  }

  /** Runs on every replica, because a prepared transaction blocks the creation of a slot. */
  private void expireAttempts() {
    while (environment.source().hasPreparedWrites() && !environment.lifetime().isExpired()) {
      amendments.expireAttempts();
      pause(EXPIRY_INTERVAL);
    }
  }

  private void expireRecords() {
    RecordRetention retention =
        new RecordRetention(
            environment.log(),
            requireNonNull(environment.source().capture()).historyRetention(),
            environment.lifetime());
    while (environment.source().hasPreparedWrites() && !environment.lifetime().isExpired()) {
      pause(RETENTION_INTERVAL);
      try {
        if (amendments.isStreaming() && !environment.lifetime().isExpired()) {
          retention.deleteExpiredRecords(amendments.getWriter());
        }
      } catch (DocfedException e) {
        LOG.debug("Cannot shorten the ledger of {} now: {}", environment.source(), e.getMessage());
      }
    }
  }

  /** An idle source never reads its mirror, so the session itself would not notice a loss. */
  private void monitorMirror() {
    while (!environment.lifetime().isExpired()) {
      pause(MONITOR_INTERVAL);
      CaptureLease current = lease;
      mayNeedReset =
          current != null && !current.getCheckpoint().isInitial() && isShardLost.getAsBoolean();
    }
  }

  private void runSessions() {
    lastProgressNanos = environment.clock().getAsLong();
    while (!environment.lifetime().isExpired()) {
      try {
        CaptureLease acquired = CaptureLease.acquire(environment, awaitFreeLease(), status);
        lease = acquired;
        if (mayNeedReset && isShardLost.getAsBoolean()) {
          LOG.warn("No replica has the mirror of {}, so it is loaded again", environment.source());
          MirrorReset.commitReset(environment, acquired);
          status = acquired.getStatus();
          mayNeedReset = false;
        } else {
          mayNeedReset = false;
          runSession(acquired);
        }
      } catch (ContinuityException e) {
        LOG.warn("Source {} needs a resynchronization: {}", environment.source(), e.getMessage());
        resynchronizationReason = String.valueOf(e.getMessage());
        pause(failureCount++ == 0 ? Duration.ZERO : RETRY_DELAY);
      } catch (DivergenceException e) {
        reportPhase(CaptureStatus.Phase.DIVERGED, String.valueOf(e.getMessage()), null);
        pause(DIVERGED_RETRY_DELAY);
        lastProgressNanos = environment.clock().getAsLong();
      } catch (RuntimeException e) {
        recordFailure(e);
      }
    }
  }

  private void runSession(CaptureLease acquired) {
    try (CaptureSession session =
        new CaptureSession(environment, acquired, amendments, resynchronizationReason)) {
      runningSession = session;
      while (!environment.lifetime().isExpired() && !mayNeedReset) {
        session.runStep();
        lastProgressNanos = environment.clock().getAsLong();
        if (acquired.getStatus().phase() == CaptureStatus.Phase.STREAMING
            && session.isPositionLogged()) {
          resynchronizationReason = null;
          failureCount = 0;
          earlierDatabase.dropStream(acquired.getCheckpoint());
          status = acquired.getStatus();
        }
      }
    } finally {
      runningSession = null;
    }
  }

  private void recordFailure(RuntimeException failure) {
    if (environment.lifetime().isExpired()) {
      return;
    }
    if (failure instanceof DocfedException) {
      reportPhase(CaptureStatus.Phase.CONNECTING, String.valueOf(failure.getMessage()), null);
    } else {
      reportPhase(CaptureStatus.Phase.CONNECTING, failure.toString(), failure);
    }
    boolean isTimedOut =
        environment.clock().getAsLong() - lastProgressNanos > FAILURE_TIMEOUT.toNanos();
    if ((++failureCount % FAILURES_PER_LEASE == 0 || isTimedOut) && hasStandby) {
      lease = null;
      pause(LEASE_TIMEOUT.plus(CaptureLease.RENEWAL_INTERVAL));
      lastProgressNanos = environment.clock().getAsLong();
    }
    pause(RETRY_DELAY);
  }

  private void reportPhase(CaptureStatus.Phase phase, String detail, @Nullable Throwable cause) {
    if (!detail.equals(status.detail())) {
      LOG.warn("Capture of {} has stopped: {}", environment.source(), detail, cause);
    }
    status = new CaptureStatus(nodeName, phase, detail, status.retainedBytes());
    CaptureLease current = lease;
    if (current != null) {
      current.setPhase(phase, detail);
    }
  }

  /** Returns the state once this node was its last holder, or it has not changed for a timeout. */
  private CaptureState awaitFreeLease() {
    lease = null;
    long sequence = -1;
    Deadline expiry = Deadline.createUnlimited();
    while (true) {
      CaptureState state =
          environment
              .log()
              .getCaptureLog()
              .readStates(environment.lifetime())
              .getOrDefault(environment.source().name(), CaptureState.INITIAL);
      if (state.checkpoint().length > 0) {
        amendments.bindCluster(Checkpoint.decode(state.checkpoint()).clusterId());
      }
      if (state.sequence() == 0
          || state.status().nodeName().equals(nodeName)
          || (state.sequence() == sequence && expiry.isExpired())) {
        return state;
      }
      if (state.sequence() != sequence) {
        sequence = state.sequence();
        expiry = Deadline.after(LEASE_TIMEOUT);
        // The holder may have resynchronized.
        resynchronizationReason = null;
      }
      pause(RETRY_DELAY);
      lastProgressNanos = environment.clock().getAsLong();
    }
  }

  /**
   * A session may block for long, as while its slot waits for the owner's transactions. One that
   * streams loses nothing to a takeover, and may be cut off from a database that a standby reaches.
   */
  private void renewLeases() {
    while (!environment.lifetime().isExpired()) {
      CaptureLease current = lease;
      CaptureSession session = runningSession;
      try {
        if (current != null
            && !(hasStandby && session != null && session.isStalled(LEASE_TIMEOUT))) {
          current.renewIfDue();
        }
      } catch (DocfedException e) {
        LOG.debug("Cannot renew the capture lease of {}: {}", environment.source(), e.getMessage());
      }
      pause(CaptureLease.RENEWAL_INTERVAL.dividedBy(4));
    }
  }

  private void pause(Duration duration) {
    if (!environment.lifetime().isExpired()) {
      LockSupport.parkNanos(duration.toNanos());
    }
  }

  @Override
  public void close() {
    environment.lifetime().cancel();
    for (Thread thread : listThreads()) {
      LockSupport.unpark(thread);
      Uninterruptibles.joinUninterruptibly(thread);
    }
    amendments.close();
  }
}
