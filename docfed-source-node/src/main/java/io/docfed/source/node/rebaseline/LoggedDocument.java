package io.docfed.source.node.rebaseline;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    /** Its inserts less its deletes, after baseNumber. */
    int netInsertCount;

    @Nullable Row stored;

    LoggedRow(FragmentView view) {
      this.view = view;
    }
  }

  private final Source source;
  private final DocumentId id;
  private final long baseNumber;

  private final Map<RowKey, LoggedRow> rowsByKey = new TreeMap<>();
  private long lastCommitNumber;
  private boolean hasStoredItems;

  /** baseNumber is the commit at which the shard's rows were counted. */
  LoggedDocument(Source source, DocumentId id, long baseNumber) {
    this.baseNumber = baseNumber;
    this.id = id;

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
      if (commitNumber > baseNumber) {
        logged.netInsertCount += (after == null ? 0 : 1) - (row.before() == null ? 0 : 1);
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

  /**
   * Adds what the commits after baseNumber, and the rows that {@link #listDifferences} reports as
   * absent or undeleted, have changed in each fragment's number of rows.
   */
  void addRowCountChanges(LongPredicate isIgnored, Map<Integer, Long> countsByFragment) {
    for (LoggedRow row : rowsByKey.values()) {
      long change = row.netInsertCount;
      if (row.lastCommitNumber > baseNumber && !isIgnored.test(row.lastCommitNumber)) {
        change += (row.stored == null ? 0 : 1) - (row.image == null ? 0 : 1);
      }
      countsByFragment.merge(row.view.fragment().index(), change, Long::sum);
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
   * @param decidedFingerprints those of the differences that are omitted
   */
  List<RowDifference> listDifferences(LongPredicate isIgnored, Set<Long> decidedFingerprints) {
    List<RowDifference> differences = new ArrayList<>();
    rowsByKey.forEach(
        (key, row) -> {
          RowDifference difference =
              row.image != null && row.stored != null
                  ? compareValues(key, row, isIgnored, decidedFingerprints)
                  : comparePresence(key, row);
          difference.commitNumbers().removeIf(isIgnored::test);
          if (!difference.commitNumbers().isEmpty()
              && !decidedFingerprints.containsAll(difference.fingerprints())) {
            differences.add(difference);
          }
        });
    return differences;
  }

  /** The result has no commit number if neither the log nor the database has the row. */
  private RowDifference comparePresence(RowKey key, LoggedRow row) {
    Row image = row.image;
    List<Field> fields = listComparedFields(row.view);
    SortedSet<Long> commitNumbers = new TreeSet<>();
    if (image != null || row.stored != null) {
      commitNumbers.add(row.lastCommitNumber);
    }
    row.valuesByField.values().forEach(value -> commitNumbers.add(value.commitNumber()));
    return new RowDifference(
        image == null ? RowDifference.Kind.UNDELETED : RowDifference.Kind.ABSENT,
        row.view.fragment(),
        key,
        image,
        image == null ? List.of() : fields.stream().filter(image::hasField).toList(),
        commitNumbers,
        List.of(computeFingerprint(key, row.lastCommitNumber, row.stored, fields)));
  }

  private RowDifference compareValues(
      RowKey key, LoggedRow row, LongPredicate isIgnored, Set<Long> decidedFingerprints) {
    Row image = Objects.requireNonNull(row.image);
    Row stored = Objects.requireNonNull(row.stored);
    List<Field> fields = new ArrayList<>();
    SortedSet<Long> commitNumbers = new TreeSet<>();
    List<Long> fingerprints = new ArrayList<>();
    for (Map.Entry<Field, LoggedValue> entry : row.valuesByField.entrySet()) {
      Field field = entry.getKey();
      LoggedValue logged = entry.getValue();
      if (Objects.equals(logged.value(), stored.get(field))
          || isIgnored.test(logged.commitNumber())) {
        continue;
      }
      long fingerprint = computeFingerprint(key, logged.commitNumber(), stored, List.of(field));
      if (!decidedFingerprints.contains(fingerprint)) {
        fields.add(field);
        commitNumbers.add(logged.commitNumber());
        fingerprints.add(fingerprint);
        image = image.with(field, logged.value());
      }
    }
    return new RowDifference(
        RowDifference.Kind.CHANGED,
        row.view.fragment(),
        key,
        image,
        fields,
        commitNumbers,
        fingerprints);
  }

  /** Identifies what the database has in the fields instead of one commit's effect on a row. */
  private long computeFingerprint(
      RowKey key, long commitNumber, @Nullable Row stored, List<Field> fields) {
    ByteWriter output = new ByteWriter();
    id.write(output);
    output.writeVarLong(key.fragmentIndex());
    Values.write(output, key.itemKey());
    output.writeVarLong(commitNumber);
    output.writeBoolean(stored != null);
    if (stored != null) {
      for (Field field : fields) {
        output.writeVarLong(field.index());
        Values.write(output, stored.get(field));
      }
    }
    return Hashing.farmHashFingerprint64().hashBytes(output.toByteArray()).asLong();
  }
}
