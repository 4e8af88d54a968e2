package io.docfed.store.postgresql;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's tables, written only by the engine. Each write changes them, the journal and the
 * position in one transaction, so any older copy of the database is a state that the commit log can
 * continue.
 */
final class ManagedStore extends PostgresStore implements ConcurrentDryRunStore {
  private static final Logger LOG = LoggerFactory.getLogger(ManagedStore.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record State(
      ManagedTables tables, long position, long importPosition, @Nullable String adoptedChecksum) {}

  private final WriterSession writer;
  private final StagedLoads loads;
  private final List<SumCache> sumCaches;
  private final Map<Field, ZoneMap> zoneMaps = new ConcurrentHashMap<>();
  private final JournalTable journal;
  private final ManagedWrites writes;
  private final DryRuns dryRuns;
  private final ComputationInputs computationInputs = new ComputationInputs();
  private final String documentTable;

  private final ManagedTables tables;

  private volatile long position;
  private volatile long importPosition;
  private volatile long checkNanos = System.nanoTime();
  private volatile long cleanupNanos = checkNanos;

  private ManagedStore(PostgresSettings settings, WriterSession writer, State state) {
    super(settings, writer.getDatabase());
    this.writer = writer;
    loads = new StagedLoads(settings);
    sumCaches = SumCache.createCaches(settings);
    documentTable = settings.getSideTable(SideTables.DOCUMENTS);
    tables = state.tables();
    journal = new JournalTable(settings.getSideTable(SideTables.JOURNAL), writer, tables);
    writes = new ManagedWrites(settings, writer, tables, loads, journal, () -> importPosition);
    dryRuns = new DryRuns(settings, writer, tables, loads, writes);
    position = state.position();
    importPosition = state.importPosition();
  }

  static Store open(PostgresSettings settings, Path directory, Remapping remapping) {
    WriterSession writer = WriterSession.open(settings);
    try {
      AdoptedRows adoptedRows = new AdoptedRows(settings, directory);
      State state =
          writer.commit(
              connection -> loadState(connection, settings, writer, adoptedRows, remapping));
      if (state.adoptedChecksum() != null) {
        adoptedRows.saveChecksum(state.adoptedChecksum());
      }
      ManagedStore store = new ManagedStore(settings, writer, state);
      store.writes.readCatchUpState(state.adoptedChecksum() != null);
      return store;
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private static State loadState(
      Connection connection,
      PostgresSettings settings,
      WriterSession writer,
      AdoptedRows adoptedRows,
      Remapping remapping)
      throws SQLException {
    Sql.of("SET LOCAL synchronous_commit = on").execute(connection);
    boolean isNew = !SideTables.checkState(connection, settings);
    ManagedTables tables = new ManagedTables(settings, writer, connection, remapping);
    String checksum = isNew ? adoptedRows.verifyChecksum(connection, tables.list()) : null;
    new StagedLoads(settings).dropUnfinished(connection);
    tables
        .getBinding()
        .sequences()
        .advancePastWrittenIds(connection, settings.getSideTable(SideTables.DOCUMENTS));
    // The update makes this commit flush whatever an earlier session left unflushed.
    return Sql.of(
            "UPDATE {} SET position = position RETURNING position, import_position",
            settings.getSideTable(SideTables.STATE))
        .queryRows(connection, row -> new State(tables, row.getLong(1), row.getLong(2), checksum))
        .getFirst();
  }

  @Override
  <T> T read(ReadOptions options, Read<T> read) {
    while (true) {
      String importTable = showsAllRows(options) ? null : documentTable;
      T result =
          tables.callWithBinding(
              binding ->
                  database.call(
                      options.deadline(),
                      connection -> {
                        T unverified =
                            read.run(
                                connection,
                                new ReadScope(
                                    binding.tables(),
                                    options,
                                    importTable,
                                    tables.getSameStateCondition()));
                        Sql.of("SELECT {}", binding.precondition()).execute(connection);
                        return unverified;
                      }));

      if (importTable != null || showsAllRows(options)) {
        return result;
      }
    }
  }

  @Override
  Binding getBinding() {
    return tables.getBinding();
  }

  @Override
  boolean showsAllRows(ReadOptions options) {
    writer.checkOpen();
    return importPosition <= options.maxImportPosition();
  }

  @Override
  boolean isCached(Subquery<?> subquery) {
    return !sumCaches.isEmpty()
        && subquery instanceof Subquery.Find find
        && sumCaches.stream().anyMatch(cache -> cache.canAnswer(find));
  }

  @Override
  public FindResult find(Subquery.Find find, ReadOptions options) {
    for (SumCache cache : sumCaches) {
      if (cache.canAnswer(find) && importPosition <= options.maxImportPosition()) {
        writer.checkOpen();
        FindResult result =
            cache.find(find, options.excludedIds(), missing -> super.find(missing, options));
        // The cache does not know which documents a later import has added.
        if (importPosition <= options.maxImportPosition()) {
          return result;
        }
      }
    }
    return super.find(find, options);
  }

  @Override
  public IdRange getBounds(Selection selection, ReadOptions options) {
    writer.checkOpen();
    IdRange bounds = selection.range();
    for (Atom atom : selection.atoms()) {
      for (FieldFilter filter : atom.filters()) {
        if (atom.fragment().isHeader()
            && filter instanceof FieldFilter.Range range
            && ZoneMap.supportsField(tables.list().getFirst(), range.field())) {
          bounds = bounds.intersect(getZoneMap(range.field()).getBounds(range));
        }
      }
    }
    return bounds;
  }

  /** The first call for a field starts its scan, for which no query waits. */
  private ZoneMap getZoneMap(Field field) {
    ZoneMap created = new ZoneMap(field);
    ZoneMap existing = zoneMaps.putIfAbsent(field, created);
    if (existing != null) {
      return existing;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            created.scanTable(this);
          } catch (DocfedException e) {
            LOG.warn("Cannot build the zone map of field {}: {}", field, e.getMessage());
            zoneMaps.remove(field, created);
          }
        });
    return created;
  }

  @Override
  public void checkConnection() {
    writer.checkOpen();
    if (System.nanoTime() - checkNanos > CHECK_INTERVAL_NANOS) {
      tables.refreshBinding();
      checkNanos = System.nanoTime();
    }
    if (System.nanoTime() - cleanupNanos > CLEANUP_INTERVAL_NANOS) {
      cleanupNanos = System.nanoTime();
      writer.commit(
          connection -> {
            loads.dropUnusedTables(connection);
            return true;
          });
    }
  }

  @Override
  public void probeWrites() {
    database.probeWrites();
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void write(StoreWrite write) {
    String importId = write.attachedImportId();
    if (importId != null) {
      // A read that might see the import must find this position when it ends.
      importPosition = write.position();
    }
    writes.commitWrite(write);
    sumCaches.forEach(cache -> cache.invalidate(write));
    zoneMaps.values().removeIf(zoneMap -> !zoneMap.tryAddWrite(write));
    position = write.position();
  }

  @Override
  public void finishCatchUp() {
    writes.finishCatchUp(position);
  }

  @Override
  public void setMovedRows(List<DocumentChange> removals) {
    writes.setMovedRows(removals);
  }

  @Override
  public void setExistingIds(Set<DocumentId> ids) {
    writes.setExistingIds(ids);
  }

  @Override
  public void sync() {
    writes.sync();
  }

  @Override
  public List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    return dryRuns.checkChanges(changes);
  }

  @Override
  public List<WriteRule> listWriteRules(Deadline deadline) {
    return database.call(
        deadline,
        connection -> WriteRuleReader.readRules(connection, settings.schema(), tables.list()));
  }

  @Override
  public DocumentChange computeValues(DocumentChange change) {
    return dryRuns.computeValues(change);
  }

  @Override
  public List<UnmappedData> listAffectedData(DocumentChange change, Deadline deadline) {
    return dryRuns.listAffectedData(change);
  }

  @Override
  public boolean acceptsIndependently(List<DocumentChange> changes, Deadline deadline) {
    return dryRuns.acceptsIndependently(changes, deadline);
  }

  @Override
  public @Nullable IdList listStagedIds(String importId, long maxBytes) {
    return database
        .call(
            Deadline.createUnlimited(),
            connection ->
                new StagedIdReader(settings, loads).readIds(connection, importId, maxBytes))
        .orElse(null);
  }

  @Override
  public void saveJournalRecords(Map<String, byte[]> puts) {
    journal.saveRecords(puts);
  }

  @Override
  public long readRuleVersion() {
    return database.call(
        Deadline.createUnlimited(),
        connection -> OwnerRules.readVersion(connection, tables.list()));
  }

  @Override
  public ChangeDependence getChangeDependence() {
    return database.call(
        Deadline.createUnlimited(),
        connection ->
            computationInputs.mayReadOtherRows(connection, tables.list())
                ? ChangeDependence.ARBITRARY
                : OwnerRules.readDependence(connection, tables.list()));
  }

  @Override
  public boolean computesFromOtherRows() {
    return database.call(
        Deadline.createUnlimited(),
        connection -> computationInputs.mayReadOtherRows(connection, tables.list()));
  }

  @Override
  public boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    return dryRuns.checkImport(importId, reservedValues);
  }

  @Override
  public String computeChecksum() {
    return computeChecksum(settings.getSource().views());
  }

  @Override
  public String computeChecksum(List<FragmentView> views) {
    return tables.callWithBinding(
        binding ->
            writer.commit(
                connection ->
                    AdoptedRows.computeChecksum(
                        connection, binding.tables(), AdoptedRows.listFieldNames(views))));
  }

  @Override
  public List<String> listUnmappedData(Deadline deadline) {
    return database.call(
        deadline,
        connection -> {
          List<String> names = new ArrayList<>();
          for (UnmappedColumn column : UnmappedColumn.listAll(connection, tables.list())) {
            if (column.holdsData(connection)) {
              names.add(column.tableName() + "." + column.name());
            }
          }
          return names;
        });
  }

  @Override
  public boolean refusesUnselectedRows() {
    return true;
  }

  @Override
  public void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    journal.scanRecords(keyPrefix, consumer);
  }

  @Override
  public BulkLoad beginLoad(String importId) {
    return new CopyLoad(settings, database, tables.list(), importId, writes.getEmptyFields());
  }

  @Override
  public void setEmptyFields(Set<Field> fields) {
    writes.setEmptyFields(fields);
  }

  /** Uses the pool, because a lock timeout would end the writer's session. */
  @Override
  public void releaseUnmappedTables() {
    var _ =
        database.call(
            Deadline.createUnlimited(),
            connection -> {
              connection.setAutoCommit(false);
              try {
                UnmappedTables.releaseAll(connection, settings, tables.list());
                connection.commit();
                return true;
              } finally {
                connection.rollback();
              }
            });
  }

  @Override
  public void discardImport(String importId) {
    writer.commit(
        connection -> {
          loads.dropImport(connection, importId);
          return true;
        });
  }

  @Override
  public void close() {
    writer.close();
  }
}
