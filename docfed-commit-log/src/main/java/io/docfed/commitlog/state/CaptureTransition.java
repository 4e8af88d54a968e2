package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.Codecs;
import io.docfed.storage.KeyValueStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** One entry's effect on a live source. See {@link CaptureLog} for its decisions. */
final class CaptureTransition {
  private final Archive archive;
  private final LogState state;
  private final ImportUploads imports;
  private final List<KeyValueStore.Entry> writes;

  /** The state is the entry's own copy. */
  CaptureTransition(
      Archive archive, LogState state, ImportUploads imports, List<KeyValueStore.Entry> writes) {
    this.archive = archive;
    this.state = state;
    this.imports = imports;
    this.writes = writes;
  }

  /** The appender adds a record to the log, and returns its number. */
  Decision commitCapture(CaptureRequest request, ToLongFunction<CommitRecord.Body> appender) {
    String sourceName = request.sourceName();
    CaptureState current = state.captures.getOrDefault(sourceName, CaptureState.INITIAL);
    MirrorHead head = current.head();
    if (current.sequence() == request.sequence() + 1
        && current.requestId() == request.requestId()) {
      return new Decision.Duplicate(0, head.lastCommit());
    }
    if (current.sequence() != request.sequence()
        || request.definitionVersion() != state.definitionVersion) {
      return new Decision.Aborted(0);
    }
    CaptureRequest.Change change = request.change();
    String committedUploadId = change == null ? "" : getUploadId(change.body());
    if (!committedUploadId.isEmpty() && imports.isAbandoned(committedUploadId)) {
      return new Decision.Aborted(0);
    }
    List<DocumentWrite> listedWrites =
        change != null && change.body() instanceof CommitRecord.Capture capture
            ? capture.writes()
            : List.of();
    if (change != null && hasConflict(listedWrites, change.checkedSnapshot(), current.uploadId())) {
      return new Decision.Conflict();
    }
    long lastCommit = head.lastCommit();
    long conditionCommit = head.conditionCommit();
    if (change != null) {
      lastCommit = appender.applyAsLong(change.body());
      supersedeHead(sourceName, head, lastCommit);
      if (change.condition() != null) {
        conditionCommit = lastCommit;
        put(
            CaptureArchive.createConditionKey(sourceName, lastCommit),
            Codecs.encode(change.condition()::write));
      }
      commitUpload(committedUploadId, lastCommit);
      if (change.body() instanceof CommitRecord.BulkCapture
          && change.checkedSnapshot() != CaptureRequest.UNCHECKED) {
        state.lastCreate = lastCommit;
      }
    }
    // A renewal of the lease may overlap the holder's upload.
    boolean keepsUpload =
        change == null
            && current.holderId() == request.holderId()
            && Arrays.equals(current.checkpoint(), request.checkpoint());
    if (!keepsUpload) {
      abandonUpload(current, committedUploadId);
    }
    putState(
        sourceName,
        new CaptureState(
            current.sequence() + 1,
            request.requestId(),
            request.holderId(),
            request.checkpoint(),
            request.status(),
            new MirrorHead(request.freshAsOf(), lastCommit, conditionCommit),
            keepsUpload ? current.uploadId() : "",
            CaptureState.isReset(committedUploadId) ? lastCommit : current.resetCommit()));
    return new Decision.Accepted(lastCommit);
  }

  private void commitUpload(String uploadId, long number) {
    if (!uploadId.isEmpty()) {
      put(Table.IMPORTS.createKey(uploadId), Longs.toByteArray(number));
      imports.endUpload(uploadId);
    }
  }

  /** Records a capture that another copy of this log has decided. Its freshness is unknown. */
  void replayCapture(String sourceName, CommitRecord.Body body, long number) {
    CaptureState current = state.captures.getOrDefault(sourceName, CaptureState.INITIAL);
    supersedeHead(sourceName, current.head(), number);
    commitUpload(getUploadId(body), number);
    putState(
        sourceName,
        new CaptureState(
            current.sequence() + 1,
            0,
            current.holderId(),
            current.checkpoint(),
            current.status(),
            new MirrorHead(LeaderTime.UNKNOWN, number, current.head().conditionCommit()),
            current.uploadId(),
            CaptureState.isReset(getUploadId(body)) ? number : current.resetCommit()));
  }

  void replayCheckpoint(String sourceName, byte[] checkpoint) {
    putState(sourceName, requireNonNull(state.captures.get(sourceName)).withCheckpoint(checkpoint));
  }

  /** Records that the source's last replayed commit has set its condition. */
  void replayCondition(String sourceName) {
    CaptureState current = state.captures.getOrDefault(sourceName, CaptureState.INITIAL);
    long number = current.head().lastCommit();
    putState(sourceName, current.withHead(new MirrorHead(LeaderTime.UNKNOWN, number, number)));
  }

  void replaceCheckpoints(UnaryOperator<byte[]> editor) {
    Map.copyOf(state.captures)
        .forEach(
            (sourceName, capture) ->
                putState(sourceName, capture.withCheckpoint(editor.apply(capture.checkpoint()))));
  }

  /**
   * Makes every mirror stale from a new definition's commit on. It may lack that definition's rows
   * and fields until capture, which compares the mapping, has passed a barrier under it.
   */
  void invalidateFreshness(long number) {
    Map.copyOf(state.captures)
        .forEach(
            (sourceName, capture) -> {
              supersedeHead(sourceName, capture.head(), number);
              putState(
                  sourceName,
                  capture.withHead(
                      new MirrorHead(
                          LeaderTime.UNKNOWN, number, capture.head().conditionCommit())));
            });
  }

  /** Lists the attempt under each live source that it changes. */
  void indexAttempt(CommittedAttempt attempt, List<TransactionRequest> requests) {
    requests.stream()
        .flatMap(request -> request.writes().stream())
        .flatMap(write -> write.parts().stream())
        .map(part -> Shard.parseSourceName(part.shardName()))
        .distinct()
        .filter(state.captures::containsKey)
        .forEach(
            sourceName ->
                put(
                    Table.appendNumber(Table.ATTEMPTS.createKey(sourceName), attempt.firstNumber()),
                    Codecs.encode(attempt::write)));
  }

  private void supersedeHead(String sourceName, MirrorHead head, long number) {
    put(
        Table.appendNumber(Table.SUPERSEDED_MIRROR_HEADS.createKey(sourceName), number),
        Codecs.encode(head::write));
  }

  /** Returns the import whose chunks the record refers to, or "". */
  static String getUploadId(CommitRecord.Body body) {
    return switch (body) {
      case CommitRecord.BulkCapture capture -> capture.uploadId();
      case CommitRecord.Import load -> load.id();
      default -> "";
    };
  }

  Decision storeChunk(CaptureChunk chunk) {
    CaptureState current = state.captures.getOrDefault(chunk.sourceName(), CaptureState.INITIAL);
    String uploadId = chunk.id().importId();
    if (archive.readNumber(Table.IMPORTS.createKey(uploadId)) != 0) {
      return new Decision.Duplicate(0, 0);
    }
    if (current.holderId() != chunk.holderId() || imports.isAbandoned(uploadId)) {
      return new Decision.Aborted(0);
    }
    if (hasConflict(chunk.writes(), chunk.checkedSnapshot(), current.uploadId())) {
      return new Decision.Conflict();
    }
    if (!current.uploadId().equals(uploadId)) {
      abandonUpload(current, uploadId);
      putState(chunk.sourceName(), current.withUploadId(uploadId));
    }
    for (DocumentWrite write : chunk.writes()) {
      writes.add(CaptureArchive.createBulkChangeEntry(write, chunk.id()));
    }
    state.hasBulkChanges = true;
    return imports.storeChunk(
        chunk.id(),
        Codecs.encode(output -> DocumentWrite.writeList(output, chunk.writes())),
        state.logMillis);
  }

  /** Returns whether an inserted header may have appeared elsewhere since checkedSnapshot. */
  private boolean hasConflict(
      List<DocumentWrite> documents, long checkedSnapshot, String ownUploadId) {
    if (checkedSnapshot == CaptureRequest.UNCHECKED) {
      return false;
    }
    return checkedSnapshot < Math.max(state.conflictBounds.forCreates(), state.expiry.number())
        || documents.stream()
            .filter(write -> write.info().kind() == AmendmentInfo.Kind.CREATE)
            .map(DocumentWrite::documentId)
            .anyMatch(
                id ->
                    checkedSnapshot < archive.readNumber(Table.DOCUMENT_HEADS.createKey(id))
                        || checkedSnapshot
                            < archive.getCaptures().findMinSnapshot(id, false, ownUploadId));
  }

  private void abandonUpload(CaptureState current, String retainedUploadId) {
    if (!current.uploadId().isEmpty() && !current.uploadId().equals(retainedUploadId)) {
      var _ = imports.abandonImport(current.uploadId());
    }
  }

  private void putState(String sourceName, CaptureState capture) {
    state.captures = new HashMap<>(state.captures);
    state.captures.put(sourceName, capture);
    put(Table.CAPTURES.createKey(sourceName), Codecs.encode(capture::write));
  }

  private void put(byte[] key, byte[] value) {
    writes.add(new KeyValueStore.Entry(key, value));
  }
}
