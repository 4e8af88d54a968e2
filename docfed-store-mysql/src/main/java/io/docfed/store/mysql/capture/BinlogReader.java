package io.docfed.store.mysql.capture;

import com.google.common.net.HostAndPort;
import io.docfed.model.Deadline;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.PrimaryCheck;
import io.docfed.source.capture.PrimaryProbe;
import io.docfed.source.capture.ReadAheadQueue;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.Sessions;
import io.docfed.store.mysql.binlog.BinlogEvent;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.EventType;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.OversizedPacketException;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The session that receives the binary log. Its thread reads a bounded number of bytes ahead of the
 * consumer.
 */
final class BinlogReader implements AutoCloseable {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

  /** A file or an offset that the log lacks, or a damaged event. */
  private static final int UNREADABLE_LOG_ERROR = 1236;

  private final MysqlDatabase database;
  private final MysqlConnection connection;
  private final ReadAheadQueue<BinlogEvent> events = new ReadAheadQueue<>();

  /**
   * The session holds this lock, by which other sessions can tell that they have reached its
   * server.
   */
  private final String lockName = "docfed_" + UUID.randomUUID();

  private volatile boolean isClosed;

  private volatile @Nullable RuntimeException failure;

  BinlogReader(MysqlDatabase database, Deadline lifetime) {
    this.database = database;
    connection =
        database.connect(
            Sessions.READ_SETTINGS + "; DO GET_LOCK('%s', 0)".formatted(lockName), lifetime);
  }

  /** The serverId is the same for all readers of one source in one cluster. */
  void startStream(BinlogOffset start, long serverId) {
    if (start.offset() >= 1L << Integer.SIZE) {
      throw new ContinuityException(
          "the server cannot send its binary log from beyond 4 GB of a file");
    }
    try {
      connection.requestBinlog(start.fileName(), start.offset(), serverId);
    } catch (IOException e) {
      throw database.translateError(e);
    }
    Thread.ofPlatform().daemon().name("binlog-reader").start(this::readEvents);
  }

  private void readEvents() {
    try {
      while (!isClosed) {
        BinlogEvent event = parseEvent(connection.readEvent());
        boolean isHandled = event.getType() == EventType.UNPOSITIONED;
        while (!isHandled && !isClosed) {
          isHandled = events.tryAddMessage(event, event.byteCount(), QUEUE_TIMEOUT);
        }
      }
    } catch (IOException e) {
      addFailure(translateError(e));
    } catch (ContinuityException e) {
      addFailure(e);
    } catch (InterruptedException | RuntimeException e) {
      addFailure(database.createUnreachable("the stream of the binary log has failed: " + e));
    } finally {
      connection.abort();
    }
  }

  private void addFailure(RuntimeException cause) {
    failure = cause;
    events.addFailure(cause);
  }

  private static BinlogEvent parseEvent(ByteBuffer bytes) {
    try {
      return BinlogEvent.parseChecked(bytes);
    } catch (IOException | IndexOutOfBoundsException e) {
      throw createFormatError(e);
    }
  }

  static ContinuityException createFormatError(Exception cause) {
    return new ContinuityException(
        "the binary log is unreadable: "
            + (cause instanceof IOException ? cause.getMessage() : cause.toString()));
  }

  private RuntimeException translateError(IOException error) {
    // The same number also says that a newer reader with this server id has connected.
    boolean isPermanent =
        error instanceof OversizedPacketException
            || (error instanceof ServerException server
                && server.getNumber() == UNREADABLE_LOG_ERROR
                && !String.valueOf(server.getMessage()).contains("same server_uuid/server_id"));
    return isPermanent ? createFormatError(error) : database.translateError(error);
  }

  /** Returns null if no event arrives within the timeout. */
  @Nullable BinlogEvent pollEvent(Duration timeout) {
    return events.pollMessage(timeout);
  }

  void wakeUp() {
    events.wakeUp();
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Throws SOURCE_UNREACHABLE unless this stream's server is the only primary of the URL. */
  PrimaryCheck verifyPrimary() {
    return PrimaryCheck.createVerified(
        database.source(),
        new PrimaryProbe(
            database.endpoint().hosts().stream()
                .map(
                    host ->
                        new MysqlRoleReader(
                            database.endpoint(), host, session -> readServerId(session, host)))
                .toList()),
        lockName,
        database::createUnreachable);
  }

  private Optional<String> readServerId(MysqlConnection session, HostAndPort host)
      throws IOException {
    return Sessions.isReplica(session)
        ? Optional.empty()
        : Optional.of(hasSameServer(session) ? lockName : host.toString());
  }

  private boolean hasSameServer(MysqlConnection session) throws IOException {
    return !session.queryText("SELECT IS_USED_LOCK('%s')".formatted(lockName)).isEmpty();
  }

  /** Throws unless the other session is with the server that sends this stream. */
  void checkSameServer(ControlConnection other) {
    if (!other.call(this::hasSameServer)) {
      throw Objects.requireNonNullElseGet(
          failure,
          () -> database.createUnreachable("it does not send its binary log to this node"));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    connection.abort();
  }
}
