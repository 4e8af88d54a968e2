package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.UnmappedData.Action;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the unmapped data that a change would delete or update, in the caller's transaction.
 *
 * <p>The catalog cannot tell what a trigger does. So this applies the change, and compares the
 * transaction's row counters of all tables before and after. That covers cascades of any depth, and
 * tables that the node's role cannot read.
 */
final class AffectedDataFinder {
  /**
   * Names the triggers, rules, functions and foreign keys through which a write can reach other
   * rows.
   */
  private static final String PROPAGATION_QUERY =
      """
      WITH managed(id) AS ({})
      SELECT FROM managed JOIN pg_trigger ON tgrelid = id
        WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgname NOT IN ({})
      UNION ALL SELECT FROM managed JOIN pg_rewrite ON ev_class = id
      UNION ALL SELECT FROM pg_depend JOIN pg_proc p ON (refclassid, refobjid) = (p.tableoid, p.oid)
        JOIN pg_language l ON l.oid = prolang WHERE lanname NOT IN ('c', 'internal') AND (classid, objid) IN (
          SELECT d.tableoid, d.oid FROM managed JOIN pg_attrdef d ON adrelid = id
          UNION ALL SELECT k.tableoid, k.oid FROM managed JOIN pg_constraint k ON conrelid = id
          UNION ALL SELECT 'pg_type'::regclass, atttypid FROM managed JOIN pg_attribute ON attrelid = id)
      UNION ALL SELECT FROM managed JOIN pg_constraint ON confrelid = id
        WHERE confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd')
          OR (conrelid NOT IN (TABLE managed) AND confdeltype = 'c')""";

  /** Omits the side tables, and the catalog except for the contents of large objects. */
  private static final String OWNER_TABLE_CONDITION =
      """
      relkind = 'r' AND relpersistence <> 't' AND (oid = 'pg_largeobject'::regclass
        OR relnamespace NOT IN ('pg_catalog'::regnamespace, coalesce(to_regnamespace({}), 0)))""";

  /** A partition has the name of its root. */
  private static final String COUNTER_QUERY =
      """
      SELECT oid::text, coalesce(pg_partition_root(oid), oid::regclass)::text, oid IN ({}), deleted, updated,
        ARRAY(SELECT confrelid::text FROM pg_constraint WHERE conrelid = c.oid AND confdeltype IN ('n', 'd')),
        coalesce(nullif(current_setting('docfed.other_updates_' || oid, true), ''), '0')::bigint
      FROM pg_class c, pg_stat_get_xact_tuples_deleted(oid) deleted, pg_stat_get_xact_tuples_updated(oid) updated
      WHERE deleted + updated > 0 AND {}""";

  /** TRUNCATE and DROP TABLE count no rows, but they replace or remove the table's file. */
  private static final String FILE_QUERY =
      "SELECT oid::text, oid::regclass::text, relfilenode FROM pg_class WHERE {}";

  /** The lock proves that this session is the cause. The file of a dropped table is 0. */
  private static final String LOCKED_FILE_QUERY =
      """
      SELECT DISTINCT relation::text, coalesce(relfilenode, 0) FROM pg_locks LEFT JOIN pg_class c ON c.oid = relation
      WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock' ORDER BY 1""";

  /** A foreign table has no counters, but a statement that may write to it takes this lock. */
  private static final String FOREIGN_WRITE_QUERY =
      """
      SELECT DISTINCT relation::regclass::text FROM pg_locks JOIN pg_foreign_table ON ftrelid = relation
      WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')""";

  /** Of a table with more rows of the document, only the updated ones are compared. */
  private static final int MAX_COMPARED_ROW_COUNT = 10_000;

  /**
   * The rows of one table that this session has deleted and updated.
   *
   * @param otherUpdatedCount the updates of other documents' rows in a managed table
   * @param unlinkingTableIds the tables whose deleted rows a foreign key of this one unlinks
   */
  private record Counters(
      String name,
      boolean isMapped,
      long deletedCount,
      long updatedCount,
      long otherUpdatedCount,
      List<String> unlinkingTableIds) {
    Counters subtract(Counters earlier) {
      return new Counters(
          name,
          isMapped,
          deletedCount - earlier.deletedCount,
          updatedCount - earlier.updatedCount,
          otherUpdatedCount - earlier.otherUpdatedCount,
          unlinkingTableIds);
    }
  }

  private record TableFile(String tableId, String tableName, long fileNumber) {}

  private final PostgresSettings settings;
  private final Connection connection;
  private final List<MappedTable> tables;
  private final Map<Map.Entry<String, Action>, Long> rowCounts = new LinkedHashMap<>();

  /** Whether the unmapped values of each remaining row of the document are compared. */
  private boolean comparesAllRows = true;

  AffectedDataFinder(PostgresSettings settings, Connection connection, List<MappedTable> tables) {
    this.settings = settings;
    this.connection = connection;
    this.tables = tables;
  }

  /**
   * Implements {@link io.docfed.source.store.Store#listAffectedData}. Call it once.
   *
   * @param statementWriter returns the statements of a change that deletes no row
   */
  List<UnmappedData> listAffectedData(
      DocumentChange change, Function<DocumentChange, List<Sql>> statementWriter)
      throws SQLException {
    List<UnmappedData> affected = new ArrayList<>();
    List<Sql> deletes = new ArrayList<>();
    for (MappedTable table : tables) {
      Sql condition = matchRows(table, change, row -> row.after() == null);
      if (change.rows().isEmpty() || !condition.equals(Sql.FALSE)) {
        affected.addAll(
            new UnmappedColumnReader(connection, table)
                .listDeleted(condition, change.rows().isEmpty()));
        deletes.addFirst(Sql.of("DELETE FROM {} t WHERE {}", table.getSqlName(), condition));
      }
    }
    if (!change.rows().isEmpty() && canReachOtherRows(connection, tables)) {
      checkCountersEnabled(connection, settings);
      List<RowChange> written = change.rows().stream().filter(row -> row.after() != null).toList();
      List<Database.Work<List<UnmappedData>>> comparisons = prepareComparisons(change);
      Map<String, TableFile> files = readFiles();
      setObservedIds(change);
      countEffects(deletes, true);
      countEffects(statementWriter.apply(new DocumentChange(change.id(), written)), false);
      countEffects(List.of(Sql.of("SET CONSTRAINTS ALL IMMEDIATE")), written.isEmpty());
      for (Database.Work<List<UnmappedData>> comparison : comparisons) {
        affected.addAll(comparison.run(connection));
      }
      addCountedRows(affected, files);
    }
    return affected;
  }

  /** Runs the write of a change that only deletes, and returns what it has affected. */
  List<UnmappedData> deleteRows(DocumentChange change, MoveGuard.Write write) throws SQLException {
    List<UnmappedData> affected = new ArrayList<>();
    for (MappedTable table : tables) {
      Sql condition = matchRows(table, change, _ -> true);
      if (!condition.equals(Sql.FALSE)) {
        affected.addAll(new UnmappedColumnReader(connection, table).listDeleted(condition, false));
      }
    }
    List<Database.Work<List<UnmappedData>>> comparisons = prepareComparisons(change);
    Map<String, TableFile> files = readFiles();
    setObservedIds(change);
    countEffects(write, true);
    countEffects(List.of(OwnerRules.formatConstraintCheck(connection)), true);
    for (Database.Work<List<UnmappedData>> comparison : comparisons) {
      affected.addAll(comparison.run(connection));
    }
    addCountedRows(affected, files);
    return affected;
  }

  /** Each table may have its own translation of the id. See {@link WriteGuard#ROW_TRIGGER}. */
  private void setObservedIds(DocumentChange change) throws SQLException {
    List<String> ids =
        Lists.transform(tables, table -> table.getMapping().toExternalId(change.id()).toString());
    Sql.of("SELECT set_config('docfed.observed_ids', {}::text, true)", Sql.bindArray(ids, "text"))
        .execute(connection);
  }

  private Sql matchOwnerTables() {
    return Sql.of(OWNER_TABLE_CONDITION, Sql.bind(settings.sideSchema(), "text"));
  }

  private Map<String, TableFile> readFiles() throws SQLException {
    return Maps.uniqueIndex(
        Sql.of(FILE_QUERY, matchOwnerTables())
            .queryRows(
                connection,
                row -> new TableFile(row.getString(1), row.getString(2), row.getLong(3))),
        TableFile::tableId);
  }

  private void addCountedRows(List<UnmappedData> affected, Map<String, TableFile> earlierFiles)
      throws SQLException {
    for (Map.Entry<String, Long> locked :
        Sql.of(LOCKED_FILE_QUERY)
            .queryRows(connection, row -> Map.entry(row.getString(1), row.getLong(2)))) {
      TableFile earlier = earlierFiles.get(locked.getKey());
      if (earlier != null && earlier.fileNumber() != locked.getValue()) {
        affected.add(new UnmappedData(earlier.tableName(), null, Action.DELETE, 0));
      }
    }
    for (String name : Sql.of(FOREIGN_WRITE_QUERY).queryStrings(connection)) {
      affected.add(new UnmappedData(name, null, Action.UPDATE, 0));
    }
    rowCounts.forEach(
        (key, count) -> affected.add(new UnmappedData(key.getKey(), null, key.getValue(), count)));
  }

  /** Returns the steps that find the values which triggers have replaced in the remaining rows. */
  private List<Database.Work<List<UnmappedData>>> prepareComparisons(DocumentChange change)
      throws SQLException {
    List<Database.Work<List<UnmappedData>>> comparisons = new ArrayList<>();
    for (MappedTable table : tables) {
      Sql condition = matchComparedRows(table, change);
      if (!condition.equals(Sql.FALSE)) {
        UnmappedColumnReader reader = new UnmappedColumnReader(connection, table);
        Table<UnmappedColumn, String, Long> hashes = reader.hashValues(condition);
        comparisons.add(_ -> reader.listUpdated(condition, hashes));
      }
    }
    return comparisons;
  }

  private Sql matchComparedRows(MappedTable table, DocumentChange change) throws SQLException {
    Sql isInDocument = table.matchDocument("t", change.id());
    Sql isDeleted = matchRows(table, change, row -> row.after() == null);
    if (isDeleted.equals(isInDocument)) {
      return Sql.FALSE;
    }
    Sql remains = Sql.and(isInDocument, Sql.of("NOT ({})", isDeleted));
    if (!Sql.of(
            "SELECT FROM {} t WHERE {} OFFSET {} LIMIT 1",
            table.getSqlName(),
            remains,
            MAX_COMPARED_ROW_COUNT)
        .queryExists(connection)) {
      return remains;
    }
    comparesAllRows = false;
    return matchRows(table, change, row -> row.before() != null && row.after() != null);
  }

  /**
   * Returns whether the owner's code or a foreign key can make a write of the tables change other
   * rows.
   */
  static boolean canReachOtherRows(Connection connection, List<MappedTable> tables)
      throws SQLException {
    return Sql.of(PROPAGATION_QUERY, OwnerRules.selectTableIds(tables), WriteGuard.TRIGGER_NAMES)
        .queryExists(connection);
  }

  static void checkCountersEnabled(Connection connection, PostgresSettings settings)
      throws SQLException {
    if (!Sql.of("SELECT WHERE current_setting('track_counts')::boolean").queryExists(connection)) {
      throw settings.createError(
          "track_counts is off, so the rows that triggers and cascading foreign keys delete are unknown; turn it on");
    }
  }

  private static Sql matchRows(
      MappedTable table, DocumentChange change, Predicate<RowChange> isSelected) {
    List<RowChange> rows =
        change.rows().stream()
            .filter(row -> row.fragmentIndex() == table.getMapping().getFragment().index())
            .filter(isSelected)
            .toList();
    if (rows.isEmpty()) {
      return Sql.FALSE;
    }
    Sql isInDocument = table.matchDocument("t", change.id());
    return table.isHeader() || rows.getFirst().isDeleteAll()
        ? isInDocument
        : Sql.and(
            isInDocument,
            table
                .listKeyColumns()
                .getLast()
                .matchAny("t", Lists.transform(rows, RowChange::getKey)));
  }

  private void countEffects(List<Sql> statements, boolean areDeletes) throws SQLException {
    if (!statements.isEmpty()) {
      countEffects(() -> Sql.join("; ", statements).execute(connection), areDeletes);
    }
  }

  /**
   * Runs the write, and adds its effects to rowCounts. Deletes of other mapped rows are not among
   * them, because {@link WriteGuard#ROW_TRIGGER} and a live source's transaction refuse those.
   *
   * @param areDeletes true if the write itself updates no row. A trigger's update of the document's
   *     own row, such as of a total, then counts only if that row's values cannot be compared
   */
  private void countEffects(MoveGuard.Write write, boolean areDeletes) throws SQLException {
    // The counters include earlier transactions that the session has not reported yet.
    Map<String, Counters> earlier = readCounters();
    write.run();
    Map<String, Counters> changes = readCounters();
    earlier.forEach(
        (id, counters) -> changes.computeIfPresent(id, (_, later) -> later.subtract(counters)));
    for (Counters counters : changes.values()) {
      if (!counters.isMapped()) {
        addRowCount(counters, Action.DELETE, counters.deletedCount());
      }
      boolean isUnlinked =
          counters.unlinkingTableIds().stream()
              .map(changes::get)
              .anyMatch(referenced -> referenced != null && referenced.deletedCount() > 0);
      if (!counters.isMapped() || (areDeletes && (isUnlinked || !comparesAllRows))) {
        addRowCount(counters, isUnlinked ? Action.UNLINK : Action.UPDATE, counters.updatedCount());
      } else {
        addRowCount(counters, Action.UPDATE, counters.otherUpdatedCount());
      }
    }
  }

  private void addRowCount(Counters counters, Action action, long rowCount) {
    if (rowCount > 0) {
      rowCounts.merge(Map.entry(counters.name(), action), rowCount, Long::sum);
    }
  }

  /** Returns the counters by the table's OID. */
  private Map<String, Counters> readCounters() throws SQLException {
    Map<String, Counters> countersById = new HashMap<>();
    Sql.of(COUNTER_QUERY, OwnerRules.selectTableIds(tables), matchOwnerTables())
        .queryRows(
            connection,
            row ->
                Map.entry(
                    row.getString(1),
                    new Counters(
                        row.getString(2),
                        row.getBoolean(3),
                        row.getLong(4),
                        row.getLong(5),
                        row.getLong(7),
                        CatalogTable.readList(row, 6))))
        .forEach(entry -> countersById.put(entry.getKey(), entry.getValue()));
    return countersById;
  }
}
