package io.docfed.view.follow;

import com.google.common.collect.Iterables;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.DocumentBatch;
import io.docfed.view.build.ReadPlan;
import io.docfed.view.build.SourceCalls;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.storage.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the documents that have entered a view. It uses a fresh snapshot, because that of the
 * commit may have expired during an outage.
 */
public final class GapFiller {
  private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
  private static final int BATCH_SIZE = 256;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final ViewEnvironment environment;
  private final ViewFollower follower;
  private final int maxRowCount;
  private final Deadline lifetime;
  private final Map<MaterializedView, ReadPlan> plans = new HashMap<>();

  public GapFiller(
      ViewEnvironment environment, ViewFollower follower, int maxRowCount, Deadline lifetime) {
    this.environment = environment;
    this.follower = follower;
    this.maxRowCount = maxRowCount;
    this.lifetime = lifetime;
  }

  /** Runs until the lifetime ends. */
  public void fillGaps() {
    while (!lifetime.isExpired()) {
      CompletableFuture<Boolean> progress = follower.getNextProgress();
      boolean hasFailed = false;
      long startNanos = System.nanoTime();
      for (SliceWriter writer : follower.listWriters()) {
        Set<DocumentId> openIds = writer.getSlice().getState().openGaps().keySet();
        for (List<DocumentId> ids : Iterables.partition(openIds, BATCH_SIZE)) {
          hasFailed |= !tryFillBatch(writer, IdList.copyOf(ids));
        }
      }
      if (hasFailed) {
        LockSupport.parkNanos(Math.max(RETRY_DELAY.toNanos(), System.nanoTime() - startNanos));
      } else {
        progress
            .copy()
            .completeOnTimeout(false, RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS)
            .join();
      }
    }
  }

  private boolean tryFillBatch(SliceWriter writer, IdList ids) {
    Deadline deadline = Deadline.after(FETCH_TIMEOUT);
    Runnable canceller = deadline::cancel;
    lifetime.addCancelListener(canceller);
    try {
      return fillBatch(writer, ids, deadline);
    } catch (RuntimeException e) {
      LOG.debug("Cannot fetch the documents that entered {}", writer.getSlice(), e);
      return false;
    } finally {
      lifetime.removeCancelListener(canceller);
    }
  }

  /** Returns false if a document may lie in an unreachable partition, or is invalid. */
  private boolean fillBatch(SliceWriter writer, IdList ids, Deadline deadline) {
    Slice slice = writer.getSlice();
    Snapshot snapshot = environment.log().readSnapshot(deadline);
    ReadPlan plan =
        plans.computeIfAbsent(
            slice.getView(), view -> ReadPlan.create(environment.federation(), view));
    SourceCalls calls =
        new SourceCalls(
            environment.sources(), new SourceClient.CallOptions(snapshot, deadline, false, 0));
    Map<DocumentId, Document> documents = new HashMap<>();
    DocumentBatch batch =
        DocumentBatch.fetchReachable(
            plan, calls, ids, BuildSettings.getMaxDocumentBytes(maxRowCount) / 2);
    IdList decidedIds = batch.listDecidedIds();
    IdList fetchedIds = decidedIds;
    RowBudget budget = new RowBudget(maxRowCount);
    for (Document document : batch) {
      Document copy = tryCopyRows(document, budget);
      if (copy == null && documents.isEmpty()) {
        slice.discard("document " + document.id() + " entered it with over " + budget);
        return true;
      }
      if (copy == null) {
        fetchedIds = decidedIds.within(IdRange.below(document.id()));
        break;
      }
      documents.put(document.id(), slice.getView().source().select(copy));
    }
    long lastCommit = snapshot.getLastCommit(ids.getRange());
    follower.awaitProgress(
        () -> slice.getState().position().number() < lastCommit, RETRY_DELAY.toNanos());
    IdList closedIds = fetchedIds.subtract(batch.listInvalidIds());
    slice.runOrDiscard(() -> writer.closeGaps(closedIds, documents, snapshot));
    return decidedIds.size() == batch.getIds().size() && batch.listInvalidIds().isEmpty();
  }

  /**
   * Reads the collections that are streamed from their sources. Returns null if they do not fit.
   */
  private static @Nullable Document tryCopyRows(Document document, RowBudget budget) {
    List<List<Row>> rowsByFragment = new ArrayList<>();
    for (List<Row> rows : document.rowsByFragment()) {
      rowsByFragment.add(new ArrayList<>());
      for (Row row : rows) {
        if (!budget.tryAddRow(row)) {
          return null;
        }
        rowsByFragment.getLast().add(row);
      }
    }
    return new Document(document.id(), rowsByFragment);
  }
}
