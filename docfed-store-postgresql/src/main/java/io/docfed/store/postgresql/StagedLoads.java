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
import java.util.List;

/**
 * The loads of imports that are not attached yet. A load has one table for each fragment, with the
 * owner's column types and checks, and one for its ids and versions.
 */
final class StagedLoads {
  private final PostgresSettings settings;
  private final String loadTable;

  StagedLoads(PostgresSettings settings) {
    this.settings = settings;
    loadTable = settings.getSideTable(SideTables.LOADS);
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
      Sql.of(
              "CREATE TABLE {} (LIKE {} {} CONSTRAINTS INCLUDING DEFAULTS INCLUDING GENERATED INCLUDING IDENTITY)"
                  + " WITH (autovacuum_enabled = off)",
              getRowTable(loadName, table.getMapping()),
              table.getSqlName(),
              // Adopted rows may violate a check that is NOT VALID.
              importId.startsWith(BulkLoad.COPY_ID_PREFIX) ? "EXCLUDING" : "INCLUDING")
          .execute(connection);
      WriteGuard.guardNewTable(connection, settings, getRowTable(loadName, table.getMapping()));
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
    for (MappedTable table : tables) {
      insertRows(connection, loadNames, table, managedTables.createChecksums(table));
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

  private void insertRows(
      Connection connection, List<String> loadNames, MappedTable table, TableChecksums checksums)
      throws SQLException {
    boolean rebuildsIndexes =
        settings.createsTables()
            && !SideTables.hasRows(connection, table)
            && tryLock(connection, table.getSqlName());
    if (rebuildsIndexes) {
      OwnTables.dropIndexes(connection, settings.getSource(), table);
    }
    copyRows(connection, loadNames, table);
    for (String name : loadNames) {
      checksums.addRows(Sql.of("({}) t", selectRows(name, table))).execute(connection);
    }
    if (rebuildsIndexes) {
      OwnTables.createIndexes(connection, settings.getSource(), table.getMapping());
    }
    Sql.of("ANALYZE (SKIP_LOCKED) {}", table.getSqlName()).execute(connection);
  }

  void copyRows(Connection connection, List<String> loadNames, MappedTable table)
      throws SQLException {
    String columns = MappedTable.joinNames(table.listColumns());

    WriteChecks checks = new WriteChecks(settings, table);
    checks.refuseRules().execute(connection);
    for (String name : loadNames) {
      Sql rows = selectRows(name, table);
      Sql.of("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE {}", table.getSqlName(), columns, rows)
          .execute(connection);
      if (SideTables.hasBeforeRowTrigger(connection, table)) {
        checks
            .requireWritten(
                Sql.of("({}) r", rows),
                Lists.transform(table.listColumns(), column -> column.getValue("r")),
                _ -> Sql.TRUE)
            .execute(connection);
      }
    }
  }

  private Sql selectRows(String loadName, MappedTable table) {
    MappedColumn identity = table.getIdentity();
    return Sql.of(
        "SELECT {} FROM {} t WHERE {} IN (SELECT id FROM {})",
        MappedTable.joinNames(table.listColumns()),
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
