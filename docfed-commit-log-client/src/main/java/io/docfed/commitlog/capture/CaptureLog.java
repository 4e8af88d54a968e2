package io.docfed.commitlog.capture;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.model.Deadline;
import java.util.List;
import java.util.Map;

/**
 * The part of the {@link CommitLog} that concerns live sources. Methods fail as there.
 *
 * <p>A write is Aborted if another request or holder has intervened, and is a Conflict if a header
 * that it inserts may have appeared in another partition since its checked snapshot. Amendments
 * reject nothing else.
 */
public interface CaptureLog {
  /** A repeated copy of the last accepted request is a Duplicate. */
  Decision commitCapture(CaptureRequest request, Deadline deadline);

  /** Stores a chunk, and abandons any other upload of its source. */
  Decision uploadChunk(CaptureChunk chunk, Deadline deadline);

  /** Returns the state of each source that has one. If it is outdated, the next request fails. */
  Map<String, CaptureState> readStates(Deadline deadline);

  /** Returns the mirrors as of a snapshot that has not expired. */
  Map<String, MirrorHead> readHeads(long snapshot, Deadline deadline);

  /**
   * Returns the next attempts that have changed the source, from the commit firstNumber on. The
   * result is empty only if no other had committed before the call. They never expire.
   */
  List<CommittedAttempt> readAttempts(String sourceName, long firstNumber, Deadline deadline);

  /** Returns a random number that each restore of the log replaces before its first write. */
  long readHistoryId(Deadline deadline);

  /** Returns the condition of a head. */
  MirrorCondition readCondition(String sourceName, MirrorHead head, Deadline deadline);
}
