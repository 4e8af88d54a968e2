package io.docfed.store.postgresql;

import io.docfed.source.store.StoreProvider;
import io.docfed.storage.DurableFiles;
import io.docfed.store.postgresql.table.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Keeps a read-only source off a standby that nobody chose. A URL names a standby on purpose if its
 * server was one from the start. After a failover, the former primary can return as a standby at
 * the same address, so a file in the node's directory records the URL that has reached a primary.
 */
final class StandbyGuard {
  private static final String FILE_NAME = "primary-url";

  private static final String REFUSAL =
      """
      DO $$ BEGIN IF pg_is_in_recovery() THEN
        RAISE EXCEPTION 'it has become a standby; name the primary in url, or add targetServerType=any to accept outdated answers';
      END IF; END $$""";

  private StandbyGuard() {}

  /** Returns the statement, possibly empty, that refuses a new session on such a standby. */
  static String formatSessionCheck(PostgresSettings settings, Path directory) {
    Endpoint endpoint = settings.endpoint();
    if (endpoint.hasTargetServerType() || directory.equals(StoreProvider.NO_DIRECTORY)) {
      return "";
    }
    Path file = directory.resolve(FILE_NAME);
    try {
      boolean wasPrimary = Files.exists(file) && Files.readString(file).equals(endpoint.url());
      if (!wasPrimary) {
        if (Database.callDirectly(settings, StandbyGuard::isStandby)) {
          return "";
        }
        DurableFiles.writeString(file, endpoint.url());
      }
      return REFUSAL;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isStandby(Connection connection) throws SQLException {
    return Sql.of("SELECT WHERE pg_is_in_recovery()").queryExists(connection);
  }
}
