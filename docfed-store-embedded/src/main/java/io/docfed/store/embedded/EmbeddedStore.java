package io.docfed.store.embedded;

import com.google.common.annotations.VisibleForTesting;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksDirectories;
import io.docfed.store.embedded.search.Aggregator;
import io.docfed.store.embedded.search.Fetcher;
import io.docfed.store.embedded.search.ReadContext;
import io.docfed.store.embedded.search.Sampler;
import io.docfed.store.embedded.search.Searcher;
import io.docfed.store.embedded.segment.Prefetcher;
import io.docfed.store.embedded.segment.ReadValidator;
import io.docfed.store.embedded.segment.StoreSchema;
import io.docfed.store.embedded.state.StoreState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * A store of immutable, memory-mapped segments and a small delta of changed documents. Each read
 * sees the state after one whole write, and takes no lock.
 *
 * <p>A corrupt file or a full disk is reported as an UncheckedIOException.
 */
final class EmbeddedStore implements Store {
  /**
   * More results of several megabytes overflow a source node's young generation. The consecutive
   * collections then starve its event loops, and callers see the node as unreachable.
   */
  private static final int MAX_LARGE_FETCH_COUNT = 2;

  final Semaphore largeFetchPermits = new Semaphore(MAX_LARGE_FETCH_COUNT, true);

  private final SegmentDirectory directory;
  private final Manifest manifest;
  private final Scrubber scrubber;
  private final StateHolder holder;
  private final ImportStaging staging;
  private final Compactor compactor;
  private final Prefetcher prefetcher = new Prefetcher();
  private final AtomicBoolean closed = new AtomicBoolean();

  private EmbeddedStore(SegmentDirectory directory, Manifest manifest) throws IOException {
    this.directory = directory;
    this.manifest = manifest;
    holder =
        new StateHolder(manifest, directory, StoreRecovery.openCheckpoint(directory, manifest));
    scrubber = new Scrubber(directory, manifest, holder);
    staging = new ImportStaging(directory, manifest);
    compactor = new Compactor(directory, manifest, holder, scrubber);
    try {
      compactor.replayLog();
    } catch (IOException | RuntimeException e) {
      holder.close();
      throw e;
    }
    scrubber.startScrubbing();
    if (!compactor.selectLongMerge(holder.peek().checkpoint().getSegments()).isEmpty()) {
      compactor.scheduleMerge();
    }
  }

  static EmbeddedStore open(
      StoreSchema schema, Path path, boolean durable, StoreSettings settings) {
    try {
      Path segments = Files.createDirectories(path.resolve("segments"));
      Manifest manifest = new Manifest(path.resolve("manifest"), durable);
      try {
        if (durable) {
          DurableFiles.syncFile(path);
          DurableFiles.syncFile(path.resolve(".."));
        }
        return new EmbeddedStore(
            new SegmentDirectory(segments, schema, settings, durable, new ReadValidator(path)),
            manifest);
      } catch (IOException | RuntimeException e) {
        manifest.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public FindResult find(Subquery.Find find, ReadOptions options) {
    return runRead(
        options,
        (state, context) ->
            new Searcher(state, find.selection(), context)
                .find(find.order(), find.limit(), find.outputs()));
  }

  @Override
  public FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
    return runRead(
        options, (state, context) -> Fetcher.fetch(state, fetch, context, largeFetchPermits));
  }

  @Override
  public long count(Selection selection, ReadOptions options) {
    return runRead(options, (state, context) -> new Searcher(state, selection, context).count());
  }

  @Override
  public AggregateResult aggregate(
      Subquery.Aggregate aggregate, Supplier<ReadOptions> optionsSupplier) {
    return runRead(
        optionsSupplier, (state, context) -> new Aggregator(state, aggregate, context).aggregate());
  }

  @Override
  public IdRange getBounds(Selection selection, ReadOptions options) {
    return runRead(
        options, (state, context) -> new Searcher(state, selection, context).getBounds());
  }

  @Override
  public StatisticsResult getStatistics(int sampleSize, ReadOptions options) {
    return runRead(options, (state, context) -> Sampler.getStatistics(state, sampleSize, context));
  }

  @Override
  public long getPosition() {
    return holder.peek().position();
  }

  @Override
  public List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    ChangeCheck.checkChanges(directory.schema(), changes);
    return List.of();
  }

  @Override
  public void write(StoreWrite write) {
    scrubber.verifyChecksums();
    List<DocumentChange> changes = List.copyOf(write.changes());
    checkChanges(changes);

    long previousPosition = getPosition();
    Manifest.Batch batch = manifest.beginBatch();
    write.journalPuts().forEach(batch::putJournal);
    write.journalDeletes().forEach(key -> batch.putJournal(key, null));
    try {
      if (write.attachedImportId() == null) {
        compactor.applyBackpressure();
        holder.apply(batch, write.position(), changes);
      } else {
        staging.attach(
            write.attachedImportId(),
            write.position(),
            imported -> {
              if (holder.hasLoggedChanges(imported)) {
                compactor.flush();
              }
              imported.forEach(view -> batch.deleteStagedSegment(view.segment().getPath()));
              holder.attach(batch, write.position(), imported, changes);
            });
        compactor.recordArrival();
        compactor.scheduleMerge();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (write.sync()) {
      sync();
    }
    compactor.enforceHeapBudget();
    // A large commit comes in many writes, of which only the last advances the position. A flush
    // between them would rewrite its document, and the next flush would rewrite it again.
    if (write.position() != previousPosition) {
      compactor.scheduleFlushIfNeeded();
    }
  }

  @Override
  public boolean hasWholeDocumentWrites() {
    return true;
  }

  @Override
  public void sync() {
    manifest.sync();
  }

  @Override
  public void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    manifest.scanJournal(keyPrefix, consumer);
  }

  @Override
  public BulkLoad beginLoad(String importId) {

    return new SegmentLoad(importId, directory, staging, manifest);
  }

  @Override
  public void linkFiles(Path target) {
    scrubber.verifyChecksums();
    // A segment is deleted only after a transition has replaced it, or a discard.
    staging.runLocked(() -> holder.runLocked(() -> linkCurrentFiles(target)));
    try {
      RocksDirectories.verifyCheckpoint(target.resolve("manifest"));
    } catch (IOException e) {
      scrubber.recordFailure(new UncheckedIOException(e));
      scrubber.verifyChecksums();
    }
  }

  private void linkCurrentFiles(Path target) {
    try {
      Path segments = Files.createDirectories(target.resolve("segments"));
      manifest.linkFiles(target.resolve("manifest"));
      for (String name : manifest.listSegmentNames()) {
        Files.createLink(segments.resolve(name), directory.path().resolve(name));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets a node that gets no reads or writes stop on damage too. */
  @Override
  public void checkConnection() {
    scrubber.verifyChecksums();
  }

  @Override
  public void verifyFiles() {
    scrubber.scrub();
    scrubber.verifyChecksums();
  }

  @Override
  public void deleteQuarantinedFiles() {
    try {
      DurableFiles.deleteDirectory(StoreRecovery.getQuarantine(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void discardImport(String importId) {
    try {
      staging.discard(importId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    try (manifest;
        holder;
        scrubber) {
      compactor.close();
      if (!directory.durable()) {
        SegmentDirectory.delete(directory.listFiles());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @VisibleForTesting
  void scrub() {
    scrubber.scrub();
  }

  private <T> T runRead(ReadOptions options, BiFunction<StoreState, ReadContext, T> reader) {
    return runRead(() -> options, reader);
  }

  private <T> T runRead(
      Supplier<ReadOptions> optionsSupplier, BiFunction<StoreState, ReadContext, T> reader) {
    scrubber.verifyChecksums();
    try (StateHolder.Lease lease = holder.acquire()) {
      ReadOptions options = optionsSupplier.get();
      // The meter ends a text filter at the deadline.
      return WorkMeter.getCurrent(options.deadline())
          .runMetered(
              () ->
                  directory
                      .validator()
                      .runRead(
                          () -> reader.apply(lease.state(), new ReadContext(options, prefetcher))));
    }
  }
}
