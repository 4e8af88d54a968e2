package io.docfed.store.postgresql.capture;

import com.google.common.collect.Lists;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The publication of exactly one source's mapped tables. The owner may create it in advance. */
record Publication(String name) {
  /** The first version that can publish stored generated columns. */
  static final int GENERATED_COLUMNS_VERSION = 18;

  /** PostgreSQL refuses the updates and deletes of such a table while it is published. */
  private static final String BLOCKED_TABLE_QUERY =
      """
      WITH RECURSIVE published(id) AS (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
          WHERE pubname = {} AND pubupdate AND NOT pg_is_in_recovery()
        UNION SELECT inhrelid FROM pg_inherits JOIN published ON inhparent = id)
      SELECT format('the replica identity of %s includes the virtual column %I, so PostgreSQL refuses its updates while it is published; make the column STORED, or use REPLICA IDENTITY USING INDEX',
        id::regclass, attname)
      FROM published JOIN pg_class c ON c.oid = id JOIN pg_attribute ON attrelid = id
      WHERE attgenerated = 'v' AND relreplident = 'f' AND NOT attisdropped""";

  /**
   * Throws SOURCE_ERROR if the owner's DDL has made the publication block its updates. Those matter
   * more than the mirror, so it first drops the publication if it may.
   */
  void dropIfBlockingUpdates(Connection connection, MappedDatabase database) throws SQLException {
    List<String> problems =
        Sql.of(BLOCKED_TABLE_QUERY, Sql.bind(name, "name")).queryStrings(connection);
    if (!problems.isEmpty()) {
      throw database.createError(
          problems.getFirst() + drop(connection).map(step -> "; " + step).orElse(""));
    }
  }

  /** Returns the statements that make the publication correct, or "" if it is. */
  String formatMissingStatements(Connection connection, List<CapturedTable> tables)
      throws SQLException {
    List<String> tableIds =
        tables.stream().map(table -> table.getTableId() + "").distinct().toList();
    List<Boolean> isCorrect =
        Sql.of(
                """
                SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot AND NOT puballtables
                  AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's'
                  AND (SELECT count(*) = {} AND bool_and(prrelid = ANY({})
                      AND to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL)
                    FROM pg_publication_rel r WHERE prpubid = p.oid)
                FROM pg_publication p WHERE pubname = {}""",
                tableIds.size(),
                Sql.bindArray(tableIds, "oid"),
                Sql.bind(name, "name"))
            .queryRows(connection, row -> row.getBoolean(1));
    if (isCorrect.contains(true)) {
      return "";
    }
    return "%sCREATE PUBLICATION %s FOR TABLE %s WITH (publish_via_partition_root = true%s);"
        .formatted(
            isCorrect.isEmpty() ? "" : "DROP PUBLICATION " + name + "; ",
            name,
            tables.stream()
                .map(CapturedTable::getQualifiedName)
                .distinct()
                .collect(Collectors.joining(", ")),
            connection.getMetaData().getDatabaseMajorVersion() >= GENERATED_COLUMNS_VERSION
                ? ", publish_generated_columns = stored"
                : "");
  }

  /** Returns whether the session's role may run {@link #formatMissingStatements}. */
  boolean isCreatable(Connection connection, List<CapturedTable> tables) throws SQLException {
    return Sql.of(
            """
            SELECT WHERE has_database_privilege(current_database(), 'CREATE')
              AND current_setting('transaction_read_only') = 'off'
              AND NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY({}) AND NOT pg_has_role(relowner, 'USAGE'))
              AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = {} AND NOT pg_has_role(pubowner, 'USAGE'))""",
            Sql.bindArray(Lists.transform(tables, table -> table.getTableId() + ""), "oid"),
            Sql.bind(name, "name"))
        .queryExists(connection);
  }

  /** Call this only for tables with a replica identity, or the owner's updates would fail. */
  void createIfDifferent(Connection connection, List<CapturedTable> tables) throws SQLException {
    String statements = formatMissingStatements(connection, tables);
    if (!statements.isEmpty()) {
      Sql.of("{}", statements).execute(connection);
    }
  }

  /** Describes what was done, or what is left to the publication's owner. */
  Optional<String> drop(Connection connection) throws SQLException {
    List<Boolean> isOwned =
        Sql.of(
                "SELECT pg_has_role(pubowner, 'USAGE') FROM pg_publication WHERE pubname = {}",
                Sql.bind(name, "name"))
            .queryRows(connection, row -> row.getBoolean(1));
    if (isOwned.isEmpty()) {
      return Optional.empty();
    }
    if (!isOwned.getFirst()) {
      return Optional.of(
          "another role created the publication, and can remove it: DROP PUBLICATION "
              + name
              + ";");
    }
    Sql.of("DROP PUBLICATION {}", name).execute(connection);
    return Optional.of("dropped the publication " + name);
  }
}
