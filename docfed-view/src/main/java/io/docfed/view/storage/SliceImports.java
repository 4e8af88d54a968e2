package io.docfed.view.storage;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import io.docfed.view.summary.SliceSummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The imports that are staged in one slice, and have not committed. Only memory knows that one is
 * complete, so a restart or a copy of the slice deletes it. Thread-safe.
 */
public final class SliceImports {
  private static final Duration EXPIRY_TIMEOUT = Duration.ofHours(1);

  private final Slice slice;
  private final Store store;
  private final VersionedStore versions;
  private final Map<String, Staged> stagedById = new ConcurrentHashMap<>();

  /**
   * All documents of an import in {@code range} that belong in the slice.
   *
   * @param ids those in the staged files
   * @param omittedIds those that were too large to stage
   */
  public record Staged(
      String importId, IdRange range, IdList ids, IdList omittedIds, Deadline expiry) {}

  SliceImports(Slice slice, Store store, VersionedStore versions) {
    this.slice = slice;
    this.store = store;
    this.versions = versions;
  }

  /** Returns null if the slice is closed. */
  public @Nullable Load tryBeginLoad(String importId) {
    return slice.tryRetain() ? new Load(importId) : null;
  }

  public @Nullable Staged findStaged(String importId) {
    return stagedById.get(importId);
  }

  /** Returns false if the import has been discarded. Otherwise the caller attaches its files. */
  boolean tryClaim(Staged staged) {
    return stagedById.remove(staged.importId()) != null;
  }

  /** The caller holds a reference to the slice, as for the next two methods. */
  public void discardStaged(String importId) {
    Staged staged = stagedById.remove(importId);
    if (staged != null && !staged.ids().isEmpty()) {
      deleteFiles(importId);
    }
  }

  public void discardExpired() {
    for (Staged staged : stagedById.values()) {
      if (staged.expiry().isExpired()) {
        discardStaged(staged.importId());
      }
    }
  }

  void deleteStoredImports() {
    SliceJournal.listImportIds(store).forEach(this::deleteFiles);
  }

  private void deleteFiles(String importId) {
    store.discardImport(importId);
    versions.writeJournal(
        new JournalUpdate(Map.of(), List.of(SliceJournal.formatImportKey(importId))));
  }

  /** Stages one import, and holds a reference to the slice until it is closed. Not thread-safe. */
  public final class Load implements AutoCloseable {
    private final String importId;
    private final IdList.Builder ids = new IdList.Builder(0);
    private final SliceSummary.Addition headers = slice.getSummary().beginAddition();
    private @Nullable BulkLoad files;
    private boolean isFinished;

    private Load(String importId) {
      this.importId = importId;
    }

    public void addDocument(Document document) {
      if (files == null) {
        versions.writeJournal(
            new JournalUpdate(
                Map.of(SliceJournal.formatImportKey(importId), new byte[0]), List.of()));
        files = store.beginLoad(importId);
      }
      files.add(document);
      ids.add(document.id());
      headers.addHeader(document.getHeader());
    }

    /** Declares that every imported document of the view in {@code range} was added or omitted. */
    public void finish(IdRange range, IdList omittedIds) {
      if (files != null) {
        files.finish();
        headers.commit();
      }
      isFinished = true;
      stagedById.put(
          importId,
          new Staged(importId, range, ids.build(), omittedIds, Deadline.after(EXPIRY_TIMEOUT)));
    }

    @Override
    public void close() {
      try {
        if (files != null) {
          files.close();
          if (!isFinished) {
            deleteFiles(importId);
          }
        }
      } finally {
        slice.release();
      }
    }
  }
}
