package io.docfed.store.mongodb;

import io.docfed.model.Deadline;
import io.docfed.model.schema.Field;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Scans collections that their owner writes to, and then searches for what a query would skip. */
class ReadOnlyScanner extends MongoScanner {
  final Database database;
  private final PropertyCheck properties;
  private final IdentityHashMap<MappedFragment, Set<Field>> scannedFields = new IdentityHashMap<>();

  ReadOnlyScanner(
      Database database,
      List<MappedFragment> fragments,
      PropertyCheck properties,
      Deadline deadline,
      boolean readsSnapshot) {
    super(database, fragments, deadline, readsSnapshot);
    this.database = database;
    this.properties = properties;
  }

  @Override
  public Stream<ScannedRow> scanRows(RowScan scan) {
    prepareScan(scan);
    List<BsonField> fields = getFragment(scan.atom().fragment()).selectFields(scan.fields());
    return super.scanRows(scan).peek(row -> fields.forEach(field -> field.checkYear(row.row())));
  }

  /**
   * Records the scan's fields for {@link #verifyResult}, and throws if it would skip an invalid id.
   */
  final void prepareScan(RowScan scan) {
    MappedFragment fragment = getFragment(scan.atom().fragment());
    scannedFields.computeIfAbsent(fragment, _ -> new HashSet<>()).addAll(scan.fields());
    BsonDocument skipped = find(fragment, FilterTranslator.matchSkippedIds(fragment, scan)).first();
    if (skipped != null) {
      // Throws the error that names the identity.
      var _ = fragment.readRows(skipped, fragment.fields());
    }
  }

  /** A query finds nothing in a collection that was dropped, or under a misspelled name. */
  @Override
  public void verifyResult() {
    scannedFields.forEach(this::verifyFragment);
  }

  private void verifyFragment(MappedFragment fragment, Set<Field> fields) {
    checkExists(database, fragment);
    properties.checkFields(
        getCollection(fragment.collectionName()),
        fragment,
        fragment.selectFields(List.copyOf(fields)));
  }
}
