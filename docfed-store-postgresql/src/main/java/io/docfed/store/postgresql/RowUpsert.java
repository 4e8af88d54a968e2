package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one document's rows of one table. An existing row gets only the values that its change
 * sets, and a new one takes the defaults of the columns beyond {@link
 * MappedTable#countWrittenColumns}.
 */
final class RowUpsert {
  private final MappedTable table;
  private final WriteChecks checks;
  private final List<MappedColumn> columns;
  private final List<String> values;

  /** The indexes of the columns that any of the rows sets, except generated ones. */
  private final BitSet setColumns = new BitSet();

  /** The relation {@code r}. Its last column has a digit for each other one: 1 if it is set. */
  private final Sql relation;

  /** The columns are a prefix of the table's. A new row gets NULL in those that it predates. */
  RowUpsert(
      MappedTable table,
      WriteChecks checks,
      List<MappedColumn> columns,
      DocumentId id,
      List<RowChange> rows) {
    this.table = table;
    this.checks = checks;
    this.columns = columns;
    values = ChangeStatements.listBoundValues(columns);
    int keyCount = table.listKeyColumns().size();
    List<List<@Nullable String>> boundRows = new ArrayList<>();
    for (RowChange row : rows) {
      StringBuilder mask = new StringBuilder();
      for (int i = 0; i < columns.size(); i++) {
        boolean isSet = i >= keyCount && row.setsField(columns.get(i).getMapping().getField());
        mask.append(isSet ? '1' : '0');
        // An identity column cannot be named in an UPDATE, not even in one that finds no row.
        boolean isInsertedOnly = row.before() == null && columns.get(i).getMapping().isComputed();
        if (isSet && !columns.get(i).isGenerated() && !isInsertedOnly) {
          setColumns.set(i);
        }
      }
      List<@Nullable String> literals =
          new ArrayList<>(
              table.formatRow(id, Objects.requireNonNull(row.after())).subList(0, columns.size()));
      literals.add(mask.toString());
      boundRows.add(literals);
    }
    relation = ChangeStatements.bindRows(columns.size() + 1, boundRows);
  }

  /** Unlike ON CONFLICT, this needs no unique index, and leaves unmapped required columns alone. */
  Sql formatStatement() {
    // The values that are not set must stay those of the old row.
    return formatStatement(
        List.of(),
        checks.requireValues(
            columns.stream().map(column -> column.getValue("o")).toList(),
            i -> Sql.of("NOT {}", matchSet(i))));
  }

  /**
   * Returns a statement that lets the database change values, and omits the columns of new rows.
   */
  Sql formatComputingStatement(List<MappedColumn> defaultedColumns) {
    return formatStatement(defaultedColumns, Sql.TRUE);
  }

  private Sql formatStatement(List<MappedColumn> defaultedColumns, Sql updateCheck) {
    List<Integer> written =
        IntStream.range(0, columns.size())
            .filter(
                i -> !columns.get(i).isGenerated() && !defaultedColumns.contains(columns.get(i)))
            .boxed()
            .toList();
    return Sql.of(
        "WITH r AS (SELECT * FROM {}), updated AS ({}) INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM r"
            + " WHERE NOT EXISTS (SELECT FROM {} t WHERE {})",
        relation,
        setColumns.isEmpty() ? Sql.of("SELECT") : formatUpdate(updateCheck),
        table.getSqlName(),
        MappedTable.joinNames(Lists.transform(written, columns::get)),
        Sql.join(", ", Lists.transform(written, this::castValue)),
        table.getSqlName(),
        ChangeStatements.matchKey(table));
  }

  /** The check may read the old row {@code o}. */
  private Sql formatUpdate(Sql updateCheck) {
    List<Sql> assignments =
        setColumns.stream()
            .mapToObj(
                i ->
                    Sql.of(
                        "{} = CASE WHEN {} THEN {} ELSE t.{} END",
                        columns.get(i).getSqlName(),
                        matchSet(i),
                        castValue(i),
                        columns.get(i).getSqlName()))
            .toList();
    return Sql.of(
        "UPDATE {} t SET {} FROM r, {} o WHERE strpos(r.c{}, '1') > 0 AND {} AND {} RETURNING {}",
        table.getSqlName(),
        Sql.join(", ", assignments),
        table.getSqlName(),
        columns.size(),
        ChangeStatements.matchKey(table),
        WriteChecks.matchKey(table, "o", values),
        updateCheck);
  }

  /** Returns the statement that fails unless the table holds the rows, with the values they set. */
  Sql formatCheck() {
    return checks.requireWritten(relation, values, this::matchSet);
  }

  private Sql matchSet(int columnIndex) {
    return Sql.of("(substr(r.c{}, {}, 1) = '1')", columns.size(), columnIndex + 1);
  }

  private Sql castValue(int columnIndex) {
    return Sql.of("{}::{}", values.get(columnIndex), columns.get(columnIndex).getColumnType());
  }
}
