package io.docfed.source.client;

import com.google.errorprone.annotations.Immutable;
import org.jspecify.annotations.Nullable;

/**
 * Why a source node is not ready, or what limits a ready one. Programs test the code; the message
 * is for people.
 */
@Immutable
public record StatusReason(Code code, String message) {
  public static final StatusReason NONE = new StatusReason(Code.NONE, "");

  /** The names are part of the protocol. */
  public enum Code {
    NONE,
    /** The node has not compared its store with the commit log yet. */
    STARTING,
    /** The store does not open, or a call to it has failed. */
    STORE_UNAVAILABLE,
    /** The store has applied a commit that the log lacks. */
    LOG_DIVERGED,
    CATCHING_UP,
    /** The node copies a replica, or loads an import from the log. */
    COPYING,
    /** The store lacks rows that the log does not hold, and no replica has sent them. */
    ROWS_MISSING,
    /** The database has other rows than the shard, so it can take no copy either. */
    ROWS_DIFFER,
    /** The shard's rows were to be replaced, and no baseline has done that. */
    BASELINE_REQUIRED,
    /** Only another replica's answer can confirm the store's rows. */
    AWAITING_REPLICA,
    /** The node records rows or versions that no commit has written. */
    ADOPTING,
    /** The database refuses a committed change. */
    COMMIT_REFUSED,
    /** The node has not compared its ids with those of the other partitions. */
    ID_CHECK_PENDING,
    /** Another shard has one of the node's ids. Only an operator can resolve that. */
    ID_CONFLICT,
    /** The store does not open under the active definition. */
    DEFINITION_REFUSED,
    /** The active definition has no such node. */
    DEFINITION_PENDING,
    LAGGING,
    /** The disk or the database completes no write. */
    STALLED,
    /** The disk is full or damaged. */
    STORE_FAILED;

    public StatusReason withMessage(@Nullable String message) {
      return new StatusReason(this, String.valueOf(message));
    }
  }
}
