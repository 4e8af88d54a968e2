package io.docfed.store.mongodb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Adds each header's version, and hides the imports that the read must not see. */
final class VersionScanner extends MongoScanner {
  private static final int VERSION_BATCH_SIZE = 500;

  private final SideCollections side;
  private final long maxImportPosition;
  private final LongSupplier lastImportPosition;
  private final Consumer<MongoCollection<BsonDocument>> stateVerifier;

  /** The stateVerifier receives the state's collection, once the result is complete. */
  VersionScanner(
      Database database,
      List<MappedFragment> fragments,
      Deadline deadline,
      long maxImportPosition,
      LongSupplier lastImportPosition,
      Consumer<MongoCollection<BsonDocument>> stateVerifier) {
    super(database, fragments, deadline, false);
    side = new SideCollections(database.getSource());
    this.maxImportPosition = maxImportPosition;
    this.lastImportPosition = lastImportPosition;
    this.stateVerifier = stateVerifier;
  }

  @Override
  public Stream<ScannedRow> scanRows(RowScan scan) {
    Stream<ScannedRow> rows = super.scanRows(removeHiddenIds(scan));
    boolean needsVersion = scan.fields().contains(Schema.VERSION_FIELD);
    Iterator<List<ScannedRow>> batches =
        ScanBatches.partitionRows(
            rows.iterator(), Math.clamp(scan.expectedRowCount(), 1, VERSION_BATCH_SIZE));
    return Streams.stream(
            Iterators.concat(
                Iterators.transform(
                    batches, batch -> joinVersions(batch, needsVersion).iterator())))
        .onClose(rows::close);
  }

  /**
   * Every stored value was checked on first use or written by the engine, so only the database's
   * age and writes by other clients need a check.
   */
  @Override
  public void verifyResult() {
    stateVerifier.accept(getCollection(side.getStateName()));
  }

  /** Avoids reading every row of a hidden document only to drop it. */
  private RowScan removeHiddenIds(RowScan scan) {
    IdList ids = scan.ids();
    if (ids == null || lastImportPosition.getAsLong() <= maxImportPosition) {
      return scan;
    }
    Map<DocumentId, BsonDocument> records = readVersionRecords(ids.toList());
    return new RowScan(
        scan.atom(),
        scan.range(),
        ids.select(index -> isVisible(records.getOrDefault(ids.get(index), new BsonDocument()))),
        scan.fields(),
        scan.descending(),
        scan.afterKey(),
        scan.expectedRowCount());
  }

  private Map<DocumentId, BsonDocument> readVersionRecords(List<DocumentId> ids) {
    Map<DocumentId, BsonDocument> records = new HashMap<>();
    find(
            side.getVersionsName(),
            Filters.in(SideCollections.ID, ids.stream().map(SideCollections::toKey).toList()))
        .batchSize(ids.size() + 1)
        .forEach(record -> records.put(SideCollections.readId(record), record));
    return records;
  }

  private boolean isVisible(BsonDocument versionRecord) {
    return SideCollections.readNumber(versionRecord, SideCollections.IMPORT_POSITION)
        <= maxImportPosition;
  }

  private List<ScannedRow> joinVersions(List<ScannedRow> rows, boolean needsVersion) {
    if (!needsVersion && lastImportPosition.getAsLong() <= maxImportPosition) {
      return rows;
    }
    Map<DocumentId, BsonDocument> records =
        readVersionRecords(rows.stream().map(ScannedRow::id).distinct().toList());
    List<ScannedRow> visible = new ArrayList<>(rows.size());
    for (ScannedRow row : rows) {
      BsonDocument record = records.getOrDefault(row.id(), new BsonDocument());
      if (isVisible(record)) {
        visible.add(
            needsVersion
                ? new ScannedRow(
                    row.id(),
                    row.row()
                        .with(
                            Schema.VERSION_FIELD,
                            Math.max(
                                FragmentMapping.ADOPTED_VERSION,
                                SideCollections.readNumber(record, SideCollections.VERSION))))
                : row);
      }
    }
    return visible;
  }
}
