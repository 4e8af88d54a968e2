package io.docfed.mediator.query;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import org.jspecify.annotations.Nullable;

/** Obtains snapshots from the commit log. */
public interface SnapshotProvider {
  /** Returns the snapshot with a number or, for null, one with every acknowledged amendment. */
  Snapshot readSnapshot(@Nullable Long number, Deadline deadline);

  /** Reads a request's snapshot, with its {@link QueryContext#getFreshness}. */
  default Snapshot readSnapshot(@Nullable Long number, QueryContext context) {
    return readSnapshot(number, context.getDeadline());
  }

  /** Starts to read a snapshot with every acknowledged amendment, or returns null. */
  default @Nullable EarlyRead tryStartEarlyRead(Deadline deadline) {
    return null;
  }

  /** Returns a position at or after every snapshot that this provider has returned. */
  LogPosition getKnownPosition();

  /** See {@link CommitLog#containsPosition}. */
  boolean containsPosition(LogPosition position, Deadline deadline);
}
