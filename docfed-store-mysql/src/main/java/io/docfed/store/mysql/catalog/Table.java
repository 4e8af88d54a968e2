package io.docfed.store.mysql.catalog;

import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a table or a view.
 *
 * @param engine empty for a view
 * @param creationTime changes when the table is created again or rebuilt, also without the binary
 *     log
 * @param indexes the primary key first
 */
public record Table(
    TableName name,
    String engine,
    String creationTime,
    boolean isSystemVersioned,
    List<Column> columns,
    List<Index> indexes,
    List<ForeignKey> foreignKeys) {
  private static final Pattern OPTIONS =
      Pattern.compile("^\\) (?:/\\*.*?\\*/ )*ENGINE=(\\w+)(.*)", Pattern.MULTILINE);

  /**
   * An index.
   *
   * @param columnNames with an empty text for an expression
   * @param isOrdered whether a query can read it in the order of its whole columns
   */
  public record Index(String name, boolean isUnique, boolean isOrdered, List<String> columnNames) {}

  /**
   * Needs an empty sql_mode. The server's error says if the table is absent or the account may not
   * read it.
   */
  public static Table read(MysqlConnection connection, TableName name) throws IOException {
    // The other statements would hide the columns that the account may not read.
    connection.execute("SELECT * FROM " + name + " LIMIT 0");
    List<Column> columns = new ArrayList<>();
    connection.execute(
        "SHOW FULL COLUMNS FROM " + name, row -> columns.add(Column.read(columns.size(), row)));
    List<Index> indexes = readIndexes(connection, name);
    if (indexes.isEmpty() && isView(connection, name)) {
      return new Table(name, "", "", false, columns, List.of(), List.of());
    }
    String statement = connection.queryRows("SHOW CREATE TABLE " + name).getFirst().getText(1);
    Matcher options = OPTIONS.matcher(statement);
    if (!options.find()) {
      throw new IOException("the definition of " + name + " names no engine");
    }
    return new Table(
        name,
        options.group(1),
        connection.queryText(name.formatStatusQuery("max(create_time)")),
        options.group(2).contains(" WITH SYSTEM VERSIONING"),
        columns,
        indexes,
        ForeignKey.parseAll(statement, name.databaseName()));
  }

  private static boolean isView(MysqlConnection connection, TableName name) throws IOException {
    return connection
        .queryRows(
            "SHOW FULL TABLES FROM %s WHERE Table_type = 'VIEW'"
                .formatted(SqlText.quoteName(name.databaseName())))
        .stream()
        .anyMatch(row -> row.getText(0).equalsIgnoreCase(name.name()));
  }

  private static List<Index> readIndexes(MysqlConnection connection, TableName name)
      throws IOException {
    Map<String, List<ResultRow>> partsByName = new LinkedHashMap<>();
    connection.execute(
        "SHOW INDEX FROM " + name,
        row ->
            partsByName.computeIfAbsent(row.getText("Key_name"), _ -> new ArrayList<>()).add(row));
    return partsByName.values().stream()
        .map(
            parts ->
                new Index(
                    parts.getFirst().getText("Key_name"),
                    parts.getFirst().getText("Non_unique").equals("0"),
                    parts.stream().allMatch(Table::isOrderedPart),
                    parts.stream().map(part -> part.getText("Column_name")).toList()))
        .toList();
  }

  private static boolean isOrderedPart(ResultRow part) {
    boolean isHidden =
        part.columnNames().contains("Visible")
            ? part.getText("Visible").equals("NO")
            : part.getText("Ignored").equals("YES");
    return !isHidden
        && part.getText("Sub_part").isEmpty()
        && part.getText("Index_type").equals("BTREE");
  }

  /** The names of columns ignore the letter case. */
  public @Nullable Column findColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equalsIgnoreCase(columnName))
        .findFirst()
        .orElse(null);
  }

  public Column getColumn(String columnName) {
    return Objects.requireNonNull(findColumn(columnName), columnName);
  }

  /** Returns all that decides which rows the table has, and how the binary log stores them. */
  public String describeLayout() {
    return List.of(name, engine, creationTime, columns, foreignKeys).toString();
  }

  public boolean isIndexed(Column column) {
    return indexes.stream().anyMatch(index -> index.columnNames().getFirst().equals(column.name()));
  }
}
