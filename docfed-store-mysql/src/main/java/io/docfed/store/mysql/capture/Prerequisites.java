package io.docfed.store.mysql.capture;

import com.google.common.collect.Lists;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.HeaderJoin;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.Sessions;
import io.docfed.store.mysql.amendment.AffectedDataFinder;
import io.docfed.store.mysql.amendment.LedgerTable;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.catalog.CharacterSets;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnType;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds all that keeps a database from being followed safely, with the statements that fix it.
 * Changes nothing.
 */
final class Prerequisites {
  private static final int FIRST_EVENT_OFFSET = 4;

  private final ControlConnection control;
  private final MysqlDatabase database;
  private final MysqlConnection connection;
  private final ServerSettings settings;
  private final String account;
  private final List<String> problems = new ArrayList<>();

  /** The connection is that of control. */
  Prerequisites(ControlConnection control, MysqlConnection connection) throws IOException {
    this.control = control;
    this.connection = connection;
    database = control.getDatabase();
    if (!(connection.isMariaDb()
        ? connection.hasVersion(10, 6, 0)
        : connection.hasVersion(8, 0, 30))) {
      throw database.createError(
          "mode: live needs MySQL 8.0.30 or MariaDB 10.6 or later, but the server has version "
              + connection.getVersion());
    }
    settings = new ServerSettings(connection);
    String user = connection.queryText("SELECT CURRENT_USER()");
    int hostIndex = user.lastIndexOf('@');
    account =
        SqlText.quoteName(user.substring(0, hostIndex))
            + "@"
            + SqlText.quoteName(user.substring(hostIndex + 1));
  }

  /** Checks the server and its grants. {@link #checkNoProblems} reports the result. */
  void checkServer() throws IOException {
    problems.addAll(settings.listProblems());
    checkGrant(
        "see the end of the binary log",
        connection.isMariaDb() ? "BINLOG MONITOR ON *.*" : "REPLICATION CLIENT ON *.*",
        this::checkBinlogStatus);
    checkGrant("list prepared XA transactions", "XA_RECOVER_ADMIN ON *.*", XaId::listPrepared);
    try (ControlConnection probe = control.openSibling()) {
      probe.call(
          session -> {
            try {
              session.requestBinlog("", FIRST_EVENT_OFFSET, 0);
              var _ = session.readEvent();
            } catch (ServerException e) {
              if (e.isDenial()) {
                addGrant("read the binary log", "REPLICATION SLAVE ON *.*");
              }
            }
            return true;
          });
    }
  }

  private boolean checkBinlogStatus(MysqlConnection session) throws IOException {
    for (ResultRow status : CommitProgress.queryBinlogStatus(session)) {
      // A filter drops DDL by the session's default database, whichever table it names.
      if (!(status.getText("Binlog_Do_DB") + status.getText("Binlog_Ignore_DB")).isEmpty()) {
        problems.add(
            "the binary log omits the statements of some databases: remove binlog_do_db and binlog_ignore_db from the server's option file, and restart it");
      }
    }
    if (Sessions.isReplica(session)) {
      problems.add(
          "the server is a replica or read-only; connect to the primary, which after a promotion needs RESET REPLICA ALL;");
    }
    return true;
  }

  /** Adds a problem if the server denies the probe. */
  private void checkGrant(String purpose, String privilege, ControlConnection.Work<?> probe)
      throws IOException {
    try {
      var _ = probe.run(connection);
    } catch (ServerException e) {
      if (!e.isDenial()) {
        throw e;
      }
      addGrant(purpose, privilege);
    }
  }

  private void addGrant(String purpose, String privilege) {
    problems.add("the account may not %s: GRANT %s TO %s;".formatted(purpose, privilege, account));
  }

  /** Checks the privileges of amendments, by statements that it prepares and does not run. */
  void checkWrites(WatchedTables tables) throws IOException {
    for (MappedTable table : tables.listMappedTables()) {
      TableName name = table.definition().name();
      List<String> probes =
          List.of(
              "INSERT INTO %s () VALUES ()".formatted(name),
              "UPDATE %s SET %s = DEFAULT".formatted(name, table.columns().getFirst().getSqlName()),
              "DELETE FROM " + name);
      checkGrant(
          "write " + name, "INSERT, UPDATE, DELETE ON " + name, _ -> prepareStatements(probes));
    }
    LedgerTable ledger = LedgerTable.forDatabase(database);
    checkGrant(
        "keep the ids of amendments",
        "CREATE, DROP, SELECT, INSERT, DELETE ON " + ledger.name(),
        session -> prepareStatements(ledger.listProbes(session)));
  }

  private boolean prepareStatements(List<String> statements) throws IOException {
    for (String statement : statements) {
      try {
        connection.execute(
            "SET @probe = %s; PREPARE probe FROM @probe".formatted(SqlText.quoteText(statement)));
      } catch (ServerException e) {
        // The server checks the privileges before the table and its columns.
        if (e.isDenial()) {
          throw e;
        }
      }
    }
    return true;
  }

  /** Warns if a MariaDB server has replicated, and the account cannot see whether it still may. */
  List<String> listRoleWarnings() throws IOException {
    try {
      if (connection.isMariaDb()
          && !connection.queryText("SELECT @@global.gtid_slave_pos").isEmpty()) {
        connection.execute("SHOW ALL SLAVES STATUS");
      }
      return List.of();
    } catch (ServerException e) {
      if (!e.isDenial()) {
        throw e;
      }
      return List.of(
          "the account cannot tell a stopped replica from a promoted one: GRANT SLAVE MONITOR ON *.* TO %s;"
              .formatted(account));
    }
  }

  /** Returns what amendments cannot do with the account's privileges. */
  List<String> listWriteWarnings() throws IOException {
    return AffectedDataFinder.seesAllForeignKeys(connection)
        ? List.of()
        : List.of(
            "no amendment can move rows to another source, because the account cannot see what their deletion would cascade to: GRANT %s TO %s;"
                .formatted(AffectedDataFinder.CATALOG_PRIVILEGE, account));
  }

  /** Returns the tables that have no problem. */
  WatchedTables bindTables() throws IOException {
    CharacterSets characterSets = new CharacterSets(connection);
    List<MappedTable> tables = new ArrayList<>();
    for (FragmentMapping mapping : database.mappings()) {
      TableName name = TableName.parse(mapping.name(), database.endpoint().databaseName());
      Table definition = readTable(name, "read " + name, true);
      if (definition == null) {
        continue;
      }
      // Without the header, a problem has been reported already.
      HeaderJoin join =
          mapping.join().isEmpty() || tables.isEmpty() || !tables.getFirst().isHeader()
              ? null
              : HeaderJoin.bind(mapping, definition, tables.getFirst(), problems);
      MappedTable table =
          join == null && !mapping.join().isEmpty()
              ? null
              : MappedTable.bind(database, mapping, definition, join, characterSets, problems);
      if (table != null) {
        checkTable(table);
        tables.add(
            tables.isEmpty() || !tables.getFirst().isHeader()
                ? table
                : table.joinByCollation(tables.getFirst()));
      }
    }
    WatchedTables watched = new WatchedTables(tables, settings.ignoresNameCase(), control);
    if (!settings.logsCascades()) {
      watched.followForeignKeys(
          name ->
              readTable(
                  name, "read %s, whose changes cascade to a mapped table".formatted(name), false));
    }
    return watched;
  }

  private @Nullable Table readTable(TableName name, String purpose, boolean isRequired)
      throws IOException {
    try {
      Table table = Table.read(connection, name);
      if (table.columns().stream()
          .anyMatch(column -> column.sqlType().endsWith("/* mariadb-5.3 */"))) {
        problems.add(
            "the binary log does not give the size of the old time columns of %1$s: SET GLOBAL mysql56_temporal_format = ON; ALTER TABLE %1$s FORCE;"
                .formatted(name));
      }
      if (table.isSystemVersioned()) {
        problems.add(
            "%s is system-versioned, so the binary log mixes its rows with their history%s"
                .formatted(name, isRequired ? "" : ", and its changes cascade to a mapped table"));
      }
      return table;
    } catch (ServerException e) {
      if (e.isDenial()) {
        addGrant(purpose, "SELECT ON " + name);
      } else if (e.isAbsence()) {
        problems.add(
            "the server has no table %s%s"
                .formatted(name, isRequired ? "" : ", to which a foreign key refers"));
      } else {
        throw e;
      }
      return null;
    }
  }

  private void checkTable(MappedTable table) {
    Table definition = table.definition();
    TableName name = definition.name();
    if (definition.engine().isEmpty()) {
      problems.add(name + " is a view, whose changes are not in the binary log");
      return;
    }
    if (!definition.engine().equals("InnoDB")) {
      problems.add(
          "%1$s has the engine %2$s, whose changes are not known to be transactional: ALTER TABLE %1$s ENGINE = InnoDB;"
              .formatted(name, definition.engine()));
    }
    if (table.findScanIndex().isEmpty()) {
      problems.add(
          "no unique index of whole columns keeps the keys of %1$s distinct: ALTER TABLE %1$s ADD UNIQUE (%2$s);"
              .formatted(
                  name,
                  String.join(", ", Lists.transform(table.listKeyColumns(), Column::getSqlName))));
    }
    for (Column column : table.listKeyColumns()) {
      ColumnType type = column.type();
      boolean isIdentity = column.equals(table.columns().getFirst());
      if (column.isNullable()) {
        problems.add(
            "the key column %s of %s allows NULL; declare it NOT NULL"
                .formatted(column.getSqlName(), name));
      }
      // A join compares the cells of keys, and those of a TIMESTAMP can have further zeros.
      boolean canBeItemKey =
          type.canBeItemKey() && (table.join() == null || type != ColumnType.TIMESTAMP);
      if (isIdentity ? !type.isText() && !type.isExactNumber() : !canBeItemKey) {
        problems.add(
            "the key column %s of %s has the type %s, which cannot be a key"
                .formatted(column.getSqlName(), name, column.sqlType()));
      }
    }
  }

  /** Throws SOURCE_ERROR with one line for each problem so far. */
  void checkNoProblems() {
    LiveSources.checkNoProblems(database.source(), problems);
  }
}
