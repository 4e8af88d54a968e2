package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.store.BulkLoad;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The loads of imports that are not attached yet. A load has one table for each fragment, with the
 * owner's column types, and one for its ids and versions. A <i>copy</i> is the load of a backup or
 * of another replica's rows.
 */
final class StagedLoads {
  private final PostgresSettings settings;
  private final String loadTable;

  StagedLoads(PostgresSettings settings) {
    this.settings = settings;
    loadTable = settings.getSideTable(SideTables.LOADS);
  }

  static boolean isCopy(@Nullable String importId) {
    return importId != null && importId.startsWith(BulkLoad.COPY_ID_PREFIX);
  }

  String getIdTable(String loadName) {
    return settings.getSideTable(loadName);
  }

  String getRowTable(String loadName, FragmentMapping mapping) {
    return settings.getSideTable(loadName + "_" + mapping.getFragment().index());
  }

  void create(Connection connection, String loadName, String importId, List<MappedTable> tables)
      throws SQLException {
    Sql.of(
            "INSERT INTO {} VALUES ({}, {}, false)",
            loadTable,
            Sql.bind(loadName, "text"),
            Sql.bind(importId, "text"))
        .execute(connection);
    Sql.of(
            "CREATE TABLE {} WITH (autovacuum_enabled = off) AS SELECT id, version FROM {} WITH NO DATA",
            getIdTable(loadName),
            settings.getSideTable(SideTables.DOCUMENTS))
        .execute(connection);
    SideTables.setReplicaIdentity(connection, getIdTable(loadName));
    WriteGuard.guardNewTable(connection, settings, getIdTable(loadName));
    for (MappedTable table : tables) {
      String rowTable = getRowTable(loadName, table.getMapping());
      if (isCopy(importId)) {
        // Only the owner's table decides: adopted rows may violate a check that is NOT VALID.
        Sql.of(
                "CREATE TABLE {} WITH (autovacuum_enabled = off) AS SELECT {} FROM {} WITH NO DATA",
                rowTable,
                MappedTable.joinNames(table.listColumns()),
                table.getSqlName())
            .execute(connection);
      } else {
        createCheckedTable(connection, rowTable, table);
      }
      WriteGuard.guardNewTable(connection, settings, rowTable);
    }
  }

  /** A mapped generated column stages the imported value, which {@link #checkRows} compares. */
  private static void createCheckedTable(Connection connection, String name, MappedTable table)
      throws SQLException {
    Sql.of(
            "CREATE TABLE {} (LIKE {} INCLUDING CONSTRAINTS INCLUDING DEFAULTS INCLUDING GENERATED INCLUDING IDENTITY)"
                + " WITH (autovacuum_enabled = off)",
            name,
            table.getSqlName())
        .execute(connection);
    for (MappedColumn column : table.listGeneratedColumns()) {
      Sql.of("ALTER TABLE {} ALTER {} DROP EXPRESSION IF EXISTS", name, column.getSqlName())
          .execute(connection);
    }
  }

  /** Marks the load as finished, or throws INVALID_REQUEST if its import now has an id twice. */
  void finish(Connection connection, String loadName, String importId) throws SQLException {
    // Loads that finish concurrently must see each other's ids.
    Sql.of(
            "SELECT pg_advisory_xact_lock({}, 0); SET LOCAL synchronous_commit = on",
            importId.hashCode())
        .execute(connection);
    Sql.of(
            "UPDATE {} SET is_finished = true WHERE name = {}",
            loadTable,
            Sql.bind(loadName, "text"))
        .execute(connection);
    List<String> duplicates =
        Sql.of(
                "SELECT id FROM ({}) d GROUP BY id HAVING count(*) > 1 LIMIT 1",
                Sql.join(
                    " UNION ALL ",
                    Lists.transform(
                        listFinished(connection, importId),
                        name -> Sql.of("SELECT id FROM {}", getIdTable(name)))))
            .queryStrings(connection);
    if (!duplicates.isEmpty()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the import has two documents with %s %s"
              .formatted(settings.schema().identityName(), duplicates.getFirst()));
    }
  }

  /** Moves the finished loads into the owner's tables. An id that is live keeps its document. */
  void attach(Connection connection, String importId, long position, ManagedTables managedTables)
      throws SQLException {
    List<MappedTable> tables = managedTables.list();
    List<String> loadNames = listFinished(connection, importId);
    if (loadNames.isEmpty()) {
      return;
    }
    for (String name : loadNames) {
      SideTables.setReplicaIdentity(connection, getIdTable(name));
      dropLiveIds(connection, name, tables);
      Sql.of(
              "INSERT INTO {} SELECT id, coalesce(nullif(version, 0), {}), {} FROM {} ON CONFLICT (id)"
                  + " DO UPDATE SET version = excluded.version, import_position = excluded.import_position",
              settings.getSideTable(SideTables.DOCUMENTS),
              position,
              position,
              getIdTable(name))
          .execute(connection);
    }
    List<MappedTable> unindexedTables = dropIndexesOfEmptyTables(connection, tables);
    insertRows(connection, importId, loadNames, tables);
    OwnerSequences sequences = managedTables.getBinding().sequences();
    for (MappedTable table : tables) {
      for (String name : loadNames) {
        Sql rows = Sql.of("({}) t", selectRows(name, table, table.listColumns()));
        managedTables.createChecksums(table).addRows(rows).execute(connection);
      }
      Sql loadedRows =
          Sql.join(
              " UNION ALL ",
              loadNames.stream()
                  .map(name -> Sql.of("({})", selectRows(name, table, table.listColumns())))
                  .toList());
      sequences.advancePastLoad(connection, table, Sql.of("({}) t", loadedRows), isCopy(importId));
      if (unindexedTables.contains(table)) {
        OwnTables.createIndexes(connection, settings.getSource(), table.getMapping());
      }
      Sql.of("ANALYZE (SKIP_LOCKED) {}", table.getSqlName()).execute(connection);
    }
    Sql.of("ANALYZE (SKIP_LOCKED) {}", settings.getSideTable(SideTables.DOCUMENTS))
        .execute(connection);
    dropImport(connection, importId);
  }

  void dropLiveIds(Connection connection, String loadName, List<MappedTable> tables)
      throws SQLException {
    Sql.of("ANALYZE (SKIP_LOCKED) {}", getIdTable(loadName)).execute(connection);
    Sql.of(
            "DELETE FROM {} v WHERE {}",
            getIdTable(loadName),
            ChangeStatements.matchLive(tables, "v.id"))
        .execute(connection);
  }

  private List<MappedTable> dropIndexesOfEmptyTables(
      Connection connection, List<MappedTable> tables) throws SQLException {
    List<MappedTable> unindexedTables = new ArrayList<>();
    for (MappedTable table : tables) {
      if (settings.createsTables()
          && !SideTables.hasRows(connection, table)
          && tryLock(connection, table.getSqlName())) {
        OwnTables.dropIndexes(connection, settings.getSource(), table);
        unindexedTables.add(table);
      }
    }
    return unindexedTables;
  }

  /**
   * Inserts the rows of the loads into the owner's tables. A copy takes one statement, at whose end
   * the foreign keys are checked, because adopted rows may reference each other in any direction.
   */
  void insertRows(
      Connection connection, String importId, List<String> loadNames, List<MappedTable> tables)
      throws SQLException {
    List<Sql> inserts = new ArrayList<>();
    for (MappedTable table : tables) {
      new WriteChecks(settings, table).refuseRules().execute(connection);
      List<MappedColumn> columns = new ArrayList<>(table.listColumns());
      columns.removeAll(table.listGeneratedColumns());
      List<CopyTargets.Target> targets =
          isCopy(importId)
              ? CopyTargets.listTargets(connection, table)
              : List.of(new CopyTargets.Target(table.getSqlName(), Sql.TRUE));
      for (String name : loadNames) {
        for (CopyTargets.Target target : targets) {
          inserts.add(
              Sql.of(
                  "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE {} AND {}",
                  target.tableName(),
                  MappedTable.joinNames(columns),
                  selectRows(name, table, columns),
                  target.condition()));
        }
      }
    }
    for (Sql statement : isCopy(importId) ? List.of(combineInserts(inserts)) : inserts) {
      statement.execute(connection);
    }
    for (MappedTable table : tables) {
      checkRows(connection, loadNames, table);
    }
  }

  private static Sql combineInserts(List<Sql> inserts) {
    List<Sql> clauses = new ArrayList<>();
    for (Sql insert : inserts) {
      clauses.add(Sql.of("insert_{} AS ({})", clauses.size(), insert));
    }
    return Sql.of("WITH {} SELECT", Sql.join(", ", clauses));
  }

  /** Fails if a trigger or a generation expression has stored other values than the loads have. */
  private void checkRows(Connection connection, List<String> loadNames, MappedTable table)
      throws SQLException {
    List<MappedColumn> generatedColumns = table.listGeneratedColumns();
    boolean hasTrigger = SideTables.hasBeforeRowTrigger(connection, table);
    List<String> values = Lists.transform(table.listColumns(), column -> column.getValue("r"));
    for (String name : loadNames) {
      Sql rows = Sql.of("({}) r", selectRows(name, table, table.listColumns()));
      for (MappedColumn column : generatedColumns) {
        String message =
            "field %s: its generated column computes another value than the loaded row has"
                .formatted(column.getMapping().getQualifiedName());
        Sql.of(
                "SELECT {}({}) FROM {} LEFT JOIN {} t ON {} WHERE t.{} IS DISTINCT FROM r.{}",
                settings.getSideTable(SideTables.RAISE_FUNCTION),
                Sql.bind(message, "text"),
                rows,
                table.getSqlName(),
                WriteChecks.matchKey(table, values),
                column.getSqlName(),
                column.getSqlName())
            .execute(connection);
      }
      if (hasTrigger) {
        new WriteChecks(settings, table)
            .requireWritten(rows, values, _ -> Sql.TRUE)
            .execute(connection);
      }
    }
  }

  private Sql selectRows(String loadName, MappedTable table, List<MappedColumn> columns) {
    MappedColumn identity = table.getIdentity();
    return Sql.of(
        "SELECT {} FROM {} t WHERE {} IN (SELECT id FROM {})",
        MappedTable.joinNames(columns),
        getRowTable(loadName, table.getMapping()),
        identity.toSideTableId(identity.getValue("t")),
        getIdTable(loadName));
  }

  void dropImport(Connection connection, String importId) throws SQLException {
    dropLoads(connection, Sql.of("import_id = {}", Sql.bind(importId, "text")));
  }

  void dropLoad(Connection connection, String loadName) throws SQLException {
    dropLoads(connection, Sql.of("name = {}", Sql.bind(loadName, "text")));
  }

  void dropUnfinished(Connection connection) throws SQLException {
    dropLoads(connection, Sql.of("NOT is_finished"));
  }

  void dropAll(Connection connection) throws SQLException {
    dropLoads(connection, Sql.TRUE);
  }

  private void dropLoads(Connection connection, Sql condition) throws SQLException {
    Sql.of("DELETE FROM {} WHERE {}", loadTable, condition).execute(connection);
    dropUnusedTables(connection);
  }

  /**
   * Drops the tables of deleted loads, except those that another session locks, as pg_dump does.
   */
  void dropUnusedTables(Connection connection) throws SQLException {
    for (String name :
        Sql.of(
                "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = {} AND relkind = 'r'"
                    + " AND relname ~ '^load_[0-9a-f]+(_[0-9]+)?$' AND substring(relname FROM '^load_[0-9a-f]+') NOT IN (SELECT name FROM {})"
                    + " AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgname = '{}') AND relname <> ALL({})",
                Sql.bind(settings.sideSchema(), "regnamespace"),
                loadTable,
                WriteGuard.GUARD_TRIGGER,
                Sql.bindArray(Lists.transform(settings.mappings(), FragmentMapping::name), "name"))
            .queryStrings(connection)) {
      if (tryLock(connection, name)) {
        Sql.of("DROP TABLE {}", name).execute(connection);
      }
    }
  }

  /** Takes the exclusive lock, unless the table is in use or has just been dropped. */
  private static boolean tryLock(Connection connection, String tableName) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    boolean isLocked = true;
    try {
      Sql.of("LOCK TABLE {} NOWAIT", tableName).execute(connection);
    } catch (SQLException e) {
      if (!List.of("55P03", "42P01").contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      connection.rollback(savepoint);
      isLocked = false;
    }
    connection.releaseSavepoint(savepoint);
    return isLocked;
  }

  /** Returns the names of all loads, finished or not. */
  List<String> listAll(Connection connection) throws SQLException {
    return Sql.of("SELECT name FROM {}", loadTable).queryStrings(connection);
  }

  /** Returns the ids of the imports that have a finished load, except importId. */
  List<String> listOtherImports(Connection connection, String importId) throws SQLException {
    return Sql.of(
            "SELECT DISTINCT import_id FROM {} WHERE is_finished AND import_id <> {}",
            loadTable,
            Sql.bind(importId, "text"))
        .queryStrings(connection);
  }

  List<String> listFinished(Connection connection, String importId) throws SQLException {
    return Sql.of(
            "SELECT name FROM {} WHERE import_id = {} AND is_finished ORDER BY name",
            loadTable,
            Sql.bind(importId, "text"))
        .queryStrings(connection);
  }
}
