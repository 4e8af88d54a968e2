package io.docfed.commitlog;

import io.docfed.model.change.DocumentChange;

/** Row changes at the shard with this {@link Shard#name}. */
public record ShardChange(String shardName, DocumentChange change) {
  /**
   * The {@code _version} of a header whose commit number is not yet assigned. Readers of the log
   * see the commit's own number in an after row, and the preceding number in a before row.
   */
  public static final long UNASSIGNED_VERSION = Long.MAX_VALUE;
}
