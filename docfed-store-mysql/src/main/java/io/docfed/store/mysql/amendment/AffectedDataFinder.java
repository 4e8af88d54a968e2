package io.docfed.store.mysql.amendment;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.UnmappedData.Action;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ForeignKey;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unmapped data that a change would delete or update, in the caller's transaction.
 * Foreign keys act below the session's counters, so they come from the catalog, and triggers from a
 * dry run. An entry without a row count says that the account cannot tell.
 */
public final class AffectedDataFinder {
  /** With this privilege the catalog shows the foreign keys of all tables. */
  public static final String CATALOG_PRIVILEGE = "REFERENCES ON *.*";

  private static final Pattern CATALOG_GRANT =
      Pattern.compile("GRANT (ALL PRIVILEGES|[A-Z, ]*\\bREFERENCES\\b[A-Z, ]*) ON \\*\\.\\* .*");
  private static final String REFERENCE_QUERY =
      "SELECT DISTINCT constraint_schema, table_name FROM information_schema.referential_constraints"
          + " WHERE lower(unique_constraint_schema) = lower(%s) AND lower(referenced_table_name) = lower(%s) AND %s IN ('CASCADE', 'SET NULL')";
  private static final String COUNTER_QUERY =
      "SHOW SESSION STATUS WHERE Variable_name IN ('Handler_update', 'Handler_delete')";

  /** The location is the names of the table and the column. */
  private record UnmappedValue(List<String> location, String rowKey, String hash) {}

  /**
   * Rows that a statement or a cascade deletes or updates.
   *
   * @param changedColumnNames empty for a delete
   * @param path the foreign keys by which the cascade has reached the rows
   */
  private record ChangedRows(
      Table table, String condition, Set<String> changedColumnNames, List<ForeignKey> path) {
    boolean isDelete() {
      return changedColumnNames.isEmpty();
    }

    ForeignKey.Action getAction(ForeignKey key) {
      if (!key.parentName().toLowerCase().equals(table.name().toLowerCase())) {
        return ForeignKey.Action.NONE;
      }
      if (isDelete()) {
        return key.deleteAction();
      }
      return key.parentColumnNames().stream().anyMatch(this::changesColumn)
          ? key.updateAction()
          : ForeignKey.Action.NONE;
    }

    /** A foreign key can refer only to indexed columns. */
    boolean mayCascade() {
      return isDelete()
          || table.indexes().stream()
              .anyMatch(index -> index.columnNames().stream().anyMatch(this::changesColumn));
    }

    private boolean changesColumn(String name) {
      return changedColumnNames.stream().anyMatch(name::equalsIgnoreCase);
    }
  }

  private final MysqlConnection connection;
  private final List<WrittenTable> tables;
  private final Map<MappedTable, String> deleteConditions = new LinkedHashMap<>();
  private final List<UnmappedData> affected = new ArrayList<>();

  AffectedDataFinder(MysqlConnection connection, List<WrittenTable> tables) {
    this.connection = connection;
    this.tables = tables;
  }

  /** A partial revoke hides a database again. */
  public static boolean seesAllForeignKeys(MysqlConnection connection) throws IOException {
    List<String> grants =
        Lists.transform(connection.queryRows("SHOW GRANTS"), row -> row.getText(0));
    return grants.stream().anyMatch(CATALOG_GRANT.asMatchPredicate())
        && grants.stream().noneMatch(grant -> grant.startsWith("REVOKE"));
  }

  /** Call it once. The statements apply the change. */
  List<UnmappedData> listAffectedData(DocumentChange change, List<String> statements)
      throws IOException {
    for (WrittenTable written : tables) {
      List<RowChange> deletes =
          change.rows().stream()
              .filter(
                  row ->
                      row.fragmentIndex() == written.table().getFragmentIndex()
                          && row.after() == null)
              .toList();
      if (!deletes.isEmpty()) {
        deleteConditions.put(written.table(), written.matchRows(connection, change.id(), deletes));
      }
    }
    for (Map.Entry<MappedTable, String> entry : deleteConditions.entrySet()) {
      Table definition = entry.getKey().definition();
      String rows = "FROM %s WHERE %s".formatted(definition.name(), entry.getValue());
      addColumns(entry.getKey(), rows);
      addReferringRows(new ChangedRows(definition, entry.getValue(), Set.of(), List.of()));
    }
    for (WrittenTable written : tables) {
      addUpdateActions(written, change);
    }
    if (!statements.isEmpty()) {
      addTriggerEffects(change, statements);
    }
    return affected;
  }

  private static List<Column> listUnmappedColumns(MappedTable table) {
    return table.definition().columns().stream()
        .filter(column -> !table.columns().contains(column) && !column.isGenerated())
        .toList();
  }

  private void addColumns(MappedTable table, String rows) throws IOException {
    List<Column> columns = listUnmappedColumns(table);
    if (columns.isEmpty()) {
      return;
    }
    // A copy would replace a NULL with the default.
    List<String> counts =
        Lists.transform(
            columns,
            column -> "count(%s)".formatted(column.hasDefault() ? "*" : column.getSqlName()));
    ResultRow result =
        connection.queryRows("SELECT " + String.join(", ", counts) + " " + rows).getFirst();
    for (int index = 0; index < columns.size(); index++) {
      if (result.getLong(index) > 0) {
        affected.add(
            new UnmappedData(
                table.definition().name().name(),
                columns.get(index).name(),
                Action.DELETE,
                result.getLong(index)));
      }
    }
  }

  private static List<RowChange> listUpdates(MappedTable table, DocumentChange change) {
    return change.rows().stream()
        .filter(
            row ->
                row.fragmentIndex() == table.getFragmentIndex()
                    && row.before() != null
                    && row.after() != null)
        .toList();
  }

  private void addUpdateActions(WrittenTable written, DocumentChange change) throws IOException {
    ImmutableListMultimap<Set<String>, RowChange> updatesByColumns =
        Multimaps.index(listUpdates(written.table(), change), written::listChangedColumns);
    for (Set<String> names : Sets.filter(updatesByColumns.keySet(), names -> !names.isEmpty())) {
      addReferringRows(
          new ChangedRows(
              written.table().definition(),
              written.matchRows(connection, change.id(), updatesByColumns.get(names)),
              names,
              List.of()));
    }
  }

  private void addReferringRows(ChangedRows parent) throws IOException {
    if (!parent.mayCascade()) {
      return;
    }
    TableName parentName = parent.table().name();
    Action action = parent.isDelete() ? Action.DELETE : Action.UPDATE;
    if (!seesAllForeignKeys(connection)) {
      addUnknownRows(
          "any table that refers to %s (GRANT %s would tell)"
              .formatted(parentName.name(), CATALOG_PRIVILEGE),
          action);
      return;
    }
    for (ResultRow row :
        connection.queryRows(
            REFERENCE_QUERY.formatted(
                SqlText.quoteText(parentName.databaseName()),
                SqlText.quoteText(parentName.name()),
                parent.isDelete() ? "delete_rule" : "update_rule"))) {
      TableName name = new TableName(row.getText(0), row.getText(1));
      try {
        addChildRows(Table.read(connection, name), parent);
      } catch (ServerException e) {
        if (!e.isDenial()) {
          throw e;
        }
        addUnknownRows(name.name(), action);
      }
    }
  }

  private void addUnknownRows(String tableName, Action action) {
    UnmappedData entry = new UnmappedData(tableName, null, action, 0);
    if (!affected.contains(entry)) {
      affected.add(entry);
    }
  }

  /** What a foreign key does to mapped values is derived or refused when the change is written. */
  private static boolean affectsUnmappedData(
      ForeignKey key, Action action, @Nullable MappedTable mappedChild) {
    return mappedChild == null
        || (action != Action.DELETE
            && !key.columnNames().stream()
                .map(mappedChild.definition()::getColumn)
                .allMatch(mappedChild.columns()::contains));
  }

  /** Follows a cycle of foreign keys only once. */
  private void addChildRows(Table child, ChangedRows parent) throws IOException {
    MappedTable mappedChild =
        tables.stream()
            .map(WrittenTable::table)
            .filter(table -> table.definition().name().equals(child.name()))
            .findFirst()
            .orElse(null);
    for (ForeignKey key : child.foreignKeys()) {
      Action action =
          switch (parent.getAction(key)) {
            case NONE -> null;
            case CASCADE -> parent.isDelete() ? Action.DELETE : Action.UPDATE;
            case SET_NULL -> parent.isDelete() ? Action.UNLINK : Action.UPDATE;
          };
      if (action == null
          || parent.path().contains(key)
          || !affectsUnmappedData(key, action, mappedChild)) {
        continue;
      }
      String condition =
          "NOT (%s) AND (%s) IN (SELECT %s FROM %s WHERE %s)"
              .formatted(
                  deleteConditions.getOrDefault(mappedChild, "FALSE"),
                  SqlText.joinNames(key.columnNames()),
                  SqlText.joinNames(key.parentColumnNames()),
                  parent.table().name(),
                  parent.condition());
      long rowCount =
          Long.parseLong(
              connection.queryText(
                  "SELECT count(*) FROM %s WHERE %s".formatted(child.name(), condition)));
      if (rowCount > 0) {
        affected.add(new UnmappedData(child.name().name(), null, action, rowCount));
        addReferringRows(
            new ChangedRows(
                child,
                condition,
                action == Action.DELETE ? Set.of() : Set.copyOf(key.columnNames()),
                Stream.concat(parent.path().stream(), Stream.of(key)).toList()));
      }
    }
  }

  private void addTriggerEffects(DocumentChange change, List<String> statements)
      throws IOException {
    Set<UnmappedValue> earlierValues = readUpdatedRows(change);
    connection.execute("SAVEPOINT dry_run");
    long rowCount = executeAndCountEffects(connection, statements);
    LinkedHashMultiset.create(
            Iterables.transform(
                Sets.difference(earlierValues, readUpdatedRows(change)), UnmappedValue::location))
        .forEachEntry(
            (location, count) ->
                affected.add(
                    new UnmappedData(
                        location.getFirst(), location.getLast(), Action.UPDATE, count)));
    connection.execute("ROLLBACK TO dry_run");
    if (rowCount > 0) {
      affected.add(
          new UnmappedData(
              "the tables that triggers or cascades change", null, Action.UPDATE, rowCount));
    }
  }

  /** Returns the unmapped values other than NULL of the rows that the change updates. */
  private Set<UnmappedValue> readUpdatedRows(DocumentChange change) throws IOException {
    Set<UnmappedValue> values = new LinkedHashSet<>();
    for (WrittenTable written : tables) {
      MappedTable table = written.table();
      List<RowChange> updates = listUpdates(table, change);
      for (Column column : updates.isEmpty() ? List.<Column>of() : listUnmappedColumns(table)) {
        connection.execute(
            "SELECT hex(concat(%1$s)), sha2(%2$s, 256) FROM %3$s WHERE %2$s IS NOT NULL AND %4$s"
                .formatted(
                    table.listKeyColumns().getLast().getSqlName(),
                    column.getSqlName(),
                    table.definition().name(),
                    written.matchRows(connection, change.id(), updates)),
            row ->
                values.add(
                    new UnmappedValue(
                        List.of(table.definition().name().name(), column.name()),
                        row.getText(0),
                        row.getText(1))));
      }
    }
    return values;
  }

  /** Returns how many further rows the statements have updated or deleted, in whichever tables. */
  static long executeAndCountEffects(MysqlConnection connection, List<String> statements)
      throws IOException {
    long expectedCount = countChangedRows(connection);
    for (String statement : statements) {
      long matchedCount = connection.execute(statement).getFirst();
      expectedCount += statement.startsWith("INSERT") ? 0 : matchedCount;
    }
    return countChangedRows(connection) - expectedCount;
  }

  private static long countChangedRows(MysqlConnection connection) throws IOException {
    return connection.queryRows(COUNTER_QUERY).stream().mapToLong(row -> row.getLong(1)).sum();
  }
}
