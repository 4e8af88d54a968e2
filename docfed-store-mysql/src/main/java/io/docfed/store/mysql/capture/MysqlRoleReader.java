package io.docfed.store.mysql.capture;

import com.google.common.net.HostAndPort;
import io.docfed.model.Deadline;
import io.docfed.source.capture.PrimaryProbe;
import io.docfed.source.capture.PrimaryProbe.Answer;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.protocol.Endpoint;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Asks one host whether it is a primary. Thread-safe. */
final class MysqlRoleReader implements PrimaryProbe.RoleReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int SHUTDOWN_ERROR = 1053;

  private final Endpoint endpoint;
  private final HostAndPort host;
  private final ControlConnection.Work<Optional<String>> serverIdQuery;

  /** The last connection to a replica, which still answers if the server admits no new one. */
  private final AtomicReference<@Nullable MysqlConnection> spare = new AtomicReference<>();

  private volatile boolean keepsSpare;

  /** The serverIdQuery returns none for a replica. */
  MysqlRoleReader(
      Endpoint endpoint, HostAndPort host, ControlConnection.Work<Optional<String>> serverIdQuery) {
    this.endpoint = endpoint;
    this.host = host;
    this.serverIdQuery = serverIdQuery;
  }

  @Override
  public Answer readRole() {
    try {
      return queryRole(MysqlConnection.open(endpoint, host, TIMEOUT, Deadline.createUnlimited()));
    } catch (IOException e) {
      boolean isRunning =
          e instanceof SSLHandshakeException
              || (e instanceof ServerException refusal && refusal.getNumber() != SHUTDOWN_ERROR);
      Answer failure = new Answer(host.toString(), null, e, isRunning);
      MysqlConnection kept = isRunning ? spare.getAndSet(null) : null;
      try {
        return kept == null ? failure : queryRole(kept);
      } catch (IOException _) {
        return failure;
      }
    }
  }

  /** Closes the session, or keeps it as the spare. */
  private Answer queryRole(MysqlConnection session) throws IOException {
    MysqlConnection unused = session;
    try {
      Optional<String> serverId = serverIdQuery.run(session);
      if (serverId.isEmpty()) {
        unused = exchangeSpare(session);
      }
      return new Answer(host.toString(), serverId.orElse(null), null, false);
    } finally {
      if (unused != null) {
        unused.close();
      }
    }
  }

  private synchronized @Nullable MysqlConnection exchangeSpare(MysqlConnection session) {
    return keepsSpare ? spare.getAndSet(session) : session;
  }

  @Override
  public void keepConnection() {
    keepsSpare = true;
  }

  @Override
  public synchronized void releaseConnection() {
    keepsSpare = false;
    Optional.ofNullable(spare.getAndSet(null)).ifPresent(MysqlConnection::close);
  }
}
