package io.docfed.commitlog;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A committed entry of the log. */
public sealed interface Commit {
  LogPosition position();

  /** Returns the wall-clock time at the log's leader. It is for display, and orders nothing. */
  Instant time();

  default long getNumber() {
    return position().number();
  }

  /** Returns the changed documents of a {@link DocumentChanges} commit, and none of any other. */
  default List<Amendment> amendments() {
    return List.of();
  }

  /**
   * Returns whether the commit changes ids without listing them, in a range that passes the test.
   */
  default boolean changesUnlistedIds(Predicate<IdRange> isRelevant) {
    return switch (this) {
      case Import imported -> isRelevant.test(imported.idBounds());
      case BulkCapture capture -> isRelevant.test(capture.idBounds());
      default -> false;
    };
  }

  /**
   * Returns the other shards that a transaction or an import changes, if it was read for one shard.
   */
  default Set<String> otherShardNames() {
    return Set.of();
  }

  /** Returns this commit with the given {@link #otherShardNames}, if its type has them. */
  default Commit withOtherShardNames(Set<String> names) {
    return this;
  }

  /** A commit that lists its row changes. All of them become visible at its number. */
  sealed interface DocumentChanges extends Commit {
    /** Returns one element for each document that changes at the reader's shard or id range. */
    @Override
    List<Amendment> amendments();

    /** Returns whether iterating over the changes of any document reads from the log. */
    default boolean isChunked() {
      return amendments().stream().anyMatch(Amendment::isChunked);
    }
  }

  /** A user's changes to one or more documents. */
  record Transaction(
      LogPosition position, Instant time, List<Amendment> amendments, Set<String> otherShardNames)
      implements DocumentChanges {
    public Transaction(LogPosition position, Instant time, List<Amendment> amendments) {
      this(position, time, amendments, Set.of());
    }

    @Override
    public Transaction withOtherShardNames(Set<String> names) {
      return new Transaction(position, time, amendments, names);
    }
  }

  /** The net changes of whole transactions that a live source's owner has committed. */
  record Capture(LogPosition position, Instant time, String sourceName, List<Amendment> amendments)
      implements DocumentChanges {}

  /**
   * A {@link Capture} that is too large to list its documents, so it has no {@link #amendments}.
   *
   * @param changes those at the reader's shard, or at all. Iteration reads them from the log
   */
  record BulkCapture(
      LogPosition position,
      Instant time,
      String sourceName,
      IdRange idBounds,
      Iterable<ShardChange> changes)
      implements DocumentChanges {
    @Override
    public List<Amendment> amendments() {
      return List.of();
    }

    @Override
    public boolean isChunked() {
      return true;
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
      IdRange idBounds,
      Set<String> otherShardNames)
      implements Commit {
    public Import(
        LogPosition position,
        Instant time,
        String importId,
        Map<String, byte[]> manifestsByShard,
        IdRange idBounds) {
      this(position, time, importId, manifestsByShard, idBounds, Set.of());
    }

    @Override
    public Import withOtherShardNames(Set<String> names) {
      return new Import(position, time, importId, manifestsByShard, idBounds, names);
    }
  }

  /**
   * Rows that a shard's database holds without a commit become part of its state. Copies of the ids
   * in idBounds are invalid after it.
   *
   * @param manifest describes the rows to the shard's replicas
   */
  record Baseline(
      LogPosition position,
      Instant time,
      String baselineId,
      String shardName,
      byte[] manifest,
      IdRange idBounds)
      implements Commit {}

  /**
   * Changes no data, and invalidates the writes that read an older snapshot.
   *
   * @param shardNames the shards whose writes it invalidates, or empty for all
   */
  record Fence(LogPosition position, Instant time, Set<String> shardNames) implements Commit {}

  /** A version of the cluster definition. It invalidates every write that read an older one. */
  record DefinitionChange(LogPosition position, Instant time, long version, byte[] definition)
      implements Commit {}

  /**
   * One document's part of a {@link DocumentChanges} commit.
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
      long inlineByteCount) {
    public long getNumber() {
      return position.number();
    }

    /** Returns whether iterating over changes reads from the log. */
    public boolean isChunked() {
      return uploadId != 0;
    }
  }
}
