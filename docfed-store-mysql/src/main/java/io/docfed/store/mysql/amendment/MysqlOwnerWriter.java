package io.docfed.store.mysql.amendment;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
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
import io.docfed.source.capture.RowMapper;
import io.docfed.source.capture.TableReader;
import io.docfed.source.capture.TablesIdentity;
import io.docfed.source.capture.WriterPool;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.Sessions;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connections and the XA transactions of one source's amendments. */
public final class MysqlOwnerWriter implements OwnerWriter {
  static final String IDLE_SETTINGS = "SET wait_timeout = 3600";

  /**
   * The server closes a silent session, which rolls its transaction back or lets others finish it.
   */
  static final String TRANSACTION_SETTINGS = "SET wait_timeout = 3";

  /** The time zone stays the owner's. A trigger has the sql_mode of its own creation. */
  private static final String SESSION_SETTINGS =
      "SET sql_mode = 'STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO', sql_quote_show_create = 1, lock_wait_timeout = 1, innodb_lock_wait_timeout = 1, completion_type = 0, foreign_key_checks = 1, unique_checks = 1"
          + "; SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; "
          + IDLE_SETTINGS;

  /**
   * MariaDB offers the prepared transaction of a session that ends to other sessions before InnoDB
   * has detached it. A commit in between succeeds without any effect, and the rows stay locked.
   */
  private static final Duration DETACH_DELAY = Duration.ofSeconds(1);

  /** A restore keeps their results, whereas it respells the text of SHOW CREATE TABLE. */
  private static final String DEFINITION_QUERIES =
      "SELECT concat_ws(' ', column_name, column_type, is_nullable, collation_name, column_default, extra) FROM information_schema.columns WHERE %1$s ORDER BY 1;"
          + " SELECT concat(index_name, ' ', seq_in_index) FROM information_schema.statistics WHERE %1$s ORDER BY 1";

  private static final int FORMAT_ID = 1;
  private static final int UNKNOWN_XA_ID_ERROR = 1397;

  /**
   * A deadlock, and an XA transaction that the server has rolled back or whose id is still in use.
   */
  private static final Set<Integer> BUSY_ERRORS = Set.of(1213, 1399, 1402, 1440, 1613, 1614);

  /** A missing default, an unencodable text, a trigger's own table or SIGNAL, and a CHECK. */
  private static final Set<Integer> REFUSAL_ERRORS = Set.of(1364, 1366, 1442, 1644, 3819);

  /** Only a SIGNAL with its own MYSQL_ERRNO sends this number or a higher one to a client. */
  private static final int FIRST_CUSTOM_ERROR = 10_000;

  private final MysqlDatabase database;
  private final Supplier<List<WrittenTable>> binder;
  private final Supplier<TableReader> readerFactory;
  private final LoggedPrepares loggedPrepares;
  private final LedgerTable ledger;
  private final WriterPool<MysqlConnection> pool;

  /** MariaDB lets only the session of a prepared transaction finish it, as long as that lasts. */
  private final Map<String, MysqlConnection> preparedConnections = new ConcurrentHashMap<>();

  /** The prepared transactions whose sessions ended at least {@link #DETACH_DELAY} ago. */
  private final Set<XaId> detachedIds = ConcurrentHashMap.newKeySet();

  private volatile @Nullable List<WrittenTable> tables;
  private volatile boolean expectsEffects;

  /** The stream of this node's capture reports to loggedPrepares. */
  public MysqlOwnerWriter(
      MysqlDatabase database,
      Supplier<List<WrittenTable>> binder,
      Supplier<TableReader> readerFactory,
      LoggedPrepares loggedPrepares) {
    this.readerFactory = readerFactory;
    this.database = database;
    this.binder = binder;
    this.loggedPrepares = loggedPrepares;
    ledger = LedgerTable.forDatabase(database);
    pool = new WriterPool<>(database.source(), MysqlConnection::close);
  }

  MysqlDatabase getDatabase() {
    return database;
  }

  LedgerTable getLedger() {
    return ledger;
  }

  LoggedPrepares getLoggedPrepares() {
    return loggedPrepares;
  }

  /** Returns whether a trigger has written a row that its amendment had not locked. */
  boolean expectsEffects() {
    return expectsEffects;
  }

  void recordEffects() {
    expectsEffects = true;
  }

  /** Returns the id of the transaction with the name. */
  public XaId getXaId(String name) {
    return new XaId(name, database.getObjectName(), FORMAT_ID);
  }

  /**
   * Unlike an ordinary one, an XA transaction cannot continue after the server has rolled it back.
   */
  @Override
  public Transaction beginTransaction(DocumentId id) {
    return beginNamedTransaction(id, UUID.randomUUID().toString());
  }

  @Override
  public Transaction beginNamedTransaction(DocumentId id, String name) {
    List<WrittenTable> bound = bindTables();
    MysqlTransaction transaction =
        new MysqlTransaction(this, startTransaction(getXaId(name)), bound, id, getXaId(name));
    try {
      transaction.lockDocument();
      return transaction;
    } catch (RuntimeException e) {
      transaction.close();
      throw e;
    }
  }

  private List<WrittenTable> bindTables() {
    List<WrittenTable> bound = tables;
    if (bound == null) {
      bound = binder.get();
      tables = bound;
    }
    return bound;
  }

  private MysqlConnection startTransaction(XaId xaId) {
    pool.acquirePermit();
    try {
      return callAndKeep(
          connection -> {
            connection.execute(TRANSACTION_SETTINGS + "; XA START " + xaId);
            return connection;
          });
    } catch (RuntimeException e) {
      pool.releasePermit();
      throw e;
    }
  }

  void endTransaction(MysqlConnection connection) {
    pool.returnConnection(connection);
    pool.releasePermit();
  }

  void keepPrepared(String name, MysqlConnection connection) {
    preparedConnections.put(name, connection);
    pool.releasePermit();
  }

  /** The end of the session also rolls back a transaction that is not prepared. */
  void rollBack(MysqlConnection connection, XaId xaId) {
    try {
      try {
        connection.execute("XA END " + xaId);
      } catch (ServerException _) {
        // It has ended already, by a prepare or a deadlock.
      }
      connection.execute(formatFinish(xaId, false) + "; " + formatCleanup(xaId));
      endTransaction(connection);
    } catch (IOException _) {
      connection.abort();
      pool.releasePermit();
    }
  }

  @Override
  public List<String> listPreparedNames() {
    Set<String> earlierNames = Set.copyOf(preparedConnections.keySet());
    Set<XaId> ids = call(XaId::listPrepared);
    detachedIds.retainAll(ids);
    for (String name : earlierNames) {
      // Another node or an operator has finished it.
      if (!ids.contains(getXaId(name))) {
        Optional.ofNullable(preparedConnections.remove(name)).ifPresent(MysqlConnection::abort);
      }
    }
    return ids.stream().filter(this::isOwnId).map(XaId::globalId).toList();
  }

  private boolean isOwnId(XaId id) {
    return id.equals(getXaId(id.globalId()));
  }

  private static String formatFinish(XaId xaId, boolean commits) {
    return (commits ? "XA COMMIT " : "XA ROLLBACK ") + xaId;
  }

  private static String formatCleanup(XaId xaId) {
    return SessionLock.forTransaction(xaId).formatRelease() + "; " + IDLE_SETTINGS;
  }

  @Override
  public void finishPrepared(String name, boolean commits) {
    XaId xaId = getXaId(name);
    String statement = formatFinish(xaId, commits);
    MysqlConnection own = preparedConnections.remove(name);
    if (own != null) {
      try {
        own.execute(statement + "; " + formatCleanup(xaId));
        pool.returnConnection(own);
        return;
      } catch (IOException _) {
        own.abort();
      }
    }
    awaitDetachment(xaId);
    boolean isHeld =
        callOnPrimary(
            connection -> {
              try {
                connection.execute(statement);
                return false;
              } catch (ServerException e) {
                if (e.getNumber() != UNKNOWN_XA_ID_ERROR) {
                  throw e;
                }
                return XaId.listPrepared(connection).contains(xaId);
              }
            });
    if (isHeld) {
      throw createHeldError(xaId);
    }
  }

  private DocfedException createHeldError(XaId xaId) {
    return database.createUnreachable(
        "another session still holds the prepared transaction " + xaId.globalId());
  }

  /** One delay serves all transactions whose sessions have ended by now. */
  private void awaitDetachment(XaId xaId) {
    if (detachedIds.contains(xaId)) {
      return;
    }
    Set<XaId> orphanedIds = call(connection -> listOrphanedIds(connection, xaId));
    if (orphanedIds.contains(xaId)) {
      Uninterruptibles.sleepUninterruptibly(DETACH_DELAY);
      detachedIds.addAll(orphanedIds);
    }
  }

  /** Returns none if xaId needs no delay, and throws if its session has not ended. */
  private Set<XaId> listOrphanedIds(MysqlConnection connection, XaId xaId) throws IOException {
    if (!connection.isMariaDb()) {
      return Set.of();
    }
    SessionLock.forTransaction(xaId).awaitRelease(connection);
    Set<XaId> orphanedIds = new HashSet<>();
    for (XaId id : XaId.listPrepared(connection)) {
      if (isOwnId(id) && !SessionLock.forTransaction(id).isHeld(connection)) {
        orphanedIds.add(id);
      } else if (id.equals(xaId)) {
        throw createHeldError(xaId);
      }
    }
    return orphanedIds;
  }

  @Override
  public void markInUse() {
    call(connection -> connection.execute(SessionLock.forSource(database).formatAcquire()));
  }

  @Override
  public List<LedgerEntry> readLedger(LedgerEntry.Range range) {
    return call(connection -> ledger.readEntries(connection, range));
  }

  @Override
  public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
    return callOnPrimary(connection -> ledger.tryCommitUpdate(connection, removed, added));
  }

  /**
   * Only an account that may drop triggers can see them, so any write may run one that reads any
   * field.
   */
  @Override
  public List<WriteRule> listWriteRules() {
    // A trigger can read the tables of other sources too.
    List<Field> allFields =
        database.schema().fragments().stream()
            .flatMap(fragment -> fragment.fields().stream())
            .toList();
    return database.mappings().stream()
        .map(
            mapping ->
                new WriteRule(mapping.name() + ".rules", listFields(mapping).toList(), allFields))
        .toList();
  }

  @Override
  public void readDocuments(IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    try (TableReader reader = readerFactory.get()) {
      database
          .mappings()
          .forEach(mapping -> reader.readRows(mapping.getFragment().index(), ids, consumer));
    }
  }

  @Override
  public TablesIdentity identifyTables() {
    List<WrittenTable> bound = bindTables();
    return call(
        connection -> {
          List<String> creationTimes = new ArrayList<>();
          // Each server of a replication has its own creation times.
          List<String> definitions = Lists.newArrayList(connection.queryText("SELECT @@server_id"));
          for (WrittenTable written : bound) {
            TableName name = written.table().definition().name();
            creationTimes.add(
                connection.queryText(
                    name.formatStatusQuery("coalesce(unix_timestamp(max(create_time)), 0)")));
            String condition =
                "table_schema = %s AND table_name = %s"
                    .formatted(
                        SqlText.quoteText(name.databaseName()), SqlText.quoteText(name.name()));
            connection.execute(
                DEFINITION_QUERIES.formatted(condition), row -> definitions.add(row.getText(0)));
          }
          return TablesIdentity.of(List.of(), creationTimes, definitions);
        });
  }

  @Override
  public Set<Field> listGeneratedFields() {
    Set<Field> fields = new HashSet<>();
    for (WrittenTable written : bindTables()) {
      List<FieldMapping> mappings = RowMapper.listColumns(written.table().mapping());
      for (int index = 1; index < mappings.size(); index++) {
        if (written.table().columns().get(index).isGenerated()) {
          fields.add(mappings.get(index).getField());
        }
      }
    }
    return fields;
  }

  private static Stream<Field> listFields(FragmentMapping mapping) {
    return RowMapper.listColumns(mapping).stream().skip(1).map(FieldMapping::getField);
  }

  /** Needs no permit, because the open transactions may be waiting for the work. */
  @CanIgnoreReturnValue
  private <T> T call(ControlConnection.Work<T> work) {
    return callAndKeep(
        connection -> {
          T result = work.run(connection);
          pool.returnConnection(connection);
          return result;
        });
  }

  /** The server may have become a replica since the connection was opened. */
  private <T> T callOnPrimary(ControlConnection.Work<T> work) {
    return call(
        connection -> {
          checkPrimary(connection);
          return work.run(connection);
        });
  }

  /** A replica seems to have lost amendments, and a write there would stop its replication. */
  private void checkPrimary(MysqlConnection connection) throws IOException {
    if (Sessions.isReplica(connection)) {
      reset();
      throw database.createError("the server is a replica or read-only; connect to the primary");
    }
  }

  /** The work owns the connection, unless it fails. */
  private <T> T callAndKeep(ControlConnection.Work<T> work) {
    Optional<MysqlConnection> idle = pool.pollConnection();
    MysqlConnection connection =
        idle.orElseGet(() -> database.connect(SESSION_SETTINGS, Deadline.createUnlimited()));
    try {
      if (idle.isEmpty()) {
        checkPrimary(connection);
      }
      return work.run(connection);
    } catch (IOException e) {
      connection.abort();
      throw translateError(e);
    } catch (RuntimeException e) {
      connection.abort();
      throw e;
    }
  }

  DocfedException translateError(IOException error) {
    if (error instanceof ServerException server) {
      if (server.isLockConflict() || BUSY_ERRORS.contains(server.getNumber())) {
        return createOverloaded(
            "another transaction holds a lock on the document's rows or their table");
      }
      if (REFUSAL_ERRORS.contains(server.getNumber())
          || server.getNumber() >= FIRST_CUSTOM_ERROR
          || server.getState().matches("(01|22|23|45).*")) {
        // The key's other values may be hidden from the client.
        return createRefusal(
            String.valueOf(server.getMessage())
                .replaceFirst("(?s)entry '.*' for key", "entry for key"));
      }
    }
    // The other connections and the tables may be affected too.
    reset();
    return database.translateError(error);
  }

  DocfedException createRefusal(String reason) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "source %s refuses the data: %s".formatted(database.source(), reason));
  }

  DocfedException createOverloaded(String reason) {
    return pool.createOverloaded(reason);
  }

  @Override
  public void reset() {
    tables = null;
    pool.closeIdleConnections();
  }

  @Override
  public void close() {
    pool.close();
    preparedConnections.values().forEach(MysqlConnection::abort);
    preparedConnections.clear();
  }
}
