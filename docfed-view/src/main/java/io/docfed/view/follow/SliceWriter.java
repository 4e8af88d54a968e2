package io.docfed.view.follow;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceImports;
import io.docfed.view.storage.SliceState;
import io.docfed.view.storage.ViewFingerprints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every change to one slice after its build. A document that enters the view, or has a large
 * amendment, is a gap, which searches evaluate at the sources, until it has been fetched at a fresh
 * snapshot. Thread-safe.
 */
final class SliceWriter {
  private static final int ROWS_PER_PART = 4096;
  private static final int BYTES_PER_PART = 4 << 20;
  private static final int FETCH_BYTES = 1 << 20;

  private final Slice slice;
  private final MaterializedView view;
  private final BuildSettings settings;

  /** False if a source may hold items of a document from before its creation. */
  private final boolean creationListsAllRows;

  private final Map<DocumentId, GapUpdates> updatesByGap = new HashMap<>();

  /** The commit at which each document may have left the filter, oldest first. */
  private final Map<DocumentId, Long> evictionCandidates = new LinkedHashMap<>();

  private final SortedMap<Long, List<DocumentChange>> batch = new TreeMap<>();
  private final Map<DocumentId, Row> batchHeaders = new HashMap<>();
  private final List<SliceState.Gap> batchGaps = new ArrayList<>();

  SliceWriter(Federation federation, Slice slice, BuildSettings settings) {
    this.slice = slice;
    this.settings = settings;
    view = slice.getView();
    creationListsAllRows = !ViewFingerprints.mayReadOrphanRows(federation, view);
    SliceState state = slice.getState();
    state
        .openGaps()
        .keySet()
        .forEach(id -> updatesByGap.put(id, new GapUpdates(state.position().number())));
  }

  Slice getSlice() {
    return slice;
  }

  /** Applies the slice's amendments above its position, and advances it to {@code end}. */
  synchronized void applyUpdates(List<SliceUpdate> updates, LogPosition end) {
    LogPosition position = slice.getState().position();
    if (end.number() <= position.number()) {
      return;
    }
    for (SliceUpdate update : updates) {
      switch (update) {
        case SliceUpdate.Documents documents ->
            applyCommit(documents.updates(), update.position(), position);
        case SliceUpdate.Import imported -> applyImport(imported, position);
      }
      position = update.position();
    }
    flushBatch(end);
  }

  /** Attaches the staged documents, and opens a gap for each other one. */
  private void applyImport(SliceUpdate.Import imported, LogPosition previous) {
    SliceImports.Staged staged = imported.staged();
    IdList stagedIds = staged == null ? IdList.EMPTY : staged.ids();
    IdList gapIds =
        staged == null ? imported.unstagedIds() : imported.unstagedIds().union(staged.omittedIds());
    long number = imported.position().number();
    List<SliceState.Gap> gaps = openGaps(gapIds, number);
    // The store must lack the document of an open gap, which an earlier one with its id has left.
    if (staged != null
        && !stagedIds.isEmpty()
        && updatesByGap.keySet().stream().noneMatch(stagedIds::contains)) {
      flushBatch(previous);
      if (slice.tryAttachImport(staged, imported.position(), gaps)) {
        return;
      }
    }
    if (staged != null) {
      slice.getImports().discardStaged(staged.importId());
    }
    checkState(
        stagedIds.size() <= settings.getMaxGapCount(),
        "the %s staged documents of commit %s cannot be attached",
        stagedIds.size(),
        number);
    batchGaps.addAll(gaps);
    batchGaps.addAll(openGaps(stagedIds, number));
  }

  /** Returns the new gaps. One that is open already now needs a fetch at that commit or later. */
  private List<SliceState.Gap> openGaps(IdList ids, long number) {
    List<SliceState.Gap> gaps = new ArrayList<>();
    for (DocumentId id : ids) {
      GapUpdates open = updatesByGap.get(id);
      if (open == null) {
        gaps.add(openGap(id, number));
      } else {
        open.requireFetchAt(number);
      }
    }
    return gaps;
  }

  /** Applies the updates of one commit as one version, so that no search sees only some. */
  private void applyCommit(
      Collection<DocumentUpdate> updates, LogPosition position, LogPosition previous) {

    long number = position.number();
    List<DocumentChange> changes = new ArrayList<>();
    List<SliceState.Gap> gaps = new ArrayList<>();
    List<DocumentId> deletedIds = new ArrayList<>();
    for (DocumentUpdate update : updates) {
      DocumentId id = update.getId();
      GapUpdates open = updatesByGap.get(id);
      if (open != null) {
        open.addUpdate(update);
        continue;
      }
      Row header = batchHeaders.containsKey(id) ? batchHeaders.get(id) : readHeader(id);
      boolean listsAllRows = creationListsAllRows || update.isCompleteCreation();
      if (update.needsFetch() || update.isOutsideView()) {
        if (update.needsFetch()) {
          gaps.add(openGap(id, number));
        }
        if (header != null) {
          deletedIds.add(id);
        }
      } else if (header != null || (update.isCreation() && listsAllRows && update.mayEnterView())) {
        changes.add(computeChange(update, header, number));
      } else if (update.mayEnterView() || (update.isCreation() && !listsAllRows)) {
        gaps.add(openGap(id, number));
      }
    }
    if (deletedIds.isEmpty()) {
      batchGaps.addAll(gaps);
      if (!changes.isEmpty()) {
        batch.put(SliceState.toVersion(number), changes);
      }
    } else {
      // The rows to delete are read from the store, which must have the earlier commits.
      flushBatch(previous);
      deletedIds.forEach(id -> changes.addAll(splitChanges(id, listDeletes(id))));
      slice.writeParts(SliceState.toVersion(number), changes, position, gaps);
    }
  }

  private DocumentChange computeChange(
      DocumentUpdate update, @Nullable Row storedHeader, long number) {
    DocumentId id = update.getId();
    List<RowChange> changes = update.listChanges(storedHeader);
    batchHeaders.put(id, requireNonNull(changes.getLast().after()));
    if (update.mayStopMatchingFilter()) {
      addEvictionCandidate(id, number);
    }
    return new DocumentChange(id, changes);
  }

  private void addEvictionCandidate(DocumentId id, long number) {
    evictionCandidates.remove(id);
    evictionCandidates.put(id, number);
  }

  private SliceState.Gap openGap(DocumentId id, long number) {
    updatesByGap.put(id, new GapUpdates(number));
    return new SliceState.Gap(id, SliceState.toVersion(number), SliceState.Gap.OPEN);
  }

  private void flushBatch(LogPosition position) {
    slice.writeBatch(batch, position, batchGaps);
    batch.clear();
    batchHeaders.clear();
    batchGaps.clear();
  }

  /**
   * Closes the gaps whose documents are known up to the slice's position.
   *
   * @param documents those of {@code ids} that belong in the view at {@code snapshot}
   */
  synchronized void closeGaps(IdList ids, Map<DocumentId, Document> documents, Snapshot snapshot) {
    SliceState state = slice.getState();
    long version = state.findUnusedVersion();
    List<DocumentChange> parts = new ArrayList<>();
    List<SliceState.Gap> closed = new ArrayList<>();
    for (DocumentId id : ids) {
      SliceState.Gap gap = state.openGaps().get(id);
      if (version < 0
          || gap == null
          || snapshot.getLastCommit(IdRange.closed(id, id)) > state.position().number()) {
        continue;
      }
      GapUpdates updates = requireNonNull(updatesByGap.get(id));
      Document document = documents.get(id);
      List<RowChange> inserts =
          updates.applyUpdates(
              id, document == null ? List.of() : listInserts(document), snapshot.number());
      if (inserts != null) {
        parts.addAll(splitChanges(id, inserts));
        if (updates.findLastRemoval() > snapshot.number()) {
          addEvictionCandidate(id, state.position().number());
        }
        updatesByGap.remove(id);
        closed.add(new SliceState.Gap(id, gap.start(), version));
      }
    }
    if (!closed.isEmpty()) {
      slice.writeParts(version, parts, state.position(), closed);
    }
  }

  /**
   * Removes the expired gaps, and evicts the documents that left the filter before {@code horizon}.
   * The delay avoids a fetch for a document that returns soon.
   */
  synchronized void expireDocuments(long horizon) {
    Atom filter = view.filter();
    for (var entries = evictionCandidates.entrySet().iterator();
        filter != null && entries.hasNext(); ) {
      Map.Entry<DocumentId, Long> candidate = entries.next();
      long version = slice.getState().findUnusedVersion();
      if (candidate.getValue() > horizon || version < 0) {
        break;
      }
      DocumentId id = candidate.getKey();
      entries.remove();
      Selection matching = Selection.of(filter).withIds(IdList.of(id));
      if (readHeader(id) != null && slice.readLatest(new Subquery.Count(matching)) == 0) {
        slice.writeParts(
            version, splitChanges(id, listDeletes(id)), slice.getState().position(), List.of());
      }
    }
    slice.expireGaps();
    slice.getImports().discardExpired();
  }

  private @Nullable Row readHeader(DocumentId id) {
    return Iterables.getFirst(readRows(id, view.source().views().getFirst(), null), null);
  }

  private List<RowChange> listInserts(Document document) {
    List<RowChange> inserts = new ArrayList<>();
    for (FragmentView stored : view.source().views()) {
      for (Row row : document.getRows(stored.fragment())) {
        inserts.add(new RowChange(stored.fragment().index(), null, row));
      }
    }
    return inserts;
  }

  private List<RowChange> listDeletes(DocumentId id) {
    List<RowChange> deletes = new ArrayList<>();
    RowBudget budget = new RowBudget(settings.maxRowCount());
    for (FragmentView stored : view.source().views()) {
      for (List<Row> rows = readRows(id, stored, null);
          !rows.isEmpty();
          rows =
              stored.fragment().isHeader()
                  ? List.of()
                  : readRows(id, stored, rows.getLast().getKey())) {
        for (Row row : rows) {
          checkState(budget.tryAddRow(row), "stored document %s has over %s", id, budget);
          deletes.add(new RowChange(stored.fragment().index(), row, null));
        }
      }
    }
    return deletes;
  }

  private List<Row> readRows(DocumentId id, FragmentView stored, @Nullable Object afterKey) {
    RowProjection projection = RowProjection.of(stored.fragment(), stored.fields());
    FetchResult result =
        slice.readLatest(
            new Subquery.Fetch(IdList.of(id), List.of(projection), afterKey, FETCH_BYTES));
    return result.getIds().isEmpty() ? List.of() : result.readRows(0, 0, projection);
  }

  private static List<DocumentChange> splitChanges(DocumentId id, List<RowChange> changes) {
    List<DocumentChange> parts = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= changes.size(); end++) {
      byteCount += changes.get(end - 1).estimateBytes();
      if (end == changes.size() || end - start == ROWS_PER_PART || byteCount >= BYTES_PER_PART) {
        parts.add(new DocumentChange(id, changes.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return parts;
  }
}
