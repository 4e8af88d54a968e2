package io.docfed.store.postgresql;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.store.postgresql.table.SqlField;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The side table with a managed node's journal. */
final class JournalTable {
  private static final int PAGE_SIZE = 256;

  private final String journalTable;
  private final WriterSession writer;
  private final ManagedTables tables;

  JournalTable(String journalTable, WriterSession writer, ManagedTables tables) {
    this.journalTable = journalTable;
    this.writer = writer;
    this.tables = tables;
  }

  Sql formatInsert(Map<String, byte[]> puts) {
    List<String> keys = List.copyOf(puts.keySet());
    return Sql.of(
        "INSERT INTO {} SELECT * FROM unnest((SELECT {}), (SELECT {})) ON CONFLICT (key) DO UPDATE SET value = excluded.value",
        journalTable,
        Sql.bindArray(keys, "text"),
        Sql.bind(keys.stream().map(puts::get).toArray(byte[][]::new), "bytea[]"));
  }

  Sql selectRecord(String key) {
    return Sql.of("SELECT FROM {} WHERE key = {}", journalTable, Sql.bind(key, "text"));
  }

  Sql formatDelete(List<String> keys) {
    return Sql.of(
        "DELETE FROM {} WHERE key = ANY((SELECT {})::text[])",
        journalTable,
        Sql.bindArray(keys, "text"));
  }

  void scanRecords(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    String end = SqlField.findPrefixEnd(keyPrefix);
    for (String start = keyPrefix; start != null; ) {
      writer.checkOpen();
      Sql query =
          Sql.of(
              "SELECT key, value FROM {} WHERE {} ORDER BY key LIMIT {}",
              journalTable,
              Sql.and(
                  tables.getSameStateCondition(),
                  Sql.of("key >= {}", Sql.bind(start, "text")),
                  end == null ? Sql.TRUE : Sql.of("key < {}", Sql.bind(end, "text"))),
              PAGE_SIZE);
      List<Map.Entry<String, byte[]>> page =
          tables.callWithBinding(
              _ ->
                  writer
                      .getDatabase()
                      .call(
                          Deadline.createUnlimited(),
                          connection ->
                              query.queryRows(
                                  connection,
                                  row -> Map.entry(row.getString(1), row.getBytes(2)))));
      page.forEach(entry -> consumer.accept(entry.getKey(), entry.getValue()));
      start =
          page.size() < PAGE_SIZE
              ? null
              : new DocumentId.Text(page.getLast().getKey()).getSuccessor().toString();
    }
  }

  void saveRecords(Map<String, byte[]> puts) {
    writer.checkOpen();
    writer
        .getDatabase()
        .call(
            Deadline.createUnlimited(),
            connection -> {
              connection.setAutoCommit(false);
              Sql.of(
                      "SELECT {}; SET LOCAL synchronous_commit = on; {}",
                      tables.getSameStateCondition(),
                      formatInsert(puts))
                  .execute(connection);
              connection.commit();
              return true;
            });
  }
}
