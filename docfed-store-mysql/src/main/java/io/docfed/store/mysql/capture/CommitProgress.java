package io.docfed.store.mysql.capture;

import com.google.common.base.Splitter;
import io.docfed.model.Deadline;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Asks how far the server has committed. It logs a transaction before queries see it, and long
 * before while it awaits a semi-synchronous replica.
 */
final class CommitProgress {
  private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final int POLLS_PER_INTERVAL_STEP = 50;

  private interface Condition {
    boolean isMet() throws IOException;
  }

  private CommitProgress() {}

  static List<ResultRow> queryBinlogStatus(MysqlConnection connection) throws IOException {
    return connection.queryRows(
        !connection.isMariaDb() && connection.hasVersion(8, 2, 0)
            ? "SHOW BINARY LOG STATUS"
            : "SHOW MASTER STATUS");
  }

  /**
   * Returns an offset after every transaction that a query has seen, or whose commit has returned.
   */
  static BinlogOffset readLoggedEnd(MysqlConnection connection) throws IOException {
    List<ResultRow> rows = queryBinlogStatus(connection);
    if (rows.isEmpty()) {
      throw new IOException("the binary log is off");
    }
    return new BinlogOffset(rows.getFirst().getText(0), rows.getFirst().getLong(1));
  }

  /**
   * Returns a recent offset between two transactions, before which queries see all but those of XA.
   */
  static BinlogOffset readVisibleEnd(MysqlConnection connection) throws IOException {
    if (connection.isMariaDb()) {
      List<ResultRow> rows = connection.queryRows("SHOW STATUS LIKE 'Binlog\\_snapshot\\_%'");
      return new BinlogOffset(rows.getFirst().getText(1), rows.getLast().getLong(1));
    }
    BinlogOffset end = readLoggedEnd(connection);
    awaitVisibility(connection, end);
    return end;
  }

  /**
   * Waits until queries see the transactions, other than of XA, up to the end of one that is
   * logged.
   */
  static void awaitVisibility(MysqlConnection connection, BinlogOffset end) throws IOException {
    if (connection.isMariaDb()) {
      waitUntilVisible(() -> !readVisibleEnd(connection).isBefore(end));
      return;
    }
    // A session owns its GTID from before it logs the transaction until it has committed.
    Set<String> ownedIds = listOwnedGtids(connection);
    waitUntilVisible(
        () -> {
          if (!ownedIds.isEmpty()) {
            ownedIds.retainAll(listOwnedGtids(connection));
          }
          return ownedIds.isEmpty();
        });
  }

  /** The variable is a list of UUID:NUMBER#THREAD:NUMBER#THREAD. */
  private static Set<String> listOwnedGtids(MysqlConnection connection) throws IOException {
    Set<String> ids = new HashSet<>();
    for (String part :
        Splitter.onPattern("[:,]")
            .trimResults()
            .split(connection.queryText("SELECT @@global.gtid_owned"))) {
      if (part.contains("#")) {
        ids.add(part);
      }
    }
    return ids;
  }

  /** Waits until none of the transactions is prepared any more, and empties the set. */
  static boolean awaitXaCommits(MysqlConnection connection, Set<XaId> ids) throws IOException {
    waitUntilVisible(() -> removeFinished(connection, ids));
    return true;
  }

  /** Waits for a while until the transactions have ended, and returns those that have not. */
  static Set<XaId> drainPrepared(MysqlConnection connection, Set<XaId> ids, Duration timeout)
      throws IOException {
    Set<XaId> remainingIds = new HashSet<>(ids);
    var _ = pollUntil(() -> removeFinished(connection, remainingIds), timeout);
    return remainingIds;
  }

  /** Returns whether none of the ids is left. */
  static boolean removeFinished(MysqlConnection connection, Set<XaId> ids) throws IOException {
    if (!ids.isEmpty()) {
      ids.retainAll(XaId.listPrepared(connection));
    }
    return ids.isEmpty();
  }

  private static void waitUntilVisible(Condition condition) throws IOException {
    if (!pollUntil(condition, VISIBILITY_TIMEOUT)) {
      throw new IOException(
          "a logged transaction stays invisible; it may await a semi-synchronous replica");
    }
  }

  private static boolean pollUntil(Condition condition, Duration timeout) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    for (long pollCount = 1; !condition.isMet(); pollCount++) {
      if (deadline.isExpired()) {
        return false;
      }
      LockSupport.parkNanos(
          POLL_INTERVAL.toNanos() * Math.ceilDiv(pollCount, POLLS_PER_INTERVAL_STEP));
    }
    return true;
  }
}
