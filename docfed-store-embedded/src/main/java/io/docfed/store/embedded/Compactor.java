package io.docfed.store.embedded;

import io.docfed.model.change.DocumentChange;
import io.docfed.store.embedded.segment.CorruptSegmentException;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.segment.SegmentReindexer;
import io.docfed.store.embedded.state.Delta;
import io.docfed.store.embedded.state.DeltaDocument;
import io.docfed.store.embedded.state.SegmentView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes the delta and merges segments in the background. Long merges have their own thread, so
 * that they never delay a flush.
 */
final class Compactor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** The writer flushes by itself at this many times the documents or changes of a flush. */
  private static final int BACKPRESSURE_FACTOR = 8;

  /** Merges of at most this many flushes run on the flush thread. */
  private static final int SHORT_MERGE_FLUSH_COUNT = 8;

  /**
   * A patch stays in the log while its document has this many times its rows, which bounds the
   * rewriting for each changed row.
   */
  private static final int RETAINED_ROW_RATIO = 16;

  private static final int MAX_RETAINED_DOCUMENTS = 16;

  /** Covers the counters of one index. */
  private static final long HEAP_BYTES_PER_REINDEXING_THREAD = 128 << 20;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Segments that arrive more often than this are merged lazily. */
  private static final long BURST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SegmentDirectory directory;
  private final StoreSettings settings;
  private final Manifest manifest;
  private final StateHolder holder;
  private final Scrubber scrubber;
  private final ReentrantLock flushLock = new ReentrantLock();
  private final Set<Segment> mergingSegments = new HashSet<>();
  private final ExecutorService flushThread = createExecutor("store-flush");
  private final ExecutorService mergeThread = createExecutor("store-merge");
  private volatile long retainedRowCount;
  private volatile int retainedDocumentCount;
  private volatile long lastArrivalNanos = System.nanoTime() - BURST_INTERVAL_NANOS;
  private volatile MergePolicy.Eagerness eagerness = MergePolicy.Eagerness.EAGER;
  private volatile boolean closed;

  Compactor(SegmentDirectory directory, Manifest manifest, StateHolder holder, Scrubber scrubber) {
    this.scrubber = scrubber;
    this.directory = directory;
    this.manifest = manifest;
    this.holder = holder;
    settings = directory.settings();
  }

  /** Replays the manifest's log, and flushes whenever the rest of it might not fit the heap. */
  void replayLog() throws IOException {
    for (Iterator<Manifest.LoggedChanges> entries = manifest.iterateChanges();
        entries.hasNext(); ) {
      flushIf(holder::exceedsHeapBudget);
      holder.restoreChanges(entries);
    }
    enforceHeapBudget();
  }

  /**
   * Flushes on the caller's thread, which may write to many stores faster than their own threads
   * flush. A failure is only logged, and refuses the next write if it repeats.
   */
  void enforceHeapBudget() {
    if (holder.exceedsHeapBudget()) {
      runLogged(this::applyBackpressure);
    }
  }

  /** Bounds the delta if the background flush is too slow or fails. */
  void applyBackpressure() throws IOException {
    if (exceedsMaxSize()) {
      flushIf(this::exceedsMaxSize);
      scheduleMerge();
    }
  }

  void scheduleFlushIfNeeded() {
    if (exceedsFlushSize()) {
      flushThread.execute(
          () ->
              runLogged(
                  () -> {
                    flushIf(this::exceedsFlushSize);
                    mergeRepeatedly(
                        segments ->
                            MergePolicy.selectSmall(
                                segments,
                                (long) SHORT_MERGE_FLUSH_COUNT * settings.getFlushRowCount(),
                                eagerness));
                    if (!selectLongMerge(holder.peek().checkpoint().getSegments()).isEmpty()) {
                      scheduleMerge();
                    }
                  }));
    }
  }

  /** Records that a flush or an import has added segments. */
  void recordArrival() {
    long nowNanos = System.nanoTime();
    eagerness =
        nowNanos - lastArrivalNanos < BURST_INTERVAL_NANOS
            ? MergePolicy.Eagerness.LAZY
            : MergePolicy.Eagerness.EAGER;
    lastArrivalNanos = nowNanos;
  }

  void scheduleMerge() {
    mergeThread.execute(
        () -> {
          reindexSegments();
          runLogged(() -> mergeRepeatedly(this::selectLongMerge));
        });
  }

  /** Flushes any change. */
  void flush() throws IOException {
    flushIf(() -> holder.peek().loggedChangeCount() > 0);
  }

  /** Tests the condition after a concurrent flush has ended. */
  private void flushIf(BooleanSupplier condition) throws IOException {
    flushLock.lock();
    try (StateHolder.Lease lease = holder.acquire()) {
      if (condition.getAsBoolean()) {
        flush(lease);
      }
    } finally {
      flushLock.unlock();
    }
  }

  /** Merges until the policy selects nothing more. */
  void mergeRepeatedly(UnaryOperator<List<SegmentView>> policy) throws IOException {
    replaceRepeatedly(
        policy,
        inputs -> {
          List<SegmentView> outputs = directory.open(directory.merge(inputs, () -> closed), 0);
          try {
            holder.completeMerge(inputs, outputs);
          } finally {
            SegmentDirectory.release(outputs);
          }
        });
  }

  /** Gives the segments of an older configuration their indexes, on all cores. */
  private void reindexSegments() {
    long threadCount =
        Math.min(
            streamReindexable(holder.peek().checkpoint().getSegments()).count(),
            Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REINDEXING_THREAD,
                1,
                Runtime.getRuntime().availableProcessors()));
    Task task =
        () ->
            replaceRepeatedly(
                segments -> streamReindexable(segments).limit(1).toList(),
                inputs -> reindexSegment(inputs.getFirst().segment()));
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("store-reindex-", 0).daemon().factory())) {
      for (int i = 0; i < threadCount; i++) {
        threads.execute(() -> runLogged(task));
      }
    }
  }

  /** Begins with the largest ids, which searches in the default order read first. */
  private Stream<SegmentView> streamReindexable(List<SegmentView> segments) {
    return segments.reversed().stream()
        .filter(view -> new SegmentReindexer(directory.schema(), view.segment()).isApplicable())
        .filter(
            view -> 2 * view.segment().getByteSize() < directory.path().toFile().getUsableSpace());
  }

  private void reindexSegment(Segment original) throws IOException {
    Segment copy = directory.openSegment(directory.reindex(original), original.importPosition());
    try {
      holder.replaceSegment(original, copy);
    } finally {
      copy.release();
    }
  }

  private interface SegmentReplacer {
    void replaceSegments(List<SegmentView> inputs) throws IOException;
  }

  private void replaceRepeatedly(
      UnaryOperator<List<SegmentView>> policy, SegmentReplacer replacement) throws IOException {
    while (!closed) {
      List<SegmentView> inputs = claimInputs(policy);
      if (inputs.isEmpty()) {
        return;
      }
      try {
        replacement.replaceSegments(inputs);
        manifest.sync();
        SegmentDirectory.delete(inputs.stream().map(view -> view.segment().getPath()).toList());
      } finally {
        synchronized (mergingSegments) {
          inputs.forEach(view -> mergingSegments.remove(view.segment()));
        }
        SegmentDirectory.release(inputs);
      }
    }
  }

  /** Selects nothing if the disk could not hold the output beside the input. */
  List<SegmentView> selectLongMerge(List<SegmentView> segments) {
    List<SegmentView> inputs =
        MergePolicy.select(segments, directory.schema().getConfiguration(), eagerness);
    long inputBytes = inputs.stream().mapToLong(view -> view.segment().getByteSize()).sum();
    long spoolBytes = Math.min(settings.segmentLimits().maxSpoolBytes(), 8 * inputBytes);
    return inputs.isEmpty() || inputBytes + spoolBytes < directory.path().toFile().getUsableSpace()
        ? inputs
        : List.of();
  }

  @Override
  public void close() {
    closed = true;
    flushThread.close();
    mergeThread.close();
  }

  private void flush(StateHolder.Lease lease) throws IOException {
    Delta delta = lease.state().delta();
    int[] retainedOrdinals = selectRetainedOrdinals(delta);
    List<DeltaDocument> retained =
        Arrays.stream(retainedOrdinals).mapToObj(delta::getDocument).toList();
    List<DocumentChange> patches =
        directory
            .validator()
            .runRead(
                () -> retained.stream().map(lease.checkpoint().getState()::computePatch).toList());
    List<Path> files =
        directory.writeSegments(
            writer -> {
              for (int ordinal = 0; ordinal < delta.getDocumentCount(); ordinal++) {
                if (Arrays.binarySearch(retainedOrdinals, ordinal) < 0) {
                  delta.copyDocument(ordinal, writer.getSchema(), writer);
                }
              }
            });
    List<SegmentView> written = directory.open(files, 0);
    try {
      holder.completeFlush(lease, written, patches);
    } finally {
      SegmentDirectory.release(written);
    }
    retainedRowCount = retained.stream().mapToLong(DeltaDocument::getHeapRowCount).sum();
    retainedDocumentCount = retained.size();
    recordArrival();
  }

  /** Retains nothing while memory is short, so that a flush always frees it. */
  private int[] selectRetainedOrdinals(Delta delta) {
    IntArrayList ordinals = new IntArrayList();
    long remainingBytes = holder.exceedsHeapBudget() ? 0 : settings.getFlushBytes() / 2;
    for (int ordinal = 0;
        ordinal < delta.getDocumentCount() && ordinals.size() < MAX_RETAINED_DOCUMENTS;
        ordinal++) {
      DeltaDocument document = delta.getDocument(ordinal);
      if (shouldRetainInDelta(document) && document.estimateHeapBytes() < remainingBytes) {
        ordinals.add(ordinal);
        remainingBytes -= document.estimateHeapBytes();
      }
    }
    return ordinals.toIntArray();
  }

  private boolean shouldRetainInDelta(DeltaDocument document) {
    int heapRowCount = document.getHeapRowCount();
    return document.getStoredRowCount() > settings.getFlushRowCount()
        && heapRowCount
            <= Math.min(
                settings.getFlushRowCount() / 2, document.getStoredRowCount() / RETAINED_ROW_RATIO);
  }

  private boolean exceedsFlushSize() {
    return exceedsChangeCount(1)
        || holder.peek().getHeapBytes() >= settings.getFlushBytes()
        || holder.peek().state().delta().getHeapRowCount() - retainedRowCount
            >= settings.getFlushRowCount();
  }

  private boolean exceedsMaxSize() {
    return exceedsChangeCount(BACKPRESSURE_FACTOR)
        || holder.exceedsHeapBudget()
        || holder.peek().state().delta().getHeapRowCount() - retainedRowCount
            >= settings.maxHeapRowCount();
  }

  private boolean exceedsChangeCount(int factor) {
    StateHolder.Lease lease = holder.peek();
    return lease.state().delta().getDocumentCount() - retainedDocumentCount
            >= factor * settings.flushDocumentCount()
        || lease.loggedChangeCount() - retainedDocumentCount
            >= factor * settings.getFlushChangeCount();
  }

  /** Returns retained segments that no other merge reads. */
  private List<SegmentView> claimInputs(UnaryOperator<List<SegmentView>> policy) {
    synchronized (mergingSegments) {
      try (StateHolder.Lease lease = holder.acquire()) {
        List<SegmentView> inputs =
            policy.apply(
                lease.checkpoint().getSegments().stream()
                    .filter(view -> !mergingSegments.contains(view.segment()))
                    .toList());
        for (SegmentView view : inputs) {
          view.segment().retain();
          mergingSegments.add(view.segment());
        }
        return inputs;
      }
    }
  }

  private interface Task {
    void run() throws IOException;
  }

  private void runLogged(Task task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (CorruptSegmentException e) {
      scrubber.recordFailure(e);
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.error("cannot flush or merge the segments in {}", directory.path(), e);
      }
    }
  }

  /** At most one task waits. Another would find nothing left to do, and is discarded. */
  private static ExecutorService createExecutor(String threadName) {
    return new ThreadPoolExecutor(
        0,
        1,
        IDLE_TIMEOUT.toSeconds(),
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(1),
        Thread.ofPlatform().name(threadName).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
