package io.docfed.commitlog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogIndex;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.RecordStore;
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
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations of {@link CommitLog}, composed from commands, queries and head reads. */
final class CommitLogClient implements CommitLog {
  private final HeadTracker tracker;
  private final LogConnection connection;
  private final CommitDecoder decoder;
  private final boolean tracksMetadata;
  private final MetadataCache metadata;
  private final CommitPageReader pages;
  private final BulkChangeWriter bulkChanges;
  private final RecordStore records;

  /** If tracksMetadata, each read of the head also brings {@link #getKnownMetadata} up to date. */
  CommitLogClient(HeadTracker tracker, LogConnection connection, boolean tracksMetadata) {
    this.tracksMetadata = tracksMetadata;
    this.tracker = tracker;
    this.connection = connection;
    decoder = new CommitDecoder(connection, tracker.getSchema());
    metadata = new MetadataCache(connection, tracker);
    pages = new CommitPageReader(this, connection, decoder, tracker);
    records = new RecordStoreClient(connection);
    bulkChanges = new BulkChangeWriter(this, connection);
  }

  @Override
  public LogHead readHead(Deadline deadline) {
    LogHead head = connection.readHead(deadline);
    while (tracker.awaitAdvance(head.definitionVersion(), deadline)) {
      head = connection.readHead(deadline);
    }
    tracker.getBinding().checkCovers(head.definitionVersion());
    if (tracksMetadata) {
      var _ = metadata.readVersion(head, deadline);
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
  public List<Topology.Node> listKnownMembers() {
    return connection.listKnownMembers();
  }

  @Override
  public long getKnownHistoryId() {
    return tracker.getHistoryId();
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
    return pages.readPage(new Query.Commits(shardName, IdRange.ALL, after), deadline);
  }

  @Override
  public CommitPage readRangeCommits(IdRange range, LogPosition after, Deadline deadline) {
    return pages.readPage(new Query.Commits(null, range, after), deadline);
  }

  @Override
  public void expectCommit(long number) {
    connection.expectCommit(number);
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
    return proposeCommit(
        new Command.Amend(LargeValues.storeValues(batch, connection, deadline)), deadline);
  }

  @Override
  public Decision commitTransaction(TransactionRequest request, Deadline deadline) {
    return proposeCommit(new Command.Transact(request), deadline);
  }

  private Decision proposeCommit(Command command, Deadline deadline) {
    Decision decision = connection.propose(command, deadline);
    if (decision instanceof Decision.Accepted(long firstNumber)) {
      tracker.getBinding().reportCommit(firstNumber);
    }
    return decision;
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
  public LogIndex getIndex() {
    return new LogIndexClient(connection, decoder, tracker);
  }

  @Override
  public RecordStore getRecords() {
    return records;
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
    return bulkChanges.commitBulkChange(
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
    return bulkChanges.commitBulkChange(
        new CommitRecord.Import(importId, manifestsByShard, idBounds),
        checkedSnapshot,
        isImported,
        checkMetadata,
        deadline);
  }

  @Override
  public void uploadImportChunk(ImportChunkId id, byte[] bytes, Deadline deadline) {
    bulkChanges.uploadImportChunk(id, bytes, deadline);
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
    return bulkChanges.commitBulkChange(fence, Long.MAX_VALUE, _ -> false, _ -> {}, deadline);
  }

  @Override
  public long commitShardFence(String shardName, Deadline deadline) {
    return commitFence(Set.of(shardName), deadline);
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
    if (committed != null) {
      return committed;
    }
    if (connection.propose(new Command.Abort(amendmentId), deadline)
        instanceof Decision.Duplicate duplicate) {
      return findAmendment(amendmentId, duplicate.number(), deadline);
    }
    // A log that has lost commits may have lost this one, so it throws instead of answering.
    var _ = connection.readHead(deadline);
    return null;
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
    metadata.updateEntries(editor, () -> readHead(deadline), deadline);
  }

  @Override
  public Map<String, byte[]> readMetadata(Deadline deadline) {
    return metadata.readVersion(readHead(deadline), deadline).entries();
  }

  @Override
  public Map<String, byte[]> getKnownMetadata() {
    return metadata.getKnownEntries();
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
