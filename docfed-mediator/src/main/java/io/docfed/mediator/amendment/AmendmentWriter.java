package io.docfed.mediator.amendment;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.wire.OwnerCall;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Every write of a coordinator. {@link ShardWriter} and {@link CommitLog} describe the methods. */
sealed interface AmendmentWriter {
  CompletableFuture<Void> prepare(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline);

  CompletableFuture<Void> prepareUploaded(
      Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline);

  CompletableFuture<Void> checkChanges(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline);

  CompletableFuture<List<UnmappedData>> listAffectedData(
      Shard shard,
      DocumentChange change,
      @Nullable HashCode moveHash,
      Snapshot snapshot,
      Deadline deadline);

  CompletableFuture<List<WriteRule>> listWriteRules(
      Shard shard, Snapshot snapshot, Deadline deadline);

  CompletableFuture<DocumentChange> computeValues(
      Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline);

  void leaseUploaded(Shard shard, DocumentId id, Deadline lease);

  <R> CompletableFuture<R> callOwnerDatabase(Source source, OwnerCall<R> call, Deadline deadline);

  ChangePart uploadChunk(long readSnapshot, ShardChange change);

  void discardChunks(List<ChangePart> chunks);

  Decision commitAmendments(AmendmentBatch batch);

  Commit.@Nullable Amendment abortUnlessCommitted(String amendmentId);

  /** Writes to the sources and the log. */
  record Durable(ShardWriter shards, CommitLog log) implements AmendmentWriter {
    @Override
    public CompletableFuture<Void> checkChanges(
        Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
      return shards.checkChanges(shard, changes, snapshot, deadline);
    }

    @Override
    public CompletableFuture<Void> prepare(
        Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
      return shards.prepare(shard, changes, snapshot, deadline);
    }

    @Override
    public CompletableFuture<Void> prepareUploaded(
        Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline) {
      return shards.prepareUploaded(shard, id, parts, snapshot, deadline);
    }

    @Override
    public CompletableFuture<List<UnmappedData>> listAffectedData(
        Shard shard,
        DocumentChange change,
        @Nullable HashCode moveHash,
        Snapshot snapshot,
        Deadline deadline) {
      return shards.listAffectedData(shard, change, moveHash, snapshot, deadline);
    }

    @Override
    public CompletableFuture<DocumentChange> computeValues(
        Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline) {
      return shards.computeValues(shard, change, snapshot, deadline);
    }

    @Override
    public CompletableFuture<List<WriteRule>> listWriteRules(
        Shard shard, Snapshot snapshot, Deadline deadline) {
      return shards.listWriteRules(shard, snapshot, deadline);
    }

    @Override
    public void leaseUploaded(Shard shard, DocumentId id, Deadline lease) {
      shards.leaseUploaded(shard, id, lease);
    }

    @Override
    public <R> CompletableFuture<R> callOwnerDatabase(
        Source source, OwnerCall<R> call, Deadline deadline) {
      return shards.callOwnerDatabase(source, call, deadline);
    }

    @Override
    public ChangePart uploadChunk(long readSnapshot, ShardChange change) {
      return log.uploadChunk(readSnapshot, change, Deadline.createUnlimited());
    }

    @Override
    public void discardChunks(List<ChangePart> chunks) {
      log.discardChunks(chunks, Deadline.createUnlimited());
    }

    @Override
    public Decision commitAmendments(AmendmentBatch batch) {
      return log.commitAmendments(batch, Deadline.createUnlimited());
    }

    @Override
    public Commit.@Nullable Amendment abortUnlessCommitted(String amendmentId) {
      return log.abortUnlessCommitted(amendmentId, Deadline.createUnlimited());
    }
  }

  /** Reports success for every write, and sends none. For the warm-up. */
  record DryRun() implements AmendmentWriter {
    @Override
    public CompletableFuture<Void> checkChanges(
        Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> prepare(
        Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> prepareUploaded(
        Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<UnmappedData>> listAffectedData(
        Shard shard,
        DocumentChange change,
        @Nullable HashCode moveHash,
        Snapshot snapshot,
        Deadline deadline) {
      return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<DocumentChange> computeValues(
        Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline) {
      return CompletableFuture.completedFuture(change);
    }

    @Override
    public CompletableFuture<List<WriteRule>> listWriteRules(
        Shard shard, Snapshot snapshot, Deadline deadline) {
      return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public void leaseUploaded(Shard shard, DocumentId id, Deadline lease) {}

    /** An owner's database has no way to pretend. */
    @Override
    public <R> CompletableFuture<R> callOwnerDatabase(
        Source source, OwnerCall<R> call, Deadline deadline) {
      return CompletableFuture.failedFuture(
          Refusals.createInvalid("a dry run cannot call the database of source " + source));
    }

    @Override
    public ChangePart uploadChunk(long readSnapshot, ShardChange change) {
      return new ChangePart.Chunk(change.shardName(), readSnapshot, 0);
    }

    @Override
    public void discardChunks(List<ChangePart> chunks) {}

    @Override
    public Decision commitAmendments(AmendmentBatch batch) {
      return new Decision.Accepted(batch.readSnapshot());
    }

    @Override
    public Commit.@Nullable Amendment abortUnlessCommitted(String amendmentId) {
      return null;
    }
  }
}
