package io.docfed.store.postgresql.capture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Makes an amendment's transaction print values as capture does, while no trigger runs. */
final class OutputSettings {
  private static final String EXCHANGE_QUERY =
      """
      SELECT earlier, set_config(name, value, true) FROM (SELECT name, value, current_setting(name) AS earlier, n
        FROM unnest({}, {}) WITH ORDINALITY s(name, value, n) OFFSET 0) s ORDER BY n""";

  private OutputSettings() {}

  /** If the work throws, the caller must end the transaction. */
  @CanIgnoreReturnValue
  static <T> T callWithCaptureSettings(Connection connection, ControlConnection.Work<T> work)
      throws SQLException {
    List<String> ownerValues =
        exchangeValues(connection, List.copyOf(MappedDatabase.OUTPUT_SETTINGS.values()));
    T result = work.run(connection);
    var _ = exchangeValues(connection, ownerValues);
    return result;
  }

  /** Returns the earlier values. */
  private static List<String> exchangeValues(Connection connection, List<String> values)
      throws SQLException {
    return Sql.of(
            EXCHANGE_QUERY,
            Sql.bindArray(List.copyOf(MappedDatabase.OUTPUT_SETTINGS.keySet()), "text"),
            Sql.bindArray(values, "text"))
        .queryStrings(connection);
  }
}
