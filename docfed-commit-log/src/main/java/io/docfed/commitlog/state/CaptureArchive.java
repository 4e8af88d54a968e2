package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads what the log keeps of live sources, up to one state. */
final class CaptureArchive {
  /**
   * A chunk of a bulk capture that changes one document.
   *
   * @param number the capture's commit, or 0 if it has none up to this state
   */
  private record BulkChange(ImportChunkId chunkId, AmendmentInfo.Kind kind, long number) {}

  private final KeyValueStore store;
  private final Archive archive;
  private final LogState state;

  CaptureArchive(KeyValueStore store, Archive archive) {
    this.store = store;
    this.archive = archive;
    state = archive.getState();
  }

  MirrorHeads getHeads() {
    return new MirrorHeads(
        LeaderTime.readClocks(), Maps.transformValues(state.captures, CaptureState::head));
  }

  List<byte[]> listEncodedAttempts(String sourceName, long firstNumber, int limit) {
    byte[] prefix = Table.ATTEMPTS.createKey(sourceName);
    long endNumber = state.position.number() + 1;
    return store
        .scanKeys(
            Table.appendNumber(prefix, Math.min(firstNumber, endNumber)),
            Table.appendNumber(prefix, endNumber),
            false,
            limit)
        .stream()
        .map(key -> requireNonNull(store.get(key)))
        .toList();
  }

  /** A mirror's head at a snapshot is the one that its next commit has superseded. */
  Map<String, MirrorHead> readHeads(long snapshot) {
    Map<String, MirrorHead> heads = new HashMap<>();
    state.captures.forEach(
        (sourceName, capture) -> {
          MirrorHead head = capture.head();
          if (head.lastCommit() > snapshot) {
            byte[] prefix = Table.SUPERSEDED_MIRROR_HEADS.createKey(sourceName);
            byte[] key =
                store
                    .scanKeys(
                        Table.appendNumber(prefix, snapshot + 1),
                        Table.appendNumber(prefix, Long.MAX_VALUE),
                        false,
                        1)
                    .getFirst();
            head = MirrorHead.read(new ByteReader(requireNonNull(store.get(key))));
          }
          heads.put(sourceName, head);
        });
    return heads;
  }

  byte[] readEncodedCondition(String sourceName, long number) {
    return requireNonNull(store.get(createConditionKey(sourceName, number)));
  }

  static byte[] createConditionKey(String sourceName, long number) {
    return Table.appendNumber(Table.MIRROR_CONDITIONS.createKey(sourceName), number);
  }

  static KeyValueStore.Entry createBulkChangeEntry(DocumentWrite write, ImportChunkId chunkId) {
    return new KeyValueStore.Entry(
        createBulkChangeKey(write.documentId(), chunkId),
        new byte[] {(byte) write.info().kind().ordinal()});
  }

  static byte[] createBulkChangeKey(DocumentId id, ImportChunkId chunkId) {
    return Bytes.concat(Table.BULK_CHANGES.createKey(id), Codecs.encode(chunkId::write));
  }

  private List<BulkChange> listBulkChanges(DocumentId id) {
    if (!state.hasBulkChanges) {
      return List.of();
    }
    byte[] prefix = Table.BULK_CHANGES.createKey(id);
    List<BulkChange> changes = new ArrayList<>();
    store.scanEntries(
        prefix,
        Table.appendNumber(prefix, -1),
        (key, value) -> {
          ImportChunkId chunkId =
              ImportChunkId.read(new ByteReader(key, prefix.length, key.length - prefix.length));
          long number = archive.readNumber(Table.IMPORTS.createKey(chunkId.importId()));
          changes.add(
              new BulkChange(
                  chunkId,
                  AmendmentInfo.Kind.values()[value[0]],
                  number <= state.position.number() ? number : 0));
        });
    return changes;
  }

  /**
   * Returns the bulk captures that have changed the document, in any order and with repetitions.
   */
  Stream<Long> listBulkCommits(DocumentId id) {
    return listBulkChanges(id).stream().map(BulkChange::number).filter(number -> number != 0);
  }

  /**
   * Returns the last capture that a write of the document must have seen, or Long.MAX_VALUE if an
   * upload other than ownUploadId has reserved its header. The inserts and deletes of a header in
   * small captures are in {@link Table#DOCUMENT_HEADS} instead.
   *
   * @param includesUpdates whether captures that keep the header's existence count too
   */
  long findMinSnapshot(DocumentId id, boolean includesUpdates, String ownUploadId) {
    if (state.captures.isEmpty()) {
      return 0;
    }
    long minSnapshot = includesUpdates ? archive.readNumber(Table.CAPTURE_HEADS.createKey(id)) : 0;
    for (BulkChange change : listBulkChanges(id)) {
      boolean changesExistence = change.kind() != AmendmentInfo.Kind.UPDATE;
      String uploadId = change.chunkId().importId();
      if (changesExistence
          && !uploadId.equals(ownUploadId)
          && store.get(Table.PENDING_IMPORTS.createKey(uploadId)) != null) {
        return Long.MAX_VALUE;
      }
      if (changesExistence || includesUpdates) {
        minSnapshot = Math.max(minSnapshot, change.number());
      }
    }
    return minSnapshot;
  }

  /** Returns one document's part of a commit, whose rows a bulk capture only refers to. */
  CommitRecord.Body selectDocument(CommitRecord.Body body, DocumentId id) {
    if (!(body instanceof CommitRecord.BulkCapture capture)) {
      return body.selectRange(IdRange.closed(id, id));
    }
    List<ImportChunkId> chunkIds =
        listBulkChanges(id).stream()
            .map(BulkChange::chunkId)
            .filter(chunkId -> chunkId.importId().equals(capture.uploadId()))
            .sorted(Comparator.comparingLong(ImportChunkId::index))
            .toList();
    List<ChangePart> parts =
        Lists.transform(chunkIds, chunkId -> new ChangePart.Captured(chunkId, id));
    AmendmentInfo info = readWrite(chunkIds.getFirst(), id).info();
    return new CommitRecord.Capture(
        capture.sourceName(), List.of(new DocumentWrite(id, info, parts)));
  }

  /** Returns the encoded {@link DocumentChange}. */
  byte[] readChange(ChangePart.Captured part) {
    List<RowChange> rows = new ArrayList<>();
    for (ChangePart inline : readWrite(part.chunkId(), part.documentId()).parts()) {
      rows.addAll(DocumentChange.read(new ByteReader(((ChangePart.Inline) inline).bytes())).rows());
    }
    return Codecs.encode(new DocumentChange(part.documentId(), rows)::write);
  }

  private DocumentWrite readWrite(ImportChunkId chunkId, DocumentId id) {
    byte[] chunk = archive.findImportChunk(chunkId);
    if (chunk == null) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED, chunkId + " has expired during the request");
    }
    return DocumentWrite.readList(new ByteReader(chunk)).stream()
        .filter(write -> write.documentId().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
