package io.docfed.store.mongodb.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.store.mongodb.Database;
import io.docfed.store.mongodb.MalformedString;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.jspecify.annotations.Nullable;

/** The change stream of one database on one primary. It ends with that primary's term. */
final class MongoChangeStream implements ChangeStream {
  private static final BsonDocumentCodec CODEC = new BsonDocumentCodec(MalformedString.CODECS);

  /** If no event follows a transaction for this long, an empty barrier ends it. */
  private static final long TRANSACTION_END_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The events of one huge transaction must not keep the session from its lease and barriers. */
  private static final int MAX_EVENTS_PER_POLL = 10_000;

  private final Database database;
  private final BarrierCollection barriers;
  private final EventDecoder decoder;
  private final EventReader reader;
  private final MongoTableReader tableReader;
  private final @Nullable BsonValue electionId;
  private long lastEventNanos;

  /** Whether a barrier has been written since the last event. */
  private boolean expectsEvent;

  /**
   * Starts to read.
   *
   * @param start see {@link EventReader}
   * @param closeAction closes the database
   */
  MongoChangeStream(
      BarrierCollection barriers,
      List<CapturedCollection> collections,
      EventDecoder decoder,
      BsonDocument start,
      Runnable closeAction) {
    this.barriers = barriers;
    this.decoder = decoder;
    database = barriers.database();
    electionId = readElectionId();
    tableReader = new MongoTableReader(database, collections, decoder::getClusterTime, closeAction);
    reader = new EventReader(database, collections, start);
  }

  private @Nullable BsonValue readElectionId() {
    return database.call(database::describeServer).get("electionId");
  }

  @Override
  public @Nullable ChangeEvent pollEvent(Duration timeout) {
    long endNanos = System.nanoTime() + timeout.toNanos();
    ChangeEvent change = decoder.pollEvent();
    for (int eventCount = 0; change == null && eventCount < MAX_EVENTS_PER_POLL; eventCount++) {
      boolean needsEvent = decoder.isInTransaction() && !expectsEvent;
      long barrierNanos = lastEventNanos + TRANSACTION_END_DELAY_NANOS;
      long waitNanos = endNanos - System.nanoTime();
      if (needsEvent) {
        waitNanos = Math.min(waitNanos, barrierNanos - System.nanoTime());
      }
      RawBsonDocument event = reader.pollEvent(Duration.ofNanos(Math.max(0, waitNanos)));
      if (event == null) {
        if (needsEvent && System.nanoTime() - barrierNanos >= 0) {
          emitBarrier("");
        }
        return null;
      }
      lastEventNanos = System.nanoTime();
      expectsEvent = false;
      decoder.decodeEvent(event.decode(CODEC), event.getByteLength());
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
    barriers.writeBarrier(token);
    expectsEvent = true;
  }

  /** DDL is in the stream (M7), and each read waits for the last event's time (M1). */
  @Override
  public void verifyContinuity() {}

  /** The server truncates its oplog by size and age, and keeps nothing for a reader. */
  @Override
  public void acknowledge(byte[] position) {}

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return scanNextRanges(List.of(consumer));
  }

  @Override
  public boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return tableReader.scanNextRanges(consumers);
  }

  @Override
  public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    tableReader.readRows(fragmentIndex, ids, consumer);
  }

  /** The reader may still wait for a former primary that no longer answers. */
  @Override
  public long checkRetainedBytes() {
    if (!Objects.equals(readElectionId(), electionId)) {
      throw database.createUnreachableException("its replica set has elected a new primary");
    }
    return 0;
  }

  @Override
  public void close() {
    reader.close();
    tableReader.close();
  }
}
