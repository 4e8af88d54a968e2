package io.docfed.commitlog;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;

/** The log has deleted captured changes that follow a reader's position. See {@link LogExpiry}. */
public final class CommitsExpiredException extends DocfedException {
  private static final long serialVersionUID = 1;

  private final long oldestPosition;

  public CommitsExpiredException(long position, long oldestPosition) {
    super(
        ErrorCode.SNAPSHOT_EXPIRED,
        "the commit log no longer has all changes after commit %d: it can continue from commit %d or a later one"
            .formatted(position, oldestPosition));
    this.oldestPosition = oldestPosition;
  }

  /** Returns the least commit number after which the same reader gets every commit. */
  public long getOldestPosition() {
    return oldestPosition;
  }
}
