package io.docfed.store.postgresql;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.mapping.IdMapping;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;

/** Implements {@link io.docfed.source.store.ConcurrentDryRunStore#listStagedIds}. */
record StagedIdReader(PostgresSettings settings, StagedLoads loads) {
  private static final int CURSOR_ROW_COUNT = 8192;

  /** An id's share of a list that doubles its capacity, while it copies itself. */
  private static final int BYTES_PER_ID = 3 * Long.BYTES;

  private static final int BYTES_PER_STRING = 48;

  /** Leaves a transaction open, which the pool rolls back. */
  Optional<IdList> readIds(Connection connection, String importId, long maxBytes)
      throws SQLException {
    // The driver uses a cursor only in a transaction.
    connection.setAutoCommit(false);
    IdMapping mapping = settings.mappings().getFirst().ids();
    boolean isText = settings.schema().identityType().isText();
    IdList.Builder ids = new IdList.Builder(CURSOR_ROW_COUNT);
    long byteCount = 0;
    for (String loadName : loads.listFinished(connection, importId)) {
      try (PreparedStatement statement =
          Sql.of("SELECT id FROM {}", loads.getIdTable(loadName)).prepare(connection)) {
        statement.setFetchSize(CURSOR_ROW_COUNT);
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            DocumentId id =
                mapping.toGlobalId(
                    isText
                        ? new DocumentId.Text(rows.getString(1))
                        : DocumentId.of(rows.getLong(1)));
            byteCount +=
                BYTES_PER_ID + (isText ? BYTES_PER_STRING + 2L * id.toString().length() : 0);
            if (byteCount > maxBytes) {
              return Optional.empty();
            }
            ids.add(id);
          }
        }
      }
    }
    return Optional.of(ids.build());
  }
}
