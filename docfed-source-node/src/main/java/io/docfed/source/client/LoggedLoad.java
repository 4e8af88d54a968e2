package io.docfed.source.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.value.Document;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.wire.DocumentEncoder;
import io.docfed.source.wire.LoggedImport;
import java.util.concurrent.CompletableFuture;

/** A shard's only load of an import, whose documents also go to the commit log. */
public final class LoggedLoad implements BulkLoad {
  private final BulkLoad target;
  private final CommitLog log;
  private final String importId;
  private final Shard shard;
  private final Deadline deadline;
  private final DocumentEncoder encoder = new DocumentEncoder(this::uploadChunk);
  private CompletableFuture<?> previousUpload = CompletableFuture.completedFuture(true);
  private long chunkCount;
  private long documentCount;

  public LoggedLoad(
      BulkLoad target, CommitLog log, String importId, Shard shard, Deadline deadline) {
    this.target = target;
    this.log = log;
    this.importId = importId;
    this.shard = shard;
    this.deadline = deadline;
  }

  /**
   * Returns whether the shard's replicas would not protect an import. An external database may fail
   * over to, or be restored from, a state that precedes it.
   */
  public static boolean isNeeded(Shard shard, int replicaCount) {
    return replicaCount == 1 || shard.source().store().getProperties().hasExternalDatabase();
  }

  @Override
  public void add(Document document) {
    target.add(document);
    encoder.writeDocument(document);
    documentCount++;
  }

  /** Uploads one chunk while the next is encoded. */
  private void uploadChunk(byte[] documents) {
    for (byte[] part : LoggedImport.splitChunk(documents)) {
      var _ = deadline.await(previousUpload);
      ImportChunkId id = new ImportChunkId(importId, shard.getName(), chunkCount++);
      previousUpload =
          CompletableFuture.runAsync(
              () -> log.uploadImportChunk(id, part, deadline), Thread::startVirtualThread);
    }
  }

  @Override
  public void finish() {
    encoder.flush();
    var _ = deadline.await(previousUpload);
    target.finish();
  }

  /** Returns the shard's manifest, after {@link #finish}. */
  public byte[] getManifest() {
    return new LoggedImport(chunkCount, documentCount).encode();
  }

  @Override
  public void close() {
    target.close();
  }
}
