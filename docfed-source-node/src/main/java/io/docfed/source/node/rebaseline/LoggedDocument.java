package io.docfed.source.node.rebaseline;

import com.google.common.collect.Iterables;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the commit log says that a shard holds of one document: the last value that a commit has set
 * in each field, and the rows that were deleted last. It says nothing of any other row or value.
 * The comparison finds that a value is missing, and never why.
 */
final class LoggedDocument {
  /** A value, and the commit that has set it. */
  private record LoggedValue(@Nullable Object value, long commitNumber) {}

  private static final class LoggedRow {
    final FragmentView view;
    final Map<Field, LoggedValue> valuesByField = new LinkedHashMap<>();

    /** The row after its last change, or null if that has deleted it. */
    @Nullable Row image;

    long lastCommitNumber;
    @Nullable Row stored;

    LoggedRow(FragmentView view) {
      this.view = view;
    }
  }

  private final Source source;

  private final Map<RowKey, LoggedRow> rowsByKey = new TreeMap<>();
  private long lastCommitNumber;
  private boolean hasStoredItems;

  LoggedDocument(Source source) {

    this.source = source;
  }

  /** Adds a change that follows all earlier ones in the log. */
  void addChange(long commitNumber, DocumentChange change) {
    lastCommitNumber = commitNumber;
    for (RowChange row : change.rows()) {
      FragmentView view =
          Iterables.find(
              source.views(), own -> own.fragment().index() == row.fragmentIndex(), null);
      if (view == null) {
        // The collection has been dropped since.
        continue;
      }
      LoggedRow logged = rowsByKey.computeIfAbsent(RowKey.of(row), _ -> new LoggedRow(view));
      Row after = row.after();
      if (row.before() == null || after == null) {
        logged.valuesByField.clear();
      }
      for (Field field : listComparedFields(view)) {
        if (after != null && row.setsField(field)) {
          logged.valuesByField.put(field, new LoggedValue(after.get(field), commitNumber));
        }
      }
      logged.image = after;
      logged.lastCommitNumber = commitNumber;
    }
  }

  /** A rebaseline replaces every version. */
  static List<Field> listComparedFields(FragmentView view) {
    return view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList();
  }

  void addStoredRow(Fragment fragment, Row row) {
    hasStoredItems |= !fragment.isHeader();
    LoggedRow logged = rowsByKey.get(RowKey.of(fragment.index(), row));
    if (logged != null) {
      logged.stored = row;
    }
  }

  long getLastCommitNumber() {
    return lastCommitNumber;
  }

  boolean hasStoredItems() {
    return hasStoredItems;
  }

  /**
   * Returns the differences, after {@link #addStoredRow} has had all the document's rows.
   *
   * @param isIgnored tests the number of a commit whose effects need not be in the database
   */
  List<RowDifference> listDifferences(LongPredicate isIgnored) {
    List<RowDifference> differences = new ArrayList<>();
    rowsByKey.forEach(
        (key, row) -> {
          RowDifference difference = compareRow(key, row, isIgnored);
          difference.commitNumbers().removeIf(isIgnored::test);
          if (!difference.commitNumbers().isEmpty()) {
            differences.add(difference);
          }
        });
    return differences;
  }

  /** The result has no commit number if the row is as logged. */
  private static RowDifference compareRow(RowKey key, LoggedRow row, LongPredicate isIgnored) {
    Fragment fragment = row.view.fragment();
    SortedSet<Long> commitNumbers = new TreeSet<>();
    Row image = row.image;
    Row stored = row.stored;
    if ((image == null) != (stored == null)) {
      commitNumbers.add(row.lastCommitNumber);
    }
    if (image == null) {
      return new RowDifference(
          RowDifference.Kind.UNDELETED, fragment, key, null, List.of(), commitNumbers);
    }
    if (stored == null) {
      row.valuesByField.values().forEach(value -> commitNumbers.add(value.commitNumber()));
      List<Field> fields = listComparedFields(row.view).stream().filter(image::hasField).toList();
      return new RowDifference(
          RowDifference.Kind.ABSENT, fragment, key, image, fields, commitNumbers);
    }
    List<Field> fields = new ArrayList<>();
    for (Map.Entry<Field, LoggedValue> entry : row.valuesByField.entrySet()) {
      LoggedValue logged = entry.getValue();
      if (!Objects.equals(logged.value(), stored.get(entry.getKey()))
          && !isIgnored.test(logged.commitNumber())) {
        fields.add(entry.getKey());
        commitNumbers.add(logged.commitNumber());
        image = image.with(entry.getKey(), logged.value());
      }
    }
    return new RowDifference(
        RowDifference.Kind.CHANGED, fragment, key, image, fields, commitNumbers);
  }
}
