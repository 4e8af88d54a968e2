package io.docfed.store.mongodb;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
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
import io.docfed.source.mapping.Remapping;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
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
  private final SideCollections side;
  private final ImportStaging staging;
  private final WriteModels writeModels;
  private final StateDocument stateDocument;
  private final WriteMonitor monitor;

  private volatile long position;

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
    stateDocument = new StateDocument(database, side, state);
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
    long expectedWriteCount = stateDocument.getWriteCount();
    return new VersionScanner(
        database,
        fragments,
        options.deadline(),
        Math.min(options.maxImportPosition(), position),
        () -> lastImportPosition,
        states -> verifyDatabase(states, expectedWriteCount, options.deadline()));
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
                stateDocument.getWriteCount(),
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
      stateDocument.checkState(states.find(session).first(), expectedWriteCount);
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
   * A transaction that ends with SOURCE_UNREACHABLE may have committed, so that the write count is
   * out of date, or may still hold its locks. Opening the store reads the state, and aborts it.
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
            stateDocument.commit(
                Updates.set(SideCollections.IMPORT_POSITION, write.position()), _ -> {});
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
          stateDocument.commit(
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
            RowCounts.checkCounts(database, fragments, stateDocument.readState());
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
        SideCollections.readNumber(stateDocument.readState(), RowCounts.getProperty(fragment))
            + staging.countRows(importId, fragment));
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
    return ContentChecksum.compute(database, fragments, views);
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
    stateDocument.scanJournal(keyPrefix, consumer);
  }

  @Override
  public BulkLoad beginLoad(String importId) {
    return staging.beginLoad(importId, BsonField::toBsonValue);
  }

  @Override
  public BulkLoad beginCopy(String importId) {
    return staging.beginLoad(importId, BsonField::toAdoptedBsonValue);
  }

  @Override
  public synchronized void releaseUnmappedTables() {
    database.run(
        () -> UnmappedCollections.releaseAll(database, fragments, side, stateDocument.readState()));
  }

  @Override
  public void discardImport(String importId) {
    database.run(() -> staging.discard(importId));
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
}
