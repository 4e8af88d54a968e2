package io.docfed.store.postgresql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.store.postgresql.table.CatalogVersion;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Read-only mode: the owner changes rows and definitions at any time. A subquery reads one
 * snapshot, and counts only if the definitions are the bound ones and {@link ValueCheck} finds no
 * invalid row.
 */
final class ReadOnlyStore extends PostgresStore {
  /**
   * The tables as of one version of their definitions.
   *
   * @param transactionStart the statements that precede the snapshot of a transaction
   */
  private record CheckedBinding(
      CatalogVersion version,
      List<MappedTable> tables,
      ValueCheck valueCheck,
      Sql transactionStart,
      VersionCheck versionCheck,
      ReadPipeline pipeline)
      implements Binding {
    /** Without checks a subquery is one statement, whose snapshot is taken after its locks. */
    @Override
    public boolean needsChecks(Subquery<?> subquery) {
      return valueCheck.isNeeded(subquery);
    }
  }

  /** Verifies the result of a read. */
  private interface ResultCheck<T> {
    void run(Connection connection, ValueCheck valueCheck, T result) throws SQLException;
  }

  private volatile CheckedBinding binding;

  private ReadOnlyStore(PostgresSettings settings, Database database) {
    super(settings, database);
    binding = Database.callDirectly(settings, this::bindTables);
  }

  static Store open(PostgresSettings settings, Path directory) {
    Database database =
        new Database(
            settings,
            "SET default_transaction_read_only = on; "
                + (directory.equals(StoreProvider.NO_DIRECTORY)
                    ? ""
                    : StandbyGuard.formatSessionCheck(settings.endpoint())));
    try {
      return new ReadOnlyStore(settings, database);
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private CheckedBinding bindTables(Connection connection) throws SQLException {
    CatalogVersion version = settings.readCatalogVersion(connection);
    List<MappedTable> tables = settings.bindTables(connection);
    List<Sql> statements =
        new ArrayList<>(List.of(Sql.of("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")));
    for (MappedTable table : tables) {
      // A snapshot from before a TRUNCATE or a rewrite sees no rows, so the lock must come first.
      Sql lock = Sql.of("LOCK TABLE {} IN ACCESS SHARE MODE", table.getSqlName());
      if (isPermitted(connection, lock)) {
        statements.add(lock);
      }
    }
    VersionCheck versionCheck = new VersionCheck(connection, version);
    return new CheckedBinding(
        version,
        tables,
        new ValueCheck(connection, tables),
        Sql.join("; ", statements),
        versionCheck,
        new ReadPipeline(database, versionCheck));
  }

  /**
   * LOCK refuses a foreign table, a materialized view, and a user who may read only some columns.
   * The {@link VersionCheck} then reveals a rewrite.
   */
  private static boolean isPermitted(Connection connection, Sql lock) throws SQLException {
    connection.setAutoCommit(false);
    try {
      Sql.of("{} NOWAIT", lock).execute(connection);
      return true;
    } catch (SQLException e) {
      return !Objects.toString(e.getSQLState(), "").startsWith("42");
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  @Override
  <T> T read(ReadOptions options, Read<T> read) {
    return readAndCheck(options, read, (_, _, _) -> {});
  }

  private <T> T readAndCheck(ReadOptions options, Read<T> read, ResultCheck<T> check) {
    while (true) {
      CheckedBinding current = binding;
      Optional<T> result = Optional.empty();
      try {
        result =
            database.call(
                options.deadline(),
                connection -> readInTransaction(connection, current, options, read, check));
      } catch (DocfedException e) {
        // If a table has changed, binding it again either adapts or names the field that broke.
        if (e.getCode() != ErrorCode.SOURCE_ERROR
            || database
                .call(options.deadline(), settings::readCatalogVersion)
                .equals(current.version())) {
          throw e;
        }
      }
      if (result.isPresent()) {
        return result.get();
      }
      binding = database.call(options.deadline(), this::bindTables);
    }
  }

  /** Returns nothing if the definitions have changed. The pool ends the transaction. */
  private static <T> Optional<T> readInTransaction(
      Connection connection,
      CheckedBinding used,
      ReadOptions options,
      Read<T> read,
      ResultCheck<T> check)
      throws SQLException {
    connection.setAutoCommit(false);
    used.transactionStart().execute(connection);
    T result = read.run(connection, new ReadScope(used.tables(), options, null, Sql.TRUE));
    check.run(connection, used.valueCheck(), result);
    return used.versionCheck().isCurrent(connection) ? Optional.of(result) : Optional.empty();
  }

  @Override
  <T> T readSubquery(Subquery<T> subquery, ReadOptions options, Read<T> read) {
    return readAndCheck(
        options,
        read,
        (connection, valueCheck, result) -> valueCheck.checkResult(connection, subquery, result));
  }

  @Override
  public FindResult findAny(Subquery.FindAny any, ReadOptions options) {
    List<Subquery.Find> finds = any.listFinds();
    return any.merge(
        readAndCheck(
            options,
            (connection, scope) -> {
              List<FindResult> results = new ArrayList<>();
              for (Subquery.Find find : finds) {
                results.add(
                    new SelectionQuery(scope, find.selection()).prepareFind(find).run(connection));
              }
              return results;
            },
            (connection, valueCheck, results) -> {
              for (int i = 0; i < finds.size(); i++) {
                valueCheck.checkResult(connection, finds.get(i), results.get(i));
              }
            }));
  }

  @Override
  Binding getBinding() {
    return binding;
  }

  /** Narrower bounds could exclude a row that {@link ValueCheck} must report. */
  @Override
  public IdRange getBounds(Selection selection, ReadOptions options) {
    return selection.range();
  }
}
