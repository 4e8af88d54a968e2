package io.docfed.mediator.load;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Shards that keep each import in memory, and show those that the log has committed. */
final class StagingShards implements ShardWriter, SourceClient {
  final CommitLog log;
  private final Map<String, Map<Shard, Queue<Document>>> imports = new ConcurrentHashMap<>();
  volatile Runnable beforeFinish = () -> {};
  volatile Runnable beforePartFinish = () -> {};

  StagingShards(Federation federation) {
    log = InMemoryCommitLogs.create(federation);
  }

  int countStagedImports() {
    return (int) imports.values().stream().filter(parts -> !parts.isEmpty()).count();
  }

  /** Returns the committed documents by shard name, in id order. */
  Map<String, List<Document>> listCommitted() {
    Map<String, List<Document>> documents = new TreeMap<>();
    for (Commit commit :
        log.readHead(Deadline.createUnlimited()).snapshot().number() == 0
            ? List.<Commit>of()
            : log.readCommits(null, LogPosition.createUnverified(0), Deadline.createUnlimited())
                .commits()) {
      imports
          .get(((Commit.Import) commit).importId())
          .forEach(
              (shard, part) ->
                  documents.computeIfAbsent(shard.getName(), _ -> new ArrayList<>()).addAll(part));
    }
    documents.values().forEach(list -> list.sort(Comparator.comparing(Document::id)));
    return documents;
  }

  @Override
  public CompletableFuture<Void> checkChanges(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> prepareUploaded(
      Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline) {
    throw new AssertionError("imports do not prepare amendments");
  }

  @Override
  public CompletableFuture<List<UnmappedData>> listAffectedData(
      Shard shard,
      DocumentChange change,
      @Nullable HashCode moveHash,
      Snapshot snapshot,
      Deadline deadline) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<DocumentChange> computeValues(
      Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<WriteRule>> listWriteRules(
      Shard shard, Snapshot snapshot, Deadline deadline) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void leaseUploaded(Shard shard, DocumentId id, Deadline lease) {
    throw new AssertionError("imports do not prepare amendments");
  }

  @Override
  public <R> CompletableFuture<R> callOwnerDatabase(
      Source source, OwnerCall<R> call, Deadline deadline) {
    throw new AssertionError("the federation has no live source, but " + source + " got " + call);
  }

  @Override
  public ShardImport beginImport(Shard shard, String importId, Deadline deadline) {
    Map<Shard, Queue<Document>> parts =
        imports.computeIfAbsent(importId, _ -> new ConcurrentHashMap<>());
    Queue<Document> part = parts.computeIfAbsent(shard, _ -> new ConcurrentLinkedQueue<>());
    return new ShardImport() {
      @Override
      public int getReplicaCount() {
        return 1;
      }

      @Override
      public BulkLoad beginLoad() {
        return new BulkLoad() {
          @Override
          public void add(Document document) {
            part.add(document);
          }

          @Override
          public void finish() {
            beforeFinish.run();
          }

          @Override
          public void close() {}
        };
      }

      @Override
      public void generate(
          String generatorName, Map<String, String> parameters, LongConsumer progress) {
        throw new UnsupportedOperationException();
      }

      @Override
      public byte[] finish() {
        beforePartFinish.run();
        return new byte[0];
      }

      @Override
      public void renewLease() {}

      @Override
      public void discard() {
        parts.remove(shard);
      }
    };
  }

  @Override
  @SuppressWarnings("unchecked") // The importer sends only finds.
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    Subquery.Find find = (Subquery.Find) subquery;
    List<DocumentId> ids =
        listCommitted().getOrDefault(shard.getName(), List.of()).stream()
            .filter(find.selection()::matches)
            .map(Document::id)
            .limit(find.limit())
            .toList();
    return CompletableFuture.completedFuture(
        new Response<>((R) new FindResult(IdList.copyOf(ids), List.of()), 0));
  }

  @Override
  public boolean isReachable(Shard shard) {
    return true;
  }

  @Override
  public CompletableFuture<Void> prepare(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    throw new UnsupportedOperationException();
  }
}
