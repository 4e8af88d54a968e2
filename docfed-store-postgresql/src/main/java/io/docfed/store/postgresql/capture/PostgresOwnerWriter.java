package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.TablesIdentity;
import io.docfed.source.capture.WriterPool;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.OwnerSequences;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections and the prepared transactions of one source's amendments. */
final class PostgresOwnerWriter implements OwnerWriter {
  private static final String UNDEFINED_OBJECT = "42704";
  private static final String IDLE_TRANSACTION_TIMEOUT = "25P03";
  static final String FEATURE_NOT_SUPPORTED = "0A000";

  /** A lock timeout, a deadlock, and the limit of max_prepared_transactions. */
  private static final Set<String> BUSY_STATES = Set.of("55P03", "40P01", "53200");

  /**
   * Counts the rows written to the given tables, and to those of other live sources. A TRUNCATE
   * counts no rows, so the result also includes the numbers of the tables' files, which that
   * changes.
   */
  private static final String WRITE_COUNT_QUERY =
      """
      WITH RECURSIVE mapped(id) AS (SELECT unnest({})
        UNION SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE starts_with(pubname, 'docfed_')
        UNION SELECT inhrelid FROM pg_inherits JOIN mapped ON inhparent = id)
      SELECT sum(pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)
        + coalesce(pg_relation_filenode(id)::bigint, 0))::bigint
      FROM mapped""";

  /** The mapped tables, and a query for the rows that the session has written to mapped tables. */
  record Binding(List<MappedTable> tables, Sql writeCountQuery, OwnerSequences sequences) {}

  private final MappedDatabase database;
  private final String namePrefix;
  private final LedgerTable ledger;
  private final WriterPool<Connection> pool;
  private volatile @Nullable Binding binding;

  PostgresOwnerWriter(MappedDatabase database, Publication publication) {
    this.database = database;
    namePrefix = publication.name() + ":";
    pool =
        new WriterPool<>(database.getSource(), connection -> ControlConnection.close(connection));
    ledger = LedgerTable.forPublication(publication);
  }

  LedgerTable getLedger() {
    return ledger;
  }

  MappedDatabase getDatabase() {
    return database;
  }

  String quoteName(String name) {
    return Sql.quoteLiteral(namePrefix + name);
  }

  /** The advisory lock outlasts a prepare, and covers the inserts that a row lock cannot see. */
  @Override
  public Transaction beginTransaction(DocumentId id) {
    pool.acquirePermit();
    Connection connection = null;
    try {
      connection = takeConnection();
      Binding tables = bindTables(connection);
      database.checkNoExternalCalls(connection, tables.tables());
      long lockKey = Hashing.farmHashFingerprint64().hashString(namePrefix + id, UTF_8).asLong();
      Sql.of("BEGIN; SELECT pg_advisory_xact_lock({})", Sql.bindLong(lockKey)).execute(connection);
      return new PostgresTransaction(this, connection, tables, id);
    } catch (SQLException e) {
      endTransaction(connection, true);
      throw translateError(e);
    } catch (RuntimeException e) {
      endTransaction(connection, true);
      throw e;
    }
  }

  void endTransaction(@Nullable Connection connection, boolean rollsBack) {
    try {
      if (connection != null) {
        if (rollsBack) {
          Sql.of("ROLLBACK").execute(connection);
        }
        pool.returnConnection(connection);
      }
    } catch (SQLException _) {
      ControlConnection.abort(connection);
    } finally {
      pool.releasePermit();
    }
  }

  private Binding bindTables(Connection connection) throws SQLException {
    Binding known = binding;
    if (known == null) {
      List<MappedTable> tables = database.bindTables(connection);
      Sql tableIds =
          Sql.of(
              "{}::oid[]",
              Sql.bindArray(Lists.transform(tables, MappedTable::getSqlName), "regclass"));
      known =
          new Binding(
              tables, Sql.of(WRITE_COUNT_QUERY, tableIds), OwnerSequences.read(connection, tables));
      binding = known;
    }
    return known;
  }

  @Override
  public List<String> listPreparedNames() {
    return call(
        connection ->
            Sql.of(
                    "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, {})",
                    Sql.bind(namePrefix, "text"))
                .queryRows(connection, row -> row.getString(1).substring(namePrefix.length())));
  }

  @Override
  public void finishPrepared(String name, boolean commits) {
    call(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(
                (commits ? "COMMIT" : "ROLLBACK") + " PREPARED " + quoteName(name));
          } catch (SQLException e) {
            if (UNDEFINED_OBJECT.equals(e.getSQLState())) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public List<LedgerEntry> readLedger(LedgerEntry.Range range) {
    return call(connection -> ledger.readEntries(connection, range));
  }

  @Override
  public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
    return call(
        connection -> {
          ledger.createIfAbsent(connection, bindTables(connection).tables());
          return ledger.tryCommitUpdate(connection, removed, added);
        });
  }

  /** The writer's own sessions have the owner's output settings. */
  @Override
  public void readDocuments(IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      for (MappedTable mapped : control.call(database::bindTables)) {
        CapturedTable table = control.call(connection -> CapturedTable.bind(connection, mapped));
        control.readTexts(
            table.selectDocuments(ids), texts -> table.getMapper().deliverRow(texts, consumer));
      }
    }
  }

  /** A physical standby or backup has the same files, and a truncation replaces them. */
  @Override
  public TablesIdentity identifyTables() {
    return call(
        connection -> {
          List<String> objects = new ArrayList<>();
          List<String> files = new ArrayList<>();
          List<String> columns = new ArrayList<>();
          for (MappedTable table : bindTables(connection).tables()) {
            Sql relations = table.getCatalog().selectDescendants();
            objects.addAll(
                Sql.of("SELECT ({})::oid::text", Sql.bind(table.getSqlName(), "regclass"))
                    .queryStrings(connection));
            files.addAll(
                Sql.of("SELECT concat(pg_relation_filenode(id)) FROM {} ORDER BY 1", relations)
                    .queryStrings(connection));
            columns.addAll(
                Sql.of(
                        "SELECT concat_ws(' ', attrelid, attnum, atttypid, atttypmod) FROM {} JOIN pg_attribute ON attrelid = id ORDER BY 1",
                        relations)
                    .queryStrings(connection));
          }
          return TablesIdentity.of(objects, files, columns);
        });
  }

  @Override
  public List<WriteRule> listWriteRules() {
    return call(connection -> database.listWriteRules(connection, bindTables(connection).tables()));
  }

  @Override
  public Set<Field> listGeneratedFields() {
    return call(this::bindTables).tables().stream()
        .flatMap(table -> table.listColumns().stream().skip(1))
        .filter(MappedColumn::isGenerated)
        .map(column -> column.getMapping().getField())
        .collect(Collectors.toSet());
  }

  @Override
  public void markInUse() {
    call(ledger::markInUse);
  }

  /** Needs no permit, because the open transactions may be waiting for the work. */
  @CanIgnoreReturnValue
  private <T> T call(ControlConnection.Work<T> work) {
    Connection connection = null;
    try {
      connection = takeConnection();
      T result = work.run(connection);
      pool.returnConnection(connection);
      connection = null;
      return result;
    } catch (SQLException e) {
      throw translateError(e);
    } finally {
      ControlConnection.abort(connection);
    }
  }

  private Connection takeConnection() throws SQLException {
    Optional<Connection> idle = pool.pollConnection();
    return idle.isPresent() ? idle.get() : database.connectForWrites();
  }

  DocfedException translateError(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    DocfedException translated = database.translateWriteError(error);
    if (translated.getCode() == ErrorCode.INVALID_REQUEST) {
      return translated;
    }
    if (BUSY_STATES.contains(state)) {
      return pool.createOverloaded(
          state.equals("53200")
              ? "its database has reached max_prepared_transactions"
              : "another transaction holds a lock on the document's rows or their table");
    }
    // The other connections and the tables may be affected too.
    reset();
    // After DDL, a cached plan fails with this state, and a new connection succeeds.
    // So does one after the server has ended the session of a paused node.
    return state.equals(FEATURE_NOT_SUPPORTED) || state.equals(IDLE_TRANSACTION_TIMEOUT)
        ? new DocfedException(ErrorCode.OVERLOADED, translated.getMessage())
        : translated;
  }

  @Override
  public void reset() {
    binding = null;
    pool.closeIdleConnections();
  }

  @Override
  public void close() {
    pool.close();
  }
}
