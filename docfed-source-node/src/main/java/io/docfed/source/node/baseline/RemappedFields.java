package io.docfed.source.node.baseline;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.wire.SourceDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The fields whose amendments are in another column or table than a forced mapping names. The
 * store's journal lists them until {@link ForcedReplay} has written their values.
 */
public final class RemappedFields {
  private static final String KEY_PREFIX = "remapped/";

  private final ShardData data;
  private final Source source;
  private final Deadline deadline;
  private final Set<String> journalKeys = new HashSet<>();

  RemappedFields(ShardData data, Source source, Deadline deadline) {
    this.data = data;
    this.source = source;
    this.deadline = deadline;
    data.store.scanJournal(KEY_PREFIX, (key, _) -> journalKeys.add(key));
  }

  public static List<String> listJournalKeys(Remapping remapping, SourceDefinition current) {
    List<String> keys = new ArrayList<>();
    for (FragmentMapping mapping : MappingChange.readFragments(current)) {
      if (remapping.forcesTable(mapping)) {
        keys.add(formatKey(mapping.getFragment()));
      }
      remapping.listForcedFields(mapping).forEach(field -> keys.add(formatKey(field)));
    }
    return keys;
  }

  private static String formatKey(Fragment fragment) {
    return KEY_PREFIX + fragment.index();
  }

  private static String formatKey(Field field) {
    return KEY_PREFIX + field.fragmentIndex() + "/" + field.index();
  }

  public boolean isEmpty() {
    return journalKeys.isEmpty();
  }

  /** Throws SOURCE_ERROR if a remapped column has a value that does not fit its view. */
  void checkValues() {
    for (FragmentView view : source.views()) {
      if (!listFields(view).isEmpty()) {
        data.store.checkForcedValues(view.fragment());
      }
    }
  }

  private List<Field> listFields(FragmentView view) {
    return view.fields().stream().filter(field -> journalKeys.contains(formatKey(field))).toList();
  }

  void markWritten() {
    data.versions.writeJournal(new JournalUpdate(Map.of(), List.copyOf(journalKeys)));
  }

  /** Returns the part of the change that concerns the remapped tables and columns. */
  DocumentChange restrictChange(DocumentChange change) {
    List<RowChange> restricted = new ArrayList<>();
    for (FragmentView view : source.views()) {
      List<RowChange> rows =
          change.rows().stream()
              .filter(row -> row.fragmentIndex() == view.fragment().index())
              .toList();
      restricted.addAll(
          journalKeys.contains(formatKey(view.fragment()))
              ? rows
              : listUpdates(view, change.id(), rows));
    }
    return new DocumentChange(change.id(), restricted);
  }

  /** Returns updates of the existing rows that set only remapped fields. */
  private List<RowChange> listUpdates(FragmentView view, DocumentId id, List<RowChange> rows) {
    List<Field> remapped = listFields(view);
    boolean isHeader = view.fragment().isHeader();
    Map<Object, RowChange> pendingByKey = new HashMap<>();
    for (RowChange row : rows) {
      if (remapped.stream().anyMatch(row::setsField)) {
        pendingByKey.put(isHeader ? id : row.getKey(), row);
      }
    }
    // A created row may lack a required value under its new name, and reading that would fail.
    RowProjection projection =
        RowProjection.of(
            view.fragment(),
            view.fields().stream()
                .filter(field -> field.nullable() || !remapped.contains(field))
                .toList());
    List<RowChange> updates = new ArrayList<>();
    StoredRowCursor cursor = new StoredRowCursor(data.store, id, projection, deadline);
    while (!pendingByKey.isEmpty()) {
      Row before = cursor.readRow();
      if (before == null) {
        break;
      }
      RowChange logged = pendingByKey.remove(isHeader ? id : before.getKey());
      Row after = logged == null ? before : copyValues(before, logged, remapped);
      if (!after.equals(before)) {
        updates.add(new RowChange(view.fragment().index(), before, after));
      }
    }
    return updates;
  }

  private static Row copyValues(Row row, RowChange change, List<Field> fields) {
    Row result = row;
    for (Field field : fields) {
      if (change.setsField(field)) {
        result = result.with(field, Objects.requireNonNull(change.after()).get(field));
      }
    }
    return result;
  }
}
