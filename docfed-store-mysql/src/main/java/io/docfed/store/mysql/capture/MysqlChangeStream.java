package io.docfed.store.mysql.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.TableScan;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.amendment.LedgerTable;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A stream of the binary log. It writes nothing to the server: a barrier is the log's end at its
 * time.
 */
final class MysqlChangeStream implements ChangeStream {
  private static final int MAX_COMMITTING_ID_COUNT = 10_000;
  private static final Duration XA_COMMIT_TIMEOUT = Duration.ofMillis(200);
  private static final int MAX_STALLED_CHECK_COUNT = 5;

  /** Other databases' events must not keep capture from its barriers and commits. */
  private static final int MAX_EVENTS_PER_POLL = 10_000;

  private final ControlConnection control;
  private final BinlogReader reader;
  private final WatchedTables tables;
  private final ChangeDecoder decoder;
  private final TableScan<ControlConnection> scan;

  /**
   * Delivered XA transactions that stay listed as prepared. The id may be a later one's, so only
   * reads wait for them.
   */
  private final Set<XaId> unconfirmedIds = new HashSet<>();

  private @Nullable BinlogOffset visibleEnd;

  /** The status checks since the last event, in each of which the log had more. */
  private int stalledCheckCount;

  MysqlChangeStream(
      ControlConnection control, BinlogReader reader, WatchedTables tables, ChangeDecoder decoder) {
    this.control = control;
    this.reader = reader;
    this.tables = tables;
    this.decoder = decoder;
    scan = ScannedTable.createScan(control, this::openCheckedConnection, tables.listMappedTables());
  }

  @Override
  public @Nullable ChangeEvent pollEvent(Duration timeout) {
    if (decoder.getCommittingIds().size() > MAX_COMMITTING_ID_COUNT) {
      verifyContinuity();
    }
    long endNanos = System.nanoTime() + timeout.toNanos();
    ChangeEvent change = decoder.pollEvent();
    for (int eventCount = 0; change == null && eventCount < MAX_EVENTS_PER_POLL; eventCount++) {
      BinlogEvent event =
          reader.pollEvent(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
      if (event == null) {
        return null;
      }
      stalledCheckCount = 0;
      decoder.decodeEvent(event);
      change = decoder.pollEvent();
    }
    return change;
  }

  @Override
  public void wakeUp() {
    reader.wakeUp();
  }

  @Override
  public void emitBarrier(String token) {
    BinlogOffset end = control.call(CommitProgress::readLoggedEnd);
    if (end.isBefore(decoder.getOffset())) {
      throw createShortLogError(end);
    }
    decoder.addBarrier(token, end);
  }

  static ContinuityException createShortLogError(BinlogOffset end) {
    return new ContinuityException(
        "the binary log now ends at %s, as after a failover, a restore or a reset".formatted(end));
  }

  /** DDL is in the stream, so only the visibility is left to wait for. */
  @Override
  public void verifyContinuity() {
    BinlogOffset end = decoder.getLastChangeEnd();
    control.call(
        connection -> {
          if (!end.equals(visibleEnd)) {
            CommitProgress.awaitVisibility(connection, end);
          }
          unconfirmedIds.addAll(
              CommitProgress.drainPrepared(
                  connection, decoder.getCommittingIds(), XA_COMMIT_TIMEOUT));
          decoder.getCommittingIds().clear();
          return true;
        });
    visibleEnd = end;
  }

  /** The server discards its log by age, and keeps nothing for a reader. */
  @Override
  public void acknowledge(byte[] position) {}

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return scanNextRanges(List.of(consumer));
  }

  @Override
  public boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return scan.scanNextRanges(consumers);
  }

  /** The URL may denote another server by now, whose rows this stream's barriers do not cover. */
  private ControlConnection openCheckedConnection() {
    ControlConnection opened = control.openSibling();
    try {
      reader.checkSameServer(opened);
      return opened;
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  @Override
  public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    MappedTable table =
        tables.listMappedTables().stream()
            .filter(candidate -> candidate.getFragmentIndex() == fragmentIndex)
            .findFirst()
            .orElseThrow();
    control.call(connection -> CommitProgress.awaitXaCommits(connection, unconfirmedIds));
    BiConsumer<RowKey, CapturedRow> filter =
        (key, row) -> {
          if (key.id() != null && ids.contains(key.id())) {
            consumer.accept(key, row);
          }
        };
    control.call(
        connection ->
            connection.execute(
                table.formatSelect() + " WHERE " + table.matchIds(ids),
                row -> table.mapper().deliverRow(row.cells(), filter)));
  }

  @Override
  public List<LedgerEntry> readLedger() {
    return control.call(LedgerTable.forDatabase(control.getDatabase())::readEntries);
  }

  /** After a failover, the deposed primary may still serve the open connections. */
  @Override
  public long checkRetainedBytes() {
    stalledCheckCount = decoder.isBehindBarrier() ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount > MAX_STALLED_CHECK_COUNT) {
      throw control
          .getDatabase()
          .createUnreachable("it sends no events, although its binary log has more");
    }
    openCheckedConnection().close();
    if (control.call(ServerSettings::isReplica)) {
      throw control.getDatabase().createUnreachable("it has become a replica or read-only");
    }
    control.call(connection -> CommitProgress.removeFinished(connection, unconfirmedIds));
    control.call(this::verifyDefinitions);
    return 0;
  }

  /** Detects the DDL of a session with sql_log_bin = 0, such as one that restores a dump. */
  private boolean verifyDefinitions(MysqlConnection connection) throws IOException {
    for (WatchedTable table : tables.listTables()) {
      Table bound = table.getDefinition();
      try {
        if (!Table.read(connection, bound.name()).describeLayout().equals(bound.describeLayout())) {
          throw new ContinuityException("DDL has changed " + bound.name());
        }
      } catch (ServerException e) {
        // The owner's LOCK TABLES must not stop the stream.
        if (!e.isLockConflict()) {
          throw e;
        }
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    scan.close();
    reader.close();
    control.close();
    decoder.close();
  }
}
