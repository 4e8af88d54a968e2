package io.docfed.store.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Distinguishes slow work from a managed database that answers, but completes no write. */
final class WriteProbe {
  private static final Logger LOG = LoggerFactory.getLogger(WriteProbe.class);

  /** A connection costs the server a new process, so work that ends within this time needs none. */
  private static final long CONNECT_DELAY_SECONDS = 1;

  private static final int MAX_CANCEL_COUNT = 3;
  private static final Duration CANCEL_INTERVAL = Duration.ofMillis(300);

  /**
   * A row lock is written to the WAL, so its commit waits for the disk and the synchronous
   * standbys. This one changes no data, and does not conflict with the writer's updates.
   */
  private static final String STATEMENTS =
      "SET synchronous_commit = on; SET statement_timeout = 0; SET lock_timeout = '1s'; SELECT FROM {} FOR KEY SHARE";

  private WriteProbe() {}

  /**
   * Returns once the running work, or a commit on a new connection, has succeeded or failed.
   *
   * @param progress completes with true when the work ends. The commit completes it with false
   */
  static void awaitProgress(PostgresSettings settings, CompletableFuture<Boolean> progress) {
    if (progress.copy().completeOnTimeout(false, CONNECT_DELAY_SECONDS, TimeUnit.SECONDS).join()) {
      return;
    }
    try (Connection connection = settings.endpoint().connect()) {
      Thread commit =
          Thread.startVirtualThread(() -> commitRowLock(settings, connection, progress));
      if (progress.join()) {
        cancelCommit(connection, commit);
      }
    } catch (SQLException e) {
      LOG.debug("The connection of a write probe failed", e);
    }
  }

  /** A backend that waits for a standby does not notice a closed socket, and would remain. */
  private static void cancelCommit(Connection connection, Thread commit) throws SQLException {
    try {
      // The server ignores a request that arrives before its statement, so it is repeated.
      for (int i = 0; i < MAX_CANCEL_COUNT && commit.isAlive(); i++) {
        connection.unwrap(PGConnection.class).cancelQuery();
        Uninterruptibles.joinUninterruptibly(commit, CANCEL_INTERVAL);
      }
    } finally {
      connection.abort(Runnable::run);
    }
  }

  private static void commitRowLock(
      PostgresSettings settings, Connection connection, CompletableFuture<Boolean> progress) {
    try {
      Sql.of(STATEMENTS, settings.getSideTable(SideTables.STATE)).execute(connection);
    } catch (SQLException e) {
      // A database that refuses a write is not stalled.
      LOG.debug("A write probe failed", e);
    } finally {
      progress.complete(false);
    }
  }
}
