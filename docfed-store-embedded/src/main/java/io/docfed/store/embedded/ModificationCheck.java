package io.docfed.store.embedded;

import io.docfed.store.embedded.state.SegmentView;
import java.time.Duration;
import java.util.List;

/**
 * Looks for segments that another program has written to. Such a write changes a verified page
 * without a disk read. Thread-safe.
 */
final class ModificationCheck {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private volatile long nextCheckNanos = System.nanoTime();

  void runIfDue(List<SegmentView> segments) {
    long now = System.nanoTime();
    if (now - nextCheckNanos >= 0) {
      segments.forEach(view -> view.segment().clearMarksIfModified());
      nextCheckNanos = now + INTERVAL.toNanos();
    }
  }
}
