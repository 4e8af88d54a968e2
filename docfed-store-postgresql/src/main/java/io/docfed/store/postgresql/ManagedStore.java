package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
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
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.store.postgresql.table.SqlField;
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
import java.util.function.BiFunction;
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
  private static final int JOURNAL_PAGE_SIZE = 256;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Exists in the journal from the attachment of a copy until {@link #finishCatchUp}. */
  private static final String CATCH_UP_KEY = "suspended-triggers";

  private record State(
      ManagedTables tables, long position, long importPosition, @Nullable String adoptedChecksum) {}

  private final WriterSession writer;
  private final StagedLoads loads;
  private final List<SumCache> sumCaches;
  private final Map<Field, ZoneMap> zoneMaps = new ConcurrentHashMap<>();
  private final String stateTable;
  private final String journalTable;
  private final String documentTable;

  private final ManagedTables tables;

  private volatile Set<Field> requestedEmptyFields = Set.of();

  /** Those of requestedEmptyFields whose columns accept NULL. The others take their defaults. */
  private volatile Set<Field> emptyFields = Set.of();

  private volatile MoveGuard moveGuard;
  private volatile boolean suspendsTriggers;
  private volatile long position;
  private volatile long importPosition;
  private volatile long checkNanos = System.nanoTime();
  private volatile long cleanupNanos = checkNanos;

  private ManagedStore(PostgresSettings settings, WriterSession writer, State state) {
    super(settings, writer.getDatabase());
    this.writer = writer;
    loads = new StagedLoads(settings);
    sumCaches = SumCache.createCaches(settings);
    stateTable = settings.getSideTable(SideTables.STATE);
    journalTable = settings.getSideTable(SideTables.JOURNAL);
    documentTable = settings.getSideTable(SideTables.DOCUMENTS);
    moveGuard = new MoveGuard(settings, List.of());
    tables = state.tables();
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
      store.scanJournal(CATCH_UP_KEY, (_, _) -> store.suspendsTriggers = true);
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

  /** Sends the statements together. */
  @CanIgnoreReturnValue
  private static boolean executeAll(Connection connection, List<Sql> statements)
      throws SQLException {
    if (!statements.isEmpty()) {
      Sql.join("; ", statements).execute(connection);
    }
    return true;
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
    commitWrite(write);
    sumCaches.forEach(cache -> cache.invalidate(write));
    zoneMaps.values().removeIf(zoneMap -> !zoneMap.tryAddWrite(write));
    position = write.position();
  }

  private void commitWrite(StoreWrite write) {
    try {
      tables.callWithBinding(
          binding ->
              commitRows(
                  write, connection -> applyWrite(connection, write, binding.precondition())));
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      boolean isCopy = StagedLoads.isCopy(write.attachedImportId());
      commitRows(
          write,
          connection -> {
            ConstraintOverride override = new ConstraintOverride(settings, connection, isCopy);
            if (!override.hasOverridableObjects(tables.list())) {
              throw e;
            }
            // The override itself changes the definitions.
            override.applyWrites(listSteps(write, tables.getSameStateCondition()), tables.list());
            return true;
          });
    }
  }

  /** Commits the work that applies the write, without the owner's triggers if they have fired. */
  @CanIgnoreReturnValue
  private boolean commitRows(StoreWrite write, Database.Work<Boolean> work) {
    boolean isCopy = StagedLoads.isCopy(write.attachedImportId());
    boolean changesRows = write.attachedImportId() != null || !write.changes().isEmpty();
    if (!isCopy && !(suspendsTriggers && changesRows)) {
      return writer.commit(work);
    }
    writer.commit(
        connection -> {
          formatJournalInsert(Map.of(CATCH_UP_KEY, new byte[0])).execute(connection);
          return OwnerTriggers.runWithoutTriggers(connection, settings, tables.list(), work);
        });
    suspendsTriggers = true;
    return true;
  }

  @Override
  public void finishCatchUp() {
    if (suspendsTriggers) {
      Sql statements =
          Sql.of(
              "DELETE FROM {} WHERE key = {}; SET LOCAL synchronous_commit = on",
              journalTable,
              Sql.bind(CATCH_UP_KEY, "text"));
      writer.commit(connection -> executeAll(connection, List.of(statements)));
      suspendsTriggers = false;
    }
  }

  private boolean applyWrite(Connection connection, StoreWrite write, Sql precondition)
      throws SQLException {
    if (write.attachedImportId() == null && write.changes().size() <= 1 && moveGuard.isEmpty()) {
      // The common write takes one round trip.
      List<Sql> statements = listMetadataStatements(write, precondition);
      statements.addAll(listChecksumUpdates(write, TableChecksums::subtractRows));
      write.changes().forEach(change -> statements.addAll(listStatements(change)));
      statements.addAll(listChecksumUpdates(write, TableChecksums::addRows));
      statements.addAll(listSequenceUpdates(write));
      return executeAll(connection, statements);
    }
    for (Database.Work<?> step : listSteps(write, precondition)) {
      var _ = step.run(connection);
    }
    return true;
  }

  /**
   * Returns one step for the bookkeeping and the import, one for each change, two for the
   * checksums, and one for the sequences.
   */
  private List<Database.Work<?>> listSteps(StoreWrite write, Sql precondition) {
    List<Database.Work<?>> steps = new ArrayList<>();
    steps.add(
        connection -> {
          executeAll(connection, listMetadataStatements(write, precondition));
          if (write.attachedImportId() != null) {
            loads.attach(connection, write.attachedImportId(), write.position(), tables);
          }
          return true;
        });
    steps.add(
        connection ->
            executeAll(connection, listChecksumUpdates(write, TableChecksums::subtractRows)));
    for (DocumentChange change : write.changes()) {
      steps.add(
          connection ->
              executeAll(connection, listStatements(deleteMovedRows(connection, change))));
    }
    steps.add(
        connection -> executeAll(connection, listChecksumUpdates(write, TableChecksums::addRows)));
    steps.add(connection -> executeAll(connection, listSequenceUpdates(write)));
    return steps;
  }

  private List<Sql> listSequenceUpdates(StoreWrite write) {
    OwnerSequences sequences = tables.getBinding().sequences();
    return new ChangeStatements(settings, sequences.listTables())
        .mapChangedRows(write.changes(), sequences::formatAdvance);
  }

  private List<Sql> listStatements(DocumentChange change) {
    return new ChangeStatements(settings, tables.list()).listStatements(change, emptyFields);
  }

  @Override
  public void setMovedRows(List<DocumentChange> removals) {
    moveGuard = new MoveGuard(settings, removals);
  }

  private DocumentChange deleteMovedRows(Connection connection, DocumentChange change)
      throws SQLException {
    return moveGuard.deleteMovedRows(connection, tables.list(), change, this::listStatements);
  }

  private List<Sql> listChecksumUpdates(
      StoreWrite write, BiFunction<TableChecksums, Sql, Sql> adjustment) {
    return new ChangeStatements(settings, tables.list())
        .mapChangedRows(
            write.changes(),
            (table, rows) -> adjustment.apply(tables.createChecksums(table), rows));
  }

  private List<Sql> listMetadataStatements(StoreWrite write, Sql precondition) {
    List<Sql> statements = new ArrayList<>(List.of(updateState(write.position(), precondition)));
    if (write.sync()) {
      statements.add(Sql.of("SET LOCAL synchronous_commit = on"));
    }
    if (!write.journalPuts().isEmpty()) {
      statements.add(formatJournalInsert(write.journalPuts()));
    }
    if (!write.journalDeletes().isEmpty()) {
      statements.add(
          Sql.of(
              "DELETE FROM {} WHERE key = ANY((SELECT {})::text[])",
              journalTable,
              Sql.bindArray(write.journalDeletes(), "text")));
    }
    return statements;
  }

  private Sql formatJournalInsert(Map<String, byte[]> puts) {
    List<String> keys = List.copyOf(puts.keySet());
    return Sql.of(
        "INSERT INTO {} SELECT * FROM unnest((SELECT {}), (SELECT {})) ON CONFLICT (key) DO UPDATE SET value = excluded.value",
        journalTable,
        Sql.bindArray(keys, "text"),
        Sql.bind(keys.stream().map(puts::get).toArray(byte[][]::new), "bytea[]"));
  }

  private Sql updateState(long newPosition, Sql precondition) {
    return Sql.of(
        "UPDATE {} SET position = {}, import_position = {} WHERE {}",
        stateTable,
        Sql.bindLong(newPosition),
        Sql.bindLong(importPosition),
        precondition);
  }

  /** A synchronous commit that has written something flushes the log of all earlier commits. */
  @Override
  public void sync() {
    Sql statements =
        Sql.of(
            "UPDATE {} SET position = position WHERE {}; SET LOCAL synchronous_commit = on",
            stateTable,
            tables.getSameStateCondition());
    tables.callWithBinding(
        _ -> writer.commit(connection -> executeAll(connection, List.of(statements))));
  }

  /**
   * Applies the changes and rolls them back, so that the owner's constraints and triggers decide.
   */
  @Override
  public List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    List<ConstraintValue> values = new ArrayList<>();
    writer.rollBack(
        connection -> {
          ConstrainedValues constrained = new ConstrainedValues(connection, loads, tables.list());
          values.addAll(applyInDryRun(connection, constrained, changes));
          if (!values.isEmpty()) {
            constrained.checkStagedLoads(
                loads.listAll(connection), values, "an import in progress");
          }
          return true;
        });
    return values;
  }

  /** Returns the values that the changes need. The caller rolls them back. */
  private List<ConstraintValue> applyInDryRun(
      Connection connection, ConstrainedValues constrained, List<DocumentChange> changes)
      throws SQLException {
    List<ConstraintValue> values = new ArrayList<>();
    Sql constraintCheck =
        changes.size() == 1
            ? Sql.of("SET CONSTRAINTS ALL IMMEDIATE")
            : OwnerRules.formatConstraintCheck(connection);
    for (DocumentChange change : changes) {
      values.addAll(constrained.listRemoved(change));
      List<Sql> statements = new ArrayList<>(listStatements(deleteMovedRows(connection, change)));
      statements.addAll(listPartitionChecks(change));
      statements.add(constraintCheck);
      executeAll(connection, statements);
      values.addAll(constrained.listEntered(change));
    }
    return values;
  }

  @Override
  public List<WriteRule> listWriteRules(Deadline deadline) {
    return database.call(
        deadline, connection -> WriteRuleReader.readRules(connection, tables.list()));
  }

  private List<Sql> listPartitionChecks(DocumentChange change) {
    List<MappedTable> partitioned =
        tables.list().stream().filter(table -> table.getCatalog().isPartitioned()).toList();
    return new ChangeStatements(settings, partitioned)
        .mapChangedRows(
            List.of(change), (_, rows) -> UnguardedPartitions.refuseRows(settings, rows));
  }

  @Override
  public DocumentChange computeValues(DocumentChange change) {
    return writer.rollBack(
        connection -> ComputedColumns.computeValues(connection, settings, tables.list(), change));
  }

  @Override
  public List<UnmappedData> listAffectedData(DocumentChange change, Deadline deadline) {
    List<UnmappedData> affected = new ArrayList<>();
    writer.rollBack(
        connection ->
            affected.addAll(
                new AffectedDataFinder(settings, connection, tables.list())
                    .listAffectedData(change, this::listStatements)));
    return affected;
  }

  /** Uses a pooled connection. Any error, such as a lock of the running write, gives false. */
  @Override
  public boolean acceptsIndependently(List<DocumentChange> changes, Deadline deadline) {
    writer.checkOpen();
    ManagedTables.Binding binding = tables.getBinding();
    return database.call(
        deadline,
        connection -> {
          connection.setAutoCommit(false);
          try {
            // A table that an import fills is far larger than its statistics say.
            Sql.of(
                    "{}; SET LOCAL enable_seqscan = off; SELECT {}",
                    WriterSession.DRY_RUN_SETTINGS,
                    binding.precondition())
                .execute(connection);
            return OwnerRules.readDependence(connection, tables.list())
                    != ChangeDependence.ARBITRARY
                && applyInDryRun(
                        connection,
                        new ConstrainedValues(connection, loads, tables.list()),
                        changes)
                    .isEmpty();
          } catch (SQLException | DocfedException e) {
            LOG.debug("A change must wait for the running write: {}", e.getMessage());
            return false;
          } finally {
            connection.rollback();
          }
        });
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
    writer.checkOpen();
    database.call(
        Deadline.createUnlimited(),
        connection -> {
          connection.setAutoCommit(false);
          Sql.of(
                  "SELECT {}; SET LOCAL synchronous_commit = on; {}",
                  tables.getSameStateCondition(),
                  formatJournalInsert(puts))
              .execute(connection);
          connection.commit();
          return true;
        });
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
        connection -> OwnerRules.readDependence(connection, tables.list()));
  }

  @Override
  public boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    return database.call(
        Deadline.createUnlimited(),
        connection -> {
          connection.setAutoCommit(false);
          try {
            new ConstrainedValues(connection, loads, tables.list())
                .checkStagedLoads(
                    loads.listFinished(connection, importId),
                    reservedValues,
                    "a prepared amendment");
            return new ImportCheck(settings, connection, loads, tables.list())
                .checkAttachable(importId);
          } catch (SQLException e) {
            throw Database.translateWriteError(settings, e);
          } finally {
            connection.rollback();
          }
        });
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
    String end = SqlField.findPrefixEnd(keyPrefix);
    for (String start = keyPrefix; start != null; ) {
      writer.checkOpen();
      Sql query =
          Sql.of(
              "SELECT key, value FROM {} WHERE {} ORDER BY key LIMIT {}",
              journalTable,
              Sql.and(
                  tables.getSameStateCondition(),
                  Sql.of("key >= {}", Sql.bind(start, "text")),
                  end == null ? Sql.TRUE : Sql.of("key < {}", Sql.bind(end, "text"))),
              JOURNAL_PAGE_SIZE);
      List<Map.Entry<String, byte[]>> page =
          tables.callWithBinding(
              _ ->
                  database.call(
                      Deadline.createUnlimited(),
                      connection ->
                          query.queryRows(
                              connection, row -> Map.entry(row.getString(1), row.getBytes(2)))));
      page.forEach(entry -> consumer.accept(entry.getKey(), entry.getValue()));
      start =
          page.size() < JOURNAL_PAGE_SIZE
              ? null
              : new DocumentId.Text(page.getLast().getKey()).getSuccessor().toString();
    }
  }

  @Override
  public BulkLoad beginLoad(String importId) {
    return new CopyLoad(settings, database, tables.list(), importId, emptyFields);
  }

  @Override
  public void setEmptyFields(Set<Field> fields) {
    if (!fields.equals(requestedEmptyFields)) {
      emptyFields =
          writer.commit(
              connection ->
                  NullCheck.removeRefusingFields(connection, settings, tables.list(), fields));
      requestedEmptyFields = fields;
    }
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
