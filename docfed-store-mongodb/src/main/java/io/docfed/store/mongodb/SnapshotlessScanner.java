package io.docfed.store.mongodb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.mongodb.client.MongoCursor;
import io.docfed.model.Deadline;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.source.scan.RecordScanner;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Scans a read-only database that has no snapshots, so that only one MongoDB document is read
 * atomically.
 */
final class SnapshotlessScanner extends ReadOnlyScanner implements RecordScanner {
  private final Map<String, StableIndexes> indexesByCollection = new HashMap<>();

  SnapshotlessScanner(
      Database database,
      List<MappedFragment> fragments,
      PropertyCheck properties,
      Deadline deadline) {
    super(database, fragments, properties, deadline, false);
  }

  @Override
  public boolean readsOneState() {
    return false;
  }

  @Override
  public RecordScanner findRecordScanner() {
    return this;
  }

  @Override
  public boolean hasNestedRecords() {
    return fragments.stream().anyMatch(fragment -> fragment.arrayPath() != null);
  }

  @Override
  public Stream<ScannedRecord> scanRecords(List<RowScan> scans) {
    scans.forEach(this::prepareScan);
    MappedFragment fragment = getFragment(scans.getFirst().atom().fragment());
    MongoCursor<BsonDocument> cursor = openCursor(scans);
    return Streams.stream(
            Iterators.transform(
                cursor,
                document ->
                    new ScannedRecord(
                        fragment.readId(document),
                        scans.stream().map(scan -> readRows(document, scan)).toList())))
        .onClose(cursor::close);
  }

  /**
   * Another scan may have selected the document. Its invalid values must then not fail this one.
   */
  private List<ScannedRow> readRows(BsonDocument document, RowScan scan) {
    Atom atom = scan.atom();
    MappedFragment fragment = getFragment(atom.fragment());
    if (!atom.filters().isEmpty()) {
      List<Field> testedFields =
          new ArrayList<>(Lists.transform(atom.filters(), FieldFilter::field));
      if (!atom.fragment().isHeader()) {
        testedFields.add(atom.fragment().getKeyField());
      }
      if (readFields(document, fragment, testedFields).stream()
          .noneMatch(row -> atom.matches(row.row()))) {
        return List.of();
      }
    }
    return readFields(document, fragment, scan.fields());
  }

  private static List<ScannedRow> readFields(
      BsonDocument document, MappedFragment fragment, List<Field> needed) {
    List<BsonField> fields = fragment.selectFields(needed);
    List<ScannedRow> rows = fragment.readRows(document, fields);
    rows.forEach(row -> fields.forEach(field -> field.checkYear(row.row())));
    return rows;
  }

  @Override
  MongoCursor<BsonDocument> openCursor(List<RowScan> scans) {
    RowScan first = scans.getFirst();
    MappedFragment fragment = getFragment(first.atom().fragment());
    List<FieldFilter> commonFilters = new ArrayList<>(first.atom().filters());
    scans.forEach(scan -> commonFilters.retainAll(scan.atom().filters()));
    return indexesByCollection
        .computeIfAbsent(fragment.collectionName(), name -> new StableIndexes(getCollection(name)))
        .openCursor(
            () -> createQuery(scans),
            fragment,
            FilterTranslator.listFixedPaths(fragment, commonFilters),
            first.ids() != null);
  }
}
