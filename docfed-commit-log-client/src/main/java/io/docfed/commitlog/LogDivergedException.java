package io.docfed.commitlog;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;

/** The commit log lacks, or has replaced, a commit that this process has seen. */
public final class LogDivergedException extends DocfedException {
  private static final long serialVersionUID = 1;

  public LogDivergedException(LogPosition seen, long headNumber) {
    super(
        ErrorCode.COMMIT_LOG_UNAVAILABLE,
        seen.number() > headNumber
            ? "the commit log ends at commit %d, but this node has seen commit %d"
                .formatted(headNumber, seen.number())
            : "commit %d of the commit log differs from the one that this node has seen"
                .formatted(seen.number()));
  }
}
