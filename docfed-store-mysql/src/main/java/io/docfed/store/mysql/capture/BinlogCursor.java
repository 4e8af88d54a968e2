package io.docfed.store.mysql.capture;

import io.docfed.source.capture.ContinuityException;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.protocol.WireFormat;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Tracks a stream's offset, and proves that it continues a position within one run of one server. A
 * restart is never continuous: the data may have been restored, recovered differently from the log,
 * or changed with the log off. It does no I/O.
 */
final class BinlogCursor {
  private static final int STARTUP_TIME_OFFSET = 52;

  private final StreamPosition start;
  private BinlogOffset offset;
  private BinlogOffset lastEventStart;
  private int lastChecksum;

  /** 0 until the format description of the offset's file. */
  private long fileOrigin;

  private boolean isReplaying = true;

  BinlogCursor(StreamPosition start) {
    this.start = start;
    offset = start.replayStart();
    lastEventStart = offset;
  }

  BinlogOffset getOffset() {
    return offset;
  }

  /**
   * Returns whether the events so far precede the start position, so that their changes are known.
   */
  boolean isReplaying() {
    return isReplaying;
  }

  /** Returns whether {@link #createPosition} can prove the offset. */
  boolean hasPosition() {
    return !isReplaying && fileOrigin != 0;
  }

  StreamPosition createPosition(Optional<BinlogOffset> oldestPrepared) {
    return new StreamPosition(
        start.fingerprint(),
        oldestPrepared.orElse(lastEventStart),
        offset,
        fileOrigin,
        lastChecksum);
  }

  /**
   * The server announces each file by an artificial event, but ends one by a real event only while
   * it runs.
   */
  void rotateFile(BinlogEvent event) {
    ByteBuffer body = event.body();
    long firstOffset = body.getLong();
    String fileName = WireFormat.readText(body, body.remaining());
    if (!event.isArtificial()) {
      offset = new BinlogOffset(fileName, firstOffset);
      lastEventStart = offset;
      fileOrigin = 0;
      checkReplay();
    } else if (!fileName.equals(offset.fileName())) {
      throw createRestartError();
    }
  }

  static ContinuityException createRestartError() {
    return new ContinuityException(
        "the server has restarted, so its tables may differ from its binary log");
  }

  void beginFile(BinlogEvent formatDescription) {
    fileOrigin = formatDescription.origin();
    if (isReplaying
        && offset.fileName().equals(start.end().fileName())
        && start.fileOrigin() != 0
        && start.fileOrigin() != fileOrigin) {
      throw createMismatchError();
    }
    if (!isReplaying && formatDescription.body().getInt(STARTUP_TIME_OFFSET) != 0) {
      throw createRestartError();
    }
    checkReplay();
    if (!formatDescription.isArtificial()) {
      advance(formatDescription);
      // The server may send it with other fields the next time.
      lastEventStart = offset;
      checkReplay();
    }
  }

  /** Moves past an event. MariaDB 11.4 gives no offset to the inner events of a transaction. */
  void advance(BinlogEvent event) {
    if (!event.isArtificial()) {
      long end =
          offset.offset() + Integer.toUnsignedLong(event.endOffset() - (int) offset.offset());
      lastEventStart = new BinlogOffset(offset.fileName(), end - event.byteCount());
      offset = new BinlogOffset(offset.fileName(), end);
      lastChecksum = event.checksum();
    }
  }

  /** Ends the replay once the last event of the start position has been decoded. */
  void checkReplay() {
    if (!isReplaying || offset.isBefore(start.end()) || fileOrigin == 0) {
      return;
    }
    if (!offset.equals(start.end())
        || (!lastEventStart.equals(offset) && lastChecksum != start.checksum())) {
      throw createMismatchError();
    }
    isReplaying = false;
  }

  private ContinuityException createMismatchError() {
    return new ContinuityException(
        "the binary log no longer has the event at %s, as after a failover, a restore or a reset"
            .formatted(start.end()));
  }
}
