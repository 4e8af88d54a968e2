package io.docfed.capture.amendment;

import com.google.common.collect.Lists;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.OwnerWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One committed amendment's rows at a source whose database lacks them. */
final class LostChange {
  /**
   * The log does not say which rows a trigger wrote, and such a row collides with the trigger's
   * second run. A later order is tried if the database refuses an earlier one.
   */
  enum WriteOrder {
    /** Like the amendment itself, so deferred constraints hold. */
    ALL_ROWS,
    /** Reads the rows again after each write. */
    ROW_BY_ROW,
    /** Like ROW_BY_ROW, with the header first and then the collections from the last. */
    ROW_BY_ROW_REVERSED
  }

  private final CaptureEnvironment environment;
  private final DocumentId id;
  private final Set<Field> generatedFields;
  private final boolean isCreate;
  private final SortedMap<RowKey, RowChange> changesByKey = new TreeMap<>();

  LostChange(
      CaptureEnvironment environment, Commit.Amendment amendment, Set<Field> generatedFields) {
    this.environment = environment;
    this.generatedFields = generatedFields;
    id = amendment.documentId();
    isCreate = amendment.info().kind() == AmendmentInfo.Kind.CREATE;
    for (ShardChange part : amendment.changes()) {
      if (Shard.parseSourceName(part.shardName()).equals(environment.source().name())) {
        part.change().rows().stream()
            .filter(row -> findView(row) != null)
            .forEach(row -> changesByKey.put(RowKey.ofChange(id, row), row));
      }
    }
  }

  /** Returns null if a later definition has removed the fragment from the source. */
  private @Nullable FragmentView findView(RowChange change) {
    return environment.source().views().stream()
        .filter(view -> view.fragment().index() == change.fragmentIndex())
        .findFirst()
        .orElse(null);
  }

  RowSelection selectRows() {
    return RowSelection.ofKeys(id, changesByKey.keySet());
  }

  /**
   * Returns whether the database lacks an effect that the mirror has, or has a before-image again.
   */
  boolean isReverted(Map<RowKey, Row> mirrorRows, Map<RowKey, CapturedRow> databaseRows) {
    return changesByKey.entrySet().stream()
        .anyMatch(
            entry ->
                isRowReverted(
                    entry.getValue(),
                    mirrorRows.get(entry.getKey()),
                    databaseRows.get(entry.getKey())));
  }

  private boolean isRowReverted(
      RowChange change, @Nullable Row mirrorRow, @Nullable CapturedRow databaseRow) {
    Row after = change.after();
    if (databaseRow == null) {
      return after != null && mirrorRow != null;
    }
    if (after == null || mirrorRow == null) {
      return after == null
          && mirrorRow == null
          && databaseRow.mayMatch(Objects.requireNonNull(findView(change)).selection());
    }
    // A dump may have any earlier value, not only the before-image.
    return listChangedFields(change).stream()
            .anyMatch(
                field ->
                    Objects.equals(after.get(field), mirrorRow.get(field))
                        && !Objects.equals(after.get(field), databaseRow.values().get(field)))
        || (matchesBeforeImage(change, databaseRow.values())
            && !matchesBeforeImage(change, mirrorRow));
  }

  /**
   * Writes the change again. It keeps the fields that the amendment did not change.
   *
   * @param isDryRun whether to throw VERSION_CONFLICT for what an operator should know before a
   *     write: values that differ from the before-images, and deletes of unmapped data
   */
  void writeRows(LockedDocument document, WriteOrder order, boolean isDryRun) {
    RowChange header = changesByKey.get(RowKey.ofHeader(id));
    if (!isCreate && header != null && header.before() == null) {
      document.markExistingDocument();
    }
    Set<Integer> insertedFragments = listInsertedCollections();
    if (!insertedFragments.isEmpty()) {
      lockDocumentIfPossible(document);
    }
    DocumentChange change = rebaseChange(document, !isDryRun);
    if (isDryRun) {
      checkDeletes(document, change);
    }
    List<RowChange> stored = new ArrayList<>();
    if (order == WriteOrder.ALL_ROWS) {
      stored.addAll(document.writeChange(omitComputedFields(change.rows())).rows());
    } else {
      for (RowKey key : listKeysInOrder(change, order)) {
        List<RowChange> remaining =
            rebaseChange(document, true).rows().stream()
                .filter(row -> RowKey.ofChange(id, row).equals(key))
                .toList();
        stored.addAll(document.writeChange(omitComputedFields(remaining)).rows());
      }
    }
    // The logged rows include what triggers wrote, and those triggers have now run a second time.
    List<RowChange> corrections = new ArrayList<>(rebaseChange(document, true).rows());
    SortedMap<RowKey, Row> currentRows = document.lockRows(document.getSelection());
    for (RowChange row : stored) {
      RowKey key = RowKey.ofChange(id, row);
      // A sequence gives a trigger's item another key than the logged one, which would double it.
      if (row.before() == null
          && insertedFragments.contains(row.fragmentIndex())
          && !changesByKey.containsKey(key)) {
        corrections.add(new RowChange(row.fragmentIndex(), currentRows.get(key), null));
      }
    }
    if (!corrections.isEmpty()) {
      document.writeChange(new DocumentChange(id, corrections));
    }
  }

  private Set<Integer> listInsertedCollections() {
    return changesByKey.values().stream()
        .filter(row -> row.before() == null && row.fragmentIndex() != Schema.HEADER_INDEX)
        .map(RowChange::fragmentIndex)
        .collect(Collectors.toSet());
  }

  /** An amendment whose triggers wrote further rows has locked its whole document too. */
  private void lockDocumentIfPossible(LockedDocument document) {
    try {
      document.lockRows(RowSelection.ofDocument(id));
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED && e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
    }
  }

  private List<RowKey> listKeysInOrder(DocumentChange change, WriteOrder order) {
    List<RowChange> rows = new ArrayList<>(OwnerWriter.orderWrites(change.rows()));
    if (order == WriteOrder.ROW_BY_ROW_REVERSED) {
      rows.sort(
          Comparator.comparingInt(
              row ->
                  row.after() == null || row.fragmentIndex() == Schema.HEADER_INDEX
                      ? Integer.MIN_VALUE
                      : -row.fragmentIndex()));
    }
    return Lists.transform(rows, row -> RowKey.ofChange(id, row));
  }

  /** Leaves the updates of computed fields to the triggers, so that no trigger runs needlessly. */
  private DocumentChange omitComputedFields(List<RowChange> rows) {
    List<RowChange> reduced = new ArrayList<>();
    for (RowChange row : rows) {
      Row before = row.before();
      Row after = row.after();
      if (before != null && after != null) {
        for (Field field : listChangedFields(row)) {
          if (environment.source().getDatabase().computedFields().contains(field)) {
            after = after.with(field, before.get(field));
          }
        }
      }
      reduced.add(new RowChange(row.fragmentIndex(), before, after));
    }
    return new DocumentChange(id, reduced);
  }

  /** No before-image shows whether the owner has added the unmapped data since. */
  private void checkDeletes(LockedDocument document, DocumentChange change) {
    List<RowChange> deletes = change.rows().stream().filter(row -> row.after() == null).toList();
    List<UnmappedData> affected =
        deletes.isEmpty() ? List.of() : document.listAffectedData(new DocumentChange(id, deletes));
    for (UnmappedData data : affected) {
      if (data.action() != UnmappedData.Action.UPDATE && data.columnDefault() == null) {
        throw new DocfedException(
            ErrorCode.VERSION_CONFLICT,
            "it would delete data that no field maps: " + data.describeLocation());
      }
    }
  }

  private DocumentChange rebaseChange(LockedDocument document, boolean overwrites) {
    RowChange header = changesByKey.get(RowKey.ofHeader(id));
    boolean deletesDocument =
        header != null
            && header.after() == null
            && environment.source().views().getFirst().listsAllDocuments();
    SortedMap<RowKey, Row> currentRows =
        document.lockRows(deletesDocument ? RowSelection.ofDocument(id) : selectRows());
    List<RowChange> rows = new ArrayList<>();
    for (Map.Entry<RowKey, RowChange> entry : changesByKey.entrySet()) {
      RowChange change = entry.getValue();
      Row current = currentRows.get(entry.getKey());
      if (!overwrites && !matchesBeforeImage(change, current)) {
        throw createConflict(entry.getKey());
      }
      Row after = computeRow(change, current);
      if (!Objects.equals(current, after)) {
        rows.add(new RowChange(change.fragmentIndex(), current, after));
      }
    }
    currentRows.forEach(
        (key, row) -> {
          if (deletesDocument && !changesByKey.containsKey(key)) {
            if (!overwrites) {
              throw createConflict(key);
            }
            rows.add(new RowChange(key.fragmentIndex(), row, null));
          }
        });
    return new DocumentChange(id, rows);
  }

  /** Returns the fields that an update has changed, or all of an inserted or deleted row. */
  private List<Field> listChangedFields(RowChange change) {
    Row before = change.before();
    return Objects.requireNonNull(findView(change)).fields().stream()
        .filter(field -> !field.equals(Schema.VERSION_FIELD))
        .filter(
            field ->
                change.after() == null
                    ? Objects.requireNonNull(before).hasField(field)
                    : change.setsField(field))
        .toList();
  }

  private boolean matchesBeforeImage(RowChange change, @Nullable Row current) {
    Row before = change.before();
    if (before == null || current == null) {
      // A deleted row that is absent proves no loss: its table may not have been restored yet.
      return current == null
          && (before == null || (change.after() != null && listChangedFields(change).isEmpty()));
    }
    return listChangedFields(change).stream()
        .allMatch(field -> Objects.equals(before.get(field), current.get(field)));
  }

  private @Nullable Row computeRow(RowChange change, @Nullable Row current) {
    Row after = change.after();
    List<Field> fields = listChangedFields(change);
    if (after == null) {
      return null;
    }
    if (fields.isEmpty() && change.before() != null) {
      // Only the header's version has changed.
      return current;
    }
    FragmentView view = Objects.requireNonNull(findView(change));
    Row row = current == null ? new Row(new Object[view.fragment().rowWidth()]) : current;
    for (Field field : current == null ? view.fields() : fields) {
      if (!field.equals(Schema.VERSION_FIELD) && !generatedFields.contains(field)) {
        row = row.with(field, after.get(field));
      }
    }
    return row;
  }

  private DocfedException createConflict(RowKey key) {
    return new DocfedException(
        ErrorCode.VERSION_CONFLICT,
        "the database's %s differs from the one that was amended"
            .formatted(
                key.isHeader()
                    ? "header"
                    : "row %s of %s"
                        .formatted(
                            key.itemKey(),
                            environment
                                .federation()
                                .getSchema()
                                .getFragment(key.fragmentIndex()))));
  }
}
