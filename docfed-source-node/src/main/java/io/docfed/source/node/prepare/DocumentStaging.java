package io.docfed.source.node.prepare;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.StagedImage;
import io.docfed.source.version.VersionedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Stages the large amendments that insert or delete a shard's whole part of a document, so that
 * their commit is one small write. An inserted part becomes a bulk load, and a deleted one becomes
 * before-images in the journal. See journal/large-commits.md. Thread-safe.
 *
 * <p>The commit log holds the same rows. So a restart discards what is staged, and a node that
 * reaches a commit that it has not staged does so then.
 */
public final class DocumentStaging {
  /** A record with this prefix and a staging id exists from before any data until the commit. */
  private static final String MARKER_PREFIX = "staging/";

  private static final String IMAGE_PREFIX = "image/";

  /** Each takes the disk space of a large document. */
  private static final int MAX_STALE_COUNT = 16;

  /** The images are empty for an insert, whose import id is the staging id. */
  private record StagedDocument(
      String stagingId, DocumentId id, long snapshot, List<StagedImage> images, long startNanos) {}

  private final Schema schema;
  private final Source source;
  private final Path directory;
  private final Store store;
  private final VersionedStore versions;

  /** By {@link Commit.Amendment#uploadId}. A result is empty if nothing could be staged. */
  private final Map<Long, CompletableFuture<Optional<StagedDocument>>> stagings =
      new ConcurrentHashMap<>();

  public DocumentStaging(
      Schema schema, Source source, Path directory, Store store, VersionedStore versions) {
    this.schema = schema;
    this.source = source;
    this.directory = directory;
    this.store = store;
    this.versions = versions;
  }

  /** Deletes what an earlier process staged and did not commit. */
  public void discardUncommittedImports() {
    listKeys(MARKER_PREFIX).forEach(key -> discard(key.substring(MARKER_PREFIX.length())));
  }

  /**
   * Stages durably the changes that were computed at {@code snapshot}. Returns false, and keeps
   * nothing, unless they insert or delete the whole part and the store can commit that in one step.
   */
  boolean tryPrepare(
      long uploadId, DocumentId id, long snapshot, Iterable<DocumentChange> changes) {
    CompletableFuture<Optional<StagedDocument>> result = new CompletableFuture<>();
    if (stagings.putIfAbsent(uploadId, result) != null) {
      return false;
    }
    Optional<StagedDocument> staged = Optional.empty();
    try {
      staged = stage(id, snapshot, changes);
    } finally {
      result.complete(staged);
      if (staged.isEmpty()) {
        stagings.remove(uploadId);
      }
    }
    return staged.isPresent();
  }

  /** Applies a chunked commit in one write, or returns false if it must be applied row by row. */
  public boolean tryCommit(Commit.Amendment commit, JournalUpdate update) {
    CompletableFuture<Optional<StagedDocument>> prepared = stagings.remove(commit.uploadId());
    Optional<StagedDocument> result = prepared == null ? Optional.empty() : prepared.join();
    if (result.isEmpty() && versions.getPartialCommit() == 0) {
      result =
          stage(
              commit.documentId(),
              versions.getPosition(),
              Iterables.transform(commit.changes(), ShardChange::change));
    }
    if (result.isEmpty()) {
      return false;
    }
    StagedDocument staged = result.get();
    List<String> deletes = new ArrayList<>(update.deletes());
    deletes.add(MARKER_PREFIX + staged.stagingId());
    JournalUpdate wholeUpdate = new JournalUpdate(update.puts(), deletes);
    if (staged.images().isEmpty()) {
      versions.attachDocument(commit.getNumber(), staged.id(), staged.stagingId(), wholeUpdate);
    } else {
      versions.deleteDocument(commit.getNumber(), staged.id(), staged.images(), wholeUpdate);
    }
    return true;
  }

  /**
   * Deletes what was staged below {@code horizon}. Every commit that the log holds must be applied.
   */
  public void expire(long horizon) {
    stagings.forEach(
        (uploadId, result) ->
            result
                .getNow(Optional.empty())
                .filter(staged -> staged.snapshot() < horizon && stagings.remove(uploadId, result))
                .ifPresent(staged -> discard(staged.stagingId())));
  }

  /** Like {@link Intents#needsFence}. */
  public boolean needsFence() {
    long nowNanos = System.nanoTime();
    List<Long> agesNanos =
        stagings.values().stream()
            .flatMap(result -> result.getNow(Optional.empty()).stream())
            .map(staged -> nowNanos - staged.startNanos())
            .filter(ageNanos -> ageNanos > Intents.STALE_NANOS)
            .toList();
    return agesNanos.size() > MAX_STALE_COUNT
        || agesNanos.stream().anyMatch(ageNanos -> ageNanos > Intents.MAX_AGE_NANOS);
  }

  private Optional<StagedDocument> stage(
      DocumentId id, long snapshot, Iterable<DocumentChange> changes) {
    if (!store.hasWholeDocumentWrites()) {
      return Optional.empty();
    }
    long storedRowCount = countRows(id, snapshot);
    StagedDocument staged =
        new StagedDocument(
            UUID.randomUUID().toString(), id, snapshot, new ArrayList<>(), System.nanoTime());
    versions.writeJournal(
        new JournalUpdate(Map.of(MARKER_PREFIX + staged.stagingId(), new byte[0]), List.of()));
    boolean isComplete = false;
    try {
      isComplete =
          storedRowCount == 0
              ? stageInserts(staged, changes)
              : stageDeletes(staged, changes, storedRowCount);
      return isComplete ? Optional.of(staged) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (!isComplete) {
        discard(staged.stagingId());
      }
    }
  }

  private long countRows(DocumentId id, long snapshot) {
    List<RowProjection> projections =
        source.views().stream()
            .map(view -> new RowProjection(Atom.of(view.fragment()), view.fields(), 1))
            .toList();
    FetchResult result =
        versions.execute(
            new Subquery.Fetch(IdList.of(id), projections, null, 1),
            snapshot,
            Deadline.createUnlimited());
    return result.getIds().isEmpty()
        ? 0
        : IntStream.range(0, projections.size()).mapToLong(i -> result.getTotalCount(0, i)).sum();
  }

  private boolean stageInserts(StagedDocument staged, Iterable<DocumentChange> changes)
      throws IOException {
    try (RowSpool<Row> spool =
            new RowSpool<>(
                directory, schema.fragmentIndexCount(), Row::write, Row::read, Row::getKey);
        BulkLoad load = store.beginLoad(staged.stagingId())) {
      for (DocumentChange change : changes) {
        store.checkChanges(List.of(change));
        for (RowChange row : change.rows()) {
          Row after = row.after();
          if (after == null) {
            return false;
          }
          // The attaching write supplies the version.
          boolean isHeader = row.fragmentIndex() == Schema.HEADER_INDEX;
          spool.addRow(
              row.fragmentIndex(), isHeader ? after.with(Schema.VERSION_FIELD, null) : after);
        }
      }
      load.add(new Document(staged.id(), spool.readSortedRows()));
      load.finish();
      return true;
    }
  }

  private boolean stageDeletes(
      StagedDocument staged, Iterable<DocumentChange> changes, long storedRowCount) {
    long rowCount = 0;
    for (DocumentChange change : changes) {
      if (change.rows().stream().anyMatch(row -> row.after() != null)) {
        return false;
      }
      String key =
          IMAGE_PREFIX + staged.stagingId() + HexFormat.of().toHexDigits(staged.images().size());
      staged.images().add(versions.stageImage(key, change));
      // One flush of all images would delay the prepares of other documents.
      store.sync();
      rowCount += change.rows().size();
    }
    return rowCount == storedRowCount;
  }

  private void discard(String stagingId) {
    store.discardImport(stagingId);
    List<String> keys = listKeys(IMAGE_PREFIX + stagingId);
    keys.add(MARKER_PREFIX + stagingId);
    versions.writeJournal(new JournalUpdate(Map.of(), keys));
  }

  private List<String> listKeys(String prefix) {
    List<String> keys = new ArrayList<>();
    store.scanJournal(prefix, (key, _) -> keys.add(key));
    return keys;
  }
}
