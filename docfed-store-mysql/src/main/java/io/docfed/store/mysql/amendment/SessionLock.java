package io.docfed.store.mysql.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;

/** A user-level lock, by which other sessions see that its holder's session has not ended. */
public record SessionLock(String name) {
  /** Some connection of the running nodes of a source with amendments holds it. */
  public static SessionLock forSource(MysqlDatabase database) {
    return forKey(LedgerTable.forDatabase(database).name().toString());
  }

  /** The session that has prepared the transaction holds it. */
  static SessionLock forTransaction(XaId id) {
    return forKey(id.toString());
  }

  /** A lock's name has at most 64 characters. */
  private static SessionLock forKey(String key) {
    return new SessionLock("docfed:" + Hashing.murmur3_128().hashString(key, UTF_8));
  }

  /** Returns a statement that takes the lock if it is free. */
  String formatAcquire() {
    return "DO GET_LOCK('%s', 0)".formatted(name);
  }

  String formatRelease() {
    return "DO RELEASE_LOCK('%s')".formatted(name);
  }

  public boolean isHeld(MysqlConnection connection) throws IOException {
    return connection.queryText("SELECT IS_FREE_LOCK('%s')".formatted(name)).equals("0");
  }

  /** Waits up to a second for another session to release the lock, or to end. */
  void awaitRelease(MysqlConnection connection) throws IOException {
    connection.execute("DO GET_LOCK('%s', 1); %s".formatted(name, formatRelease()));
  }
}
