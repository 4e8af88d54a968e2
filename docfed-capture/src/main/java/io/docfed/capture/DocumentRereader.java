package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.capture.batch.Batch;
import io.docfed.capture.batch.RowState;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads whole documents from the database into a batch. A read sees transactions that follow the
 * batch. If the batch had to include those, they could make further reads necessary, without end.
 * So their events are deferred, and the read is rewound to the batch's position. See
 * journal/live-capture.md. For one thread.
 */
final class DocumentRereader {
  private static final int IDS_PER_READ = 1024;
  private static final int EVENT_OVERHEAD_BYTES = 160;
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(1);

  private final CaptureEnvironment environment;
  private final ChangeStream stream;
  private final Barriers barriers;

  /** The events that the stream has delivered, and {@link #pollEvent} has not. */
  private final Deque<ChangeEvent> deferredEvents = new ArrayDeque<>();

  DocumentRereader(CaptureEnvironment environment, ChangeStream stream, Barriers barriers) {
    this.environment = environment;
    this.stream = stream;
    this.barriers = barriers;
  }

  /** Replaces {@link ChangeStream#pollEvent}. */
  @Nullable ChangeEvent pollEvent(Duration timeout) {
    return deferredEvents.isEmpty() ? stream.pollEvent(timeout) : deferredEvents.remove();
  }

  /**
   * Adds the documents' rows to the batch, which must end with a whole transaction. Reads must see
   * all of its transactions. If the rows cannot be rewound, the batch requires a barrier.
   */
  void readDocuments(IdList ids, Batch batch) {
    try (Batch readRows = new Batch(environment.limits().batch(), false)) {
      for (IdList part : ids.partition(IDS_PER_READ)) {
        for (FragmentView view : environment.source().views()) {
          stream.readRows(view.fragment().index(), part, readRows::addRereadRow);
        }
      }
      Map<RowKey, Optional<CapturedRow>> earlierRows =
          deferEventsThrough(barriers.emitBarrier()) ? findEarlierRows(ids, batch) : null;
      if (earlierRows == null) {
        barriers.requireLastBarrier();
      } else {
        earlierRows.forEach((key, row) -> row.ifPresent(value -> batch.addRereadRow(key, value)));
      }
      readRows
          .listRows(IdRange.ALL)
          .forEachRemaining(
              entry -> {
                if (earlierRows == null || !earlierRows.containsKey(entry.getKey())) {
                  batch.addRereadRow(entry.getKey(), requireNonNull(entry.getValue().row()));
                }
              });
    }
  }

  /** Returns false if the barrier's commit is too late, or follows too many events. */
  private boolean deferEventsThrough(String token) {
    long endNanos = environment.clock().getAsLong() + BARRIER_TIMEOUT.toNanos();
    long byteCount = deferredEvents.stream().mapToLong(DocumentRereader::estimateBytes).sum();
    boolean hasBarrier = false;
    while (byteCount <= environment.limits().batch().maxHeapBytes()) {
      long remainingNanos = endNanos - environment.clock().getAsLong();
      if (remainingNanos <= 0) {
        break;
      }
      ChangeEvent event = stream.pollEvent(Duration.ofNanos(remainingNanos));
      if (event != null) {
        deferredEvents.add(event);
        byteCount += estimateBytes(event);
        hasBarrier |= event instanceof ChangeEvent.Barrier barrier && barrier.token().equals(token);
        if (hasBarrier && event instanceof ChangeEvent.Commit) {
          return true;
        }
      }
    }
    return false;
  }

  private static long estimateBytes(ChangeEvent event) {
    return EVENT_OVERHEAD_BYTES
        + (event instanceof ChangeEvent.Upsert upsert ? upsert.row().values().estimateBytes() : 0);
  }

  /**
   * Returns the documents' rows that the deferred events change, as of the batch's position, or
   * null if one of them is unknown. A row that did not exist then is empty.
   */
  private @Nullable Map<RowKey, Optional<CapturedRow>> findEarlierRows(IdList ids, Batch batch) {
    Map<RowKey, Optional<CapturedRow>> rows = new HashMap<>();
    for (ChangeEvent event : deferredEvents) {
      if (event instanceof ChangeEvent.Truncate
          || (event instanceof ChangeEvent.DeleteItems delete && ids.contains(delete.id()))) {
        return null;
      }
      RowKey key =
          switch (event) {
            case ChangeEvent.Upsert upsert -> upsert.key();
            case ChangeEvent.Delete delete -> delete.key();
            default -> null;
          };
      if (key == null || key.id() == null || !ids.contains(key.id()) || rows.containsKey(key)) {
        continue;
      }
      RowState state =
          event instanceof ChangeEvent.Upsert upsert && upsert.isInsert()
              ? RowState.DELETED
              : batch.findChangedRow(key);
      if (state == null || (state.row() != null && !state.row().omittedFields().isEmpty())) {
        return null;
      }
      rows.put(key, Optional.ofNullable(state.row()));
    }
    return rows;
  }
}
