package io.docfed.source.node.transfer;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.ResumableImports;
import io.docfed.source.client.ShardImport;
import io.docfed.source.node.prepare.Reservations;
import io.docfed.source.node.recovery.SharedCommits;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.source.wire.GeneratedImport;
import io.docfed.source.wire.ImportDigest;
import io.docfed.source.wire.LoadChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The imports that a shard has begun to stage and not yet attached. Thread-safe.
 *
 * <p>An unfinished import can never commit with this node's copy, so it is deleted after a restart
 * or an hour without a message. A finished one stays until it commits, or the log has abandoned it.
 * The node asks for that when the importer no longer renews its lease.
 */
public final class ImportStaging {
  private static final String PREFIX = "import/";

  /** The journal record of a finished import is its {@link ImportDigest}. */
  private static final byte[] UNFINISHED = {0};

  private static final Pattern IMPORT_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");
  private static final long MAX_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  /** A generated import can be resumed. */
  private static final long MAX_GENERATED_IDLE_NANOS = TimeUnit.DAYS.toNanos(7);

  /** For an import that may block another write, or that another import has overtaken. */
  private static final long MAX_CONTESTED_IDLE_NANOS = 4 * ShardImport.RENEWAL_INTERVAL.toNanos();

  private static final long MIN_IDS_PER_THREAD = 50_000;

  /** A generating thread's buffers in the store take up to about this much of the heap. */
  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  private static final int PROGRESS_INTERVAL = 4096;
  private static final long LONG_IMPORT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class Load {
    final BulkLoad target;
    final DocumentDecoder decoder;
    int nextSequence;

    Load(Schema schema, Source source, BulkLoad target) {
      this.target = target;
      decoder = new DocumentDecoder(schema, source, target);
    }
  }

  private static final class UnfinishedImport {
    final Map<Long, Load> loads = new ConcurrentHashMap<>();
    final AtomicLong documentCount = new AtomicLong();
    final LongAdder checksum = new LongAdder();

    volatile long activityNanos = System.nanoTime();

    /** Set once a generator has staged all documents. */
    volatile @Nullable ImportDigest generatedDigest;
  }

  private final Schema schema;
  private final Shard shard;
  private final Store store;
  private final VersionedStore versions;
  private final Map<String, UnfinishedImport> unfinished = new ConcurrentHashMap<>();
  private final Map<String, ImportDigest> finished = new ConcurrentHashMap<>();

  /** The nanoTime of the last message of each finished import. */
  private final Map<String, Long> finishedActivityNanos = new ConcurrentHashMap<>();

  /** The imports whose dry run would be invalid after any change to a store with triggers. */
  private final Set<String> exclusiveIds = ConcurrentHashMap.newKeySet();

  private volatile long attachmentNanos = System.nanoTime();

  /** Held while an import is generated or discarded, so that a retry waits for the last attempt. */
  private final Object generationLock = new Object();

  private final Cache<String, Long> firstRenewalNanos =
      CacheBuilder.newBuilder()
          .expireAfterAccess(ShardImport.RENEWAL_INTERVAL.multipliedBy(5))
          .build();

  public ImportStaging(Schema schema, Shard shard, Store store, VersionedStore versions) {
    this.schema = schema;
    this.shard = shard;
    this.store = store;
    this.versions = versions;
  }

  public void load() {
    List<String> abandoned = new ArrayList<>();
    store.scanJournal(
        PREFIX,
        (key, value) -> {
          String importId = key.substring(PREFIX.length());
          if (Arrays.equals(value, UNFINISHED)) {
            abandoned.add(importId);
          } else {
            ImportDigest digest = ImportDigest.decode(value);
            finished.put(importId, digest);
            if (digest.documentCount() > 0) {
              exclusiveIds.add(importId);
            }
            finishedActivityNanos.put(importId, System.nanoTime());
          }
        });
    abandoned.forEach(this::deleteStaged);
  }

  private synchronized UnfinishedImport begin(String importId) {
    if (shard.source().readOnly()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "source " + shard.source() + " is read-only");
    }
    if (!IMPORT_ID.matcher(importId).matches() || finished.containsKey(importId)) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "import id " + importId + " is invalid or used");
    }
    UnfinishedImport staged = unfinished.get(importId);
    if (staged == null) {
      versions.writeJournal(new JournalUpdate(Map.of(PREFIX + importId, UNFINISHED), List.of()));
      staged = new UnfinishedImport();
      unfinished.put(importId, staged);
    }
    staged.activityNanos = System.nanoTime();
    return staged;
  }

  public void addChunk(LoadChunk chunk) {
    UnfinishedImport staged = begin(chunk.importId());
    if (chunk.sequence() == 0) {
      staged.loads.put(
          chunk.loadId(),
          new Load(schema, shard.source(), OwnIdLoad.begin(store, shard, chunk.importId())));
    }
    Load load = staged.loads.get(chunk.loadId());
    if (load == null) {
      throw reportIncomplete(chunk.importId());
    }
    synchronized (load) {
      if (load.nextSequence++ != chunk.sequence()) {
        throw reportIncomplete(chunk.importId());
      }
      if (chunk.documents().length > 0) {
        load.decoder.readChunk(chunk.documents());
        return;
      }
      staged.documentCount.addAndGet(load.decoder.finish());
      staged.loads.remove(chunk.loadId());
      load.target.close();
    }
  }

  /**
   * Stages a generated import on several threads, and returns its digest. A complete attempt is
   * kept, so that concurrent requests do not discard each other's work. Any other is replaced.
   *
   * @param origin this shard, or the ancestor for which the import has committed. The digest is of
   *     all its documents
   * @param originSchema that of origin's definition, which may have parts that were dropped since,
   *     or null for the active one
   * @param progress receives the document count so far, from any thread, and stops the work by
   *     throwing
   */
  public ImportDigest generate(
      String importId,
      GeneratedImport generatedImport,
      Shard origin,
      @Nullable Schema originSchema,
      LongConsumer progress) {
    synchronized (generationLock) {
      UnfinishedImport staged = unfinished.get(importId);
      ImportDigest digest = staged == null ? finished.get(importId) : staged.generatedDigest;
      if (digest != null && digest.checksum() != 0) {
        return digest;
      }
      discard(importId);
      return runGenerator(importId, generatedImport, origin, originSchema, progress);
    }
  }

  private ImportDigest runGenerator(
      String importId,
      GeneratedImport generatedImport,
      Shard origin,
      @Nullable Schema originSchema,
      LongConsumer progress) {
    UnfinishedImport staged = begin(importId);
    DocumentGenerator generator = DocumentGenerator.getByName(generatedImport.generatorName());
    // The threads divide the shard's own range, outside which they would have nothing to do.
    long documentCount = generator.countDocuments(generatedImport.parameters());
    IdRange ids =
        origin
            .getIdRange()
            .intersect(new IdRange(DocumentId.of(1), DocumentId.of(documentCount + 1)));
    long startId = (Long) Objects.requireNonNull(ids.start()).getStoredValue();
    long idCount = Math.max(0, (Long) Objects.requireNonNull(ids.end()).getStoredValue() - startId);
    Runtime runtime = Runtime.getRuntime();
    long maxThreadCount =
        Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors());
    int threadCount = (int) Math.clamp(idCount / MIN_IDS_PER_THREAD, 1, maxThreadCount);
    Schema generatedSchema = Objects.requireNonNullElse(originSchema, schema);
    List<Callable<Boolean>> parts = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      long firstId = startId + idCount * i / threadCount;
      long lastId = startId + idCount * (i + 1) / threadCount - 1;
      parts.add(
          () -> {
            try (BulkLoad load = OwnIdLoad.begin(store, shard, importId)) {
              generator.generateShard(
                  generatedSchema,
                  origin,
                  generatedImport.parameters(),
                  firstId,
                  lastId,
                  document -> {
                    load.add(originSchema == null ? document : projectDocument(document));
                    staged.checksum.add(ImportDigest.hashDocument(generatedSchema, document));
                    long count = staged.documentCount.incrementAndGet();
                    if (count % PROGRESS_INTERVAL == 0) {
                      staged.activityNanos = System.nanoTime();
                      progress.accept(count);
                    }
                  });
              load.finish();
            }
            return true;
          });
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      parts.stream().map(executor::submit).toList().forEach(ImportStaging::awaitPart);
    }
    if (threadCount > 1) {
      // Queries promote so little that no full collection would ever return the builders' heap,
      // which the page cache needs. See journal/scaling.md.
      System.gc();
    }
    ImportDigest digest = new ImportDigest(staged.documentCount.get(), staged.checksum.sum());
    staged.generatedDigest = digest;
    return digest;
  }

  /** Returns the rows of an earlier schema's document that the source's views still have. */
  private Document projectDocument(Document document) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(schema.fragmentIndexCount(), List.of()));
    for (FragmentView view : shard.source().views()) {
      if (view.fragment().index() < document.rowsByFragment().size()) {
        rows.set(
            view.fragment().index(),
            Lists.transform(document.getRows(view.fragment()), row -> row.project(view.fields())));
      }
    }
    return new Document(document.id(), rows);
  }

  private static void awaitPart(Future<Boolean> part) {
    try {
      Uninterruptibles.getUninterruptibly(part);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** Records durably that the import is complete, if this node has all of its documents. */
  public void finish(String importId, long expectedDocumentCount) {
    ImportDigest earlier = finished.get(importId);
    if (earlier != null && earlier.documentCount() == expectedDocumentCount) {
      return;
    }
    UnfinishedImport staged = begin(importId);
    if (staged.documentCount.get() != expectedDocumentCount) {
      throw reportIncomplete(importId);
    }
    closeLoads(staged);
    if (expectedDocumentCount == 0) {
      try (BulkLoad empty = store.beginLoad(importId)) {
        empty.finish();
      }
    }
    ImportDigest digest = new ImportDigest(expectedDocumentCount, staged.checksum.sum());
    versions.writeJournal(new JournalUpdate(Map.of(PREFIX + importId, digest.encode()), List.of()));
    store.sync();
    finishedActivityNanos.put(importId, System.nanoTime());
    finished.put(importId, digest);
    unfinished.remove(importId);
  }

  private DocfedException reportIncomplete(String importId) {
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        "a node of %s missed a part of import %s".formatted(shard, importId));
  }

  public @Nullable ImportDigest findFinished(String importId) {
    return finished.get(importId);
  }

  /** Attaches a committed import, or returns false if this node did not finish staging it. */
  public synchronized boolean tryAttach(Commit.Import commit, SharedCommits sharedCommits) {
    String importId = commit.importId();
    if (finished.remove(importId) == null) {
      return false;
    }
    finishedActivityNanos.remove(importId);
    attachmentNanos = System.nanoTime();
    JournalUpdate update = ShardData.advanceTo(commit.position(), List.of(PREFIX + importId));
    versions.attachImport(
        commit.getNumber(), importId, sharedCommits.addRecords(update, List.of(commit)));
    exclusiveIds.remove(importId);
    return true;
  }

  /**
   * Runs the step that tries and finishes the import. {@link #checkNoExclusiveImport} throws from
   * its start until it has failed, or the import is attached or discarded.
   */
  <T> T finishExclusively(String importId, Supplier<T> step) {
    exclusiveIds.add(importId);
    try {
      return step.get();
    } finally {
      synchronized (this) {
        if (!finished.containsKey(importId)) {
          exclusiveIds.remove(importId);
        }
      }
    }
  }

  public void checkNoExclusiveImport() {
    if (!exclusiveIds.isEmpty()) {
      throw Reservations.ReservedValueException.createForTriggers("an import");
    }
  }

  /** Deletes a staged import. One that is attached or unknown is left alone. */
  public void discard(String importId) {
    synchronized (generationLock) {
      discardStaged(importId);
    }
  }

  private synchronized void discardStaged(String importId) {
    finishedActivityNanos.remove(importId);
    UnfinishedImport staged = unfinished.remove(importId);
    if (staged != null) {
      closeLoads(staged);
    }
    if (finished.remove(importId) != null) {
      // The files must never be missing while the journal calls the import finished.
      versions.writeJournal(new JournalUpdate(Map.of(PREFIX + importId, UNFINISHED), List.of()));
      store.sync();
    } else if (staged == null) {
      return;
    }
    deleteStaged(importId);
  }

  private void deleteStaged(String importId) {
    store.discardImport(importId);
    exclusiveIds.remove(importId);
    versions.writeJournal(new JournalUpdate(Map.of(), List.of(PREFIX + importId)));
  }

  /** Returns whether an importer has been renewing its lease for long, and still does. */
  public boolean hasLongImport() {
    long nowNanos = System.nanoTime();
    return firstRenewalNanos.asMap().values().stream()
        .anyMatch(nanos -> nowNanos - nanos > LONG_IMPORT_NANOS);
  }

  void renewLease(String importId) {
    firstRenewalNanos.asMap().computeIfAbsent(importId, _ -> System.nanoTime());
    finishedActivityNanos.replace(importId, System.nanoTime());
    UnfinishedImport staged = unfinished.get(importId);
    if (staged != null) {
      staged.activityNanos = System.nanoTime();
    }
  }

  /**
   * Runs a check of the store. If that refuses, and an import whose lease has expired may hold the
   * conflicting value, abandons the import and checks again.
   *
   * @param ownImportId the import that is checked, or an empty string
   */
  public <T> T callWithoutAbandonedImports(CommitLog log, String ownImportId, Supplier<T> check) {
    try {
      return check.get();
    } catch (DocfedException e) {
      boolean mayConflict =
          e instanceof Reservations.ReservedValueException
              ? !exclusiveIds.isEmpty()
              : e.getCode() == ErrorCode.INVALID_REQUEST && shard.source().hasOwnerRows();
      if (!mayConflict) {
        throw e;
      }
      Map<String, Long> activityNanos = new HashMap<>(finishedActivityNanos);
      unfinished.forEach((importId, staged) -> activityNanos.put(importId, staged.activityNanos));
      activityNanos.remove(ownImportId);
      boolean hasDiscarded = false;
      for (Map.Entry<String, Long> entry : activityNanos.entrySet()) {
        if (System.nanoTime() - entry.getValue() > MAX_CONTESTED_IDLE_NANOS) {
          hasDiscarded |= tryAbandon(log, entry.getKey());
        }
      }
      if (!hasDiscarded) {
        throw e;
      }
      return check.get();
    }
  }

  /** Returns false, and keeps the import, if it has committed and is not attached yet. */
  @CanIgnoreReturnValue
  private boolean tryAbandon(CommitLog log, String importId) {
    if (ResumableImports.abandonImport(log, importId) > versions.getPosition()) {
      return false;
    }
    discardStaged(importId);
    return true;
  }

  public void discardAbandoned(CommitLog log) {
    finishedActivityNanos.forEach(
        (importId, activityNanos) -> {
          ImportDigest digest = finished.get(importId);
          long maxIdleNanos =
              digest != null && digest.checksum() != 0 ? MAX_GENERATED_IDLE_NANOS : MAX_IDLE_NANOS;
          boolean isOvertaken = attachmentNanos - activityNanos > 0;
          if (System.nanoTime() - activityNanos
              > (isOvertaken ? MAX_CONTESTED_IDLE_NANOS : maxIdleNanos)) {
            tryAbandon(log, importId);
          }
        });
    unfinished.forEach(
        (importId, staged) -> {
          if (System.nanoTime() - staged.activityNanos > MAX_IDLE_NANOS) {
            discard(importId);
          }
        });
  }

  public void closeLoads() {
    unfinished.values().forEach(ImportStaging::closeLoads);
  }

  private static void closeLoads(UnfinishedImport staged) {
    for (Load load : staged.loads.values()) {
      synchronized (load) {
        load.nextSequence = -1;
        load.target.close();
      }
    }
    staged.loads.clear();
  }
}
