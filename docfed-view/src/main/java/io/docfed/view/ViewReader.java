package io.docfed.view;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdRange;

/** Reads the materialized views that this process stores. Thread-safe. */
public interface ViewReader {
  /**
   * What to read.
   *
   * @param fingerprint the caller's {@link ViewDirectory#getFingerprint}. A slice with another one
   *     covers nothing
   * @param lastCommit {@link io.docfed.model.change.Snapshot#getLastCommit(IdRange)} for the range
   */
  record Request(
      String viewName, long fingerprint, long snapshot, long lastCommit, IdRange range) {}

  /**
   * Pins the slices that answer at exactly the request's snapshot. Blocks for at most 250 ms while
   * commits are in transit. An unknown, unbuilt, lagging or damaged part is uncovered, never an
   * error.
   */
  ViewRead read(Request request, Deadline deadline);
}
