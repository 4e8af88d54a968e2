package io.docfed.view.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ViewContent;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.PendingChanges;
import io.docfed.source.version.VersionedStore;
import io.docfed.storage.DurableFiles;
import io.docfed.view.summary.SliceSummary;
import io.docfed.view.summary.SummaryScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The documents of one view in one id range: an embedded store with its own position and its own
 * oldest snapshot. Reads take no lock. Writes come from one thread at a time.
 */
public final class Slice implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Slice.class);
  private static final String IMPORT_ID = "build";

  private static final int SAMPLE_SIZE = 2048;

  private final Path directory;
  private final Executor deleter;
  private final Store store;
  private final VersionedStore versions;
  private final SliceImports imports;

  /** The owner, plus each user of the store. The last one closes it. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile MaterializedView view;
  private volatile boolean isRetired;
  private volatile boolean isDiscarded;
  private volatile boolean isReleased;
  private volatile SliceDescriptor descriptor;
  private volatile SliceState state = new SliceState(LogPosition.START, 0, Map.of(), List.of());
  private volatile SourceStatistics statistics = SourceStatistics.UNKNOWN;
  private volatile SliceSummary summary = SliceSummary.UNKNOWN;
  private volatile long documentCount;
  private volatile long byteCount;
  private volatile long measuredVersion = -1;
  private LogPosition savedPosition = LogPosition.START;

  /** Creates an empty slice, to be filled by {@link #beginLoad} and {@link #completeBuild}. */
  Slice(MaterializedView view, Path directory, SliceDescriptor descriptor, Executor deleter) {
    this.view = view;
    this.deleter = deleter;
    this.directory = directory;
    this.descriptor = descriptor;
    store =
        StoreProvider.forSource(view.source())
            .open(view.schema(), new Shard(0, view.source(), 0), directory, true);
    try {
      // A view that lacks an import is built again.
      store.deleteQuarantinedFiles();
      versions = new VersionedStore(view.source(), store, true);
      imports = new SliceImports(this, store, versions);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Opens a stored slice. Throws if it is incomplete or damaged. */
  static Slice open(MaterializedView view, Path directory, Executor deleter) throws IOException {
    Slice slice = new Slice(view, directory, SliceDescriptor.load(directory), deleter);
    try {
      slice.readState();
      slice.imports.deleteStoredImports();

      slice.measureContent();
      return slice;
    } catch (RuntimeException e) {
      slice.close();
      throw e;
    }
  }

  private void readState() {
    checkState(
        versions.getPartialCommit() == 0,
        "the write of version %s to %s was interrupted",
        versions.getPartialCommit(),
        directory);
    savedPosition =
        requireNonNull(SliceJournal.findPosition(store), "the store has no log position");
    descriptor = descriptor.narrowRange(SliceJournal.readRange(store));
    checkState(
        !getRange().isEmpty(), "the store in %s no longer covers the slice's range", directory);
    state = state.advance(savedPosition, versions.getPosition(), SliceJournal.readGaps(store));
    ViewContent content = SliceJournal.findContent(store);
    checkState(
        content != null && content.canServe(view.content()),
        "the store in %s was built for another definition, or by an earlier release",
        directory);
    summary = SliceSummary.readStored(store, view.schema().getHeader());
    adoptDefinition(view);
  }

  /** The slice's content must be able to serve the definition. No write may run meanwhile. */
  public void adoptDefinition(MaterializedView definition) {
    view = definition;
    versions.writeJournal(SliceJournal.createContentUpdate(definition.content()));
  }

  public BulkLoad beginLoad() {
    return store.beginLoad(IMPORT_ID);
  }

  /**
   * Makes the finished load durable. It has the documents of {@code range} at position, except
   * {@code gapIds}.
   */
  public void completeBuild(IdRange range, LogPosition position, List<DocumentId> gapIds)
      throws IOException {
    List<SliceState.Gap> gaps =
        gapIds.stream().map(id -> new SliceState.Gap(id, 0, SliceState.Gap.OPEN)).toList();
    versions.attachCopy(
        SliceState.toVersion(position.number()),
        IMPORT_ID,
        createUpdate(position, gaps, List.of()));
    publishState(position, gaps);
    summary = SummaryScan.createSummary(view, this::readLatest, IdRange.ALL);
    versions.writeJournal(createUpdate(position, List.of(), List.of()));
    adoptDefinition(view);
    store.sync();
    descriptor = new SliceDescriptor(range, descriptor.fingerprint());
    descriptor.save(directory);
    measureContent();
  }

  /** Makes a copy of the store in a new directory, which shares its large files. */
  public boolean tryLinkFiles(Path target) {
    if (!tryRetain()) {
      return false;
    }
    try {
      store.linkFiles(target);
      return true;
    } finally {
      release();
    }
  }

  /** Returns a name that no other slice in the cluster has. */
  public String getName() {
    return String.valueOf(directory.getFileName());
  }

  public MaterializedView getView() {
    return view;
  }

  public SliceDescriptor getDescriptor() {
    return descriptor;
  }

  public IdRange getRange() {
    return descriptor.range();
  }

  public SliceState getState() {
    return state;
  }

  public SourceStatistics getStatistics() {
    return statistics;
  }

  SliceSummary getSummary() {
    return summary;
  }

  public SliceImports getImports() {
    return imports;
  }

  /** Returns about how many documents the range has. The store may hold others too. */
  public long getDocumentCount() {
    return documentCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean isClosed() {
    return isClosed.get();
  }

  /** Returns whether the slice answers only until its ids are stored where the layout puts them. */
  public boolean isRetired() {
    return isRetired;
  }

  public void setRetired(boolean retired) {
    isRetired = retired;
  }

  long getOldestVersion() {
    return versions.getOldestSnapshot();
  }

  /** The caller holds a reference, as for every method that uses the store. */
  public <R> R readLatest(Subquery<R> subquery) {
    return execute(subquery, Long.MAX_VALUE, null, Deadline.createUnlimited());
  }

  <R> R execute(
      Subquery<R> subquery, long version, @Nullable HeaderPrefilter prefilter, Deadline deadline) {
    return versions.executeWithOptions(
        subquery,
        new ReadOptions(deadline, version, IdList.EMPTY, false, prefilter),
        PendingChanges.NONE);
  }

  /** Applies changes by version in one atomic write, or only advances if there is nothing. */
  public void writeBatch(
      SortedMap<Long, List<DocumentChange>> changes,
      LogPosition position,
      List<SliceState.Gap> gaps) {
    if (changes.isEmpty() && gaps.isEmpty()) {
      state = state.advance(position, state.version(), gaps);
      return;
    }
    if (changes.isEmpty()) {
      versions.writeJournal(createUpdate(position, gaps, List.of()));
    } else {
      versions.applyBatch(
          changes, summarizeChanges(Iterables.concat(changes.values()), position, gaps));
    }
    publishState(position, gaps);
  }

  /**
   * Applies one version. A document of several parts takes several writes, and a crash between them
   * loses the slice.
   */
  public void writeParts(
      long version, List<DocumentChange> parts, LogPosition position, List<SliceState.Gap> gaps) {
    if (parts.stream().map(DocumentChange::id).distinct().count() == parts.size()) {
      versions.applyBatch(
          new TreeMap<>(Map.of(version, parts)), summarizeChanges(parts, position, gaps));
    } else {
      versions.apply(version, parts, summarizeChanges(parts, position, gaps));
    }
    publishState(position, gaps);
  }

  /** Shows the staged documents from the position on. Returns false if they have been discarded. */
  public boolean tryAttachImport(
      SliceImports.Staged staged, LogPosition position, List<SliceState.Gap> gaps) {
    if (!imports.tryClaim(staged)) {
      return false;
    }
    versions.attachImport(
        SliceState.toVersion(position.number()),
        staged.importId(),
        createUpdate(position, gaps, List.of(SliceJournal.formatImportKey(staged.importId()))));
    publishState(position, gaps);
    return true;
  }

  /**
   * Stops answering for {@code ids}, which are then built again. The slice keeps the larger of the
   * ranges beside them if that has most of its documents or the slice is retired, and is otherwise
   * discarded. The position may advance only afterwards.
   */
  public synchronized void dropRange(IdRange ids, String reason) {
    long minDocumentCount = isRetired ? 0 : countDocuments(getRange()) / 2 + 1;
    IdRange retained =
        IdRanges.subtract(getRange(), List.of(ids)).stream()
            .max(Comparator.comparingLong(this::countDocuments))
            .orElse(null);
    if (retained == null || countDocuments(retained) < minDocumentCount) {
      discard(reason);
      return;
    }
    LOG.info("Narrowing {} to {}: {}", this, retained, reason);
    versions.writeJournal(SliceJournal.createRangeUpdate(retained));
    documentCount = countDocuments(retained);
    descriptor = descriptor.narrowRange(retained);
  }

  private long countDocuments(IdRange range) {
    return readLatest(new Subquery.Count(Selection.of().withRange(range)));
  }

  /** Deletes what only the snapshots below {@code horizon} need. May overlap another write. */
  public void expireVersions(long horizon) {
    versions.expire(SliceState.toVersion(horizon));
  }

  /** Removes the gaps that no readable version has, and saves the position. */
  public void expireGaps() {
    SliceState old = state;
    Map<Boolean, List<SliceState.Gap>> gapsByExpiry =
        old.closedGaps().stream()
            .collect(Collectors.partitioningBy(gap -> gap.end() <= getOldestVersion()));
    List<String> expiredKeys =
        gapsByExpiry.getOrDefault(true, List.of()).stream()
            .map(SliceJournal::formatGapKey)
            .toList();
    if (!expiredKeys.isEmpty() || !savedPosition.equals(old.position())) {
      versions.writeJournal(createUpdate(old.position(), List.of(), expiredKeys));
      savedPosition = old.position();
      state =
          new SliceState(
              old.position(),
              old.version(),
              old.openGaps(),
              gapsByExpiry.getOrDefault(false, List.of()));
    }
  }

  /** Samples the rows and measures the files, unless nothing was written since the last time. */
  public void measureContent() {
    long version = versions.getPosition();
    if (version == measuredVersion) {
      return;
    }
    measuredVersion = version;
    statistics =
        SourceStatistics.of(view.source(), readLatest(new Subquery.Statistics(SAMPLE_SIZE)));
    documentCount =
        IdRanges.contains(getRange(), statistics.getIdRange())
            ? (long) statistics.getDocumentCount()
            : countDocuments(getRange());
    try (Stream<Path> files = Files.walk(directory)) {
      byteCount = files.mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("A merge changed {} while it was measured", directory, e);
    }
  }

  /** Runs the action with a reference, unless the slice is closed. A failure discards the slice. */
  public void runOrDiscard(Runnable action) {
    if (tryRetain()) {
      try {
        action.run();
      } catch (RuntimeException e) {
        discard(e.toString());
        LOG.debug("The failure of {}", this, e);
      } finally {
        release();
      }
    }
  }

  boolean tryRetain() {
    return !isClosed() && referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() > 0) {
      return;
    }
    if (isDiscarded) {
      // The last user may be a search, which must not wait for a merge to stop.
      deleter.execute(this::deleteFiles);
    } else {
      store.close();
    }
    isReleased = true;
  }

  /** Returns whether the slice is closed, and no read uses its files. */
  boolean isReleased() {
    return isReleased;
  }

  /** Closes the slice and deletes its files. Its range is uncovered until it is built again. */
  public void discard(String reason) {
    if (isClosed.compareAndSet(false, true)) {
      LOG.info("Discarding {}: {}", this, reason);
      isDiscarded = true;
      try {
        SliceDescriptor.delete(directory);
      } catch (IOException e) {
        LOG.warn("Cannot delete the descriptor in {}", directory, e);
      }
      release();
    }
  }

  /** Keeps the files. */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      release();
    }
  }

  @Override
  public String toString() {
    return "slice " + getRange() + " of view " + view;
  }

  private void deleteFiles() {
    try {
      store.close();
      DurableFiles.deleteDirectory(directory);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}", directory, e);
    }
  }

  private void publishState(LogPosition position, List<SliceState.Gap> gaps) {
    savedPosition = position;
    state = state.advance(position, versions.getPosition(), gaps);
  }

  /** Adds the new headers to the summary, and returns the journal records of the write. */
  private JournalUpdate summarizeChanges(
      Iterable<DocumentChange> changes, LogPosition position, List<SliceState.Gap> gaps) {
    SliceSummary.Addition headers = summary.beginAddition();
    for (DocumentChange change : changes) {
      for (RowChange row : change.rows()) {
        Row after = row.after();
        if (row.fragmentIndex() == Schema.HEADER_INDEX && after != null) {
          headers.addHeader(after);
        }
      }
    }
    headers.commit();
    return createUpdate(position, gaps, List.of());
  }

  private JournalUpdate createUpdate(
      LogPosition position, List<SliceState.Gap> gaps, List<String> deletes) {
    JournalUpdate update = SliceJournal.createUpdate(position, gaps, deletes);
    summary.drainChangedRecords(update.puts());
    return update;
  }
}
