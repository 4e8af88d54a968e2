package io.docfed.capture.amendment;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.capture.mirror.MirrorReader;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's transaction in the owner's database, and the rows that it has locked. Thread-safe.
 */
final class LockedDocument implements AutoCloseable {
  private static final int MAX_DETAIL_LENGTH = 200;

  private final CaptureEnvironment environment;
  private final DocumentId id;
  private final OwnerWriter.Transaction transaction;
  private RowSelection selection;

  /** The selected rows that existed when they were locked. */
  private final SortedMap<RowKey, Row> originalRows = new TreeMap<>();

  /** The selected rows after the writes so far. */
  private SortedMap<RowKey, Row> currentRows = new TreeMap<>();

  private boolean hasOtherValues;

  LockedDocument(
      CaptureEnvironment environment, DocumentId id, OwnerWriter.Transaction transaction) {
    this.environment = environment;
    this.id = id;
    this.transaction = transaction;
    selection = RowSelection.ofKeys(id, List.of());
  }

  synchronized RowSelection getSelection() {
    return selection;
  }

  /** Returns all rows that are locked. */
  @CanIgnoreReturnValue
  synchronized SortedMap<RowKey, Row> lockRows(RowSelection added) {
    RowSelection union = selection.union(added);
    if (!union.equals(selection)) {
      currentRows = transaction.lockRows(union);
      originalRows.putAll(Maps.filterKeys(currentRows, key -> !selection.contains(key)));
      selection = union;
    }
    return currentRows;
  }

  synchronized List<UnmappedData> listAffectedData(DocumentChange change) {
    return transaction.listAffectedData(change);
  }

  /** Like {@link #listAffectedData}, and makes the write fail if the owner adds such data. */
  synchronized List<UnmappedData> checkMove(DocumentChange removal) {
    if (!removal.rows().isEmpty()) {
      transaction.addMovedRows(removal);
    }
    return listAffectedData(removal);
  }

  synchronized void markExistingDocument() {
    transaction.markExistingDocument();
  }

  /** Returns the results of {@link #writeChange} for a preview, which verifies no mirror. */
  synchronized OwnerCall.StoredChanges writeChanges(List<DocumentChange> changes) {
    if (!changes.stream().allMatch(transaction::isReversible)) {
      return new OwnerCall.StoredChanges(changes, false, false);
    }
    List<DocumentChange> stored = changes.stream().map(this::writeChange).toList();
    return new OwnerCall.StoredChanges(stored, hasOtherValues);
  }

  /**
   * Returns the change as the database has stored it, with the rows in key order and without
   * versions.
   */
  @CanIgnoreReturnValue
  synchronized DocumentChange writeChange(DocumentChange change) {
    SortedMap<RowKey, RowChange> requested = new TreeMap<>();
    change.rows().forEach(row -> requested.put(RowKey.ofChange(id, row), removeVersions(row)));
    lockRows(selectRows(requested));
    checkBeforeImages(requested);
    List<RowChange> writes =
        requested.values().stream()
            .filter(row -> !Objects.equals(row.before(), row.after()))
            .toList();
    if (!writes.isEmpty() && !transaction.tryWriteRows(writes)) {
      lockRows(RowSelection.ofDocument(id));
      transaction.writeRowsWithEffects(writes);
    }
    SortedMap<RowKey, Row> before = currentRows;
    currentRows = writes.isEmpty() ? before : transaction.lockRows(selection);

    List<RowChange> stored = new ArrayList<>();
    for (RowKey key :
        new TreeSet<>(
            Sets.union(before.keySet(), Sets.union(currentRows.keySet(), requested.keySet())))) {
      RowChange row = new RowChange(key.fragmentIndex(), before.get(key), currentRows.get(key));
      RowChange expected =
          requested.getOrDefault(
              key, new RowChange(key.fragmentIndex(), row.before(), row.before()));
      if (!row.equals(expected)) {
        checkEffect(row, expected, requested.containsKey(key));
        hasOtherValues = true;
      }
      if (requested.containsKey(key) || !row.equals(expected)) {
        stored.add(row);
      }
    }
    return new DocumentChange(id, stored);
  }

  /**
   * The header's lock keeps the owner from taking the document's items out of the source's view.
   */
  private RowSelection selectRows(SortedMap<RowKey, RowChange> requested) {
    RowChange header = requested.get(RowKey.ofHeader(id));
    if (header != null && (header.before() == null || header.after() == null)) {
      return RowSelection.ofDocument(id);
    }
    List<RowKey> keys = new ArrayList<>(requested.keySet());
    if (environment.source().views().getFirst().listsAllDocuments()) {
      keys.add(RowKey.ofHeader(id));
    }
    return RowSelection.ofKeys(id, keys);
  }

  private void checkBeforeImages(SortedMap<RowKey, RowChange> requested) {
    RowKey headerKey = RowKey.ofHeader(id);
    boolean lacksHeader =
        environment.source().views().getFirst().listsAllDocuments()
            && !currentRows.containsKey(headerKey);
    RowChange header = requested.get(headerKey);
    if (lacksHeader && header != null && header.before() == null && !currentRows.isEmpty()) {
      throw new DocfedException(
          ErrorCode.ALREADY_EXISTS,
          "source %s already has items without a header under the id %s"
              .formatted(environment.source(), id));
    }
    if ((lacksHeader && header == null && !requested.isEmpty())
        || (header != null && header.after() == null && lacksDeletes(requested))
        || requested.entrySet().stream()
            .anyMatch(
                entry ->
                    !Objects.equals(entry.getValue().before(), currentRows.get(entry.getKey())))) {
      throw createConflict();
    }
  }

  private boolean lacksDeletes(SortedMap<RowKey, RowChange> requested) {
    return environment.source().views().getFirst().listsAllDocuments()
        && !requested.keySet().containsAll(currentRows.keySet());
  }

  /**
   * The mediator has decided which sources hold which rows, and has checked the unmapped data and
   * the policy only for those that it deletes. So the database may only change values and add
   * items.
   */
  private void checkEffect(RowChange stored, RowChange expected, boolean isRequested) {
    Row storedRow = stored.after();
    Row expectedRow = expected.after();
    boolean isHeader = stored.fragmentIndex() == Schema.HEADER_INDEX;
    if (storedRow == null && !isRequested && !isHeader) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s refuses the data: a trigger or a cascade of its database deletes the item %s of %s; delete that item in the amendment too"
              .formatted(
                  environment.source(),
                  stored.getKey(),
                  environment.federation().getSchema().getFragment(stored.fragmentIndex())));
    }
    boolean isAllowed =
        (storedRow == null || expectedRow == null)
            ? !isRequested && !isHeader
            : !isHeader
                || environment.federation().getPartitioningFields().stream()
                    .filter(Field::isHeaderField)
                    .allMatch(
                        field -> Objects.equals(storedRow.get(field), expectedRow.get(field)));
    if (!isAllowed) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s refuses the data: a trigger or a cascade of its database restores, removes or moves a row of %s"
              .formatted(
                  environment.source(),
                  environment.federation().getSchema().getFragment(stored.fragmentIndex())));
    }
  }

  private static RowChange removeVersions(RowChange change) {
    return change.fragmentIndex() != Schema.HEADER_INDEX
        ? change
        : withVersions(change, null, null);
  }

  private static RowChange withVersions(
      RowChange header, @Nullable Object beforeVersion, @Nullable Object afterVersion) {
    Row before = header.before();
    Row after = header.after();
    return new RowChange(
        Schema.HEADER_INDEX,
        before == null ? null : before.with(Schema.VERSION_FIELD, beforeVersion),
        after == null ? null : after.with(Schema.VERSION_FIELD, afterVersion));
  }

  /** The log lists an attempt under a source only if it has rows there. */
  synchronized void prepare(
      AttemptResolver names, String attemptId, boolean hasRows, List<AmendmentRecord> records) {
    LedgerEntry entry =
        new LedgerEntry(
            names.formatName(attemptId), Ascii.truncate(id.toString(), MAX_DETAIL_LENGTH, "..."));
    List<LedgerEntry> entries = Lists.newArrayList(entry);
    records.forEach(amendment -> entries.add(amendment.createLedgerEntry()));
    if (hasRows && !transaction.tryUpdateLedger(List.of(), entries)) {
      throw createConflict();
    }
    transaction.prepare(names.formatTransactionName(attemptId));
  }

  /**
   * Verifies, after the release, that the mirror has the locked rows. The before-images are then
   * those of the log, whatever an owner has inserted since the lock.
   *
   * @param mayHaveWithheldRow whether such a row may be invalid or lack a header, so that the
   *     mirror does not show it
   */
  synchronized OwnerCall.StoredChanges verifyMirror(
      List<DocumentChange> changes, boolean mayHaveWithheldRow) {
    SortedMap<RowKey, Row> mirrorRows = new MirrorReader(environment).readRows(selection);
    Row header = mirrorRows.get(RowKey.ofHeader(id));
    Object version = header == null ? null : header.get(Schema.VERSION_FIELD);
    mirrorRows.computeIfPresent(
        RowKey.ofHeader(id), (_, row) -> row.with(Schema.VERSION_FIELD, null));
    if (!mirrorRows.equals(originalRows) || mayHaveWithheldRow) {
      throw createConflict();
    }
    Long newVersion =
        environment.source().views().getFirst().fields().contains(Schema.VERSION_FIELD)
            ? ShardChange.UNASSIGNED_VERSION
            : null;
    return new OwnerCall.StoredChanges(
        changes.stream()
            .map(
                change ->
                    new DocumentChange(
                        id,
                        Lists.transform(
                            change.rows(),
                            row ->
                                row.fragmentIndex() == Schema.HEADER_INDEX
                                    ? withVersions(row, version, newVersion)
                                    : row)))
            .toList(),
        hasOtherValues);
  }

  private DocfedException createConflict() {
    return new DocfedException(
        ErrorCode.VERSION_CONFLICT,
        "the rows of document %s in the database of source %s differ from those that the amendment has read"
            .formatted(id, environment.source()));
  }

  @Override
  public synchronized void close() {
    transaction.close();
  }
}
