package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.ReadAheadQueue;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.driver.OversizedRowException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** The replication connection. Its thread reads a bounded number of bytes ahead of the consumer. */
final class ReplicationReader implements AutoCloseable {
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  /**
   * A missing WAL segment or publication, and an unreadable WAL record. No retry gets past them.
   */
  private static final Set<String> PERMANENT_STATES = Set.of("58P01", "42704", "XX000", "XX001");

  private final MappedDatabase database;
  private final Deadline lifetime;
  private final Runnable canceller = this::abort;
  private final ReadAheadQueue<ByteBuffer> messages = new ReadAheadQueue<>();
  private volatile @Nullable Connection connection;
  private volatile long acknowledgedLsn;
  private volatile boolean isClosed;
  private int serverProcessId;

  ReplicationReader(MappedDatabase database, Deadline lifetime) {
    this.database = database;
    this.lifetime = lifetime;
    lifetime.addCancelListener(canceller);
  }

  private PGConnection connect() throws SQLException {
    if (connection == null) {
      connection = database.connectForReplication();
      lifetime.check();
    }
    return requireNonNull(connection).unwrap(PGConnection.class);
  }

  /** Blocks until the owner's running transactions have ended. */
  void createSlot(String slotName) throws SQLException {
    var _ = connect();
    try (Statement statement = requireNonNull(connection).createStatement()) {
      statement.execute(
          "CREATE_REPLICATION_SLOT " + slotName + " LOGICAL pgoutput NOEXPORT_SNAPSHOT");
    }
  }

  /** Starts at the position's own transaction. */
  void startStream(WalPosition position, String publicationName) {
    try {
      PGReplicationStream stream =
          connect()
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(position.slotName())
              .withStartPosition(position.getLsn())
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", publicationName)
              .withSlotOption("messages", true)
              .withStatusInterval((int) STATUS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
              // By default the driver acknowledges the position of each keepalive message.
              .withAutomaticFlush(false)
              .start();
      serverProcessId = connect().getBackendPID();
      Thread.ofPlatform().daemon().name("replication-reader").start(() -> readMessages(stream));
    } catch (SQLException e) {
      throw translateError(e);
    }
  }

  int getServerProcessId() {
    return serverProcessId;
  }

  private void readMessages(PGReplicationStream stream) {
    RuntimeException failure = database.createUnreachable("it has ended the replication stream");
    try {
      for (ByteBuffer message = stream.read();
          message != null && !isClosed;
          message = stream.read()) {
        // The server disconnects a client that does not answer within wal_sender_timeout.
        while (!messages.tryAddMessage(message, message.capacity(), STATUS_INTERVAL)) {
          stream.forceUpdateStatus();
        }
        LogSequenceNumber lsn = LogSequenceNumber.valueOf(acknowledgedLsn);
        stream.setFlushedLSN(lsn);
        stream.setAppliedLSN(lsn);
      }
    } catch (SQLException e) {
      failure = translateError(e);
    } catch (InterruptedException | RuntimeException e) {
      failure = database.createUnreachable("the replication stream has failed: " + e);
    } finally {
      abort();
      messages.addFailure(failure);
    }
  }

  private RuntimeException translateError(SQLException error) {
    OversizedRowException oversized = OversizedRowException.findCause(error);
    if (oversized != null) {
      // A scan reads only the mapped columns.
      return new ContinuityException("the stream cannot pass a change: " + oversized.getMessage());
    }
    DocfedException translated = database.translateError(error);
    return PERMANENT_STATES.contains(String.valueOf(error.getSQLState()))
        ? new ContinuityException("the replication slot is unreadable: " + translated.getMessage())
        : translated;
  }

  /** Returns the next message of pgoutput, or null if none arrives within the timeout. */
  @Nullable ByteBuffer pollMessage(Duration timeout) {
    return messages.pollMessage(timeout);
  }

  void wakeUp() {
    messages.wakeUp();
  }

  /** The next status update carries the position. */
  void acknowledge(WalPosition position) {
    acknowledgedLsn = position.commitLsn();
  }

  private void abort() {
    isClosed = true;
    ControlConnection.abort(connection);
  }

  @Override
  public void close() {
    lifetime.removeCancelListener(canceller);
    abort();
  }
}
