package io.docfed.store.postgresql.capture;

import com.google.common.base.Splitter;
import io.docfed.model.Deadline;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.EventQueue;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.PrimaryCheck;
import io.docfed.source.capture.TableScan;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The stream of one replication slot. */
final class PostgresChangeStream implements ChangeStream {
  private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration VISIBILITY_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration SLOT_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_PENDING_XID_COUNT = 100_000;

  /**
   * The bound tables, and the position after which the stream delivers.
   *
   * @param tableIds see {@link CatalogFingerprint.Reading}
   */
  record Start(List<CapturedTable> tables, Set<Long> tableIds, WalPosition position) {}

  private final ControlConnection control;
  private final ReplicationReader reader;
  private final CatalogFingerprint fingerprint;
  private final ReplicationSlots slots;
  private final Publication publication;
  private final PrimaryCheck primaryCheck;
  private final LedgerTable ledger;
  private final long clusterId;
  private final Start start;
  private final TableScan<ControlConnection> scan;
  private final PgOutputDecoder decoder;
  private final EventQueue events;

  /** Delivered transactions that may still be invisible, as while they await a standby. */
  private final List<Integer> pendingXids = new ArrayList<>();

  PostgresChangeStream(
      ControlConnection control,
      ReplicationReader reader,
      CatalogFingerprint fingerprint,
      ReplicationSlots slots,
      Publication publication,
      PrimaryCheck primaryCheck,
      long clusterId,
      Start start) {
    this.publication = publication;
    this.primaryCheck = primaryCheck;
    ledger = LedgerTable.forPublication(publication);
    this.control = control;
    this.reader = reader;
    this.fingerprint = fingerprint;
    this.slots = slots;
    this.clusterId = clusterId;
    this.start = start;
    scan = ScannedTable.createScan(control, this::openScanConnection, start.tables());
    List<JoinedTable> joinedTables = new ArrayList<>();
    for (CapturedTable table : start.tables()) {
      HeaderJoin join = table.getJoin();
      if (join != null) {
        joinedTables.add(new JoinedTable(table, start.tables().getFirst(), join, control));
      }
    }
    events =
        new EventQueue(
            !joinedTables.isEmpty(),
            this::emitBarrier,
            () -> {
              awaitVisibility();
              return true;
            });
    decoder = new PgOutputDecoder(start, joinedTables, events::addEntry, pendingXids::add);
  }

  /** Waits until every transaction from before the slot's creation is visible or aborted. */
  void awaitEarlierTransactions(Deadline lifetime) {
    Sql newXid =
        Sql.bind(
            control.call(
                connection ->
                    Sql.of("SELECT pg_current_xact_id()::text")
                        .queryStrings(connection)
                        .getFirst()),
            "xid8");
    Sql hasPassed = Sql.of("SELECT WHERE pg_snapshot_xmin(pg_current_snapshot()) > {}", newXid);
    while (!control.call(hasPassed::queryExists)) {
      lifetime.check();
      LockSupport.parkNanos(SLOT_POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public @Nullable ChangeEvent pollEvent(Duration timeout) {
    return events.pollEvent(timeout, this::decodeNextMessage);
  }

  private boolean decodeNextMessage(Duration timeout) {
    if (pendingXids.size() > MAX_PENDING_XID_COUNT) {
      awaitVisibility();
    }
    ByteBuffer message = reader.pollMessage(timeout);
    if (message != null) {
      decoder.decodeMessage(message);
    }
    return message != null;
  }

  @Override
  public void wakeUp() {
    reader.wakeUp();
  }

  @Override
  public void emitBarrier(String token) {
    Sql statement =
        Sql.of(
            "SELECT pg_logical_emit_message(true, {}, {})",
            Sql.bind(PgOutputDecoder.BARRIER_PREFIX, "text"),
            Sql.bind(token, "text"));
    control.call(statement::queryStrings);
  }

  @Override
  public void verifyContinuity() {
    awaitVisibility();
    control.call(
        connection -> {
          fingerprint.verify(connection, start.position().fingerprint());
          return true;
        });
  }

  private void awaitVisibility() {
    Deadline deadline = Deadline.after(VISIBILITY_TIMEOUT);
    while (!pendingXids.isEmpty()) {
      removeVisibleXids(
          control.call(Sql.of("SELECT pg_current_snapshot()::text")::queryStrings).getFirst());
      if (!pendingXids.isEmpty()) {
        if (deadline.isExpired()) {
          throw control
              .getDatabase()
              .createUnreachable(
                  "a committed transaction stays invisible; it may await a synchronous standby");
        }
        LockSupport.parkNanos(VISIBILITY_POLL_INTERVAL.toNanos());
      }
    }
  }

  /**
   * A snapshot is {@code xmin:xmax:running,...} with 64-bit ids, of which the stream has 32 bits.
   */
  private void removeVisibleXids(String snapshot) {
    List<Integer> xids =
        Splitter.onPattern("[:,]")
            .omitEmptyStrings()
            .splitToStream(snapshot)
            .map(text -> (int) Long.parseLong(text))
            .toList();
    int firstUnassignedXid = xids.get(1);
    Set<Integer> runningXids = Set.copyOf(xids.subList(2, xids.size()));
    pendingXids.removeIf(xid -> xid - firstUnassignedXid < 0 && !runningXids.contains(xid));
  }

  @Override
  public void acknowledge(byte[] position) {
    reader.acknowledge(WalPosition.decode(position));
  }

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return scanNextRanges(List.of(consumer));
  }

  @Override
  public boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return scan.scanNextRanges(consumers);
  }

  /** The URL may denote another server by now, whose rows this stream's barriers do not cover. */
  private ControlConnection openScanConnection() {
    ControlConnection opened = control.createSibling();
    try {
      checkServer(opened.call(this::hasReader));
      return opened;
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  private boolean hasReader(Connection connection) throws SQLException {
    return slots.hasReader(connection, start.position().slotName(), reader.getServerProcessId());
  }

  private void checkServer(boolean hasReader) {
    if (!hasReader) {
      throw control
          .getDatabase()
          .createUnreachable("it no longer serves the slot " + start.position().slotName());
    }
  }

  @Override
  public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    CapturedTable table =
        start.tables().stream()
            .filter(candidate -> candidate.getFragmentIndex() == fragmentIndex)
            .findFirst()
            .orElseThrow();
    control.readTexts(
        table.selectDocuments(ids), texts -> table.getMapper().deliverRow(texts, consumer));
  }

  @Override
  public List<LedgerEntry> readLedger() {
    return control.call(
        connection -> ledger.readEntries(connection, LedgerEntry.Range.WITHOUT_RECORDS));
  }

  @Override
  public List<LedgerEntry> readLedgerEntries(List<String> names) {
    return control.call(connection -> ledger.readEntries(connection, names));
  }

  /** After a failover, the deposed primary may still serve the open connections. */
  @Override
  public CompletableFuture<Boolean> verifyPrimary() {
    CompletableFuture<Boolean> verdict = primaryCheck.startCheck();
    CompletableFuture<?> _ = verdict.whenComplete((_, _) -> wakeUp());
    return verdict;
  }

  @Override
  public long checkRetainedBytes() {
    String slotName = start.position().slotName();
    checkServer(control.call(this::hasReader));
    return control.call(
        connection -> {
          if (Sql.of("SELECT WHERE {}", Prerequisites.MAY_BE_SYNCHRONOUS).queryExists(connection)) {
            throw control
                .getDatabase()
                .createError("synchronous_standby_names now matches the stream of docfed");
          }
          publication.dropIfBlockingUpdates(connection, control.getDatabase());
          slots.dropIdleSlots(connection, clusterId, slotName);
          return slots.readRetainedBytes(connection, slotName);
        });
  }

  @Override
  public void close() {
    primaryCheck.releaseConnections();
    scan.close();
    reader.close();
    control.close();
  }
}
