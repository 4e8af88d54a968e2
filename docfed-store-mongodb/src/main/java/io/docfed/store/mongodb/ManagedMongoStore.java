package io.docfed.store.mongodb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScannedRow;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * A store that only the engine writes to. Each write is one transaction over the owner's
 * collections and the side collections, and is durable when it returns.
 */
final class ManagedMongoStore extends MongoStore {
  private static final int VERSION_BATCH_SIZE = 500;
  private static final int JOURNAL_PAGE_SIZE = 256;

  private final SideCollections side;
  private final ImportStaging staging;
  private final WriteModels writeModels;
  private final WriteMonitor monitor;

  private volatile long position;
  private volatile long writeCount;

  /** Is set before the first imported row is written. */
  private volatile long lastImportPosition;

  private long checkpointedImportPosition;

  /** Once set, the store must be opened again. See {@link #callTransaction}. */
  private volatile @Nullable DocfedException transactionFailure;

  ManagedMongoStore(
      Shard shard, Database database, List<MappedFragment> fragments, Remapping remapping) {
    super(shard, database, fragments, false);
    side = new SideCollections(shard.source());
    staging = new ImportStaging(database, fragments, side);
    writeModels = new WriteModels(fragments, side);
    BsonDocument state = ManagedSetup.prepare(database, fragments, side, remapping);
    if (RowCounts.lacksRows(database, fragments, state)) {
      DeleteReversal.restoreDeletedRows(database, fragments, side, state);
    }
    RowCounts.checkCounts(database, fragments, state);
    position = SideCollections.readNumber(state, SideCollections.POSITION);
    writeCount = SideCollections.readNumber(state, SideCollections.WRITE_COUNT);
    lastImportPosition = SideCollections.readNumber(state, SideCollections.IMPORT_POSITION);
    monitor = new WriteMonitor(database, fragments, side, state);
    try {
      // Again, for a delete that preceded a new checkpoint.
      RowCounts.checkCounts(database, fragments, state);
    } catch (RuntimeException e) {
      monitor.close();
      throw e;
    }
  }

  @Override
  public void close() {
    monitor.close();
    super.close();
  }

  @Override
  protected RowScanner openScanner(ReadOptions options) {
    return new VersionScanner(options);
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public long getPendingImportPosition() {
    return lastImportPosition > position ? lastImportPosition : 0;
  }

  @Override
  public void checkConnection() {
    DocfedException failure = transactionFailure;
    if (failure != null) {
      throw failure;
    }
    database.run(
        () ->
            verifyDatabase(
                database.getCollection(side.getStateName()),
                writeCount,
                Deadline.createUnlimited()));
  }

  @Override
  public void probeWrites() {
    database.probeWrites(side.getStateName());
  }

  /** Throws if the database is an older copy, or another client has written to it. */
  private void verifyDatabase(
      MongoCollection<BsonDocument> states, long expectedWriteCount, Deadline deadline) {
    try (ClientSession session = database.getClient().startSession()) {
      checkState(states.find(session).first(), expectedWriteCount);
      monitor.verifyWrites(session, deadline);
    }
  }

  @Override
  public synchronized List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    writeModels.checkRowSizes(changes);
    database.run(
        () ->
            fragments.forEach(
                fragment -> new UnselectedRows(database, fragment).checkInserts(changes)));
    return callTransaction(() -> ChangeDryRun.checkChanges(database, fragments, changes));
  }

  /**
   * A transaction that ends with SOURCE_UNREACHABLE may have committed, so that writeCount is out
   * of date, or may still hold its locks. Opening the store reads the state, and aborts it.
   */
  @CanIgnoreReturnValue
  private <T> T callTransaction(Supplier<T> transaction) {
    try {
      return database.call(transaction);
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
        transactionFailure = e;
      }
      throw e;
    }
  }

  @Override
  public boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    database.run(() -> staging.checkRows(importId));
    return false;
  }

  @Override
  public synchronized void write(StoreWrite write) {
    Map<String, List<WriteModel<BsonDocument>>> modelsByCollection =
        writeModels.createModels(write);
    String importId = write.attachedImportId();
    callTransaction(
        () -> {
          checkpointLastImport();
          if (importId != null) {
            // The import counts the rows, so deleted ones must be restored first.
            checkConnection();
            lastImportPosition = write.position();
            commit(Updates.set(SideCollections.IMPORT_POSITION, write.position()), _ -> {});
            staging.copyToTarget(importId, write.position());
          }
          List<Bson> stateUpdates =
              new ArrayList<>(List.of(Updates.set(SideCollections.POSITION, write.position())));
          if (importId != null) {
            fragments.forEach(
                fragment ->
                    stateUpdates.add(
                        Updates.set(
                            RowCounts.getProperty(fragment),
                            countRowsAfterImport(importId, fragment))));
          }
          commit(
              Updates.combine(stateUpdates),
              session -> {
                applyChanges(session, write.changes());
                modelsByCollection.forEach(
                    (name, models) -> database.getCollection(name).bulkWrite(session, models));
                if (importId != null) {
                  staging.deleteLoads(session, importId);
                }
              });
          if (importId != null) {
            RowCounts.checkCounts(database, fragments, readState());
          }
          position = write.position();
          if (importId != null) {
            staging.discard(importId);
          }
          return true;
        });
  }

  /** Omits the rows beyond the import's own, so that {@link RowCounts} reports them. */
  private long countRowsAfterImport(String importId, MappedFragment fragment) {
    return Math.min(
        RowCounts.countExactly(database, fragment),
        SideCollections.readNumber(readState(), RowCounts.getProperty(fragment))
            + staging.countRows(importId, fragment));
  }

  private BsonDocument readState() {
    BsonDocument state = database.getCollection(side.getStateName()).find().first();
    checkState(state, writeCount);
    return Objects.requireNonNull(state);
  }

  /**
   * The monitor recognizes an import's rows by their version records, which a later commit may
   * delete or replace. So its stored checkpoint must pass the import first.
   */
  private void checkpointLastImport() {
    if (checkpointedImportPosition != lastImportPosition && lastImportPosition <= position) {
      checkConnection();
      monitor.saveCheckpoint();
      checkpointedImportPosition = lastImportPosition;
    }
  }

  @Override
  public String computeChecksum() {
    return computeChecksum(database.getSource().views());
  }

  @Override
  public String computeChecksum(List<FragmentView> views) {
    LongAdder sum = new LongAdder();
    for (MappedFragment fragment : fragments) {
      for (FragmentView view : views) {
        if (view.fragment().index() == fragment.getFragment().index()) {
          List<BsonField> fields = fragment.selectFields(view.fields());
          database.run(
              () ->
                  database
                      .getCollectionWithoutTimeout(fragment.collectionName())
                      .find()
                      .forEach(document -> sum.add(hashRow(fragment, fields, document))));
        }
      }
    }
    return Long.toHexString(sum.sum());
  }

  private static long hashRow(
      MappedFragment fragment, List<BsonField> fields, BsonDocument document) {
    ScannedRow row = fragment.readRows(document, fields).getFirst();
    ByteWriter output = new ByteWriter(64);
    output.writeVarLong(fragment.getFragment().index());
    Values.write(output, row.id().getStoredValue());
    fields.forEach(field -> Values.write(output, row.row().get(field.getField())));
    return Hashing.farmHashFingerprint64().hashBytes(output.toByteArray()).asLong();
  }

  @Override
  public List<String> listUnmappedData(Deadline deadline) {
    return database.call(
        () ->
            fragments.stream()
                .flatMap(
                    fragment ->
                        Stream.concat(
                            UnmappedProperties.listNames(database, fragment, deadline).stream(),
                            new UnselectedRows(database, fragment).listNames(deadline).stream()))
                .toList());
  }

  @Override
  public List<WriteRule> listWriteRules(Deadline deadline) {
    return database.call(
        () ->
            fragments.stream()
                .flatMap(fragment -> WriteRuleReader.readRules(database, fragment).stream())
                .toList());
  }

  @Override
  public List<UnmappedData> listAffectedData(DocumentChange change, Deadline deadline) {
    return database.call(
        () ->
            fragments.stream()
                .flatMap(
                    fragment ->
                        UnmappedProperties.listDeleted(database, fragment, change, deadline)
                            .stream())
                .toList());
  }

  @Override
  public void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    long expectedWriteCount = writeCount;
    Bson hasPrefix = FilterTranslator.matchPrefix(SideCollections.ID, keyPrefix);
    for (List<BsonDocument> page = readJournalPage(hasPrefix); !page.isEmpty(); ) {
      page.forEach(
          record ->
              consumer.accept(
                  record.getString(SideCollections.ID).getValue(),
                  record.getBinary(SideCollections.VALUE).getData()));
      page =
          page.size() < JOURNAL_PAGE_SIZE
              ? List.of()
              : readJournalPage(
                  Filters.and(
                      hasPrefix,
                      Filters.gt(SideCollections.ID, page.getLast().get(SideCollections.ID))));
    }
    checkState(
        database.call(() -> database.getCollection(side.getStateName()).find().first()),
        expectedWriteCount);
  }

  private List<BsonDocument> readJournalPage(Bson filter) {
    return database.call(
        () ->
            database
                .getCollection(side.getJournalName())
                .find(filter)
                .sort(Sorts.ascending(SideCollections.ID))
                .limit(JOURNAL_PAGE_SIZE)
                .into(new ArrayList<>()));
  }

  @Override
  public BulkLoad beginLoad(String importId) {
    return staging.beginLoad(importId);
  }

  @Override
  public synchronized void releaseUnmappedTables() {
    database.run(() -> UnmappedCollections.releaseAll(database, fragments, side, readState()));
  }

  @Override
  public void discardImport(String importId) {
    database.run(() -> staging.discard(importId));
  }

  /**
   * Runs the action in one transaction with the update of the state, which must be the one that
   * this store last wrote.
   */
  private void commit(Bson stateUpdate, Consumer<ClientSession> action) {
    long nextWriteCount = writeCount + 1;
    try (ClientSession session = database.getClient().startSession()) {
      session.withTransaction(
          () -> {
            Bson isExpected = Filters.eq(SideCollections.WRITE_COUNT, writeCount);
            if (database
                    .getCollection(side.getStateName())
                    .updateOne(
                        session,
                        isExpected,
                        Updates.combine(
                            stateUpdate, Updates.set(SideCollections.WRITE_COUNT, nextWriteCount)))
                    .getMatchedCount()
                == 0) {
              throw database.createUnreachableException(
                  "its database was restored, or another node writes to it");
            }
            action.accept(session);
            return true;
          },
          TransactionOptions.builder().readConcern(ReadConcern.SNAPSHOT).build());
    }
    writeCount = nextWriteCount;
  }

  private void applyChanges(ClientSession session, List<DocumentChange> changes) {
    List<Bson> increments = new ArrayList<>();
    for (MappedFragment fragment : fragments) {
      RowWriter writer = new RowWriter(database, session, fragment);
      long addedCount = 0;
      for (DocumentChange change : changes) {
        addedCount += writer.applyChange(change, false);
      }
      if (addedCount > RowCounts.countAddedRows(fragment, changes)) {
        // A row is missing. If another client has deleted it, it must be restored first.
        monitor.verifyWrites(session, Deadline.createUnlimited());
      }
      if (addedCount != 0) {
        increments.add(Updates.inc(RowCounts.getProperty(fragment), addedCount));
      }
    }

    if (!increments.isEmpty()) {
      database
          .getCollection(side.getStateName())
          .updateOne(session, Filters.empty(), Updates.combine(increments));
    }
  }

  private void checkState(@Nullable BsonDocument state, long expectedWriteCount) {
    if (state == null
        || SideCollections.readNumber(state, SideCollections.WRITE_COUNT) < expectedWriteCount) {
      throw database.createUnreachableException(
          "its database was restored from an older copy: it has %d writes, expected at least %d"
              .formatted(
                  state == null
                      ? 0
                      : SideCollections.readNumber(state, SideCollections.WRITE_COUNT),
                  expectedWriteCount));
    }
  }

  /** Adds each header's version, and hides the imports that the read must not see. */
  private final class VersionScanner extends MongoScanner {
    private final long expectedWriteCount = writeCount;
    private final long maxImportPosition;
    private final Deadline deadline;

    VersionScanner(ReadOptions options) {
      super(
          ManagedMongoStore.this.database,
          ManagedMongoStore.this.fragments,
          options.deadline(),
          false);
      deadline = options.deadline();
      maxImportPosition = Math.min(options.maxImportPosition(), position);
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
      verifyDatabase(getCollection(side.getStateName()), expectedWriteCount, deadline);
    }

    /** Avoids reading every row of a hidden document only to drop it. */
    private RowScan removeHiddenIds(RowScan scan) {
      IdList ids = scan.ids();
      if (ids == null || lastImportPosition <= maxImportPosition) {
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
      if (!needsVersion && lastImportPosition <= maxImportPosition) {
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
}
