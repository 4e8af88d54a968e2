package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The table of a source's {@link LedgerEntry}s, which the session's search path finds. */
record LedgerTable(String name) {
  static LedgerTable forPublication(Publication publication) {
    return new LedgerTable(publication.name() + "_ledger");
  }

  private Sql selectTable() {
    return Sql.of("pg_class WHERE oid = to_regclass({})", Sql.bind(name, "text"));
  }

  private boolean exists(Connection connection) throws SQLException {
    return Sql.of("SELECT FROM {}", selectTable()).queryExists(connection);
  }

  private String formatCreate() {
    return "CREATE TABLE IF NOT EXISTS %s (name text PRIMARY KEY, detail text NOT NULL);"
        .formatted(name);
  }

  /** Returns what keeps the session's role from creating or writing the table, with the fix. */
  List<String> listProblems(Connection connection) throws SQLException {
    return Sql.of(
            """
            SELECT format('amendments need a table for their ids: %s GRANT SELECT, INSERT, DELETE ON %s TO %I;', {}, {}, current_user)
            WHERE NOT coalesce(
              (SELECT has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'INSERT') AND has_table_privilege(oid, 'DELETE') FROM {}),
              has_schema_privilege(current_schema(), 'CREATE'), false)""",
            Sql.bind(formatCreate(), "text"), Sql.bind(name, "text"), selectTable())
        .queryStrings(connection);
  }

  List<LedgerEntry> readEntries(Connection connection, LedgerEntry.Range range)
      throws SQLException {
    return selectEntries(
        connection,
        Sql.of(
            "name > {} AND name < {} ORDER BY name LIMIT {}",
            Sql.bind(range.afterName(), "text"),
            Sql.bind(range.beforeName(), "text"),
            range.maxCount()));
  }

  List<LedgerEntry> readEntries(Connection connection, List<String> names) throws SQLException {
    return selectEntries(connection, Sql.of("name = ANY({})", Sql.bindArray(names, "text")));
  }

  private List<LedgerEntry> selectEntries(Connection connection, Sql condition)
      throws SQLException {
    return exists(connection)
        ? Sql.of("SELECT name, detail FROM {} WHERE {}", name, condition)
            .queryRows(connection, row -> new LedgerEntry(row.getString(1), row.getString(2)))
        : List.of();
  }

  /**
   * Also shares the table, if the role owns it, with the owners of the database and of the mapped
   * tables. Their dumps and restores would fail otherwise.
   */
  void createIfAbsent(Connection connection, List<MappedTable> tables) throws SQLException {
    if (!exists(connection)) {
      Sql.of("{}", formatCreate()).execute(connection);
    }
    for (String grant :
        Sql.of(
                """
                SELECT format('GRANT SELECT, INSERT, DELETE, TRUNCATE ON %s TO %s', ledger::regclass, grantee::regrole)
                FROM (SELECT oid AS ledger FROM {} AND pg_has_role(relowner, 'USAGE')) l,
                  (SELECT relowner FROM pg_class WHERE oid = ANY({}::oid[])
                    UNION SELECT datdba FROM pg_database WHERE datname = current_database()) owners(grantee)
                WHERE NOT has_table_privilege(grantee, ledger, 'SELECT')""",
                selectTable(),
                Sql.bindArray(Lists.transform(tables, MappedTable::getSqlName), "regclass"))
            .queryStrings(connection)) {
      Sql.of("{}", grant).execute(connection);
    }
  }

  /** Takes a shared advisory lock until the session ends. */
  boolean markInUse(Connection connection) throws SQLException {
    return Sql.of("SELECT WHERE pg_try_advisory_lock_shared({})", bindLockKey())
        .queryExists(connection);
  }

  /** The connection is in autocommit mode. */
  boolean isInUse(Connection connection) throws SQLException {
    return Sql.of("SELECT WHERE NOT pg_try_advisory_xact_lock({})", bindLockKey())
        .queryExists(connection);
  }

  private Sql bindLockKey() {
    return Sql.bindLong(Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong());
  }

  /** Runs {@link #tryUpdate} in a transaction of its own. */
  boolean tryCommitUpdate(Connection connection, List<LedgerEntry> removed, List<LedgerEntry> added)
      throws SQLException {
    Sql.of("BEGIN").execute(connection);
    boolean isUpdated = tryUpdate(connection, removed, added);
    Sql.of(isUpdated ? "COMMIT" : "ROLLBACK").execute(connection);
    return isUpdated;
  }

  /** The connection is in a transaction, which the caller rolls back if the result is false. */
  boolean tryUpdate(Connection connection, List<LedgerEntry> removed, List<LedgerEntry> added)
      throws SQLException {
    return changesAll(connection, "DELETE FROM {} WHERE (name, detail) IN ({})", removed)
        && changesAll(connection, "INSERT INTO {} {} ON CONFLICT DO NOTHING", added);
  }

  private boolean changesAll(Connection connection, String template, List<LedgerEntry> entries)
      throws SQLException {
    if (entries.isEmpty()) {
      return true;
    }
    Sql rows =
        Sql.of(
            "SELECT * FROM unnest({}, {})",
            Sql.bindArray(Lists.transform(entries, LedgerEntry::name), "text"),
            Sql.bindArray(Lists.transform(entries, LedgerEntry::detail), "text"));
    try (PreparedStatement statement = Sql.of(template, name, rows).prepare(connection)) {
      return statement.executeUpdate() == entries.size();
    }
  }

  /** Describes what was done, or what is left to the table's owner. */
  Optional<String> drop(Connection connection) throws SQLException {
    if (!exists(connection)) {
      return Optional.empty();
    }
    if (!Sql.of("SELECT FROM {} AND pg_has_role(relowner, 'USAGE')", selectTable())
        .queryExists(connection)) {
      return Optional.of(
          "another role created the ledger, and can remove it: DROP TABLE " + name + ";");
    }
    Sql.of("DROP TABLE {}", name).execute(connection);
    return Optional.of("dropped the table " + name);
  }
}
