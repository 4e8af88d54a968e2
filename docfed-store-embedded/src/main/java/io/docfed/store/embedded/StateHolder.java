package io.docfed.store.embedded;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.IdList;
import io.docfed.source.store.HeapBudget;
import io.docfed.store.embedded.segment.ReadValidator;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.state.RowSet;
import io.docfed.store.embedded.state.SegmentView;
import io.docfed.store.embedded.state.StoreState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The current state of a store, and every transition of it.
 *
 * <p>The state always equals the checkpoint with the change log replayed over it. A flush, a merge
 * and an import each replace the checkpoint and replay, as an open does.
 */
final class StateHolder implements AutoCloseable {
  /** A state, whose segments stay mapped until it is closed. */
  record Lease(
      Checkpoint checkpoint,
      StoreState state,
      long position,
      long lastSequenceNumber,
      int loggedChangeCount,
      long loggedBytes)
      implements AutoCloseable {
    /** The delta shares its other rows with the log. */
    long getHeapBytes() {
      return loggedBytes + state.copiedBytes();
    }

    @Override
    public void close() {
      checkpoint.release();
    }
  }

  private final Manifest manifest;
  private final ReadValidator validator;
  private final StoreSettings settings;
  private final HeapBudget.Account heapAccount;
  private final ReentrantLock lock = new ReentrantLock();
  private List<Manifest.LoggedChanges> log = new ArrayList<>();
  private volatile Lease current;
  private volatile boolean closed;

  /** Starts at the checkpoint. The caller completes the state with {@link #restoreChanges}. */
  StateHolder(Manifest manifest, SegmentDirectory directory, Checkpoint checkpoint) {
    this.manifest = manifest;
    validator = directory.validator();
    settings = directory.settings();
    heapAccount = settings.deltaBudget().openAccount();
    current = replay(checkpoint, log, manifest.readPosition(), 0);
  }

  /**
   * Applies the next entries of the manifest's log, about as many bytes as one flush takes. The
   * caller may flush between calls, which leaves the later entries in the manifest.
   */
  void restoreChanges(Iterator<Manifest.LoggedChanges> entries) {
    runLocked(
        () -> {
          List<DocumentChange> changes = new ArrayList<>();
          long byteCount = 0;
          do {
            log.add(entries.next());
            changes.addAll(log.getLast().changes());
            byteCount += log.getLast().byteCount();
          } while (entries.hasNext() && byteCount < settings.getFlushBytes());
          Lease old = current;
          publish(
              new Lease(
                  old.checkpoint(),
                  applyChanges(old.state(), changes),
                  old.position(),
                  log.getLast().sequenceNumber(),
                  old.loggedChangeCount() + changes.size(),
                  old.loggedBytes() + byteCount));
        });
  }

  /** Returns whether this store must flush, because the process's deltas are too large. */
  boolean exceedsHeapBudget() {
    return heapAccount.exceedsLimit();
  }

  Lease acquire() {
    while (!closed) {
      Lease lease = current;
      if (lease.checkpoint().tryRetain()) {
        return lease;
      }
    }
    throw createClosedException();
  }

  /** Returns the current state without a reference, so its segments' bytes must not be read. */
  Lease peek() {
    return current;
  }

  /** Returns whether the log has a change in the id range of one of the segments. */
  boolean hasLoggedChanges(List<SegmentView> views) {
    lock.lock();
    try {
      return log.stream()
          .flatMap(logged -> logged.changes().stream())
          .anyMatch(
              change -> views.stream().anyMatch(view -> view.getIdRange().contains(change.id())));
    } finally {
      lock.unlock();
    }
  }

  /** Commits the batch with the changes. */
  void apply(Manifest.Batch batch, long position, List<DocumentChange> changes) {
    runLocked(
        () -> {
          Lease old = current;
          StoreState state = applyChanges(old.state(), changes);
          Manifest.LoggedChanges logged =
              Manifest.LoggedChanges.create(old.lastSequenceNumber() + 1, changes);
          if (!changes.isEmpty()) {
            batch.putChanges(logged);
          }
          batch.putPosition(position);
          batch.commit();
          if (!changes.isEmpty()) {
            log.add(logged);
          }
          publish(
              new Lease(
                  old.checkpoint(),
                  state,
                  position,
                  logged.sequenceNumber(),
                  old.loggedChangeCount() + changes.size(),
                  old.loggedBytes() + logged.byteCount()));
        });
  }

  /**
   * Commits the batch with imported segments, and then the changes. An id that the store already
   * holds keeps its document, unless that has only dropped rows. The log must hold no change to an
   * imported id: see {@link #hasLoggedChanges}.
   */
  void attach(
      Manifest.Batch batch,
      long position,
      List<SegmentView> imported,
      List<DocumentChange> changes) {
    runLocked(
        () -> {
          List<SegmentView> existing =
              current.checkpoint().getSegments().stream()
                  .map(view -> shadowDroppedDocuments(view, imported))
                  .toList();
          List<SegmentView> segments = new ArrayList<>(existing);
          for (SegmentView view : imported) {
            int[] heldOrdinals =
                validator.runRead(
                    () -> existing.stream().flatMapToInt(view::streamCommonOrdinals).toArray());
            segments.add(view.shadow(heldOrdinals));
          }
          Manifest.LoggedChanges logged =
              Manifest.LoggedChanges.create(current.lastSequenceNumber() + 1, changes);
          batch.putChanges(logged);
          batch.putPosition(position);
          install(
              batch,
              segments,
              Stream.concat(log.stream(), Stream.of(logged)).toList(),
              position,
              logged.sequenceNumber());
        });
  }

  /** Only a merge discards a document whose fields and collections here have all been dropped. */
  private SegmentView shadowDroppedDocuments(SegmentView view, List<SegmentView> imported) {
    List<FragmentView> views = current.state().schema().getViews();
    return view.shadow(
        validator.runRead(
            () ->
                imported.stream()
                    .flatMapToInt(view::streamCommonOrdinals)
                    .filter(view::isLive)
                    .filter(
                        ordinal ->
                            views.stream()
                                .noneMatch(
                                    part ->
                                        hasValues(
                                            part, view.getRows(ordinal, part.fragment().index()))))
                    .sorted()
                    .toArray()));
  }

  /** A header row may have outlived its fields, and belong to a view that was added since. */
  private static boolean hasValues(FragmentView view, RowSet rows) {
    return rows.size() > 0
        && (!view.fragment().isHeader()
            || view.fields().stream().anyMatch(field -> rows.getHeaderValue(field) != null));
  }

  /**
   * Replaces the log up to the flushed state.
   *
   * @param written hold the documents of its delta, except the carried ones
   * @param retained patches over the checkpoint, which stay in the log
   */
  void completeFlush(Lease flushed, List<SegmentView> written, List<DocumentChange> retained) {
    runLocked(
        () -> {
          Manifest.Batch batch = manifest.beginBatch();
          IdList.Builder changedIds = new IdList.Builder(flushed.loggedChangeCount());
          List<Manifest.LoggedChanges> newLog = new ArrayList<>();
          for (Manifest.LoggedChanges logged : log) {
            if (logged.sequenceNumber() <= flushed.lastSequenceNumber()) {
              logged.changes().forEach(change -> changedIds.add(change.id()));
              batch.deleteChanges(logged);
            } else {
              newLog.add(logged);
            }
          }
          if (!retained.isEmpty()) {
            newLog.addFirst(Manifest.LoggedChanges.create(flushed.lastSequenceNumber(), retained));
            batch.putChanges(newLog.getFirst());
          }
          IdList replacedIds =
              changedIds
                  .build()
                  .subtract(IdList.copyOf(retained.stream().map(DocumentChange::id).toList()));
          List<SegmentView> segments = new ArrayList<>(written);
          segments.addAll(shadowIds(current.checkpoint().getSegments(), replacedIds));
          install(batch, segments, newLog, current.position(), current.lastSequenceNumber());
        });
  }

  /**
   * Replaces inputs, which are views of an earlier checkpoint, with outputs that hold their live
   * documents.
   */
  void completeMerge(List<SegmentView> inputs, List<SegmentView> outputs) {
    runLocked(
        () -> {
          Map<Segment, SegmentView> inputsBySegment =
              inputs.stream().collect(Collectors.toMap(SegmentView::segment, view -> view));
          List<SegmentView> segments = new ArrayList<>();
          IdList.Builder replacedIds = new IdList.Builder(0);
          for (SegmentView view : current.checkpoint().getSegments()) {
            SegmentView input = inputsBySegment.get(view.segment());
            if (input == null) {
              segments.add(view);
            } else {
              validator.runRead(() -> view.listIdsShadowedSince(input)).forEach(replacedIds::add);
            }
          }
          segments.addAll(shadowIds(outputs, replacedIds.build()));
          install(
              manifest.beginBatch(),
              segments,
              log,
              current.position(),
              current.lastSequenceNumber());
        });
  }

  /** Replaces a segment with a copy in which every document has the same ordinal. */
  void replaceSegment(Segment original, Segment copy) {
    runLocked(
        () ->
            install(
                manifest.beginBatch(),
                current.checkpoint().getSegments().stream()
                    .map(
                        view ->
                            view.segment().equals(original)
                                ? new SegmentView(copy, view.shadowed())
                                : view)
                    .toList(),
                log,
                current.position(),
                current.lastSequenceNumber()));
  }

  @Override
  public void close() {
    runLocked(
        () -> {
          closed = true;
          heapAccount.setByteCount(0);
          current.close();
        });
  }

  private void install(
      Manifest.Batch batch,
      List<SegmentView> segments,
      List<Manifest.LoggedChanges> newLog,
      long position,
      long lastSequenceNumber) {
    Lease old = current;
    Checkpoint checkpoint = new Checkpoint(old.state().schema(), segments);
    Checkpoint unused = checkpoint;
    try {
      Lease lease = replay(checkpoint, newLog, position, lastSequenceNumber);
      batch.replaceSegments(old.checkpoint().getSegments(), segments);
      batch.commit();
      log = new ArrayList<>(newLog);
      publish(lease);
      unused = old.checkpoint();
    } finally {
      unused.release();
    }
  }

  private Lease replay(
      Checkpoint checkpoint,
      List<Manifest.LoggedChanges> entries,
      long position,
      long lastSequenceNumber) {
    List<DocumentChange> changes =
        entries.stream().flatMap(logged -> logged.changes().stream()).toList();
    return new Lease(
        checkpoint,
        applyChanges(checkpoint.getState(), changes),
        position,
        lastSequenceNumber,
        changes.size(),
        entries.stream().mapToLong(Manifest.LoggedChanges::byteCount).sum());
  }

  private void publish(Lease lease) {
    current = lease;
    heapAccount.setByteCount(lease.getHeapBytes());
  }

  private StoreState applyChanges(StoreState state, List<DocumentChange> changes) {
    return changes.isEmpty()
        ? state
        : validator.runRead(
            () -> state.apply(changes, settings.maxCopiedRowCount(), settings.getFlushBytes()));
  }

  private List<SegmentView> shadowIds(List<SegmentView> views, IdList ids) {
    return validator.runRead(() -> views.stream().map(view -> view.shadow(ids)).toList());
  }

  /** Runs an action while the state cannot change. */
  void runLocked(Runnable transition) {
    lock.lock();
    try {
      if (closed) {
        throw createClosedException();
      }
      transition.run();
    } finally {
      lock.unlock();
    }
  }

  private static IllegalStateException createClosedException() {
    return new IllegalStateException("the store is closed");
  }
}
