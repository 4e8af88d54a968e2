package io.docfed.store.postgresql;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.storage.DurableFiles;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A checksum, in the node's directory, of the rows that the tables held when they were adopted. The
 * commit log continues from exactly those rows and does not hold them, so a database without side
 * tables, such as an older or partly restored copy, is adopted again only if it has the same rows.
 */
final class AdoptedRows {
  /** The checksum hashes each row's text. */
  private static final String TEXT_SETTINGS =
      "SET LOCAL TimeZone = 'UTC'; SET LOCAL DateStyle = 'ISO'; SET LOCAL extra_float_digits = 3";

  private final PostgresSettings settings;
  private final Path file;

  /** Names the fields that the checksum covers. An earlier release did not write it. */
  private final Path fieldFile;

  AdoptedRows(PostgresSettings settings, Path directory) {
    this.settings = settings;
    file = directory.resolve("adopted-rows");
    fieldFile = directory.resolve("adopted-fields");
  }

  /** Returns a name for each field of the views that no edit changes. */
  static List<String> listFieldNames(List<FragmentView> views) {
    return views.stream()
        .flatMap(view -> view.fields().stream())
        .map(AdoptedRows::formatName)
        .toList();
  }

  private static String formatName(Field field) {
    return field.fragmentIndex() + "." + field.index();
  }

  /**
   * Covers the tables and columns of the fields that {@link #listFieldNames} has named. Needs a
   * transaction.
   */
  static String computeChecksum(
      Connection connection, List<MappedTable> tables, List<String> fieldNames)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    Sql.of(TEXT_SETTINGS).execute(connection);
    List<String> parts = new ArrayList<>();
    for (MappedTable table : tables) {
      if (Collections.disjoint(listFieldNames(List.of(table.getMapping().view())), fieldNames)) {
        continue;
      }
      List<MappedColumn> columns =
          table.listColumns().stream()
              .filter(
                  column ->
                      column.equals(table.getIdentity())
                          || fieldNames.contains(formatName(column.getMapping().getField())))
              .toList();
      parts.addAll(
          Sql.of(
                  "SELECT concat(count(*), ' ', sum(hashtextextended(ROW({})::text, 0))) FROM {}",
                  MappedTable.joinNames(columns),
                  table.getSqlName())
              .queryStrings(connection));
    }
    connection.rollback(savepoint);
    return String.join("\n", parts);
  }

  /** Returns the tables' checksum, or throws SOURCE_UNREACHABLE if another one is saved. */
  String verifyChecksum(Connection connection, List<MappedTable> tables) throws SQLException {
    try {
      String checksum =
          computeChecksum(
              connection,
              tables,
              Files.exists(file) && Files.exists(fieldFile)
                  ? Files.readAllLines(fieldFile)
                  : listFieldNames(settings.getSource().views()));
      if (Files.exists(file) && !Files.readString(file).equals(checksum)) {
        throw Database.createUnreachable(
            settings,
            "it has no side tables, and its rows differ from those that were adopted; restore it, delete %s to compare them with the commit log instead, or run `docfed source rebaseline`"
                .formatted(file));
      }
      return checksum;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void saveChecksum(String checksum) {
    try {
      if (!Files.exists(file)) {
        DurableFiles.writeString(
            fieldFile, String.join("\n", listFieldNames(settings.getSource().views())));
        DurableFiles.writeString(file, checksum);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
