package io.docfed.source.client;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.source.wire.OwnerCall;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes invisible data to shards, ahead of the log entry that makes it visible. Thread-safe.
 *
 * <p>A write succeeds once a majority of the shard's replicas (one of two) hold it durably, and
 * otherwise fails with SOURCE_UNREACHABLE, naming the source.
 */
public interface ShardWriter {
  /**
   * Has the shard check the changes and save them as an intent, without blocking. An intent needs
   * no cleanup: the next commit to its document removes it, or else it expires.
   *
   * @param snapshot the snapshot that the changes were computed from
   */
  CompletableFuture<Void> prepare(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline);

  /** Like {@link #prepare}, but one replica only checks the changes, and keeps nothing. */
  CompletableFuture<Void> checkChanges(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline);

  /**
   * Returns the unmapped data that the change would delete or update in the database of any
   * replica. Each replica has a database of its own, so their unmapped data can differ.
   *
   * @param moveHash the body hash of an amendment that moves the removed rows. All replicas must
   *     answer, and its commit then destroys no data that is added later. Null to omit the replicas
   *     that fail, unless all do
   */
  CompletableFuture<List<UnmappedData>> listAffectedData(
      Shard shard,
      DocumentChange change,
      @Nullable HashCode moveHash,
      Snapshot snapshot,
      Deadline deadline);

  /**
   * Returns the change with the values of its computed fields, from the first replica that answers.
   */
  CompletableFuture<DocumentChange> computeValues(
      Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline);

  /** Returns the rules of each replica that answers, which are those that can refuse a prepare. */
  CompletableFuture<List<WriteRule>> listWriteRules(
      Shard shard, Snapshot snapshot, Deadline deadline);

  /**
   * Like {@link #prepare}, for the shard's parts of a large amendment, whose chunks it reads from
   * the log. Nothing may change the document between the snapshot and that amendment. Gives slow
   * replicas time to finish as well, because they would otherwise stall at the commit.
   */
  CompletableFuture<Void> prepareUploaded(
      Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline);

  /**
   * Tells the shard, until lease is cancelled, that a large amendment of the document may still
   * commit. Without a lease, the shard fences it once it delays another write. Does not block.
   */
  void leaseUploaded(Shard shard, DocumentId id, Deadline lease);

  /** Calls the node that follows a live source's database, without blocking. */
  <R> CompletableFuture<R> callOwnerDatabase(Source source, OwnerCall<R> call, Deadline deadline);

  /**
   * Begins to stage the shard's part of an import. {@code importId} matches [A-Za-z0-9_-]{1,64}.
   */
  ShardImport beginImport(Shard shard, String importId, Deadline deadline);
}
