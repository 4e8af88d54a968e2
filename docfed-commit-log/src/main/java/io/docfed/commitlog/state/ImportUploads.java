package io.docfed.commitlog.state;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.storage.KeyValueStore;
import java.time.Duration;
import java.util.List;

/**
 * One entry's effect on the chunks of imports. An import keeps its chunks permanently if it
 * commits. They are deleted only together with a record that it can never commit.
 */
final class ImportUploads {
  /** Part of the format, because a replay must decide alike. The leader abandons imports sooner. */
  static final Duration IDLE_TIMEOUT = Duration.ofHours(24);

  private final KeyValueStore store;
  private final Archive archive;
  private final List<KeyValueStore.Entry> writes;

  ImportUploads(KeyValueStore store, Archive archive, List<KeyValueStore.Entry> writes) {
    this.store = store;
    this.archive = archive;
    this.writes = writes;
  }

  boolean isAbandoned(String importId) {
    return store.get(Table.ABANDONED_IMPORTS.createKey(importId)) != null;
  }

  Decision storeChunk(ImportChunkId id, byte[] bytes, long logMillis) {
    if (isAbandoned(id.importId())) {
      return new Decision.Aborted(0);
    }
    // A delayed copy must not make a committed import pending again.
    if (archive.readNumber(Table.IMPORTS.createKey(id.importId())) == 0) {
      writes.add(new KeyValueStore.Entry(Table.IMPORT_CHUNKS.createKey(id), bytes));
      writes.add(
          new KeyValueStore.Entry(
              Table.PENDING_IMPORTS.createKey(id.importId()), Longs.toByteArray(logMillis)));
    }
    return new Decision.Accepted(0);
  }

  void endUpload(String importId) {
    writes.add(new KeyValueStore.Entry(Table.PENDING_IMPORTS.createKey(importId), null));
  }

  Decision abandonImport(String importId) {
    long number = archive.readNumber(Table.IMPORTS.createKey(importId));
    if (number != 0) {
      return new Decision.Duplicate(0, number);
    }
    endUpload(importId);
    writes.add(new KeyValueStore.Entry(Table.ABANDONED_IMPORTS.createKey(importId), new byte[0]));
    byte[] prefix = Table.IMPORT_CHUNKS.createKey(importId);
    store
        .scanKeys(prefix, Table.appendNumber(prefix, -1), false, Integer.MAX_VALUE)
        .forEach(key -> writes.add(new KeyValueStore.Entry(key, null)));
    return new Decision.Accepted(0);
  }

  /** Abandons the imports without a recent chunk, except the one that this entry concerns. */
  void expireImports(long logMillis, String currentImportId) {
    archive
        .listPendingImports()
        .forEach(
            (importId, uploadMillis) -> {
              if (logMillis - uploadMillis > IDLE_TIMEOUT.toMillis()
                  && !importId.equals(currentImportId)) {
                var _ = abandonImport(importId);
              }
            });
  }
}
