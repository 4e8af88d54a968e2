package io.docfed.capture.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.capture.batch.Batch;
import io.docfed.capture.batch.RowState;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.capture.CapturedRow;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a batch and the mirror. It decides which rows the mirror holds afterwards: the
 * valid ones that the source's views select. A source that holds the header's root, or selects on
 * the header, holds items only together with their header.
 */
public final class BatchComparison {
  private static final int DOCUMENTS_PER_FETCH = 1024;

  /**
   * The mirror's state besides its rows.
   *
   * @param hiddenIds has the id of each item in the database without a header that the source
   *     selects, or is null if there is none. Any other new header has no items outside its batch
   */
  public record State(MirrorCondition condition, @Nullable IdRange hiddenIds) {
    public boolean mayHaveHiddenItems(DocumentId id) {
      return hiddenIds != null && hiddenIds.contains(id);
    }
  }

  /**
   * The outcome of a pass.
   *
   * @param incompleteIds the documents that must be read from the database. Unless there are none,
   *     the rest of the result and the sink's content are void
   * @param checkedSnapshot as in {@link CaptureRequest.Change}
   */
  public record Result(State state, IdList incompleteIds, long checkedSnapshot) {
    /** Combines the passes over the distinct ranges of a full scan. */
    Result merge(Result other) {
      InvalidRows invalidRows = new InvalidRows(state.condition());
      invalidRows.addAll(other.state.condition());
      return new Result(
          new State(
              invalidRows.toCondition(state.condition().isAvailable()),
              spanRanges(state.hiddenIds(), other.state.hiddenIds())),
          incompleteIds.union(other.incompleteIds),
          Math.min(checkedSnapshot, other.checkedSnapshot));
    }
  }

  private final Source source;
  private final TableSiblings siblings;

  /** The moved headers that were withheld before the batch. */
  private final Set<RowKey> movedKeys;

  private final Batch batch;
  private final MirrorReader mirror;
  private final ChangeSink sink;
  private final State initialState;
  private final boolean checksNewIds;
  private final IdList knownSharedIds;
  private final boolean hidesItems;
  private final InvalidRows invalidRows;
  private final IdRange range;
  private final PeekingIterator<Map.Entry<RowKey, RowState>> rows;
  private final IdList.Builder incompleteIds = new IdList.Builder(0);
  private @Nullable IdRange hiddenIds;
  private boolean hasRemovedInvalidHeaders;
  private long firstCheckedSnapshot = CaptureRequest.UNCHECKED;

  /** Those of the current ids that other partitions hold, as of checkedSnapshot. Read on demand. */
  private Supplier<IdList> sharedIds = () -> IdList.EMPTY;

  private long checkedSnapshot = CaptureRequest.UNCHECKED;

  /**
   * Prepares a pass.
   *
   * @param range all ids, unless the mirror is empty
   * @param checksNewIds whether to withhold a new header whose id another partition holds
   * @param knownSharedIds the batch's headers to withhold although the mirror has them
   */
  public BatchComparison(
      CaptureEnvironment environment,
      Batch batch,
      IdRange range,
      MirrorReader mirror,
      ChangeSink sink,
      State state,
      boolean checksNewIds,
      IdList knownSharedIds) {
    source = environment.source();
    siblings = TableSiblings.find(environment.federation(), source);
    movedKeys =
        state.condition().invalidRows().stream()
            .filter(TableSiblings::isMovedHeader)
            .map(InvalidRow::key)
            .collect(Collectors.toSet());
    this.batch = batch;
    this.mirror = mirror;
    this.sink = sink;
    this.checksNewIds = checksNewIds;
    this.knownSharedIds = knownSharedIds;
    initialState = state;
    hidesItems = source.views().getFirst().listsAllDocuments() && source.views().size() > 1;
    invalidRows =
        new InvalidRows(batch.isFullScan() ? MirrorCondition.NOT_LOADED : state.condition());
    hiddenIds = batch.isFullScan() ? null : state.hiddenIds();
    rows = Iterators.peekingIterator(batch.listRows(range));
    this.range = range;
  }

  public Result compareRows() {
    if (batch.replacesFragment(Schema.HEADER_INDEX)) {
      hasRemovedInvalidHeaders = invalidRows.removeRows(RowKey::isHeader);
      hiddenIds = hasRemovedInvalidHeaders ? IdRange.ALL : hiddenIds;
    }
    invalidRows.removeRows(key -> batch.replacesFragment(key.fragmentIndex()));
    while (rows.hasNext() && rows.peek().getKey().id() == null) {
      Map.Entry<RowKey, RowState> entry = rows.next();
      var _ = resolveRow(entry.getKey(), entry.getValue(), null, findView(entry.getKey()));
    }
    Iterators.partition(listIds(), DOCUMENTS_PER_FETCH)
        .forEachRemaining(ids -> compareDocuments(IdList.copyOf(ids)));
    return new Result(
        new State(
            invalidRows.toCondition(initialState.condition().isAvailable()),
            hidesItems ? hiddenIds : null),
        incompleteIds.build(),
        firstCheckedSnapshot);
  }

  private FragmentView findView(RowKey key) {
    return source.views().stream()
        .filter(view -> view.fragment().index() == key.fragmentIndex())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the distinct ids of the documents that the batch may change, in ascending order. */
  private Iterator<DocumentId> listIds() {
    PeekingIterator<DocumentId> ids =
        Iterators.peekingIterator(
            batch.replacesAnyFragment()
                ? Iterators.mergeSorted(
                    List.of(
                        batch.listIds(range),
                        Iterators.concat(
                            Iterators.transform(mirror.listIdPages(), IdList::iterator))),
                    Comparator.<DocumentId>naturalOrder())
                : batch.listIds(range));
    return Iterators.transform(
        ids,
        id -> {
          while (ids.hasNext() && ids.peek().equals(id)) {
            ids.next();
          }
          return id;
        });
  }

  private void compareDocuments(IdList ids) {
    Map<DocumentId, List<RowCursor>> stored = mirror.fetchDocuments(ids);
    sharedIds =
        Suppliers.memoize(
            () -> {
              checkedSnapshot = mirror.getSnapshotNumber();
              firstCheckedSnapshot = Math.min(firstCheckedSnapshot, checkedSnapshot);
              return mirror.findSharedIds(ids);
            });
    for (DocumentId id : ids) {
      List<RowCursor> cursors = stored.get(id);
      boolean holdsItems = true;
      for (int index = 0; index < source.views().size(); index++) {
        FragmentView view = source.views().get(index);
        RowCursor cursor = cursors == null ? RowCursor.createEmpty() : cursors.get(index);
        if (view.fragment().isHeader()) {
          holdsItems = compareHeader(id, view, cursor.peekRow()) || !hidesItems;
        } else if (holdsItems) {
          compareItems(id, view, cursor);
        } else {
          hideItems(id, view, cursor);
        }
      }
    }
  }

  private boolean hasRow(DocumentId id, FragmentView view) {
    return rows.hasNext()
        && rows.peek().getKey().fragmentIndex() == view.fragment().index()
        && id.equals(rows.peek().getKey().id());
  }

  /** Returns whether the mirror holds the header afterwards. */
  private boolean compareHeader(DocumentId id, FragmentView view, @Nullable Row before) {
    boolean isReplaced = batch.replacesFragment(Schema.HEADER_INDEX);
    Row after = isReplaced ? null : before;
    if (hasRow(id, view)) {
      RowKey key = rows.peek().getKey();
      RowState state = rows.next().getValue();
      boolean wasInvalid = invalidRows.containsKey(key);
      after = resolveRow(key, state, before, view);
      if (after != null && isSharedId(id, before == null)) {
        String problem =
            "source %s has a document whose id another partition holds too".formatted(source);
        invalidRows.addRow(key, CapturedRow.of(after), view.fields(), problem, true);
        after = null;
      }
      if (after == null && (before != null || wasInvalid || movedKeys.contains(key))) {
        withholdMovedHeader(key, state.row(), view);
      }
      if (after == null) {
        addHiddenIdIf(wasInvalid && !invalidRows.containsKey(key), id);
      } else if (before == null
          && hidesItems
          && !batch.isFullScan()
          && !state.includesItems()
          && (initialState.mayHaveHiddenItems(id) || hasRemovedInvalidHeaders || wasInvalid)) {
        incompleteIds.add(id);
      }
    }
    if (after != null && view.fields().contains(Schema.VERSION_FIELD)) {
      Object version = before == null ? null : before.get(Schema.VERSION_FIELD);
      boolean isUnchanged = after.with(Schema.VERSION_FIELD, version).equals(before);
      after =
          isUnchanged ? before : after.with(Schema.VERSION_FIELD, ShardChange.UNASSIGNED_VERSION);
    }
    addChange(id, view, before, after);
    return after != null;
  }

  /** Without this, no mirror would know of the document until the sibling has committed. */
  private void withholdMovedHeader(RowKey key, @Nullable CapturedRow row, FragmentView view) {
    if (row != null
        && !row.mayMatch(view.selection())
        && siblings.selectHeader(row.values())
        && !sharedIds.get().contains(requireNonNull(key.id()))) {
      invalidRows.addRow(
          key, row, view.fields(), "source " + source + " " + TableSiblings.MOVE_PROBLEM, false);
    }
  }

  private boolean isSharedId(DocumentId id, boolean isNew) {
    return isNew ? checksNewIds && sharedIds.get().contains(id) : knownSharedIds.contains(id);
  }

  /** Skips a range tombstone, and returns whether the document has no items besides the batch's. */
  private boolean beginItems(DocumentId id, FragmentView view) {
    int fragmentIndex = view.fragment().index();
    if (!hasRow(id, view) || !Batch.isRangeTombstone(rows.peek().getKey())) {
      return batch.replacesFragment(fragmentIndex);
    }
    rows.next();
    invalidRows.removeRows(key -> key.fragmentIndex() == fragmentIndex && id.equals(key.id()));
    return true;
  }

  private void compareItems(DocumentId id, FragmentView view, RowCursor cursor) {
    boolean isReplaced = beginItems(id, view);
    while (hasRow(id, view)) {
      RowKey key = rows.peek().getKey();
      Object itemKey = key.itemKey();
      if (isReplaced && itemKey != null) {
        deleteItems(id, view, cursor, itemKey);
      }
      Row before = itemKey == null ? null : cursor.takeItem(itemKey);
      // After a range tombstone, the mirror's row with that key is another row of the database.
      addChange(
          id,
          view,
          before,
          resolveRow(key, rows.next().getValue(), isReplaced ? null : before, view));
    }
    if (isReplaced) {
      deleteItems(id, view, cursor, null);
    }
  }

  /** Deletes the cursor's items below endKey, or all for null. */
  private void deleteItems(
      DocumentId id, FragmentView view, RowCursor cursor, @Nullable Object endKey) {
    for (Row row = cursor.peekRow();
        row != null && (endKey == null || Values.compare(row.getKey(), endKey) < 0);
        row = cursor.peekRow()) {
      addChange(id, view, row, null);
      cursor.advance();
    }
  }

  /** Removes the items of a document without a header, and notes whether the database keeps any. */
  private void hideItems(DocumentId id, FragmentView view, RowCursor cursor) {
    int fragmentIndex = view.fragment().index();
    boolean isReplaced = beginItems(id, view);
    long storedItemCount = 0;
    long deletedItemCount = 0;
    boolean hasItems = false;
    while (hasRow(id, view)) {
      RowKey key = rows.peek().getKey();
      hasItems |= rows.next().getValue().row() != null;
      invalidRows.removeRow(key);
      for (Row row = cursor.peekRow();
          row != null && Values.compare(row.getKey(), key.itemKey()) <= 0;
          row = cursor.peekRow()) {
        storedItemCount++;
        deletedItemCount += row.getKey().equals(key.itemKey()) ? 1 : 0;
        addChange(id, view, row, null);
        cursor.advance();
      }
    }
    hasItems |= !isReplaced && (storedItemCount > deletedItemCount || cursor.peekRow() != null);
    deleteItems(id, view, cursor, null);
    hasItems |=
        invalidRows.removeRows(key -> key.fragmentIndex() == fragmentIndex && id.equals(key.id()));
    // The items of an invalid header are read again in any case.
    addHiddenIdIf(hasItems && !invalidRows.containsKey(RowKey.ofHeader(id)), id);
  }

  private void addHiddenIdIf(boolean isHidden, DocumentId id) {
    if (isHidden) {
      hiddenIds = spanRanges(hiddenIds, IdRange.closed(id, id));
    }
  }

  private static @Nullable IdRange spanRanges(@Nullable IdRange first, @Nullable IdRange second) {
    return first == null ? second : second == null ? first : first.span(second);
  }

  /** Returns the row that the mirror holds afterwards, or null, and lists an invalid one. */
  private @Nullable Row resolveRow(
      RowKey key, RowState state, @Nullable Row stored, FragmentView view) {
    invalidRows.removeRow(key);
    CapturedRow row = state.row();
    if (row == null) {
      return null;
    }
    if (stored != null && !state.isReplacement() && !batch.replacesFragment(key.fragmentIndex())) {
      row = row.fillFrom(CapturedRow.of(stored));
    }
    if (!row.mayMatch(view.selection())) {
      return null;
    }
    if (!row.omittedFields().isEmpty() && key.isValid()) {
      incompleteIds.add(requireNonNull(key.id()));
      return stored;
    }
    if (!row.problemsByField().isEmpty()) {
      invalidRows.addRow(
          key, row, view.fields(), Collections.min(row.problemsByField().values()), false);
      return null;
    }
    return row.values();
  }

  private void addChange(
      DocumentId id, FragmentView view, @Nullable Row before, @Nullable Row after) {
    if (!Objects.equals(before, after) && incompleteIds.size() == 0) {
      RowChange change = new RowChange(view.fragment().index(), before, after);
      sink.addChange(id, change, checkedSnapshot);
      if (after == null && invalidRows.containsKey(RowKey.ofChange(id, change))) {
        sink.markWithheld();
      }
    }
  }
}
