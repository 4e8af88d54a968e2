package io.docfed.store.mysql.capture;

import com.google.common.collect.Lists;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.StreamEntry;
import io.docfed.store.mysql.amendment.LoggedPrepares;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.TransactionPayload;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.catalog.TableName;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the binary log and the barriers into a stream's events. It does no I/O. */
final class ChangeDecoder implements TransactionDecoder.Listener, AutoCloseable {
  /**
   * What the scan of a new stream sees: all XA transactions that have committed up to end, except
   * those with unfinishedIds.
   */
  record ScanHorizon(BinlogOffset end, Set<XaId> unfinishedIds) {}

  private record PendingBarrier(String token, BinlogOffset offset) {}

  private final BinlogCursor cursor;
  private final TransactionDecoder transactions;
  private final ScanHorizon horizon;
  private final String branchQualifier;
  private final LoggedPrepares loggedPrepares;
  private final Deque<StreamEntry> events = new ArrayDeque<>();
  private final Deque<PendingBarrier> barriers = new ArrayDeque<>();

  /** Delivered XA transactions that the server may still list as prepared. */
  private final Set<XaId> committingIds = new HashSet<>();

  /**
   * Those of them that have stayed listed. The id may be a later transaction's, so only reads wait
   * for them.
   */
  private final Set<XaId> unconfirmedIds = new HashSet<>();

  private @Nullable TransactionPayload payload;
  private boolean needsCommit;
  private BinlogOffset lastChangeEnd;

  /** The commit of an XA transaction with the branchQualifier is an amendment's echo. */
  ChangeDecoder(
      WatchedTables tables,
      StreamPosition start,
      ScanHorizon horizon,
      String branchQualifier,
      LoggedPrepares loggedPrepares) {
    this.loggedPrepares = loggedPrepares;
    this.horizon = horizon;
    this.branchQualifier = branchQualifier;
    cursor = new BinlogCursor(start);
    transactions = new TransactionDecoder(tables, this);
    lastChangeEnd = start.replayStart();
  }

  BinlogOffset getOffset() {
    return cursor.getOffset();
  }

  /** Returns the end of the last transaction that had a change. */
  BinlogOffset getLastChangeEnd() {
    return lastChangeEnd;
  }

  /** The caller clears the set. */
  Set<XaId> getCommittingIds() {
    return committingIds;
  }

  /** The caller adds to the set, and removes from it. */
  Set<XaId> getUnconfirmedIds() {
    return unconfirmedIds;
  }

  boolean isBehindBarrier() {
    return !barriers.isEmpty()
        && (!cursor.hasPosition() || cursor.getOffset().isBefore(barriers.element().offset()));
  }

  /** The barrier arrives once the stream has passed the offset. */
  void addBarrier(String token, BinlogOffset offset) {
    barriers.add(new PendingBarrier(token, offset));
  }

  /** Returns the next entry, or null if that needs a call of {@link #decodeEvent}. */
  @Nullable StreamEntry pollEntry() {
    while (events.isEmpty() && payload != null) {
      decodeSafely(null);
    }
    if (events.isEmpty() && transactions.isBetweenTransactions() && cursor.hasPosition()) {
      while (!barriers.isEmpty() && !cursor.getOffset().isBefore(barriers.element().offset())) {
        events.add(new StreamEntry.Event(new ChangeEvent.Barrier(barriers.remove().token())));
      }
      if (needsCommit) {
        lastChangeEnd = cursor.getOffset();
      }
      if (needsCommit || !events.isEmpty()) {
        events.add(
            new StreamEntry.Event(
                new ChangeEvent.Commit(
                    cursor.createPosition(transactions.findOldestPrepared()).encode())));
        needsCommit = false;
      }
    }
    return events.poll();
  }

  void decodeEvent(BinlogEvent event) {
    decodeSafely(event);
  }

  /** Decodes the next event of the compressed transaction for null. */
  private void decodeSafely(@Nullable BinlogEvent event) {
    try {
      if (event == null) {
        decodePayloadEvent();
      } else {
        decodeOuterEvent(event);
      }
    } catch (IOException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException e) {
      throw BinlogReader.createFormatError(e);
    }
    if (payload == null) {
      cursor.checkReplay();
    }
  }

  private void decodeOuterEvent(BinlogEvent event) throws IOException {
    switch (event.getType()) {
      case STOP -> throw BinlogCursor.createRestartError();
      case ROTATE -> cursor.rotateFile(event);
      case FORMAT_DESCRIPTION -> cursor.beginFile(event);
      case TRANSACTION_PAYLOAD -> {
        payload = new TransactionPayload(event);
        cursor.advance(event);
      }
      default -> {
        BinlogOffset offset = cursor.getOffset();
        cursor.advance(event);
        transactions.decodeEvent(event, offset);
      }
    }
  }

  private void decodePayloadEvent() throws IOException {
    BinlogEvent event = payload == null ? null : payload.readEvent();
    if (event == null) {
      close();
    } else {
      transactions.decodeEvent(event, cursor.getOffset());
    }
  }

  @Override
  public void addChange(StreamEntry change) {
    if (!cursor.isReplaying()) {
      events.add(change);
      needsCommit = true;
    }
  }

  @Override
  public void recordXaPrepare(XaId id, List<StreamEntry> changes, Set<TableName> unmappedTables) {
    if (id.branchQualifier().equals(branchQualifier)) {
      // A source with amendments has no join, and so no other entries.
      loggedPrepares.recordPrepare(
          id.globalId(),
          Lists.transform(changes, change -> ((StreamEntry.Event) change).event()),
          unmappedTables);
    }
    committingIds.remove(id);
    unconfirmedIds.remove(id);
  }

  @Override
  public void recordXaCommit(XaId id, boolean isPrepareKnown) {
    if (cursor.isReplaying()) {
      return;
    }
    if (!isPrepareKnown
        && (horizon.end().isBefore(cursor.getOffset()) || horizon.unfinishedIds().contains(id))) {
      throw new ContinuityException(
          "the XA transaction %s has committed, and was prepared before capture began"
              .formatted(id));
    }
    if (id.branchQualifier().equals(branchQualifier)) {
      addChange(new StreamEntry.Event(new ChangeEvent.Barrier(id.globalId())));
    }
    if (needsCommit) {
      committingIds.add(id);
    }
  }

  @Override
  public void close() {
    try {
      if (payload != null) {
        payload.close();
      }
    } catch (IOException e) {
      throw BinlogReader.createFormatError(e);
    } finally {
      payload = null;
    }
  }
}
