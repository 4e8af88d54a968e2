package io.docfed.store.mysql.capture;

import com.google.common.base.Splitter;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;
import java.util.stream.Collectors;

/** Tells whether a server has applied another one's transactions without logging them. */
final class ReplicatedPosition {
  private ReplicatedPosition() {}

  /** Returns a text that changes with each such transaction, or an empty one if there is none. */
  static String read(MysqlConnection connection) throws IOException {
    if (connection.isMariaDb()) {
      return connection.queryText(
          "SELECT IF(@@global.log_slave_updates, '', @@global.gtid_slave_pos)");
    }
    String executed =
        connection.queryText("SELECT IF(@@global.log_replica_updates, '', @@global.gtid_executed)");
    String ownId = executed.isEmpty() ? "" : connection.queryText("SELECT @@global.server_uuid");
    return Splitter.on(',')
        .trimResults()
        .splitToStream(executed)
        .filter(range -> !range.startsWith(ownId))
        .collect(Collectors.joining(","));
  }
}
