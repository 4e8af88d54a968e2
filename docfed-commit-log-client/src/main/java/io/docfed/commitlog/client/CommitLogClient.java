package io.docfed.commitlog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.ImportedIds;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.DefinitionBinding;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations of {@link CommitLog}, composed from commands, queries and head reads. */
final class CommitLogClient implements CommitLog {
  private static final Duration ADVANCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration UPLOAD_RETRY_TIMEOUT = Duration.ofMinutes(2);

  /** How often a caller that waits for another's read of the metadata checks its deadline. */
  private static final Duration METADATA_LOCK_TIMEOUT = Duration.ofMillis(50);

  private record MetadataSnapshot(long version, Map<String, byte[]> entries) {}

  private final Lock metadataLock = new ReentrantLock();
  private final HeadTracker tracker;
  private final LogConnection connection;
  private final CommitDecoder decoder;
  private final boolean tracksMetadata;
  private volatile MetadataSnapshot metadata = new MetadataSnapshot(0, Map.of());

  /** If tracksMetadata, each read of the head also brings {@link #getKnownMetadata} up to date. */
  CommitLogClient(HeadTracker tracker, LogConnection connection, boolean tracksMetadata) {
    this.tracksMetadata = tracksMetadata;
    this.tracker = tracker;
    this.connection = connection;
    decoder = new CommitDecoder(connection, tracker.getSchema());
  }

  @Override
  public LogHead readHead(Deadline deadline) {
    LogHead head = connection.readHead(deadline);
    while (awaitAdvance(head.definitionVersion(), deadline)) {
      head = connection.readHead(deadline);
    }
    tracker.getBinding().checkCovers(head.definitionVersion());
    if (tracksMetadata) {
      var _ = readMetadata(head, deadline);
    }
    return head;
  }

  @Override
  public Snapshot resolveSnapshot(long number, Deadline deadline) {
    LogHead head = readHead(deadline);
    if (number == head.snapshot().number()) {
      return head.snapshot();
    }
    if (number < 0) {
      throw createUnknownSnapshotError(number, head);
    }
    long oldestSnapshot = Math.max(head.horizon(), tracker.getBinding().getOldestSnapshot());
    if (number < oldestSnapshot) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "snapshot %d has expired: the oldest readable one is %d"
              .formatted(number, oldestSnapshot));
    }
    Query.ShardHeads.Answer heads =
        connection.query(
            new Query.ShardHeads(number), Math.min(number, head.snapshot().number()), deadline);
    if (heads.isSkipped()) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "snapshot %d has expired: the cluster was restored from a backup that precedes it"
              .formatted(number));
    }
    if (number > head.snapshot().number()) {
      throw createUnknownSnapshotError(number, head);
    }
    return tracker.createSnapshot(number, heads.lastCommitByShard());
  }

  private static DocfedException createUnknownSnapshotError(long number, LogHead head) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "snapshot %d does not exist: the newest is %d".formatted(number, head.snapshot().number()));
  }

  @Override
  public LogHead getKnownHead() {
    return tracker.getCoveredHead();
  }

  @Override
  public boolean containsPosition(LogPosition position, Deadline deadline) {
    LogPosition known = getKnownPosition();
    if (known.number() < position.number()) {
      known = readHead(deadline).position();
    }
    return known.equals(position)
        || (known.number() >= position.number()
            && connection.query(new Query.ContainsPosition(position), position.number(), deadline));
  }

  @Override
  public CommitPage readCommits(@Nullable String shardName, LogPosition after, Deadline deadline) {
    return readPage(new Query.Commits(shardName, IdRange.ALL, after), deadline);
  }

  @Override
  public CommitPage readRangeCommits(IdRange range, LogPosition after, Deadline deadline) {
    return readPage(new Query.Commits(null, range, after), deadline);
  }

  @Override
  public void expectCommit(long number) {
    connection.expectCommit(number);
  }

  private CommitPage readPage(Query.Commits query, Deadline deadline) {
    LogPosition after = query.after();
    Query.Commits.Page page = connection.query(query, 0, deadline);
    if (page.headNumber() < after.number()) {
      // A deposed leader is behind too: only a quorum read can show that the log itself is.
      long headNumber = readHead(deadline).snapshot().number();
      if (headNumber < after.number()) {
        throw new LogDivergedException(after, headNumber);
      }
      page = connection.query(query, after.number(), deadline);
    }
    if (after.number() < page.oldestPosition()) {
      throw new CommitsExpiredException(after.number(), page.oldestPosition());
    }
    if (page.end() == null) {
      throw new LogDivergedException(after, page.headNumber());
    }
    awaitBinding(page.definitionVersion(), deadline);
    return new CommitPage(
        Streams.zip(
                page.records().stream(),
                page.otherShardNames().stream(),
                (record, names) ->
                    decoder.decodeRecord(record).withOtherShardNames(Set.copyOf(names)))
            .toList(),
        page.end(),
        page.horizon(),
        page.headNumber());
  }

  /**
   * Returns whether the binding lacked the version, and its owner has now adopted that in place.
   */
  private boolean awaitAdvance(long activeVersion, Deadline deadline) {
    DefinitionBinding binding = tracker.getBinding();
    if (binding.covers(activeVersion) || !binding.mayAdvance()) {
      return false;
    }
    binding.reportChange(activeVersion);
    Deadline.after(ADVANCE_TIMEOUT)
        .pollUntil(
            () -> binding.covers(activeVersion) || !binding.mayAdvance() || deadline.isExpired());
    return binding.covers(activeVersion);
  }

  /** A follower whose node is unaffected by a new definition goes on within milliseconds. */
  private void awaitBinding(long activeVersion, Deadline deadline) {
    DefinitionBinding binding = tracker.getBinding();
    if (binding.covers(activeVersion) || awaitAdvance(activeVersion, deadline)) {
      return;
    }
    binding.reportChange(activeVersion);
    Deadline.afterMillis(Query.POLL_MILLIS)
        .pollUntil(() -> binding.covers(activeVersion) || deadline.isExpired());
    binding.checkCovers(activeVersion);
  }

  @Override
  public ChangePart uploadChunk(long readSnapshot, ShardChange change, Deadline deadline) {
    ChangePart.Chunk chunk =
        new ChangePart.Chunk(
            change.shardName(), readSnapshot, UUID.randomUUID().getLeastSignificantBits());
    // If the upload is rejected, so is the commit that refers to it.
    connection.propose(new Command.Upload(chunk, ChangePart.encode(change).bytes()), deadline);
    return chunk;
  }

  @Override
  public void discardChunks(List<ChangePart> chunks, Deadline deadline) {
    connection.propose(new Command.DiscardChunks(chunks), deadline);
  }

  @Override
  public Decision commitAmendments(AmendmentBatch batch, Deadline deadline) {
    checkArgument(!batch.members().isEmpty(), "the batch for %s is empty", batch.documentId());
    return connection.propose(new Command.Amend(batch), deadline);
  }

  @Override
  public Decision commitTransaction(TransactionRequest request, Deadline deadline) {
    return connection.propose(new Command.Transact(request), deadline);
  }

  @Override
  public void skipCommitNumbers(long lostNumber, Deadline deadline) {
    connection.propose(new Command.SkipNumbers(lostNumber), deadline);
  }

  @Override
  public LogExpiry getExpiry() {
    return new LogExpiryClient(connection);
  }

  @Override
  public CaptureLog getCaptureLog() {
    return new CaptureLogClient(this, connection);
  }

  @Override
  public Decision commitDefinition(
      long version, byte[] definition, DefinitionPrecondition precondition, Deadline deadline) {
    return connection.propose(
        new Command.ChangeDefinition(
            new CommitRecord.DefinitionChange(version, definition), precondition),
        deadline);
  }

  @Override
  public Commit.@Nullable DefinitionChange readDefinition(long version, Deadline deadline) {
    List<CommitRecord> records =
        connection.query(
            new Query.Definition(version),
            connection.readHead(deadline).snapshot().number(),
            deadline);
    return records.isEmpty()
        ? null
        : (Commit.DefinitionChange) decoder.decodeRecord(records.getFirst());
  }

  @Override
  public long commitBaseline(
      String baselineId,
      long checkedSnapshot,
      String shardName,
      byte[] manifest,
      IdRange idBounds,
      Predicate<DocumentId> isAdded,
      Deadline deadline) {
    return commitBulkChange(
        new CommitRecord.Baseline(baselineId, shardName, manifest, idBounds),
        checkedSnapshot,
        isAdded,
        _ -> {},
        deadline);
  }

  @Override
  public long commitImport(
      String importId,
      long checkedSnapshot,
      Map<String, byte[]> manifestsByShard,
      IdRange idBounds,
      Predicate<DocumentId> isImported,
      Consumer<Map<String, byte[]>> checkMetadata,
      Deadline deadline) {
    return commitBulkChange(
        new CommitRecord.Import(importId, manifestsByShard, idBounds),
        checkedSnapshot,
        isImported,
        checkMetadata,
        deadline);
  }

  /** After a conflict, checks the later commits against the change and proposes it again. */
  private long commitBulkChange(
      CommitRecord.BulkChange change,
      long checkedSnapshot,
      Predicate<DocumentId> isImported,
      Consumer<Map<String, byte[]>> checkMetadata,
      Deadline deadline) {
    LogPosition checked = LogPosition.createUnverified(checkedSnapshot);
    while (true) {
      Command command = new Command.CommitBulkChange(checked.number(), change);
      Decision decision = connection.propose(command, deadline);
      if (decision instanceof Decision.Accepted(long number)) {
        return number;
      }
      if (decision instanceof Decision.Duplicate duplicate) {
        return duplicate.number();
      }
      if (decision instanceof Decision.Aborted) {
        throw createAbandonedError(change.id());
      }
      boolean hasFence = false;
      CommitPage page;
      do {
        page = readCommits(null, checked, deadline);
        for (Commit commit : page.commits()) {
          switch (commit) {
            case Commit.Import other when other.importId().equals(change.id()) -> {
              return other.getNumber();
            }
            case Commit.Baseline other when other.baselineId().equals(change.id()) -> {
              return other.getNumber();
            }
            case Commit.Import other
                when change instanceof CommitRecord.Import own
                    && ImportedIds.isListed(other)
                    && ImportedIds.proveDisjoint(
                        this, other, own.idBounds(), isImported, deadline) -> {}
            case Commit.Import _, Commit.Baseline _ ->
                throw new DocfedException(
                    ErrorCode.VERSION_CONFLICT,
                    "another import committed during this one, or a source was attached, as snapshot "
                        + commit.getNumber());
            case Commit.Fence _, Commit.DefinitionChange _ -> hasFence = true;
            case Commit.BulkCapture capture -> checkNotCreated(capture, isImported);
            case Commit.DocumentChanges changes -> {
              for (Commit.Amendment amendment : changes.amendments()) {
                checkNotCreated(amendment, isImported);
                checkShardUnchanged(amendment, change);
              }
            }
          }
        }
        checked = page.position();
      } while (checked.number() < page.headNumber());
      if (hasFence) {
        checkMetadata.accept(readMetadata(deadline));
      }
    }
  }

  private static void checkNotCreated(
      Commit.BulkCapture capture, Predicate<DocumentId> isImported) {
    for (ShardChange change : capture.changes()) {
      RowChange first = change.change().rows().getFirst();
      if (first.fragmentIndex() == Schema.HEADER_INDEX
          && first.before() == null
          && isImported.test(change.change().id())) {
        throw new DocfedException(
            ErrorCode.ALREADY_EXISTS,
            "source %s has added the document %s during the import"
                .formatted(capture.sourceName(), change.change().id()));
      }
    }
  }

  private static void checkShardUnchanged(
      Commit.Amendment amendment, CommitRecord.BulkChange change) {
    if (change instanceof CommitRecord.Baseline baseline
        && Iterables.any(
            amendment.changes(), part -> part.shardName().equals(baseline.shardName()))) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "commit %d has changed shard %s since its rows were checked"
              .formatted(amendment.getNumber(), baseline.shardName()));
    }
  }

  private static DocfedException createAbandonedError(String importId) {
    return new DocfedException(
        ErrorCode.VERSION_CONFLICT,
        "import " + importId + " was inactive for too long, and has been abandoned: run it again");
  }

  @Override
  public void uploadImportChunk(ImportChunkId id, byte[] bytes, Deadline deadline) {
    Deadline retryDeadline = Deadline.after(UPLOAD_RETRY_TIMEOUT);
    while (true) {
      try {
        if (connection.propose(new Command.UploadImport(id, bytes), deadline)
            instanceof Decision.Aborted) {
          throw createAbandonedError(id.importId());
        }
        return;
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE
            || e instanceof LogDivergedException
            || retryDeadline.isExpired()) {
          throw e;
        }
      }
    }
  }

  @Override
  public byte[] readImportChunk(ImportChunkId id, Deadline deadline) {
    return connection.query(new Query.ImportChunk(id), 0, deadline);
  }

  @Override
  public long abandonImport(String importId, Deadline deadline) {
    return connection.propose(new Command.AbandonImport(importId), deadline)
            instanceof Decision.Duplicate duplicate
        ? duplicate.number()
        : 0;
  }

  @Override
  public long commitFence(Deadline deadline) {
    return commitFence(Set.of(), deadline);
  }

  private long commitFence(Set<String> shardNames, Deadline deadline) {
    CommitRecord.Fence fence =
        new CommitRecord.Fence(
            UUID.randomUUID().toString(),
            shardNames,
            IdRange.empty(requireNonNull(tracker.getSchema()).identityType()));
    // No commit follows this checkedSnapshot, so the log never rejects the fence.
    return commitBulkChange(fence, Long.MAX_VALUE, _ -> false, _ -> {}, deadline);
  }

  @Override
  public long commitShardFence(String shardName, Deadline deadline) {
    return commitFence(Set.of(shardName), deadline);
  }

  private static void checkNotCreated(
      Commit.Amendment amendment, Predicate<DocumentId> isImported) {
    if (amendment.info().kind() == AmendmentInfo.Kind.CREATE
        && isImported.test(amendment.documentId())) {
      throw new DocfedException(
          ErrorCode.ALREADY_EXISTS,
          "document " + amendment.documentId() + " was created during the import");
    }
  }

  @Override
  public Commit.@Nullable Amendment findAmendment(String amendmentId, Deadline deadline) {
    return findAmendment(amendmentId, readHead(deadline).snapshot().number(), deadline);
  }

  private Commit.@Nullable Amendment findAmendment(
      String amendmentId, long minimumNumber, Deadline deadline) {
    List<CommitRecord> records =
        connection.query(new Query.AmendmentById(amendmentId), minimumNumber, deadline);
    return records.isEmpty() ? null : decoder.decodeFirstAmendment(records.getFirst());
  }

  @Override
  public Commit.@Nullable Amendment abortUnlessCommitted(String amendmentId, Deadline deadline) {
    // A commit is final wherever it is found, so this first lookup needs no quorum.
    Commit.Amendment committed = findAmendment(amendmentId, 0, deadline);
    if (committed == null
        && connection.propose(new Command.Abort(amendmentId), deadline)
            instanceof Decision.Duplicate duplicate) {
      return findAmendment(amendmentId, duplicate.number(), deadline);
    }
    return committed;
  }

  @Override
  public List<Commit.Amendment> readHistory(
      DocumentId id, long beforeNumber, int limit, Deadline deadline) {
    Query.History query = new Query.History(id, Math.max(beforeNumber, 0), limit);
    return connection.query(query, readHead(deadline).snapshot().number(), deadline).stream()
        .map(decoder::decodeFirstAmendment)
        .toList();
  }

  @Override
  public long[] readVersions(IdList ids, long snapshot, Deadline deadline) {
    return connection.query(new Query.DocumentVersions(ids, snapshot), snapshot, deadline);
  }

  @Override
  public void putMetadata(String key, byte @Nullable [] value, Deadline deadline) {
    connection.propose(new Command.PutMetadata(key, value), deadline);
  }

  @Override
  public void updateMetadata(
      Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor, Deadline deadline) {
    long updateId = UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
    Command command;
    do {
      deadline.check();
      MetadataSnapshot content = readMetadata(readHead(deadline), deadline);
      command =
          new Command.UpdateMetadata(updateId, content.version(), editor.apply(content.entries()));
    } while (connection.propose(command, deadline) instanceof Decision.Conflict);
  }

  @Override
  public Map<String, byte[]> readMetadata(Deadline deadline) {
    return readMetadata(readHead(deadline), deadline).entries();
  }

  @Override
  public Map<String, byte[]> getKnownMetadata() {
    return metadata.entries();
  }

  /** Concurrent callers share one read, because the map may take tens of megabytes. */
  private MetadataSnapshot readMetadata(LogHead minimumHead, Deadline deadline) {
    LogHead head = minimumHead;
    while (metadata.version() < head.metadataVersion()) {
      deadline.check();
      if (!Uninterruptibles.tryLockUninterruptibly(metadataLock, METADATA_LOCK_TIMEOUT)) {
        continue;
      }
      try {
        if (metadata.version() < head.metadataVersion() && !refreshMetadata(head, deadline)) {
          head = connection.readHead(deadline);
        }
      } finally {
        metadataLock.unlock();
      }
    }
    return metadata;
  }

  /** Returns false if the map is older than the head, or has changed between two pages. */
  private boolean refreshMetadata(LogHead head, Deadline deadline) {
    long number = head.snapshot().number();
    Query.Metadata.MetadataPage page = connection.query(new Query.Metadata(""), number, deadline);
    long version = page.version();
    if (version < head.metadataVersion()) {
      return false;
    }
    Map<String, byte[]> entries = new HashMap<>(page.entries());
    for (String name = page.nextName(); name != null; name = page.nextName()) {
      page = connection.query(new Query.Metadata(name), number, deadline);
      if (page.version() != version) {
        return false;
      }
      entries.putAll(page.entries());
    }
    metadata = new MetadataSnapshot(version, Collections.unmodifiableMap(entries));
    return true;
  }

  @Override
  public DocumentChange readChange(ChangePart part, Deadline deadline) {
    return decoder.readChange(part, 0, deadline);
  }

  @Override
  public void close() {
    connection.close();
  }
}
