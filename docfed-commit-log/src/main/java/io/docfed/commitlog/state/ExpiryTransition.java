package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.storage.KeyValueStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The effect of one {@link Command.ExpireChanges}. It deletes only what an earlier entry has
 * expired, so a reader of the previous state never finds a part of its commits missing.
 */
final class ExpiryTransition {
  /** Bounds the time for which the entry delays the commits behind it, to a few milliseconds. */
  private static final int MAX_WORK = 1024;

  private static final int BYTES_PER_WORK = 1024;

  private final KeyValueStore store;
  private final Archive archive;
  private final LogState state;
  private final List<KeyValueStore.Entry> writes;
  private final ExpiredChecksums checksums;
  private long work;

  /** The state is the entry's own copy. */
  ExpiryTransition(
      KeyValueStore store, Archive archive, LogState state, List<KeyValueStore.Entry> writes) {
    this.store = store;
    this.archive = archive;
    this.state = state;
    this.writes = writes;
    checksums = new ExpiredChecksums(store);
  }

  /** Returns Accepted with 1 if more remains to be deleted, else with 0. */
  Decision expireChanges(Command.ExpireChanges command) {
    Expiry previous = state.expiry;
    long deletedNumber = deleteCommits(previous);
    long number = Math.min(command.number(), state.getHorizon());
    if (command.definitionVersion() == state.definitionVersion && number > previous.number()) {
      Map<String, Long> lastCommits = archive.resolveSnapshot(number);
      state.expiry =
          new Expiry(
              number,
              deletedNumber,
              new TreeMap<>(
                  Maps.asMap(
                      previous.lastCommitByShard().keySet(),
                      name -> lastCommits.getOrDefault(name, 0L))));
    } else {
      state.expiry = new Expiry(previous.number(), deletedNumber, previous.lastCommitByShard());
    }
    deleteCommitTimes(previous.number());
    return new Decision.Accepted(
        state.gaps.getNextNumber(deletedNumber) <= state.expiry.number() ? 1 : 0);
  }

  /** Returns the last commit that is done. */
  private long deleteCommits(Expiry expiry) {
    long number = expiry.deletedNumber();
    while (work < MAX_WORK && state.gaps.getNextNumber(number) <= expiry.number()) {
      byte[] encoded =
          requireNonNull(store.get(Table.COMMITS.createKey(state.gaps.getNextNumber(number))));
      work += 1 + encoded.length / BYTES_PER_WORK;
      CommitRecord record = CommitRecord.decode(encoded);
      if (expiry.lastCommitByShard().keySet().containsAll(record.body().getShardNames())
          && !tryDeleteRows(record)) {
        break;
      }
      number = record.position().number();
    }
    writes.addAll(checksums.listWrites());
    return number;
  }

  /** Returns false if chunks of the commit remain. */
  private boolean tryDeleteRows(CommitRecord record) {
    long number = record.position().number();
    switch (record.body()) {
      case CommitRecord.Capture capture -> {
        for (DocumentWrite write : capture.writes()) {
          deleteKey(
              Table.appendNumber(Table.DOCUMENT_COMMITS.createKey(write.documentId()), number));
          recordExpiredVersion(write.documentId(), number);
        }
        deleteRecord(record, capture.sourceName());
      }
      case CommitRecord.BulkCapture capture -> {
        if (!tryDeleteChunks(capture.uploadId(), key -> deleteBulkChanges(key, number))) {
          return false;
        }
        deleteRecord(record, capture.sourceName());
      }
      // All its shards are mirrors, so this is a first load.
      case CommitRecord.Import load when !load.manifestsByShard().isEmpty() -> {
        return tryDeleteChunks(load.id(), _ -> work += MAX_WORK / 64);
      }
      default -> {}
    }
    return true;
  }

  private boolean tryDeleteChunks(String importId, Consumer<byte[]> keyListener) {
    byte[] prefix = Table.IMPORT_CHUNKS.createKey(importId);
    List<byte[]> keys = store.scanKeys(prefix, Table.appendNumber(prefix, -1), false, MAX_WORK);
    for (byte[] key : keys) {
      if (work >= MAX_WORK) {
        return false;
      }
      keyListener.accept(key);
      deleteKey(key);
    }
    return keys.size() < MAX_WORK;
  }

  private void deleteBulkChanges(byte[] chunkKey, long number) {
    byte[] chunk = requireNonNull(store.get(chunkKey));
    work += chunk.length / BYTES_PER_WORK;
    // An empty chunk has only renewed the upload's lease.
    if (chunk.length > 0) {
      ImportChunkId chunkId = ImportChunkId.read(new ByteReader(chunkKey, 1, chunkKey.length - 1));
      for (DocumentWrite write : DocumentWrite.readList(new ByteReader(chunk))) {
        deleteKey(CaptureArchive.createBulkChangeKey(write.documentId(), chunkId));
        recordExpiredVersion(write.documentId(), number);
      }
    }
  }

  private void deleteRecord(CommitRecord record, String sourceName) {
    long number = record.position().number();
    checksums.addPosition(record.position());
    deleteKey(Table.COMMITS.createKey(number));
    deleteKey(Table.appendNumber(Table.SUPERSEDED_MIRROR_HEADS.createKey(sourceName), number));
    for (String shardName : record.body().getShardNames()) {
      deleteKey(Table.appendNumber(Table.SHARD_COMMITS.createKey(shardName), number));
    }
    byte[] conditions = Table.MIRROR_CONDITIONS.createKey(sourceName);
    if (store.get(Table.appendNumber(conditions, number)) != null) {
      store
          .scanKeys(conditions, Table.appendNumber(conditions, number), true, 1)
          .forEach(this::deleteKey);
    }
  }

  private void deleteCommitTimes(long expiredNumber) {
    for (byte[] key :
        store.scanKeys(
            Table.COMMIT_TIMES.getStartKey(), Table.COMMIT_TIMES.getEndKey(), false, 16)) {
      if (archive.readNumber(key) <= expiredNumber) {
        deleteKey(key);
      }
    }
  }

  private void recordExpiredVersion(DocumentId id, long number) {
    writes.add(
        new KeyValueStore.Entry(Table.EXPIRED_VERSIONS.createKey(id), Longs.toByteArray(number)));
  }

  private void deleteKey(byte[] key) {
    work++;
    writes.add(new KeyValueStore.Entry(key, null));
  }
}
