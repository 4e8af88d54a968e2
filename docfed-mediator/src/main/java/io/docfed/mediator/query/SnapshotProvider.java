package io.docfed.mediator.query;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import org.jspecify.annotations.Nullable;

/** Obtains snapshots from the commit log. */
public interface SnapshotProvider {
  /** Returns the snapshot with a number or, for null, one with every acknowledged amendment. */
  Snapshot readSnapshot(@Nullable Long number, Deadline deadline);

  /** Returns a position at or after every snapshot that this provider has returned. */
  LogPosition getKnownPosition();

  /** See {@link CommitLog#containsPosition}. */
  boolean containsPosition(LogPosition position, Deadline deadline);

  static SnapshotProvider fromLog(CommitLog log) {
    return new SnapshotProvider() {
      @Override
      public Snapshot readSnapshot(@Nullable Long number, Deadline deadline) {
        return number == null ? log.readSnapshot(deadline) : log.resolveSnapshot(number, deadline);
      }

      @Override
      public LogPosition getKnownPosition() {
        return log.getKnownPosition();
      }

      @Override
      public boolean containsPosition(LogPosition position, Deadline deadline) {
        return log.containsPosition(position, deadline);
      }
    };
  }
}
