package io.docfed.store.embedded;

import io.docfed.store.embedded.segment.StoreSchema;
import io.docfed.store.embedded.state.SegmentView;
import io.docfed.store.embedded.state.StoreState;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The state that the manifest's segments hold without the change log. Keeps them mapped while it is
 * referenced.
 */
final class Checkpoint {
  private final StoreState state;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Checkpoint(StoreSchema schema, List<SegmentView> segments) {
    state = StoreState.of(schema, segments);
    segments.forEach(view -> view.segment().retain());
  }

  StoreState getState() {
    return state;
  }

  List<SegmentView> getSegments() {
    return state.segments();
  }

  /** Returns false if the last reference has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      SegmentDirectory.release(getSegments());
    }
  }
}
