package io.docfed.mediator.load;

import com.google.common.base.Suppliers;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportedIds;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.mediator.read.DefinitionChanges;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.backup.BackupStatus;
import io.docfed.source.client.LoggedLoad;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.store.BulkLoad;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The shards' parts of one import, from the first document to the log entry. Thread-safe. */
final class StagedImport implements AutoCloseable {
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);

  private final Federation federation;
  private final ShardWriter writer;
  private final CommitLog log;
  private final String importId;
  private final ViewImport views;
  private final Deadline deadline;
  private final Map<Shard, ShardImport> parts = new ConcurrentHashMap<>();
  private final Map<Shard, Load> loads = new ConcurrentHashMap<>();
  private final Map<String, byte[]> manifests = new ConcurrentHashMap<>();

  /** Each shard's {@link ReservationRegistry#getInvalidationId} before it last tried its part. */
  private final Map<Shard, String> invalidationIds = new ConcurrentHashMap<>();

  private final ScheduledExecutorService renewer =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("import-lease").factory());
  private final Supplier<Optional<PlacementState>> placement;
  private final Supplier<Boolean> hasIncrementalBackup;
  private volatile boolean mayHaveCommitted;
  private volatile boolean hasLoggedIds;

  private record Load(BulkLoad target, ReentrantLock lock) {}

  StagedImport(
      Federation federation,
      ShardWriter writer,
      CommitLog log,
      String importId,
      ViewImport views,
      Deadline deadline) {
    this.views = views;
    this.log = log;
    this.federation = federation;
    this.writer = writer;
    this.importId = importId;
    this.deadline = deadline;
    placement =
        Suppliers.memoize(() -> Optional.ofNullable(new PlacementLog(log).findState(deadline)));
    hasIncrementalBackup = Suppliers.memoize(() -> BackupStatus.isCommandRunning(log, deadline));
    long intervalMillis = ShardImport.RENEWAL_INTERVAL.toMillis();
    var _ =
        renewer.scheduleWithFixedDelay(
            () -> parts.values().forEach(ShardImport::renewLease),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
    long logIntervalMillis = CommitLog.IMPORT_RENEWAL_INTERVAL.toMillis();
    var _ =
        renewer.scheduleWithFixedDelay(
            this::renewLogLease, logIntervalMillis, logIntervalMillis, TimeUnit.MILLISECONDS);
  }

  private void renewLogLease() {
    try {
      if (hasLoggedChunks()) {
        log.renewImportLease(importId, Deadline.after(CommitLog.IMPORT_RENEWAL_INTERVAL));
      }
    } catch (DocfedException _) {
      // If the log has abandoned the import, its next chunk or its commit fails.
    }
  }

  private boolean hasLoggedChunks() {
    return hasLoggedIds
        || loads.values().stream().anyMatch(load -> load.target() instanceof LoggedLoad);
  }

  /** Stops renewing the lease. */
  @Override
  public void close() {
    renewer.shutdownNow();
  }

  /** Begins the shard's part again, on all replicas, including those that failed before. */
  ShardImport restartPart(Shard shard) {
    parts.remove(shard);
    return getPart(shard);
  }

  private ShardImport getPart(Shard shard) {
    return parts.computeIfAbsent(shard, _ -> writer.beginImport(shard, importId, deadline));
  }

  /** Sends each source the part of the document that its view selects. */
  void addDocument(Document document, Location location) {
    for (Source source : federation.getSources()) {
      if (!FieldFilter.matchesAll(source.getHeaderSelection(), document.getHeader())) {
        continue;
      }
      Document part = source.select(document);
      if (!source.isManaged()
          && (federation.getRootGroup().sources().contains(source) || hasValues(part))) {
        throw location.createError(
            "the document has values that belong to the %s source %s"
                .formatted(source.isLive() ? "live" : "read-only", source));
      }
      if (source.isManaged() && !part.isEmpty()) {
        Load load =
            loads.computeIfAbsent(
                federation.getShard(source, document.id()),
                shard -> new Load(beginLoad(shard), new ReentrantLock()));
        load.lock().lock();
        try {
          load.target().add(part);
        } finally {
          load.lock().unlock();
        }
      }
    }
    views.addDocument(document);
  }

  private BulkLoad beginLoad(Shard shard) {
    ShardImport part = getPart(shard);
    BulkLoad load = part.beginLoad();
    return LoggedLoad.isNeeded(shard, part.getReplicaCount())
            || hasLearner(shard)
            || hasIncrementalBackup.get()
        ? new LoggedLoad(load, log, importId, shard, deadline)
        : load;
  }

  /** A learner gets no staged documents, and would copy the whole shard again after each import. */
  private boolean hasLearner(Shard shard) {

    return placement.get().stream()
        .flatMap(state -> state.listLearners().stream())
        .anyMatch(
            learner ->
                shard.source().name().equals(learner.source())
                    && ShardLineage.inherits(learner.shardIndex(), shard.number()));
  }

  List<Shard> listShards() {
    return List.copyOf(parts.keySet());
  }

  /** See {@link ImportedIds#uploadIds}. */
  void uploadIds(Iterator<DocumentId> ids, long idCount) {
    hasLoggedIds = true;
    ImportedIds.uploadIds(log, importId, ids, idCount, deadline);
  }

  void finishViews() {
    views.finish();
  }

  /** Makes a shard's part durable. */
  void finishShard(Shard shard) {
    Load load = loads.get(shard);
    if (load != null) {
      load.target().finish();
    }
    invalidationIds.put(
        shard, ReservationRegistry.getInvalidationId(shard, log.getKnownMetadata()));
    byte[] manifest = getPart(shard).finish();
    manifests.put(
        shard.getName(),
        load != null && load.target() instanceof LoggedLoad logged
            ? logged.getManifest()
            : manifest);
  }

  /**
   * Appends the log entry, repeating it while the outcome is unknown, and returns the commit
   * number.
   */
  long commit(long checkedSnapshot, IdRange idBounds, Predicate<DocumentId> isImported) {
    Deadline commitDeadline = Deadline.after(COMMIT_TIMEOUT);
    checkReplicas();

    while (true) {
      boolean isRetry = mayHaveCommitted;
      mayHaveCommitted = true;
      try {
        return log.commitImport(
            importId,
            checkedSnapshot,
            Map.copyOf(manifests),
            idBounds,
            isImported,
            metadata -> {
              // The fence has rejected this attempt, but an earlier one may have passed it.
              mayHaveCommitted = isRetry;

              checkReplicas();
              repeatInvalidatedDryRuns(metadata);
              mayHaveCommitted = true;
            },
            commitDeadline);
      } catch (DefinitionChangedException e) {
        // Only a rejection makes the log's client read on, and every copy is rejected alike.
        mayHaveCommitted = false;
        throw e;
      } catch (DocfedException e) {
        if (!mayHaveCommitted
            || e.getCode() == ErrorCode.ALREADY_EXISTS
            || e.getCode() == ErrorCode.VERSION_CONFLICT) {
          mayHaveCommitted = false;
          throw e;
        }
        if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE || commitDeadline.isExpired()) {
          throw new DocfedException(
              e.getCode(),
              "import "
                  + importId
                  + " is either wholly committed or not at all, and the commit log did not tell which: "
                  + e.getMessage(),
              e);
        }
      }
    }
  }

  /**
   * A definition up to the checked snapshot is seen before the commit, and a later one is a fence.
   */
  private void checkReplicas() {
    parts.forEach(
        (shard, part) -> {
          if (manifests.getOrDefault(shard.getName(), new byte[0]).length == 0) {
            part.checkReplicas();
          }
        });
  }

  /** Throws if a shard has lost its part, and may have given the part's values to another write. */
  private void repeatInvalidatedDryRuns(Map<String, byte[]> metadata) {
    parts.forEach(
        (shard, part) -> {
          String invalidationId = ReservationRegistry.getInvalidationId(shard, metadata);
          if (!invalidationId.equals(invalidationIds.get(shard))) {
            part.finish();
            invalidationIds.put(shard, invalidationId);
          }
        });
  }

  /** Returns the change of the definition that may explain a failure before the commit. */
  DocfedException explainFailure(DocfedException failure) {
    return mayHaveCommitted
        ? failure
        : Objects.requireNonNullElse(DefinitionChanges.findChange(log, failure), failure);
  }

  /** Deletes the staged data, unless the import may have committed. */
  void discardUnlessCommitted() {
    loads.values().forEach(load -> load.target().close());
    if (!mayHaveCommitted) {
      views.discard();
      parts.values().forEach(ShardImport::discard);
      if (hasLoggedChunks()) {
        deleteLoggedChunks();
      }
    }
  }

  private void deleteLoggedChunks() {
    try {
      var _ = log.abandonImport(importId, Deadline.after(COMMIT_TIMEOUT));
    } catch (DocfedException _) {
      // The log deletes them itself once the lease has expired.
    }
  }

  private static boolean hasValues(Document part) {
    return part.rowsByFragment().stream()
        .flatMap(List::stream)
        .anyMatch(row -> !row.equals(Row.of()));
  }
}
