package io.docfed.capture;

import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.model.DocfedException;
import io.docfed.source.capture.TableReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the passes of a {@link MirrorVerifier} while its node streams, at a bounded share of the
 * time. It ends with the environment's lifetime, once its thread is unparked.
 */
final class BackgroundVerification implements Runnable, MirrorVerifier.Pacer {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundVerification.class);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(2);

  /** A pass works for 5% of its duration. */
  private static final int PAUSE_PER_WORK = 19;

  private final CaptureEnvironment environment;
  private final OwnerAmendments amendments;
  private long workStartNanos;

  BackgroundVerification(CaptureEnvironment environment, OwnerAmendments amendments) {
    this.environment = environment;
    this.amendments = amendments;
  }

  @Override
  public void run() {
    MirrorVerifier verifier = new MirrorVerifier(environment, amendments, this);
    while (tryPause(PASS_INTERVAL.toNanos())) {
      try {
        if (amendments.isStreaming()) {
          environment
              .database()
              .openVerificationReader(environment.lifetime())
              .ifPresent(reader -> runPass(verifier, reader));
        }
      } catch (DocfedException e) {
        LOG.debug("Cannot verify the mirror of {} now: {}", environment.source(), e.getMessage());
      } catch (RuntimeException e) {
        LOG.warn("The verification of the mirror of {} has failed", environment.source(), e);
      }
    }
  }

  private static void runPass(MirrorVerifier verifier, TableReader reader) {
    try (reader) {
      verifier.runPass(reader);
    }
  }

  /** Returns false once the lifetime has ended. */
  private boolean tryPause(long nanos) {
    long endNanos = System.nanoTime() + nanos;
    while (!environment.lifetime().isExpired() && endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    workStartNanos = System.nanoTime();
    return !environment.lifetime().isExpired();
  }

  @Override
  public void pauseAfterRead() {
    var _ = tryPause(PAUSE_PER_WORK * (System.nanoTime() - workStartNanos));
    environment.lifetime().check();
  }

  @Override
  public void awaitBarrier(CompletableFuture<Boolean> barrier) {
    long startNanos = System.nanoTime();
    var _ = environment.lifetime().await(barrier);
    workStartNanos += System.nanoTime() - startNanos;
  }
}
