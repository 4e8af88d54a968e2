package io.docfed.store.mysql.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.EventQueue;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.PrimaryCheck;
import io.docfed.source.capture.StreamEntry;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.Sessions;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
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
  private final PrimaryCheck primaryCheck;
  private final String replicatedPosition;
  private final IdSpellingCheck spellingCheck;
  private final WatchedTables tables;
  private final ChangeDecoder decoder;
  private final MysqlTableReader tableReader;
  private final EventQueue events;

  private @Nullable BinlogOffset visibleEnd;

  /** The status checks since the last event, in each of which the log had more. */
  private int stalledCheckCount;

  MysqlChangeStream(
      ControlConnection control,
      BinlogReader reader,
      PrimaryCheck primaryCheck,
      String replicatedPosition,
      WatchedTables tables,
      ChangeDecoder decoder) {
    this.primaryCheck = primaryCheck;
    this.replicatedPosition = replicatedPosition;
    spellingCheck = new IdSpellingCheck(tables.listMappedTables());
    this.control = control;
    this.reader = reader;
    this.tables = tables;
    this.decoder = decoder;
    events =
        new EventQueue(
            tables.listMappedTables().stream().anyMatch(table -> table.join() != null),
            this::emitBarrier,
            () -> {
              verifyContinuity();
              return control.call(
                  connection ->
                      CommitProgress.removeFinished(connection, decoder.getUnconfirmedIds()));
            });
    tableReader =
        new MysqlTableReader(control, this::openCheckedConnection, tables.listMappedTables());
  }

  @Override
  public @Nullable ChangeEvent pollEvent(Duration timeout) {
    ChangeEvent event = events.pollEvent(timeout, this::decodeNextEntry);
    if (event != null) {
      spellingCheck.addEvent(event);
    }
    return event;
  }

  private boolean decodeNextEntry(Duration timeout) {
    if (decoder.getCommittingIds().size() > MAX_COMMITTING_ID_COUNT || spellingCheck.isFull()) {
      verifyContinuity();
    }
    long endNanos = System.nanoTime() + timeout.toNanos();
    StreamEntry entry = decoder.pollEntry();
    for (int eventCount = 0; entry == null && eventCount < MAX_EVENTS_PER_POLL; eventCount++) {
      BinlogEvent event =
          reader.pollEvent(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
      if (event == null) {
        return false;
      }
      stalledCheckCount = 0;
      decoder.decodeEvent(event);
      entry = decoder.pollEntry();
    }
    if (entry != null) {
      events.addEntry(entry);
    }
    return entry != null;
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
    if (!control.call(ReplicatedPosition::read).equals(replicatedPosition)) {
      throw new ContinuityException("the server has replicated without logging");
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
          decoder
              .getUnconfirmedIds()
              .addAll(
                  CommitProgress.drainPrepared(
                      connection, decoder.getCommittingIds(), XA_COMMIT_TIMEOUT));
          decoder.getCommittingIds().clear();
          spellingCheck.verifyIds(connection);
          return true;
        });
    visibleEnd = end;
  }

  /** The server discards its log by age, and keeps nothing for a reader. */
  @Override
  public void acknowledge(byte[] position) {}

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return tableReader.scanNextRange(consumer);
  }

  @Override
  public boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return tableReader.scanNextRanges(consumers);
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
    control.call(
        connection -> CommitProgress.awaitXaCommits(connection, decoder.getUnconfirmedIds()));
    tableReader.readRows(fragmentIndex, ids, consumer);
  }

  @Override
  public List<LedgerEntry> readLedger() {
    LedgerTable ledger = awaitLedger();
    return control.call(
        connection -> ledger.readEntries(connection, LedgerEntry.Range.WITHOUT_RECORDS));
  }

  @Override
  public List<LedgerEntry> readLedgerEntries(List<String> names) {
    LedgerTable ledger = awaitLedger();
    return control.call(connection -> ledger.readEntries(connection, names));
  }

  /** The server logs the commit of an XA transaction before reads see it. */
  private LedgerTable awaitLedger() {
    String qualifier = control.getDatabase().getObjectName();
    Set<XaId> amendmentIds =
        decoder.getUnconfirmedIds().stream()
            .filter(id -> id.branchQualifier().equals(qualifier))
            .collect(Collectors.toCollection(HashSet::new));
    control.call(connection -> CommitProgress.awaitXaCommits(connection, amendmentIds));
    return LedgerTable.forDatabase(control.getDatabase());
  }

  /**
   * After a failover, the deposed primary may still serve the open connections. A reader that has
   * failed no longer marks its server, and {@link #pollEvent} throws its cause.
   */
  @Override
  public CompletableFuture<Boolean> verifyPrimary() {
    CompletableFuture<Boolean> verdict =
        primaryCheck
            .startCheck()
            .exceptionallyCompose(
                error ->
                    reader.hasFailed()
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(error));
    CompletableFuture<?> _ = verdict.whenComplete((_, _) -> wakeUp());
    return verdict;
  }

  @Override
  public long checkRetainedBytes() {
    stalledCheckCount = decoder.isBehindBarrier() ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount > MAX_STALLED_CHECK_COUNT) {
      throw control
          .getDatabase()
          .createUnreachable("it sends no events, although its binary log has more");
    }
    reader.checkSameServer(control);
    if (control.call(Sessions::isReplica)) {
      throw control.getDatabase().createUnreachable("it has become a replica or read-only");
    }
    control.call(
        connection -> CommitProgress.removeFinished(connection, decoder.getUnconfirmedIds()));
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
    primaryCheck.releaseConnections();
    reader.close();
    tableReader.close();
    decoder.close();
  }
}
