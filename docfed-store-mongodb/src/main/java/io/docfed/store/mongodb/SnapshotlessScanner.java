package io.docfed.store.mongodb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Projections;
import io.docfed.model.Deadline;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.source.scan.RecordScanner;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Scans a read-only database that has no snapshots, so that only one MongoDB document is read
 * atomically.
 */
final class SnapshotlessScanner extends ReadOnlyScanner implements RecordScanner {
  private static final int MAX_LOOKUP_ATTEMPTS = 3;
  private static final int MAX_PRIMARY_KEYS = 50_000;

  private final Map<String, StableIndexes> indexesByCollection = new HashMap<>();
  private boolean hasUnindexedLookup;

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

  /** Unlike a service's requests, a database's indexed lookups are cheap and have no rate limit. */
  @Override
  public int getMaxDocumentReadCount() {
    return hasUnindexedLookup ? 10 : 500;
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
    StableIndexes indexes =
        indexesByCollection.computeIfAbsent(
            fragment.collectionName(),
            name -> new StableIndexes(database, getCollection(name), fragment));
    MongoCursor<BsonDocument> cursor =
        indexes.openCursor(
            () -> createQuery(scans),
            fragment,
            FilterTranslator.listFixedPaths(fragment, commonFilters),
            first.ids() != null);
    if (cursor == null && first.ids() != null) {
      cursor =
          StableIndexes.openWithAnyIndex(
              indexes.listLookupIndexes(fragment), name -> openByPrimaryKeys(scans, name));
    }
    hasUnindexedLookup |= cursor == null && first.ids() != null;
    return cursor != null
        ? cursor
        : createQuery(scans).hint(new BsonDocument("$natural", new BsonInt32(1))).cursor();
  }

  /**
   * Finds the documents' {@code _id} values with an unstable index, and reads the documents by
   * these. The query is sorted, so it has read all of them when it returns. A further search then
   * finds any that a write hid from the first. Returns null if there are too many, or if new ones
   * keep appearing.
   */
  private @Nullable MongoCursor<BsonDocument> openByPrimaryKeys(
      List<RowScan> scans, String indexName) {
    Set<BsonValue> primaryKeys = new HashSet<>();
    List<BsonValue> foundKeys = findPrimaryKeys(scans.getFirst(), indexName);
    for (int attempt = 0;
        attempt < MAX_LOOKUP_ATTEMPTS && foundKeys.size() < MAX_PRIMARY_KEYS;
        attempt++) {
      primaryKeys.addAll(foundKeys);
      MongoCursor<BsonDocument> cursor =
          createQuery(
                  scans, filter -> Filters.and(Filters.in(SideCollections.ID, primaryKeys), filter))
              .hint(Indexes.ascending(SideCollections.ID))
              .cursor();
      try {
        foundKeys = findPrimaryKeys(scans.getFirst(), indexName);
      } catch (RuntimeException e) {
        cursor.close();
        throw e;
      }
      if (foundKeys.size() < MAX_PRIMARY_KEYS && primaryKeys.containsAll(foundKeys)) {
        return cursor;
      }
      cursor.close();
    }
    return null;
  }

  /**
   * Ignores the scan's filters, so that an update cannot move a document out of the index bounds.
   */
  private List<BsonValue> findPrimaryKeys(RowScan scan, String indexName) {
    MappedFragment fragment = getFragment(scan.atom().fragment());
    return find(fragment, Filters.and(FilterTranslator.translateIds(fragment, scan)))
        .projection(Projections.include(SideCollections.ID))
        .hintString(indexName)
        .limit(MAX_PRIMARY_KEYS)
        .batchSize(MAX_PRIMARY_KEYS)
        .map(document -> BsonField.findValue(document, SideCollections.ID))
        .into(new ArrayList<>());
  }
}
