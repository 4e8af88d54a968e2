package io.docfed.commitlog;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.time.Duration;

/**
 * Deletes the rows that the log has captured from live sources. Amendments, their ids and all other
 * commits stay. Methods fail as those of {@link CommitLog}. See journal/log-retention.md.
 */
public interface LogExpiry {
  /**
   * How far the log has expired.
   *
   * @param expiredNumber the captured changes up to this commit can no longer be read
   * @param agedNumber the last commit that is known to be older than the requested age
   */
  record Progress(long expiredNumber, long agedNumber) {}

  /** The age is measured by the log's own clock, and is at least that of the horizon. */
  Progress readProgress(Duration minAge, Deadline deadline);

  /**
   * Expires the captured changes up to the commit, but not beyond the horizon, and deletes a
   * bounded part of those that have expired before. The caller has made sure that no replica and no
   * backup needs them. Expires nothing if another version of the definition is active.
   *
   * @return whether more remains to be deleted, so that the call should be repeated
   */
  boolean expireChanges(long number, long definitionVersion, Deadline deadline);

  /** Returns the last commit that the document's history lacks because it has expired, or 0. */
  long readExpiredVersion(DocumentId id, Deadline deadline);
}
