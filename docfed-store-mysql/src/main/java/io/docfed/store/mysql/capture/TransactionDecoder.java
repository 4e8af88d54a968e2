package io.docfed.store.mysql.capture;

import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.StreamEntry;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.CellFormat;
import io.docfed.store.mysql.binlog.QueryEvent;
import io.docfed.store.mysql.binlog.RowsEvent;
import io.docfed.store.mysql.binlog.TableMap;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.catalog.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of transactions into changes. It does no I/O. The rows of an XA transaction are
 * logged when it is prepared, so it keeps them until the decision.
 */
final class TransactionDecoder {
  private static final long MAX_PREPARED_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final int MARIADB_GTID_FLAGS_OFFSET = 12;
  private static final int MARIADB_STANDALONE_FLAG = 0x1;
  private static final int MARIADB_PREPARED_XA_FLAG = 0x40;

  /** Receives the committed changes. */
  interface Listener {
    void addChange(StreamEntry change);

    /**
     * Follows the transaction's changes, of which there may be unknown ones if isPrepareKnown is
     * false.
     */
    void recordXaCommit(XaId id, boolean isPrepareKnown);

    /** Also tells that an earlier transaction with the id has ended. */
    void recordXaPrepare(XaId id, List<StreamEntry> changes, Set<TableName> unmappedTables);
  }

  private record TableFormats(WatchedTable table, List<CellFormat> formats) {}

  private static final class XaTransaction {
    final BinlogOffset start;
    final List<StreamEntry> changes = new ArrayList<>();
    final Map<Long, TableName> namesByTableId = new HashMap<>();

    /** The other tables of which it has written rows. */
    final Set<TableName> unmappedTables = new HashSet<>();

    long byteCount;

    XaTransaction(BinlogOffset start) {
      this.start = start;
    }
  }

  private final WatchedTables tables;
  private final Listener listener;
  private final Map<Long, TableFormats> formatsByTableId = new HashMap<>();
  private final Map<XaId, XaTransaction> preparedTransactions = new LinkedHashMap<>();
  private long preparedBytes;

  /** The offset of the GTID event of the present statement or transaction. */
  private @Nullable BinlogOffset groupStart;

  private @Nullable XaTransaction xaTransaction;
  private boolean isInTransaction;
  private boolean hasChanges;
  private boolean isMariaDb;

  TransactionDecoder(WatchedTables tables, Listener listener) {
    this.tables = tables;
    this.listener = listener;
  }

  boolean isBetweenTransactions() {
    return groupStart == null;
  }

  Optional<BinlogOffset> findOldestPrepared() {
    return preparedTransactions.values().stream().findFirst().map(transaction -> transaction.start);
  }

  /** The offset is that of the event, or of its compressed transaction. */
  void decodeEvent(BinlogEvent event, BinlogOffset offset) throws IOException {
    switch (event.getType()) {
      case MYSQL_GTID -> beginGroup(offset);
      case ANONYMOUS_GTID -> throw new ContinuityException("gtid_mode is no longer ON");
      case MARIADB_GTID -> {
        isMariaDb = true;
        beginGroup(offset);
        int flags = event.body().get(MARIADB_GTID_FLAGS_OFFSET);
        isInTransaction = (flags & MARIADB_STANDALONE_FLAG) == 0;
        xaTransaction = (flags & MARIADB_PREPARED_XA_FLAG) == 0 ? null : new XaTransaction(offset);
      }
      case QUERY -> decodeQuery(QueryEvent.parse(event), offset);
      case TABLE_MAP -> mapTable(TableMap.parse(event));
      case WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS, PARTIAL_UPDATE_ROWS -> {
        long tableId = RowsEvent.getTableId(event);
        TableFormats known = formatsByTableId.get(tableId);
        if (xaTransaction != null && (known == null || known.table().listFragments().isEmpty())) {
          Optional.ofNullable(xaTransaction.namesByTableId.get(tableId))
              .ifPresent(xaTransaction.unmappedTables::add);
        }
        if (known != null) {
          known.table().decodeRows(event, known.formats(), this::addChange);
        }
      }
      case XID -> endGroup();
      case XA_PREPARE -> prepareTransaction(event.body().get() != 0, XaId.read(event.body()));
      case INFORMATIONAL -> {}
      default ->
          throw new ContinuityException(
              "the binary log has an event of type %d, which may hide changes"
                  .formatted(event.code()));
    }
  }

  private void beginGroup(BinlogOffset offset) {
    if (groupStart != null) {
      throw new ContinuityException(
          "the transaction at %s of the binary log has no end".formatted(groupStart));
    }
    groupStart = offset;
  }

  private void endGroup() {
    if (xaTransaction != null) {
      throw new ContinuityException(
          "the XA transaction at %s of the binary log is not prepared".formatted(groupStart));
    }
    groupStart = null;
    isInTransaction = false;
    hasChanges = false;
    formatsByTableId.clear();
  }

  private void mapTable(TableMap map) throws IOException {
    if (xaTransaction != null) {
      xaTransaction.namesByTableId.put(map.tableId(), map.name());
    }
    WatchedTable table = tables.findTable(map.name());
    if (table == null) {
      formatsByTableId.remove(map.tableId());
      return;
    }
    List<CellFormat> formats = map.readFormats();
    table.checkFormats(formats);
    formatsByTableId.put(map.tableId(), new TableFormats(table, formats));
  }

  /** The server itself spells the statements that control a transaction. */
  private void decodeQuery(QueryEvent query, BinlogOffset offset) throws IOException {
    String text = query.text();
    if (text.equals("BEGIN")) {
      isInTransaction = true;
    } else if (text.startsWith("XA START ")) {
      isInTransaction = true;
      xaTransaction = new XaTransaction(groupStart == null ? offset : groupStart);
    } else if (text.startsWith("XA COMMIT ") || text.startsWith("XA ROLLBACK ")) {
      finishTransaction(XaId.parse(text), text.startsWith("XA COMMIT "));
    } else if (text.startsWith("ROLLBACK") && hasChanges) {
      // The server logs undone rows if the transaction has also changed a table that cannot undo.
      throw new ContinuityException(
          "the binary log has rows that may have been rolled back, as by a transaction that also wrote a non-transactional table");
    } else if (text.equals("COMMIT") || text.equals("ROLLBACK")) {
      isInTransaction = false;
    } else if (!text.startsWith("SAVEPOINT ")
        && !text.startsWith("ROLLBACK TO ")
        && !text.startsWith("XA END ")) {
      LoggedStatements.listChanges(query, isMariaDb, tables)
          .forEach(change -> addChange(new StreamEntry.Event(change)));
    }
    if (!isInTransaction) {
      endGroup();
    }
  }

  private void addChange(StreamEntry change) {
    hasChanges = true;
    if (xaTransaction == null) {
      listener.addChange(change);
      return;
    }
    long byteCount = change.estimateBytes();
    xaTransaction.changes.add(change);
    xaTransaction.byteCount += byteCount;
    preparedBytes += byteCount;
    if (preparedBytes > MAX_PREPARED_BYTES) {
      throw new ContinuityException(
          "the rows of prepared XA transactions exceed %d MB".formatted(MAX_PREPARED_BYTES >> 20));
    }
  }

  /** A replay may begin with the event, which then has no transaction. */
  private void prepareTransaction(boolean isOnePhaseCommit, XaId id) {
    if (xaTransaction != null) {
      if (preparedTransactions.put(id, xaTransaction) != null) {
        throw new ContinuityException(
            "the binary log lacks the outcome of the XA transaction " + id);
      }
      listener.recordXaPrepare(id, xaTransaction.changes, xaTransaction.unmappedTables);
      xaTransaction = null;
      if (isOnePhaseCommit) {
        finishTransaction(id, true);
      }
    }
    endGroup();
  }

  private void finishTransaction(XaId id, boolean isCommitted) {
    XaTransaction transaction = preparedTransactions.remove(id);
    if (transaction != null) {
      preparedBytes -= transaction.byteCount;
    }
    if (isCommitted) {
      if (transaction != null) {
        transaction.changes.forEach(listener::addChange);
      }
      listener.recordXaCommit(id, transaction != null);
    }
    isInTransaction = false;
  }
}
