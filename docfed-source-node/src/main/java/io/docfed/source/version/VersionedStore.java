package io.docfed.source.version;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.BatchingStore;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads at any recent snapshot from a store that holds only the latest state. Thread-safe: reads
 * take no lock and never delay a write. A read costs nothing extra unless a document in its id
 * range changed after its snapshot. The caller owns and closes the store, and writes only through
 * here.
 */
public final class VersionedStore {
  /** The estimated heap size of the changes in one write of a large commit. */
  private static final long MAX_GROUP_BYTES = 4 << 20;

  private static final int MAX_CACHED_IMPORT_POSITIONS = 1 << 14;

  private final Source source;
  private final Store store;
  private final History history;
  private final List<Long> pinnedSnapshots = new ArrayList<>();

  /** A cache of the results of {@link #findImportPosition} since the newest import. */
  private final Map<DocumentId, Long> importPositionsById = new HashMap<>();

  private volatile long position;

  /** Keeps a snapshot readable until it is closed. */
  public interface Pin extends AutoCloseable {
    long getSnapshot();

    @Override
    void close();
  }

  /**
   * Wraps a store that holds the views of {@code source}.
   *
   * @param durable whether before-images go to the store's journal, so that they survive a restart
   *     and need little memory
   */
  public VersionedStore(Source source, Store store, boolean durable) {
    this(source, store, new History(store, durable));
  }

  VersionedStore(Source source, Store store, History history) {
    this.source = source;
    this.store = store;
    this.history = history;
    position = store.getPosition();
  }

  /** Returns the last commit that was applied completely. */
  public long getPosition() {
    return position;
  }

  /** Returns the commit above the position that the store holds a part of, or 0. */
  public long getPartialCommit() {
    Revision newest = history.getNewest();
    return newest != null && newest.position > position
        ? newest.position
        : store.getPendingImportPosition();
  }

  /** Returns the documents that have a before-image of a commit above afterNumber. */
  public IdList listRevisedIds(long afterNumber) {
    return new ChangedDocuments(history, afterNumber, IdRange.ALL, null, PendingChanges.NONE)
        .refresh();
  }

  public long getOldestSnapshot() {
    return history.getOldestSnapshot();
  }

  /** Returns the number of document changes whose before-images are kept. */
  public int getRevisionCount() {
    return history.getRevisionCount();
  }

  /**
   * Answers a subquery, without a capability check. Every commit up to {@code snapshot} that
   * changes this store must have been applied.
   *
   * @throws DocfedException SNAPSHOT_EXPIRED if the before-images for {@code snapshot} have expired
   */
  public <R> R execute(Subquery<R> subquery, long snapshot, Deadline deadline) {
    return executeWithOptions(
        subquery, new ReadOptions(deadline, snapshot, IdList.EMPTY), PendingChanges.NONE);
  }

  /** Like {@link #execute}, with {@link ReadOptions#includesHiddenRows}. */
  public <R> R executeWithHiddenRows(Subquery<R> subquery, long snapshot, Deadline deadline) {
    return executeWithOptions(
        subquery, new ReadOptions(deadline, snapshot, IdList.EMPTY, true), PendingChanges.NONE);
  }

  /**
   * Like {@link #execute} at the snapshot {@link ReadOptions#maxImportPosition}, of which the store
   * may lack the {@code pending} changes.
   */
  @SuppressWarnings("unchecked") // Each subquery type fixes its result type.
  public <R> R executeWithOptions(
      Subquery<R> subquery, ReadOptions options, PendingChanges pending) {
    if (subquery instanceof Subquery.Statistics(int sampleSize)) {
      return (R) store.getStatistics(sampleSize, ReadOptions.createLatest(options.deadline()));
    }
    long snapshot = options.maxImportPosition();
    history.checkReadable(snapshot);
    Object result =
        switch (subquery) {
          case Subquery.Find find -> beginRead(find.selection(), options, pending).find(find);
          case Subquery.Aggregate aggregate ->
              beginRead(aggregate.selection(), options, pending).aggregate(aggregate);
          case Subquery.Count(Selection selection) ->
              beginRead(selection, options, pending).count(selection);
          case Subquery.Bounds(Selection selection) ->
              beginRead(selection, options, pending).getBounds(selection);
          case Subquery.Fetch fetch ->
              beginRead(new Selection(IdRange.ALL, fetch.ids(), List.of()), options, pending)
                  .fetch(fetch);
          case Subquery.FindAny any ->
              source.readOnly()
                  ? store.findAny(any, options)
                  : any.merge(
                      any.listFinds().stream()
                          .map(find -> executeWithOptions(find, options, pending))
                          .toList());
          case Subquery.FetchChunk chunk ->
              ChunkedFetch.execute(
                  chunk, fetch -> executeWithOptions(fetch, options, pending), options.deadline());
          case Subquery.Statistics _ -> throw new AssertionError();
        };
    history.checkReadable(snapshot);
    return (R) result;
  }

  /**
   * Like {@link #execute} within a batch of the store, for a subquery whose documents do not change
   * after the snapshot. See {@link BatchingStore.Batch#tryAdd}.
   */
  public <R> @Nullable Supplier<Optional<R>> tryAddToBatch(
      BatchingStore.Batch batch, Subquery<R> subquery, long snapshot, Deadline deadline) {
    Selection selection =
        switch (subquery) {
          case Subquery.Find find -> find.selection();
          case Subquery.Count count -> count.selection();
          case Subquery.Bounds bounds -> bounds.selection();
          case Subquery.Fetch fetch -> new Selection(IdRange.ALL, fetch.ids(), List.of());
          default -> null;
        };
    if (selection == null) {
      return null;
    }
    ChangedDocuments changed =
        new ChangedDocuments(
            history, snapshot, selection.range(), selection.ids(), PendingChanges.NONE);
    Supplier<Optional<R>> stored =
        changed.refresh().isEmpty()
            ? batch.tryAdd(subquery, new ReadOptions(deadline, snapshot, IdList.EMPTY))
            : null;
    return stored == null
        ? null
        : () -> {
          Optional<R> result = changed.refresh().isEmpty() ? stored.get() : Optional.empty();
          history.checkReadable(snapshot);
          return result;
        };
  }

  private SnapshotRead beginRead(Selection selection, ReadOptions options, PendingChanges pending) {
    ChangedDocuments changed =
        new ChangedDocuments(
            history, options.maxImportPosition(), selection.range(), selection.ids(), pending);
    return new SnapshotRead(source, store, changed, options);
  }

  /** Applies commit {@code number}, which must be above the position. */
  public void apply(long number, Iterable<DocumentChange> changes) {
    apply(number, changes, JournalUpdate.NONE);
  }

  /**
   * Applies commit {@code number} a few changes at a time, so that a large one needs little memory.
   * If iteration fails or the process crashes, calling this again continues after the applied
   * changes. Commits come from one thread.
   */
  public void apply(long number, Iterable<DocumentChange> changes, JournalUpdate update) {
    checkArgument(number > position, "commit %s is not above position %s", number, position);
    Revision newest = history.getNewest();
    int appliedCount = newest != null && newest.position == number ? newest.partIndex + 1 : 0;
    PeekingIterator<DocumentChange> parts = Iterators.peekingIterator(changes.iterator());
    Iterators.advance(parts, appliedCount);
    for (int partIndex = appliedCount; parts.hasNext(); ) {
      List<DocumentChange> group = takeGroup(number, parts);
      boolean isLast = !parts.hasNext();
      long newPosition = isLast ? number : position;
      JournalUpdate partUpdate = isLast ? update : JournalUpdate.NONE;
      if (group.size() == 1) {
        applyPart(number, partIndex, group.getFirst(), newPosition, partUpdate);
      } else {
        applyGroup(number, partIndex, group, newPosition, partUpdate);
      }
      partIndex += group.size();
    }
    if (position < number) {
      write(number, List.of(), null, update.puts(), update.deletes());
    }
  }

  /**
   * Applies several commits, each with at most one change for a document, by ascending commit
   * number, in one store write.
   */
  public synchronized void applyBatch(
      SortedMap<Long, List<DocumentChange>> changesByNumber, JournalUpdate update) {
    long firstNumber = changesByNumber.firstKey();
    checkArgument(
        firstNumber > position, "commit %s is not above position %s", firstNumber, position);
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    List<Revision> revisions = new ArrayList<>();
    List<DocumentChange> allChanges = new ArrayList<>();
    changesByNumber.forEach(
        (number, changes) -> {
          for (int partIndex = 0; partIndex < changes.size(); partIndex++) {
            DocumentChange change = changes.get(partIndex);
            revisions.add(
                history.addRevision(
                    number, partIndex, getImportPosition(change.id()), change, puts));
          }
          allChanges.addAll(changes);
        });
    write(changesByNumber.lastKey(), allChanges, null, puts, update.deletes());
    revisions.forEach(revision -> revision.written = true);
  }

  /** Takes the next change, and those after it that can share its {@link RevisionGroup}. */
  private List<DocumentChange> takeGroup(long number, PeekingIterator<DocumentChange> parts) {
    List<DocumentChange> group = Lists.newArrayList(parts.next());
    Revision previous = history.getNewest();
    // The next part of a single document's commit would be read early for nothing.
    boolean hasManyDocuments =
        previous != null
            && previous.position == number
            && !previous.id.equals(group.getFirst().id());
    long byteCount = 0;
    while (history.isDurable()
        && hasManyDocuments
        && byteCount < MAX_GROUP_BYTES
        && RevisionGroup.canAppend(0, null, group.getFirst())
        && parts.hasNext()
        && RevisionGroup.canAppend(group.size(), group.getLast().id(), parts.peek())) {
      group.add(parts.next());
      byteCount += group.getLast().rows().stream().mapToLong(RowChange::estimateBytes).sum();
    }
    return group;
  }

  private synchronized void applyGroup(
      long number,
      int firstPartIndex,
      List<DocumentChange> changes,
      long newPosition,
      JournalUpdate update) {
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    boolean hasImports = !history.getImportPositions().isEmpty();
    long[] importPositions =
        changes.stream()
            .mapToLong(change -> hasImports ? findImportPosition(change.id()) : 0)
            .toArray();
    List<RevisionGroup> groups = new ArrayList<>();
    for (int start = 0, end = 1; start < changes.size(); end++) {
      if (end == changes.size() || importPositions[end] != importPositions[start]) {
        groups.add(
            history.addGroup(
                number,
                firstPartIndex + start,
                importPositions[start],
                changes.subList(start, end),
                puts));
        start = end;
      }
    }
    write(newPosition, changes, null, puts, update.deletes());
    groups.forEach(RevisionGroup::markWritten);
  }

  private synchronized void applyPart(
      long number, int partIndex, DocumentChange change, long newPosition, JournalUpdate update) {
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    Revision previous = history.getNewest();
    long importPosition =
        previous != null && previous.position == number && previous.id.equals(change.id())
            ? previous.importPosition
            : getImportPosition(change.id());
    Revision revision = history.addRevision(number, partIndex, importPosition, change, puts);
    write(newPosition, List.of(change), null, puts, update.deletes());
    revision.written = true;
  }

  /** Reads the store once for each document, because an external store needs round trips. */
  private long getImportPosition(DocumentId id) {
    if (history.getImportPositions().isEmpty()) {
      importPositionsById.clear();
      return 0;
    }
    if (importPositionsById.size() >= MAX_CACHED_IMPORT_POSITIONS) {
      importPositionsById.clear();
    }
    return importPositionsById.computeIfAbsent(id, this::findImportPosition);
  }

  /**
   * Returns the recent import that added the document, or 0. Once amended, the document may look
   * older than that import to the store, and its before-images would show it to any snapshot.
   */
  private long findImportPosition(DocumentId id) {
    List<Long> positions = List.copyOf(history.getImportPositions());
    if (isStored(id, positions.getFirst() - 1)) {
      return 0;
    }
    // A binary search for the last import before which the document is absent.
    int low = 0;
    int high = positions.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (isStored(id, positions.get(middle) - 1)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return isStored(id, positions.get(low)) ? positions.get(low) : 0;
  }

  private boolean isStored(DocumentId id, long maxImportPosition) {
    Selection selection = new Selection(IdRange.ALL, IdList.of(id), List.of());
    Subquery.Find find = new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 1, List.of());
    return !store
        .find(find, new ReadOptions(Deadline.createUnlimited(), maxImportPosition, IdList.EMPTY))
        .ids()
        .isEmpty();
  }

  /**
   * Commits the creation of a document that was staged as a load of its own. The store must hold no
   * row with its id, and must have {@link Store#hasWholeDocumentWrites}.
   */
  public synchronized void attachDocument(
      long number, DocumentId id, String importId, JournalUpdate update) {
    checkArgument(number > position, "commit %s is not above position %s", number, position);
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    // Its import position says that the document was absent, so it needs no before-image.
    Revision revision =
        history.addRevision(number, 0, number, new DocumentChange(id, List.of()), puts);
    store.write(new StoreWrite(number, List.of(), importId, puts, update.deletes(), false));
    position = number;
    revision.written = true;
  }

  /**
   * Writes before-images for {@link #deleteDocument} to the journal, where no other key may start
   * with {@code key}. The caller deletes the record if that commit never happens.
   */
  public StagedImage stageImage(String key, DocumentChange deletes) {
    ByteWriter output = new ByteWriter();
    deletes.write(output);
    writeJournal(new JournalUpdate(Map.of(key, output.toByteArray()), List.of()));
    // The journal's record of a staged image holds at most one span.
    List<KeySpan> spans =
        KeySpan.mergeByFragment(
            Objects.requireNonNullElse(KeySpan.summarize(deletes.rows()), List.of()));
    return new StagedImage(key, spans.size() == 1 ? spans.getFirst() : null);
  }

  /**
   * Commits the deletion of a whole document, all of whose rows are in {@code images}. The store
   * must have {@link Store#hasWholeDocumentWrites}.
   */
  public synchronized void deleteDocument(
      long number, DocumentId id, List<StagedImage> images, JournalUpdate update) {
    checkArgument(number > position, "commit %s is not above position %s", number, position);
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    long importPosition = getImportPosition(id);
    List<Revision> revisions = new ArrayList<>();
    for (StagedImage image : images) {
      revisions.add(
          history.addStagedRevision(number, revisions.size(), importPosition, id, image, puts));
    }
    List<RowChange> deletes =
        source.views().stream().map(view -> RowChange.deleteAll(view.fragment().index())).toList();
    write(number, List.of(new DocumentChange(id, deletes)), null, puts, update.deletes());
    revisions.forEach(revision -> revision.written = true);
  }

  /** Makes staged documents, whose ids are all new, visible from snapshot {@code number} on. */
  public synchronized void attachImport(long number, String importId, JournalUpdate update) {
    checkArgument(number > position, "commit %s is not above position %s", number, position);
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    history.addImport(number, puts);
    importPositionsById.clear();
    write(number, List.of(), importId, puts, update.deletes());
  }

  /**
   * Fills a new store with staged documents as of {@code snapshot}, the oldest that it can read.
   */
  public synchronized void attachCopy(long snapshot, String importId, JournalUpdate update) {
    checkArgument(
        position == 0, "the store is at position %s, but a copy needs a new one", position);
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    history.startAt(snapshot, puts);
    write(snapshot, List.of(), importId, puts, update.deletes());
  }

  /**
   * Corrects stored rows at the current position. The changes have no before-images, so the
   * snapshots below {@code oldestSnapshot} become unreadable.
   */
  public synchronized void applyWithoutCommit(List<DocumentChange> changes, long oldestSnapshot) {
    Map<String, byte[]> puts = new HashMap<>();
    history.startAt(Math.max(oldestSnapshot, history.getOldestSnapshot()), puts);
    write(position, changes, null, puts, List.of());
  }

  /** Writes journal records without waiting for the disk. {@link Store#sync} makes them durable. */
  public synchronized void writeJournal(JournalUpdate update) {
    write(position, List.of(), null, update.puts(), update.deletes());
  }

  /** Deletes the before-images that only unpinned snapshots below {@code horizon} need. */
  public void expire(long horizon) {
    while (expireBatch(horizon)) {
      // Intents may be written between batches.
    }
  }

  private synchronized boolean expireBatch(long horizon) {
    long limit = pinnedSnapshots.stream().reduce(Math.min(horizon, position), Math::min);
    Map<String, byte[]> puts = new HashMap<>();
    List<String> deletes = new ArrayList<>();
    boolean expired = history.expire(limit, puts, deletes);
    if (!puts.isEmpty()) {
      write(position, List.of(), null, puts, deletes);
    }
    return expired;
  }

  /** Keeps {@code snapshot} readable past the horizon, or throws SNAPSHOT_EXPIRED. */
  public synchronized Pin pin(long snapshot) {
    history.checkReadable(snapshot);
    pinnedSnapshots.add(snapshot);
    return new Pin() {
      @Override
      public long getSnapshot() {
        return snapshot;
      }

      @Override
      public void close() {
        synchronized (VersionedStore.this) {
          pinnedSnapshots.remove(Long.valueOf(snapshot));
        }
      }
    };
  }

  private synchronized void write(
      long newPosition,
      List<DocumentChange> changes,
      @Nullable String importId,
      Map<String, byte[]> puts,
      List<String> deletes) {
    store.write(new StoreWrite(newPosition, changes, importId, puts, deletes, importId != null));
    position = newPosition;
  }
}
