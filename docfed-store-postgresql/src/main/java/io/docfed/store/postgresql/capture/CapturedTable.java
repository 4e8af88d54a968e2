package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.capture.StreamEntry.ItemChange;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.ColumnDecoder;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the rows of one fragment's table. A row is an array of column texts in the order of {@link
 * MappedTable#listColumns}: the identity, a collection's key, and the other fields.
 */
final class CapturedTable {
  private static final String INDEX_QUERY =
      """
      SELECT names FROM pg_index, LATERAL (SELECT ARRAY(SELECT attname::text FROM unnest(indkey) WITH ORDINALITY k(number, n)
          LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = number WHERE n <= indnkeyatts ORDER BY n) AS names) k
      WHERE indrelid = {} AND indisunique AND indisvalid AND indpred IS NULL AND names <@ {}
      ORDER BY names[1] <> {}, NOT indisprimary LIMIT 1""";

  private final MappedTable table;
  private final int tableId;
  private final String qualifiedName;
  private final List<String> scanKeyNames;
  private final RowMapper<String> mapper;

  private CapturedTable(
      MappedTable table, long tableId, String qualifiedName, List<String> scanKeyNames) {
    this.table = table;
    this.tableId = (int) tableId;
    this.qualifiedName = qualifiedName;
    this.scanKeyNames = scanKeyNames;
    mapper =
        new RowMapper<>(
            table.getMapping(),
            field -> new ColumnDecoder(field, findSourceColumn(table, field))::toExternalValue,
            text -> text);
  }

  /** The identity of a joined collection is a column of its header. */
  private static CatalogColumn findSourceColumn(MappedTable table, FieldMapping field) {
    HeaderJoin join = table.getJoin();
    return join != null && field.equals(table.getMapping().identity())
        ? findSourceColumn(join.getHeader(), join.getHeader().getMapping().identity())
        : requireNonNull(table.getCatalog().columns().get(field.getName()));
  }

  static CapturedTable bind(Connection connection, MappedTable table) throws SQLException {
    Sql relation = Sql.bind(table.getSqlName(), "regclass");
    List<String> keyNames = table.listKeyNames();
    List<List<String>> indexes =
        Sql.of(
                INDEX_QUERY,
                relation,
                Sql.bindArray(keyNames, "text"),
                Sql.bind(keyNames.getFirst(), "text"))
            .queryRows(connection, row -> CatalogTable.readList(row, 1));
    return Sql.of(
            "SELECT c.oid, format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = {}",
            relation)
        .queryRows(
            connection,
            row ->
                new CapturedTable(
                    table,
                    row.getLong(1),
                    row.getString(2),
                    indexes.isEmpty() ? keyNames : indexes.getFirst()))
        .getFirst();
  }

  @Nullable HeaderJoin getJoin() {
    return table.getJoin();
  }

  long getTableId() {
    return Integer.toUnsignedLong(tableId);
  }

  String getQualifiedName() {
    return qualifiedName;
  }

  int getFragmentIndex() {
    return table.getMapping().getFragment().index();
  }

  int getKeyCount() {
    return table.isHeader() ? 1 : 2;
  }

  List<String> listKeyNames() {
    return table.listKeyNames();
  }

  /** A joined collection has its reference in place of the identity. */
  List<String> listColumnNames() {
    return Stream.concat(
            Stream.of(listKeyNames().getFirst()),
            table.listColumns().stream().skip(1).map(column -> column.getMapping().getName()))
        .toList();
  }

  /** Returns the columns of the unique index that a scan follows. They are all key columns. */
  List<String> listScanKeyNames() {
    return scanKeyNames;
  }

  CatalogColumn getColumn(String name) {
    return requireNonNull(table.getCatalog().columns().get(name));
  }

  /**
   * Returns the query for all rows, with the alias {@code t}. A joined collection has the identity
   * as a further column. A join clause would read the headers from their first for each range.
   */
  Sql selectRows() {
    HeaderJoin join = table.getJoin();
    return Sql.of(
        "SELECT {}{} FROM {} t",
        listColumnNames().stream().map(Sql::quoteName).collect(Collectors.joining(", ")),
        join == null
            ? ""
            : Sql.of(
                ", (SELECT h.{} FROM {} h WHERE {})",
                join.getHeader().getIdentity().getSqlName(),
                join.getHeader().getSqlName(),
                join.matchHeader("t", "h")),
        qualifiedName);
  }

  int countSelectedColumns() {
    return table.listColumns().size() + (table.getJoin() == null ? 0 : 1);
  }

  /** Passes a row of {@link #selectRows} to the consumer, unless its join finds no header. */
  void deliverSelectedRow(@Nullable String[] texts, BiConsumer<RowKey, CapturedRow> consumer) {
    if (table.getJoin() == null) {
      mapper.deliverRow(texts, consumer);
    } else if (texts[texts.length - 1] != null) {
      @Nullable String[] row = Arrays.copyOf(texts, texts.length - 1);
      row[0] = texts[row.length];
      mapper.deliverRow(row, consumer);
    }
  }

  /** Returns the events of one row's change. */
  List<ChangeEvent> convertChange(
      ItemChange.Kind kind, @Nullable String[] texts, Set<Integer> omittedIndexes) {
    RowKey key = mapper.decodeKey(texts);
    if (kind == ItemChange.Kind.DELETE) {
      return List.of(new ChangeEvent.Delete(key));
    }
    ChangeEvent upsert =
        new ChangeEvent.Upsert(
            key, mapper.decodeRow(key, texts, omittedIndexes), kind == ItemChange.Kind.INSERT);
    return kind == ItemChange.Kind.KEY_UPDATE
        ? List.of(new ChangeEvent.Delete(key), upsert)
        : List.of(upsert);
  }

  /** Returns the relation {@code t(id)} of the table and its partitions. */
  Sql selectDescendants() {
    return table.getCatalog().selectDescendants();
  }

  /** Returns the query for the rows of some documents, which {@link #getMapper} converts. */
  Sql selectDocuments(IdList ids) {
    return Sql.of(
        "SELECT {} FROM {} t WHERE {}",
        table.listColumns().stream()
            .map(MappedColumn::getSqlName)
            .collect(Collectors.joining(", ")),
        table.getJoin() == null ? qualifiedName : table.getUnfilteredRelation(),
        table.matchIds("t", ids));
  }

  RowMapper<String> getMapper() {
    return mapper;
  }
}
