package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the statements that apply one document's changes to the owner's tables. */
final class ChangeStatements {
  /** A join of fewer rows is quick under any plan. */
  private static final int MIN_ANALYZED_ROW_COUNT = 500;

  /** A table is analyzed after a change unless it has this many times the written rows. */
  private static final int ANALYZED_SIZE_FACTOR = 10;

  private final List<MappedTable> tables;
  private final PostgresSettings settings;
  private final String documentTable;

  ChangeStatements(PostgresSettings settings, List<MappedTable> tables) {
    this.settings = settings;
    this.tables = tables;
    documentTable = settings.getSideTable(SideTables.DOCUMENTS);
  }

  /**
   * Returns the statements in an order that foreign keys from items to their header allow, and then
   * their {@link WriteChecks}. Throws INVALID_REQUEST for a value that a column would change.
   */
  List<Sql> listStatements(DocumentChange change, Set<Field> emptyFields) {
    return listStatements(change, emptyFields, false);
  }

  /**
   * Returns the statements without their checks. New rows take the defaults of computed columns.
   */
  List<Sql> listComputingStatements(DocumentChange change) {
    return listStatements(change, Set.of(), true);
  }

  /** What the rows of one statement share. */
  private record RowShape(int columnCount, List<MappedColumn> defaultedColumns) {}

  private List<Sql> listStatements(
      DocumentChange change, Set<Field> emptyFields, boolean isComputing) {
    List<Sql> deletes = new ArrayList<>();
    List<Sql> upserts = new ArrayList<>();
    List<Sql> checks = new ArrayList<>();
    for (MappedTable table : tables) {
      List<List<@Nullable String>> deletedRows = new ArrayList<>();
      Map<RowShape, List<RowChange>> writtenRowsByShape = new LinkedHashMap<>();
      for (RowChange row : change.rows()) {
        if (row.fragmentIndex() != table.getMapping().getFragment().index()) {
          continue;
        }
        Row after = row.after();
        if (after == null) {
          deletedRows.add(table.formatKey(change.id(), Objects.requireNonNull(row.before())));
        } else {
          RowShape shape =
              new RowShape(
                  table.countWrittenColumns(after, emptyFields),
                  isComputing && row.before() == null
                      ? listAbsentColumns(table, after)
                      : List.of());
          if (!setsOnlyVersion(table, row)) {
            writtenRowsByShape.computeIfAbsent(shape, _ -> new ArrayList<>()).add(row);
          }
          if (table.isHeader() && after.get(Schema.VERSION_FIELD) instanceof Long version) {
            upserts.add(setVersion(change.id(), version));
          }
        }
      }
      WriteChecks tableChecks = new WriteChecks(settings, table);
      if (!deletedRows.isEmpty()) {
        Sql keys = bindRows(table.listKeyColumns(), deletedRows);
        deletes.addFirst(
            Sql.of(
                "DELETE FROM {} t USING {} WHERE {}", table.getSqlName(), keys, matchKey(table)));
        // PostgreSQL itself refuses most rules in the statement of RowUpsert.
        checks.add(tableChecks.refuseRules());
        checks.add(tableChecks.requireDeleted(keys, listBoundValues(table.listKeyColumns())));
      }
      writtenRowsByShape.forEach(
          (shape, rows) -> {
            RowUpsert upsert =
                new RowUpsert(
                    table,
                    tableChecks,
                    table.listColumns().subList(0, shape.columnCount()),
                    change.id(),
                    rows);
            upserts.add(
                isComputing
                    ? upsert.formatComputingStatement(shape.defaultedColumns())
                    : upsert.formatStatement());
            if (rows.size() >= MIN_ANALYZED_ROW_COUNT) {
              upserts.add(analyzeIfSmall(table, rows.size()));
            }
            checks.add(upsert.formatCheck());
          });
    }
    if (!deletes.isEmpty()) {
      upserts.add(deleteIdIfEmpty(change.id()));
    }
    return Stream.of(deletes, upserts, isComputing ? List.<Sql>of() : checks)
        .flatMap(List::stream)
        .toList();
  }

  private static List<MappedColumn> listAbsentColumns(MappedTable table, Row row) {
    return table.listColumns().stream()
        .filter(
            column ->
                column.getMapping().isComputed() && row.get(column.getMapping().getField()) == null)
        .toList();
  }

  /** A statement that changes no row would still fire the owner's statement triggers. */
  private static boolean setsOnlyVersion(MappedTable table, RowChange row) {
    return table.isHeader()
        && row.before() != null
        && table.getMapping().view().fields().stream()
            .allMatch(field -> field.equals(Schema.VERSION_FIELD) || !row.setsField(field));
  }

  /**
   * While a table's statistics are missing or say that it is nearly empty, its cached plans use no
   * index. Their time can then be quadratic in the rows of a large amendment.
   */
  private static Sql analyzeIfSmall(MappedTable table, long writtenRowCount) {
    Sql block =
        Sql.of(
            "BEGIN IF EXISTS (SELECT FROM pg_class WHERE oid = {}::regclass AND relkind = 'r' AND reltuples < {})"
                + " THEN ANALYZE (SKIP_LOCKED) {}; END IF; END",
            Sql.quoteLiteral(table.getSqlName()),
            ANALYZED_SIZE_FACTOR * writtenRowCount,
            table.getSqlName());
    return Sql.of("DO {}", Sql.quoteLiteral(block.text()));
  }

  /**
   * Returns one statement for each changed table.
   *
   * @param statementWriter receives a FROM clause with the changed rows {@code t}, as they are when
   *     its statement runs
   */
  List<Sql> mapChangedRows(
      List<DocumentChange> changes, BiFunction<MappedTable, Sql, Sql> statementWriter) {
    List<Sql> statements = new ArrayList<>();
    for (MappedTable table : tables) {
      Set<List<@Nullable String>> keys = new LinkedHashSet<>();
      for (DocumentChange change : changes) {
        for (RowChange row : change.rows()) {
          if (row.fragmentIndex() == table.getMapping().getFragment().index()) {
            keys.add(
                table.formatKey(
                    change.id(),
                    Objects.requireNonNull(row.after() == null ? row.before() : row.after())));
          }
        }
      }
      if (!keys.isEmpty()) {
        Sql rows =
            Sql.of(
                "{} JOIN {} t ON {}",
                bindRows(table.listKeyColumns(), List.copyOf(keys)),
                table.getSqlName(),
                matchKey(table));
        statements.add(statementWriter.apply(table, rows));
      }
    }
    return statements;
  }

  /** Returns the relation {@code r} with the text columns c0, c1, ... */
  static Sql bindRows(List<MappedColumn> columns, List<List<@Nullable String>> rows) {
    return bindRows(columns.size(), rows);
  }

  static Sql bindRows(int columnCount, List<List<@Nullable String>> rows) {
    List<Sql> arrays = new ArrayList<>();
    for (int i = 0; i < columnCount; i++) {
      int index = i;
      // The subquery hides the row count, so that one plan serves every change.
      arrays.add(
          Sql.of(
              "(SELECT {})",
              Sql.bindNullableTexts(rows.stream().map(row -> row.get(index)).toList())));
    }
    return Sql.of(
        "unnest({}) r({})",
        Sql.join(", ", arrays),
        IntStream.range(0, columnCount).mapToObj(i -> "c" + i).collect(Collectors.joining(", ")));
  }

  /** Returns the expressions of the columns of {@link #bindRows}. */
  static List<String> listBoundValues(List<MappedColumn> columns) {
    return IntStream.range(0, columns.size()).mapToObj(i -> "r.c" + i).toList();
  }

  static Sql matchKey(MappedTable table) {
    return WriteChecks.matchKey(table, listBoundValues(table.listKeyColumns()));
  }

  private Sql setVersion(DocumentId id, long version) {
    return Sql.of(
        "INSERT INTO {} VALUES ({}, {}, 0) ON CONFLICT (id) DO UPDATE SET version = excluded.version",
        documentTable,
        bindId(id),
        Sql.bindLong(version));
  }

  private Sql deleteIdIfEmpty(DocumentId id) {
    return Sql.of(
        "DELETE FROM {} v WHERE v.id = {} AND NOT ({})",
        documentTable,
        bindId(id),
        matchLive(tables, "v.id"));
  }

  /** Returns a condition that holds if a table has a row of the document. */
  static Sql matchLive(List<MappedTable> tables, String id) {
    return Sql.join(
        " OR ",
        Lists.transform(
            tables,
            table ->
                Sql.of(
                    "EXISTS (SELECT FROM {} t WHERE {})",
                    table.getSqlName(),
                    table.getIdentity().matchExpression("t", id))));
  }

  /** Side tables hold external ids. */
  private Sql bindId(DocumentId id) {
    return Sql.bind(
        tables.getFirst().getMapping().toExternalId(id).toString(),
        id instanceof DocumentId.Text ? "text" : "bigint");
  }
}
