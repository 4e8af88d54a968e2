package io.docfed.commitlog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.Codecs;
import io.docfed.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one entry. Each reason for a rejection is permanent, so a client that has seen one
 * copy of its command rejected knows that no delayed copy can commit.
 */
final class Transition {
  private static final byte[] EMPTY = {};
  private static final byte[] UPLOAD_PENDING = {0};
  private static final byte[] UPLOAD_COMMITTED = {1};

  private final KeyValueStore store;
  private final Archive archive;
  private final EntryTime time;
  private final LogState state;
  private final List<KeyValueStore.Entry> writes = new ArrayList<>();
  private final ImportUploads imports;

  Transition(KeyValueStore store, Archive archive, long index, EntryTime time) {
    this.store = store;
    this.archive = archive;
    this.time = time;
    imports = new ImportUploads(store, archive, writes);
    state = archive.getState().copy();
    state.appliedIndex = index;
    state.logMillis = Math.max(state.logMillis, time.logMillis());
    advanceHorizon();
  }

  Decision execute(Command command) {
    if (!state.retention.equals(archive.getState().retention)) {
      imports.expireImports(state.logMillis, getImportId(command));
    }
    return switch (command) {
      case Command.UploadImport(ImportChunkId id, byte[] bytes) ->
          imports.storeChunk(id, bytes, state.logMillis);
      case Command.AbandonImport(String importId) -> imports.abandonImport(importId);
      case Command.Amend(AmendmentBatch batch) ->
          commitTransactions(batch.listTransactions(), batch.attemptId());
      case Command.Transact(TransactionRequest request) -> commitTransactions(List.of(request), "");
      case Command.Capture(CaptureRequest request) ->
          createCaptureTransition().commitCapture(request, this::appendCaptured);
      case Command.UploadCapture(CaptureChunk chunk) -> createCaptureTransition().storeChunk(chunk);
      case Command.ChangeDefinition request ->
          commitDefinition(request.change(), request.precondition());
      case Command.Upload upload -> storeChunk(upload);
      case Command.DiscardChunks(List<ChangePart> chunks) -> discardChunks(chunks);
      case Command.CommitBulkChange request -> commitBulkChange(request);
      case Command.Abort(String amendmentId) -> abortAmendment(amendmentId);
      case Command.PutMetadata entry -> putMetadata(entry);
      case Command.UpdateMetadata update -> updateMetadata(update);
      case Command.ExpireChanges request ->
          new ExpiryTransition(store, archive, state, writes).expireChanges(request);
      case Command.StoreValues(List<byte[]> values) -> {
        values.forEach(value -> writes.add(StoredValues.createEntry(value)));
        yield new Decision.Accepted(0);
      }
      case Command.WriteRecords request ->
          new StoredRecords(store, state.appliedIndex).writeRecords(request, writes);
      case Command.AssignLogId(long logId) -> assignLogId(logId);
      case Command.SkipNumbers(long lostNumber) -> skipNumbers(lostNumber);
    };
  }

  private static String getImportId(Command command) {
    return switch (command) {
      case Command.UploadImport upload -> upload.id().importId();
      case Command.UploadCapture upload -> upload.chunk().id().importId();
      case Command.Capture(CaptureRequest request) when request.change() != null ->
          CaptureTransition.getUploadId(request.change().body());
      case Command.CommitBulkChange request -> request.change().id();
      default -> "";
    };
  }

  /** Writes the effect to the store, and returns the new state. */
  LogState commit() {
    if (!state.expiry.equals(archive.getState().expiry)) {
      put(Table.EXPIRY.getStartKey(), Codecs.encode(state.expiry::write));
    }
    put(Table.STATE.getStartKey(), Codecs.encode(state::write));
    store.write(writes);
    return state;
  }

  CaptureTransition createCaptureTransition() {
    return new CaptureTransition(archive, state, imports, writes);
  }

  /**
   * Appends a commit that another copy of this log has decided: see {@link ArchiveItem.Committed}.
   */
  void replayCommit(CommitRecord record, String liveSourceName) {
    // A restore may lie between two commits. The checksum still proves that none is missing.
    state.gaps = state.gaps.continueAt(state.position.number(), record.position().number());
    CommitRecord.Body body = record.body();
    if (!liveSourceName.isEmpty()) {
      createCaptureTransition().replayCapture(liveSourceName, body, appendCaptured(body));
    } else if (body instanceof CommitRecord.Transaction transaction) {
      putNumber(
          Table.AMENDMENTS.createKey(transaction.writes().getFirst().info().amendmentId()),
          appendChanges(transaction));
    } else if (body instanceof CommitRecord.DefinitionChange change) {
      var _ = appendDefinition(change, false);
    } else {
      String id = ((CommitRecord.BulkChange) body).id();
      putNumber(Table.IMPORTS.createKey(id), appendBulkChange(body));
      imports.endUpload(id);
    }
  }

  private Decision assignLogId(long logId) {
    if (state.identity.id() == 0) {
      state.identity = new LogIdentity(logId, state.identity.origin());
      put(Table.IDENTITY.getStartKey(), Codecs.encode(state.identity::write));
    }
    return new Decision.Accepted(0);
  }

  private Decision skipNumbers(long lostNumber) {
    long headNumber = state.position.number();
    long logId = state.identity.id();
    state.gaps =
        state
            .gaps
            .closeAfter(headNumber, time.wallMillis(), logId)
            .skipHistory(headNumber, lostNumber, logId);
    return new Decision.Accepted(0);
  }

  private Decision putMetadata(Command.PutMetadata entry) {
    putMetadataEntry(entry.key(), entry.value());
    return new Decision.Accepted(++state.metadataVersion);
  }

  private Decision updateMetadata(Command.UpdateMetadata update) {
    byte[] updateKey = Table.METADATA_UPDATES.createKey(update.readVersion());
    if (update.readVersion() != state.metadataVersion) {
      return Arrays.equals(store.get(updateKey), Longs.toByteArray(update.updateId()))
          ? new Decision.Duplicate(0, update.readVersion() + 1)
          : new Decision.Conflict();
    }
    putNumber(updateKey, update.updateId());
    update.changes().forEach((name, value) -> putMetadataEntry(name, value.orElse(null)));
    return new Decision.Accepted(++state.metadataVersion);
  }

  private void putMetadataEntry(String name, byte @Nullable [] value) {
    byte[] key = Table.METADATA.createKey(name);
    if (!name.startsWith(CommitLog.WRITE_ONCE_PREFIX) || store.get(key) == null) {
      put(key, value);
    }
  }

  /** Commits all requests under consecutive numbers. Each was computed on its predecessor. */
  private Decision commitTransactions(List<TransactionRequest> requests, String attemptId) {
    Decision rejection = findRejection(requests, attemptId);
    if (rejection != null) {
      return rejection;
    }
    for (TransactionRequest request : requests) {
      long number = appendChanges(new CommitRecord.Transaction(request.writes()));
      putNumber(Table.AMENDMENTS.createKey(request.getAmendmentId()), number);
    }
    long firstNumber = state.position.number() - requests.size() + 1;
    if (!attemptId.isEmpty()) {
      putNumber(
          Table.AMENDMENTS.createKey(AmendmentBatch.formatAttemptKey(attemptId)), firstNumber);
      createCaptureTransition()
          .indexAttempt(new CommittedAttempt(attemptId, firstNumber, requests.size()), requests);
    }
    return new Decision.Accepted(firstNumber);
  }

  private long appendChanges(CommitRecord.DocumentChanges changes) {
    long number = appendRecord(changes);
    for (DocumentWrite write : changes.writes()) {
      DocumentId id = write.documentId();
      put(Table.appendNumber(Table.DOCUMENT_COMMITS.createKey(id), number), EMPTY);
      boolean isCapturedUpdate =
          changes instanceof CommitRecord.Capture
              && write.info().kind() == AmendmentInfo.Kind.UPDATE;
      putNumber(
          (isCapturedUpdate ? Table.CAPTURE_HEADS : Table.DOCUMENT_HEADS).createKey(id), number);
      if (write.info().kind() == AmendmentInfo.Kind.CREATE) {
        state.lastCreate = number;
      }
      write.listChunks().forEach(chunk -> put(Table.UPLOADS.createKey(chunk), UPLOAD_COMMITTED));
    }
    return number;
  }

  /** Duplicates come first: the copy of an accepted command must never be reported as a refusal. */
  private @Nullable Decision findRejection(List<TransactionRequest> requests, String attemptId) {
    for (int i = 0; i < requests.size(); i++) {
      long number = archive.findAmendment(requests.get(i).getAmendmentId());
      if (number != 0) {
        return new Decision.Duplicate(i, number);
      }
    }
    Set<String> amendmentIds = new HashSet<>();
    for (int i = 0; i < requests.size(); i++) {
      String amendmentId = requests.get(i).getAmendmentId();
      long epoch = requests.get(i).epoch();
      if (!amendmentIds.add(amendmentId)
          || epoch < state.retention.expired().epoch()
          || (epoch < state.epoch
              && epoch < archive.readNumber(Table.ABORTS.createKey(amendmentId)))) {
        return new Decision.Aborted(i);
      }
    }
    boolean isPrepared = !attemptId.isEmpty();
    boolean isAttemptAborted =
        isPrepared
            && archive.readNumber(
                    Table.ABORTS.createKey(AmendmentBatch.formatAttemptKey(attemptId)))
                != 0;
    return !isAttemptAborted
            && requests.stream().allMatch(request -> isCurrent(request, isPrepared))
        ? null
        : new Decision.Conflict();
  }

  private boolean isCurrent(TransactionRequest request, boolean isPrepared) {
    long readSnapshot = request.readSnapshot();
    return readSnapshot >= state.getHorizon()
        && readSnapshot <= state.position.number()
        && request.writes().stream()
            .allMatch(
                write ->
                    readSnapshot
                        >= findMinSnapshot(
                            write,
                            request.checksVersion()
                                || (!isPrepared
                                    && write.info().kind() != AmendmentInfo.Kind.UPDATE)))
        && hasAllChunks(request.writes());
  }

  /** Returns the last commit that the write must have seen. */
  private long findMinSnapshot(DocumentWrite write, boolean checksVersion) {
    DocumentId id = write.documentId();
    return Longs.max(
        state.conflictBounds.getMinSnapshot(write),
        archive.readNumber(Table.DOCUMENT_HEADS.createKey(id)),
        archive.getCaptures().findMinSnapshot(id, checksVersion, ""));
  }

  private long appendCaptured(CommitRecord.Body body) {
    state.expiry = state.expiry.addShards(body.getShardNames());
    return switch (body) {
      case CommitRecord.Capture capture -> appendChanges(capture);
      case CommitRecord.Import load -> appendBulkChange(load);
      default -> appendRecord(body);
    };
  }

  private Decision commitDefinition(
      CommitRecord.DefinitionChange change, DefinitionPrecondition precondition) {
    long existing = archive.findDefinition(change.version());
    if (existing != 0
        && archive.readRecord(existing).body() instanceof CommitRecord.DefinitionChange other
        && Arrays.equals(other.definition(), change.definition())) {
      return new Decision.Duplicate(0, existing);
    }
    if (change.version() != state.definitionVersion + 1
        || !precondition.isMet(state.lastBulkChange, state.lastCreate, state.lastCommitByShard)) {
      return new Decision.Conflict();
    }
    return new Decision.Accepted(appendDefinition(change, precondition.keepsFederation()));
  }

  private long appendDefinition(CommitRecord.DefinitionChange change, boolean keepsFederation) {
    long number = appendBulkChange(change);
    state.definitionVersion = change.version();
    if (!keepsFederation) {
      createCaptureTransition().invalidateFreshness(number);
    }
    putNumber(Table.DEFINITIONS.createKey(change.version()), number);
    return number;
  }

  private boolean hasAllChunks(List<DocumentWrite> documents) {
    return documents.stream().flatMap(DocumentWrite::listChunks).allMatch(this::isUploaded)
        && documents.stream().allMatch(archive.getValues()::hasAllValues);
  }

  private boolean isUploaded(ChangePart.Chunk chunk) {
    return chunk.readSnapshot() >= state.getHorizon()
        && store.get(Table.UPLOADS.createKey(chunk)) != null;
  }

  private Decision storeChunk(Command.Upload upload) {
    if (upload.chunk().readSnapshot() < state.getHorizon()) {
      return new Decision.Conflict();
    }
    // A delayed copy must not mark a committed chunk as pending again.
    if (!isUploaded(upload.chunk())) {
      put(Table.CHUNKS.createKey(upload.chunk()), upload.bytes());
      put(Table.UPLOADS.createKey(upload.chunk()), UPLOAD_PENDING);
    }
    return new Decision.Accepted(0);
  }

  private Decision discardChunks(List<ChangePart> parts) {
    for (ChangePart part : parts) {
      if (part instanceof ChangePart.Chunk chunk) {
        deleteChunkIfPending(Table.UPLOADS.createKey(chunk));
      }
    }
    return new Decision.Accepted(0);
  }

  private void deleteChunkIfPending(byte[] uploadKey) {
    if (Arrays.equals(store.get(uploadKey), UPLOAD_PENDING)) {
      put(uploadKey, null);
      put(Table.CHUNKS.convertKey(uploadKey), null);
      putNumber(
          Table.CHUNK_DELETIONS.createKey(Table.getFirstNumber(uploadKey)), state.appliedIndex);
    }
  }

  private Decision commitBulkChange(Command.CommitBulkChange request) {
    String id = request.change().id();
    byte[] key = Table.IMPORTS.createKey(id);
    long existing = archive.readNumber(key);
    if (existing != 0) {
      return new Decision.Duplicate(0, existing);
    }
    if (imports.isAbandoned(id)) {
      return new Decision.Aborted(0);
    }
    long lastShardCommit =
        request.change() instanceof CommitRecord.Baseline baseline
            ? state.lastCommitByShard.getOrDefault(baseline.shardName(), 0L)
            : 0;
    if (request.checkedSnapshot()
        < Longs.max(state.lastBulkChange, state.lastCreate, lastShardCommit)) {
      return new Decision.Conflict();
    }
    long number = appendBulkChange(request.change());
    putNumber(key, number);
    imports.endUpload(id);
    return new Decision.Accepted(number);
  }

  private long appendBulkChange(CommitRecord.Body body) {
    state.lastBulkChange = appendRecord(body);
    state.conflictBounds = state.conflictBounds.addCommit(state.lastBulkChange, body);
    put(Table.CONFLICT_BOUNDS.getStartKey(), Codecs.encode(state.conflictBounds::write));
    return state.lastBulkChange;
  }

  private Decision abortAmendment(String amendmentId) {
    long number = archive.findAmendment(amendmentId);
    if (number != 0) {
      return new Decision.Duplicate(0, number);
    }
    state.epoch++;
    putNumber(Table.ABORTS.createKey(amendmentId), state.epoch);
    put(Table.ABORTS_BY_EPOCH.createKey(state.epoch), amendmentId.getBytes(UTF_8));
    return new Decision.Accepted(0);
  }

  private long appendRecord(CommitRecord.Body body) {
    state.gaps =
        state.gaps.closeAfter(state.position.number(), time.wallMillis(), state.identity.id());
    long number = state.gaps.getNextNumber(state.position.number());
    CommitRecord record = CommitRecord.createAfter(state.position, number, time.wallMillis(), body);
    byte[] encoded = record.encode();
    Set<String> shardNames = body.getShardNames();
    put(Table.COMMITS.createKey(number), encoded);
    // No archive reads this number before the entry has been written and its state published.
    archive.getRecentCommits().add(record, shardNames, encoded.length);
    state.position = record.position();
    state.lastCommitByShard = new HashMap<>(state.lastCommitByShard);
    for (String shardName : shardNames) {
      state.lastCommitByShard.put(shardName, number);
      putNumber(Table.SHARD_HEADS.createKey(shardName), number);
      put(Table.appendNumber(Table.SHARD_COMMITS.createKey(shardName), number), EMPTY);
    }
    return number;
  }

  /** Deletes the aborts and the uncommitted chunks that no command can refer to any more. */
  private void advanceHorizon() {
    Retention.Sample previous = state.retention.expired();
    state.retention =
        state.retention.advance(
            new Retention.Sample(
                state.logMillis, Math.max(time.appliedNumber(), previous.number()), state.epoch));
    Retention.Sample expired = state.retention.expired();
    for (long epoch = previous.epoch() + 1; epoch <= expired.epoch(); epoch++) {
      byte[] epochKey = Table.ABORTS_BY_EPOCH.createKey(epoch);
      byte[] idKey = Table.ABORTS.createKey(new String(requireNonNull(store.get(epochKey)), UTF_8));
      if (archive.readNumber(idKey) == epoch) {
        put(idKey, null);
      }
      put(epochKey, null);
    }
    if (expired.number() > previous.number()) {
      if (!state.captures.isEmpty()) {
        putNumber(Table.COMMIT_TIMES.createKey(expired.logMillis()), expired.number());
      }
      byte[] from = Table.UPLOADS.createKey(previous.number());
      byte[] to = Table.UPLOADS.createKey(expired.number());
      for (byte[] key : store.scanKeys(from, to, false, Integer.MAX_VALUE)) {
        deleteChunkIfPending(key);
        put(key, null);
      }
    }
  }

  private void putNumber(byte[] key, long number) {
    put(key, Longs.toByteArray(number));
  }

  private void put(byte[] key, byte @Nullable [] value) {
    writes.add(new KeyValueStore.Entry(key, value));
  }
}
