package io.docfed.store.postgresql.capture;

import com.google.common.collect.Iterables;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The statements with which an amendment reads and writes one document's rows of one table. */
record RowStatements(MappedTable table, DocumentId id) {
  private Sql matchDocument() {
    return table.matchDocument("t", id);
  }

  private Sql matchKeys(List<Object> itemKeys) {
    return table.isHeader()
        ? matchDocument()
        : Sql.and(matchDocument(), table.listKeyColumns().getLast().matchAny("t", itemKeys));
  }

  private Sql matchView() {
    return table.matchFilters("t", table.getMapping().view().selection());
  }

  private List<Field> listFields() {
    return table.getMapping().fields().stream().map(FieldMapping::getField).toList();
  }

  int getFragmentIndex() {
    return table.getMapping().getFragment().index();
  }

  /** Returns the selected rows of the source's view, and locks them in key order. */
  List<Row> lockRows(Connection connection, RowSelection selection) throws SQLException {
    List<Object> itemKeys = selection.listItemKeys(getFragmentIndex());
    if (itemKeys.isEmpty()
        && !(table.isHeader()
            ? selection.contains(RowKey.ofHeader(id))
            : selection.isWholeDocument())) {
      return List.of();
    }
    List<Field> fields = listFields();
    Sql query =
        Sql.of(
            "SELECT {} FROM {} t WHERE {} ORDER BY t.{} LIMIT {} FOR {}",
            fields.isEmpty() ? "1" : table.selectCapturedFields("t", fields),
            table.getSqlName(),
            Sql.and(
                selection.isWholeDocument() ? matchDocument() : matchKeys(itemKeys), matchView()),
            table.listKeyColumns().getLast().getSqlName(),
            RowSelection.MAX_ROW_COUNT + 1,
            // Only the stronger mode makes an insert wait that refers to the row.
            selection.isWholeDocument() ? "UPDATE" : "NO KEY UPDATE");
    ControlConnection.Work<List<Row>> read =
        session -> query.queryRows(session, row -> table.readRow(fields, row, 1));
    return table.listColumns().stream().anyMatch(MappedColumn::isConvertedToText)
        ? OutputSettings.callWithCaptureSettings(connection, read)
        : read.run(connection);
  }

  /** Throws INVALID_REQUEST if a column would store other text than one of the changes sets. */
  void checkExactValues(Connection connection, List<RowChange> changes) throws SQLException {
    for (MappedColumn column : table.listColumns()) {
      List<String> literals =
          column.isConvertedToText() ? listWrittenLiterals(column, changes) : List.of();
      if (!literals.isEmpty()) {
        OutputSettings.callWithCaptureSettings(
            connection,
            session -> {
              column.checkExactLiterals(session, literals);
              return true;
            });
      }
    }
  }

  private List<String> listWrittenLiterals(MappedColumn column, List<RowChange> changes) {
    int columnIndex = table.listColumns().indexOf(column);
    List<String> literals = new ArrayList<>();
    for (RowChange change : changes) {
      Row after = change.after();
      if (change.fragmentIndex() == getFragmentIndex() && after != null) {
        String literal =
            columnIndex == 0
                ? (change.before() == null ? table.formatKey(id, after).getFirst() : null)
                : (change.setsField(column.getMapping().getField())
                    ? column.formatValue(after.get(column.getMapping().getField()))
                    : null);
        if (literal != null) {
          literals.add(literal);
        }
      }
    }
    return literals;
  }

  /** Returns a FROM clause for the document's rows {@code t}. */
  Sql formatDocumentRows() {
    return Sql.of("{} t WHERE {}", table.getSqlName(), matchDocument());
  }

  /** Returns a query for the name, partition and tuple of the document's rows within the view. */
  Sql selectTupleIds() {
    return Sql.of(
        "SELECT concat({}, '/', t.{}), t.tableoid::text, t.ctid::text FROM {} t WHERE {}",
        getFragmentIndex(),
        table.listKeyColumns().getLast().getSqlName(),
        table.getSqlName(),
        Sql.and(matchDocument(), matchView()));
  }

  /**
   * Names only the columns that the change sets, so the others keep their values or take their
   * defaults.
   */
  Sql formatWrite(RowChange change) {
    Row after = change.after();
    Sql condition = matchKeys(table.isHeader() ? List.of() : List.of(change.getKey()));
    if (after == null) {
      return Sql.of("DELETE FROM {} t WHERE {}", table.getSqlName(), condition);
    }
    if (change.before() == null) {
      return formatInsert(after);
    }
    Map<String, Sql> valuesByName = new LinkedHashMap<>();
    for (MappedColumn column : Iterables.skip(table.listColumns(), 1)) {
      Field field = column.getMapping().getField();
      if (change.setsField(field) && column.isGenerated()) {
        throw column
            .getMapping()
            .createWriteError(after.get(field), "the database generates its column");
      } else if (change.setsField(field)) {
        valuesByName.put(
            column.getSqlName(), bindValue(column, column.formatValue(after.get(field))));
      }
    }
    table.getMapping().checkConstants(after);
    return Sql.of(
        "UPDATE {} t SET {} WHERE {}",
        table.getSqlName(),
        Sql.join(
            ", ",
            valuesByName.entrySet().stream()
                .map(entry -> Sql.of("{} = {}", entry.getKey(), entry.getValue()))
                .toList()),
        condition);
  }

  /** Tests a result of {@link #formatWrite}. */
  static boolean isDelete(Sql write) {
    return write.text().startsWith("DELETE");
  }

  private Sql formatInsert(Row row) {
    List<MappedColumn> columns = table.listColumns();
    List<@Nullable String> literals = table.formatRow(id, row);
    Map<String, Sql> valuesByName = new LinkedHashMap<>();
    HeaderJoin join = table.getJoin();
    if (join != null) {
      valuesByName.put(Sql.quoteName(table.listKeyNames().getFirst()), join.selectReference(id));
    }
    for (int index = join == null ? 0 : 1; index < columns.size(); index++) {
      boolean takesDefault =
          literals.get(index) == null && columns.get(index).getMapping().isComputed();
      if (!columns.get(index).isGenerated() && !takesDefault) {
        valuesByName.putIfAbsent(
            columns.get(index).getSqlName(), bindValue(columns.get(index), literals.get(index)));
      }
    }
    return Sql.of(
        "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})",
        table.getSqlName(),
        String.join(", ", valuesByName.keySet()),
        Sql.join(", ", List.copyOf(valuesByName.values())));
  }

  private static Sql bindValue(MappedColumn column, @Nullable String literal) {
    return literal == null ? Sql.of("NULL") : Sql.bind(literal, column.getColumnType());
  }
}
