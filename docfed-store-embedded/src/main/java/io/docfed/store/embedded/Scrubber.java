package io.docfed.store.embedded;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.store.embedded.segment.CorruptSegmentException;
import io.docfed.store.embedded.segment.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies all files daily, which finds damage in blocks that nothing reads, while another replica
 * still has them.
 */
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private static final Duration SCRUB_INTERVAL = Duration.ofDays(1);

  private final SegmentDirectory directory;
  private final Manifest manifest;
  private final StateHolder holder;
  private final Thread thread =
      Thread.ofPlatform().name("store-scrub").daemon().unstarted(this::scrubPeriodically);
  private final CountDownLatch closed = new CountDownLatch(1);
  private Duration firstDelay = SCRUB_INTERVAL;
  private volatile @Nullable UncheckedIOException failure;

  Scrubber(SegmentDirectory directory, Manifest manifest, StateHolder holder) {
    this.directory = directory;
    this.manifest = manifest;
    this.holder = holder;
  }

  /**
   * The interval counts from the time in the manifest, so that restarts do not postpone a scrub.
   */
  void startScrubbing() {
    if (!directory.durable()) {
      return;
    }
    Instant now = Instant.now();
    Instant scrubTime = manifest.readScrubTime();
    if (scrubTime == null || scrubTime.isAfter(now)) {
      scrubTime = now;
      saveScrubTime(now);
    }
    firstDelay = Duration.between(now, scrubTime.plus(SCRUB_INTERVAL));
    thread.start();
  }

  /** Throws once background work has found a corrupt file. */
  void verifyChecksums() {
    UncheckedIOException found = failure;
    if (found != null) {
      throw new UncheckedIOException(found.getMessage(), found.getCause());
    }
  }

  /** Makes the store's later calls fail. */
  void recordFailure(UncheckedIOException cause) {
    failure = cause;
    LOG.error("The store in {} is damaged", directory.path(), cause);
  }

  /** Verifies the manifest and every segment in full. */
  void scrub() {
    try {
      manifest.verifyChecksums();
      scrubSegments();
    } catch (UncheckedIOException e) {
      recordFailure(e);
    }
  }

  private void scrubSegments() {
    for (String name : manifest.listSegmentNames()) {
      if (closed.getCount() == 0) {
        return;
      }
      Path file = directory.path().resolve(name);
      try {
        Segment.verify(file);
      } catch (IOException e) {
        // A merge or a discard may have deleted the file.
        if (manifest.listSegmentNames().contains(name)) {
          recordFailure(new UncheckedIOException(e));
        }
      } catch (CorruptSegmentException e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void scrubPeriodically() {
    // Otherwise the first cold reads would each wait for a second page.
    try (StateHolder.Lease lease = holder.acquire()) {
      lease.checkpoint().getSegments().forEach(view -> view.segment().loadChecksums());
    }
    Duration delay = firstDelay;
    while (!Uninterruptibles.awaitUninterruptibly(closed, delay)) {
      scrub();
      // After a restart, an interrupted scrub or one that found damage runs again immediately.
      if (closed.getCount() > 0 && failure == null) {
        try {
          saveScrubTime(Instant.now());
        } catch (UncheckedIOException e) {
          LOG.warn("Cannot record the scrub of {}", directory.path(), e);
        }
      }
      delay = SCRUB_INTERVAL;
    }
  }

  private void saveScrubTime(Instant time) {
    Manifest.Batch batch = manifest.beginBatch();
    batch.putScrubTime(time);
    batch.commit();
  }
}
