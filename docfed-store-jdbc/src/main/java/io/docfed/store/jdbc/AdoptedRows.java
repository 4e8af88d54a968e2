package io.docfed.store.jdbc;

import io.docfed.storage.DurableFiles;
import io.docfed.store.jdbc.table.MappedTable;
import io.docfed.store.jdbc.table.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A checksum, in the node's directory, of the rows that the tables held when they were adopted. The
 * commit log continues from exactly those rows and does not hold them, so a database without side
 * tables, such as an older or partly restored copy, is adopted again only if it has the same rows.
 */
final class AdoptedRows {
  private final PostgresSettings settings;
  private final Path file;

  AdoptedRows(PostgresSettings settings, Path directory) {
    this.settings = settings;
    file = directory.resolve("adopted-rows");
  }

  static String computeChecksum(Connection connection, List<MappedTable> tables)
      throws SQLException {
    List<String> parts = new ArrayList<>();
    for (MappedTable table : tables) {
      parts.addAll(
          Sql.of(
                  "SELECT concat(count(*), ' ', sum(hashtextextended(ROW({})::text, 0))) FROM {}",
                  MappedTable.joinNames(table.listColumns()),
                  table.getSqlName())
              .queryStrings(connection));
    }
    return String.join("\n", parts);
  }

  /** Returns the tables' checksum, or throws SOURCE_UNREACHABLE if another one is saved. */
  String verifyChecksum(Connection connection, List<MappedTable> tables) throws SQLException {
    String checksum = computeChecksum(connection, tables);
    try {
      if (Files.exists(file) && !Files.readString(file).equals(checksum)) {
        throw Database.createUnreachable(
            settings,
            "it has no side tables, and its rows differ from those that were adopted; restore it, or delete %s to compare them with the commit log instead"
                .formatted(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return checksum;
  }

  void saveChecksum(String checksum) {
    try {
      if (!Files.exists(file)) {
        DurableFiles.writeString(file, checksum);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
