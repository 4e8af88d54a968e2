package io.docfed.commitlog;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.time.Instant;
import java.util.Map;

/** A committed entry of the log. */
public sealed interface Commit {
  LogPosition position();

  /** Returns the wall-clock time at the log's leader. It is for display, and orders nothing. */
  Instant time();

  default long getNumber() {
    return position().number();
  }

  /**
   * A change to one document.
   *
   * @param changes with {@code _version} filled in. A large amendment has several elements for one
   *     shard, which iteration reads from the log one at a time: it blocks, and may throw
   *     COMMIT_LOG_UNAVAILABLE. A row that moves is a delete at one shard and an insert at another,
   *     in either order
   * @param uploadId the {@link ChangePart#findUploadId} of the parts behind changes
   * @param inlineByteCount the size of the encoded changes that this object holds
   */
  record Amendment(
      LogPosition position,
      Instant time,
      DocumentId documentId,
      AmendmentInfo info,
      Iterable<ShardChange> changes,
      long uploadId,
      long inlineByteCount)
      implements Commit {
    /** Returns whether iterating over changes reads from the log. */
    public boolean isChunked() {
      return uploadId != 0;
    }
  }

  /**
   * Bulk-loaded segments that become visible. Copies of the ids in idBounds are incomplete after
   * it.
   */
  record Import(
      LogPosition position,
      Instant time,
      String importId,
      Map<String, byte[]> manifestsByShard,
      IdRange idBounds)
      implements Commit {
    /** The prefix of the importId of each {@linkplain CommitLog#commitFence fence}. */
    public static final String FENCE_ID_PREFIX = "fence-";

    /** Returns whether this is a fence, which changes no shard and no id. */
    public boolean isFence() {
      return importId.startsWith(FENCE_ID_PREFIX);
    }
  }
}
