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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** A load of an import whose documents also go to the commit log. */
public final class LoggedLoad implements BulkLoad {
  /** A chunk that has reached this size ends with its document. */
  private static final int MIN_CHUNK_BYTES = 192 << 10;

  /**
   * The chunks of all loads of one shard and import, which read as those of a single load.
   * Thread-safe.
   */
  public static final class Upload {
    private final CommitLog log;
    private final String importId;
    private final Shard shard;
    private final Deadline deadline;
    private final AtomicLong documentCount = new AtomicLong();

    /** Held from a document's first chunk to its last, so that those are consecutive. */
    private final ReentrantLock lock = new ReentrantLock();

    private long chunkCount;

    public Upload(CommitLog log, String importId, Shard shard, Deadline deadline) {
      this.log = log;
      this.importId = importId;
      this.shard = shard;
      this.deadline = deadline;
    }

    /** Returns the shard's manifest, once every load has finished. */
    public byte[] getManifest() {
      return new LoggedImport(chunkCount, documentCount.get()).encode();
    }
  }

  private final BulkLoad target;
  private final Upload upload;
  private final DocumentEncoder encoder = new DocumentEncoder(this::uploadChunk);
  private CompletableFuture<?> previousUpload = CompletableFuture.completedFuture(true);

  public LoggedLoad(BulkLoad target, Upload upload) {
    this.target = target;
    this.upload = upload;
  }

  /** Creates a shard's only load. */
  public LoggedLoad(
      BulkLoad target, CommitLog log, String importId, Shard shard, Deadline deadline) {
    this(target, new Upload(log, importId, shard, deadline));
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
    try {
      encoder.writeDocument(document);
      if (upload.lock.isHeldByCurrentThread() || encoder.getPendingBytes() >= MIN_CHUNK_BYTES) {
        encoder.flush();
      }
    } finally {
      releaseLock();
    }
    upload.documentCount.incrementAndGet();
  }

  /** Uploads one chunk while the next is encoded. */
  private void uploadChunk(byte[] documents) {
    for (byte[] part : LoggedImport.splitChunk(documents)) {
      var _ = upload.deadline.await(previousUpload);
      if (!upload.lock.isHeldByCurrentThread()) {
        upload.lock.lock();
      }
      ImportChunkId id =
          new ImportChunkId(upload.importId, upload.shard.getName(), upload.chunkCount++);
      previousUpload =
          CompletableFuture.runAsync(
              () -> upload.log.uploadImportChunk(id, part, upload.deadline),
              Thread::startVirtualThread);
    }
  }

  private void releaseLock() {
    if (upload.lock.isHeldByCurrentThread()) {
      upload.lock.unlock();
    }
  }

  @Override
  public void finish() {
    try {
      encoder.flush();
    } finally {
      releaseLock();
    }
    var _ = upload.deadline.await(previousUpload);
    target.finish();
  }

  /** Returns the shard's manifest, after {@link #finish}. */
  public byte[] getManifest() {
    return upload.getManifest();
  }

  @Override
  public void close() {
    target.close();
  }
}
