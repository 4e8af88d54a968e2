package io.docfed.view.build;

import com.google.common.base.Stopwatch;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.source.store.BulkLoad;
import io.docfed.view.storage.Slice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills one slice from the sources at one snapshot, in ascending id order. */
final class SliceBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SliceBuilder.class);

  /** The batches that are requested while one is written. */
  private static final int PREFETCH_COUNT = 2;

  /** A slice ends at this multiple of the largest planned size, where ids are not uniform. */
  private static final int MAX_SIZE_FACTOR = 2;

  /** A failure keeps what was read if that is at least this part of the smallest planned size. */
  private static final int MIN_RETAINED_DIVISOR = 8;

  /** The ids of a batch, and the fetch of the first of them. */
  private record PendingBatch(IdBatch ids, CompletableFuture<DocumentBatch> documents) {}

  private final ReadPlan plan;
  private final SourceCalls calls;
  private final BuildSettings settings;
  private final BuildThrottle throttle;
  private final List<DocumentId> invalidIds = new ArrayList<>();
  private long documentCount;

  SliceBuilder(ReadPlan plan, SourceCalls calls, BuildSettings settings, BuildThrottle throttle) {
    this.plan = plan;
    this.calls = calls;
    this.settings = settings;
    this.throttle = throttle;
  }

  /** Completes the slice for its range, or for a lower part of it. */
  void buildSlice(Slice slice, LogPosition position) throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    IdRange range;
    long readMillis;
    try (BulkLoad load = slice.beginLoad()) {
      range = loadDocuments(slice.getRange(), load);
      readMillis = stopwatch.elapsed().toMillis();
      throttle.runStep(load::finish);
    }
    slice.completeBuild(range, position, invalidIds);
    LOG.info(
        "Built {} at snapshot {}: {} documents, {} bytes, {} ms, of which {} ms reading",
        slice,
        position.number(),
        documentCount,
        slice.getByteCount(),
        stopwatch.elapsed().toMillis(),
        readMillis);
  }

  /** Returns the range whose documents were all loaded. */
  private IdRange loadDocuments(IdRange range, BulkLoad load) throws InterruptedException {
    Deadline readDeadline = Deadline.after(settings.maxReadTime());
    CandidateScan scan = new CandidateScan(plan, calls, range, settings.getBatchSize());
    Deque<PendingBatch> pending = new ArrayDeque<>();
    DocumentId lastId = null;
    while (true) {
      DocumentBatch batch;
      try {
        while (pending.size() <= PREFETCH_COUNT && scan.hasNext()) {
          pending.add(startFetch(scan.next(), settings.getBatchSize()));
        }
        if (pending.isEmpty()) {
          return range;
        }
        if (lastId != null
            && (readDeadline.isExpired()
                || documentCount >= (long) MAX_SIZE_FACTOR * settings.maxSliceSize())) {
          return new IdRange(range.start(), lastId.getSuccessor());
        }
        PendingBatch head = pending.remove();
        batch = calls.options().deadline().await(head.documents());
        IdBatch unread = head.ids().selectRange(IdRange.above(batch.getIds().getLast()));
        if (!unread.ids().isEmpty()) {
          pending.addFirst(startFetch(unread, 2 * batch.getIds().size()));
        }
      } catch (DocfedException e) {
        if (lastId == null
            || documentCount < settings.minSliceSize() / MIN_RETAINED_DIVISOR
            || calls.options().deadline().isExpired()) {
          throw e;
        }
        LOG.info(
            "A slice of view {} ends early, at id {}: {}", plan.view(), lastId, e.getMessage());
        return new IdRange(range.start(), lastId.getSuccessor());
      }
      throttle.runStep(() -> addDocuments(batch, load));
      lastId = batch.getIds().getLast();
    }
  }

  private PendingBatch startFetch(IdBatch batch, int maxIdCount) {
    IdBatch first = batch.selectRange(batch.ids().limit(maxIdCount, false).getRange());
    return new PendingBatch(
        batch,
        calls.start(() -> DocumentBatch.fetch(plan, calls, first, settings.getMaxBatchBytes())));
  }

  private void addDocuments(DocumentBatch batch, BulkLoad load) {
    for (Document document : batch) {
      load.add(document);
      documentCount++;
    }
    batch.listInvalidIds().forEach(invalidIds::add);
  }
}
