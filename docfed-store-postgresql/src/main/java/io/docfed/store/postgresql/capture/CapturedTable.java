package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.IdLength;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.ColumnDecoder;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps the rows of one fragment's table. A row is an array of column texts in the order of {@link
 * MappedTable#listColumns}: the identity, a collection's key, and the other fields.
 */
final class CapturedTable {
  private static final String PROBLEM_LOCATION = "`docfed config check --values`";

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
  private final List<FieldMapping> fields;
  private final List<ColumnDecoder> decoders;
  private final @Nullable Object[] constants;

  private CapturedTable(
      MappedTable table, long tableId, String qualifiedName, List<String> scanKeyNames) {
    this.table = table;
    this.tableId = (int) tableId;
    this.qualifiedName = qualifiedName;
    this.scanKeyNames = scanKeyNames;
    fields = table.listColumns().stream().map(MappedColumn::getMapping).toList();
    decoders =
        fields.stream().map(field -> new ColumnDecoder(field, getColumn(field.getName()))).toList();
    constants = new Object[table.getMapping().getFragment().rowWidth()];
    for (FieldMapping field : table.getMapping().fields()) {
      constants[field.getField().index()] = field.getConstant();
    }
  }

  static CapturedTable bind(Connection connection, MappedTable table) throws SQLException {
    Sql relation = Sql.bind(table.getSqlName(), "regclass");
    List<String> keyNames = listNames(table.listKeyColumns());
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

  private static List<String> listNames(List<MappedColumn> columns) {
    return columns.stream().map(column -> column.getMapping().getName()).toList();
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
    return listNames(table.listKeyColumns());
  }

  List<String> listColumnNames() {
    return listNames(table.listColumns());
  }

  /** Returns the columns of the unique index that a scan follows. They are all key columns. */
  List<String> listScanKeyNames() {
    return scanKeyNames;
  }

  CatalogColumn getColumn(String name) {
    return requireNonNull(table.getCatalog().columns().get(name));
  }

  /** Returns the query for all rows, with the alias {@code t}. */
  Sql selectRows() {
    return Sql.of(
        "SELECT {} FROM {} t",
        listColumnNames().stream().map(Sql::quoteName).collect(Collectors.joining(", ")),
        qualifiedName);
  }

  /** Returns the relation {@code t(id)} of the table and its partitions. */
  Sql selectDescendants() {
    return table.getCatalog().selectDescendants();
  }

  Sql matchIds(IdList ids) {
    return table.matchIds("t", ids);
  }

  /** Reads only the key columns of the row. */
  RowKey decodeKey(@Nullable String[] texts) {
    DocumentId id = null;
    try {
      id = decodeId(texts);
      return RowKey.of(
          id,
          getFragmentIndex(),
          table.isHeader() ? null : decoders.get(1).toStoredValue(texts[1]));
    } catch (StoredValueException _) {
      return new RowKey(
          id, getFragmentIndex(), null, table.isHeader() ? texts[0] : texts[0] + ", " + texts[1]);
    }
  }

  private DocumentId decodeId(@Nullable String[] texts) {
    DocumentId id = table.getMapping().toDocumentId(decoders.getFirst().toExternalValue(texts[0]));
    IdLength.checkId(table.getMapping(), id);
    return id;
  }

  /** Maps a row, of which an update may have omitted the columns with omittedIndexes. */
  CapturedRow decodeRow(RowKey key, @Nullable String[] texts, Set<Integer> omittedIndexes) {
    @Nullable Object[] values = constants.clone();
    Set<Integer> omittedFields = new HashSet<>(0);
    Map<Integer, String> problems = new HashMap<>(0);
    for (int index = key.id() == null ? 0 : 1; index < texts.length; index++) {
      int fieldIndex =
          index == 0 ? CapturedRow.IDENTITY_INDEX : fields.get(index).getField().index();
      try {
        if (index == 0) {
          var _ = decodeId(texts);
        } else if (omittedIndexes.contains(index)) {
          omittedFields.add(fieldIndex);
        } else {
          values[fieldIndex] = decoders.get(index).toStoredValue(texts[index]);
        }
      } catch (StoredValueException e) {
        problems.put(fieldIndex, e.redact(PROBLEM_LOCATION).getMessage());
      }
    }
    return omittedFields.isEmpty() && problems.isEmpty()
        ? CapturedRow.of(new Row(values))
        : new CapturedRow(new Row(values), Set.copyOf(omittedFields), Map.copyOf(problems));
  }

  /** Passes a row without omitted columns to the consumer. */
  void deliverRow(@Nullable String[] texts, BiConsumer<RowKey, CapturedRow> consumer) {
    RowKey key = decodeKey(texts);
    consumer.accept(key, decodeRow(key, texts, Set.of()));
  }
}
