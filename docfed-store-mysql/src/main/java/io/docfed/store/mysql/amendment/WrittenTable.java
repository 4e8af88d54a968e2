package io.docfed.store.mysql.amendment;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.mysql.MappedTable;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statements with which an amendment reads and writes one document's rows of one table.
 *
 * @param deleteCascade a foreign key by which a delete changes mapped rows that the binary log does
 *     not name
 * @param updateCascades such a foreign key for an update, by column index
 */
public record WrittenTable(
    MappedTable table, @Nullable String deleteCascade, Map<Integer, String> updateCascades) {
  private static final Pattern COUNTER =
      Pattern.compile(
          "^\\) (?:/\\*.*?\\*/ )*ENGINE=\\w+ AUTO_INCREMENT=([0-9]+)", Pattern.MULTILINE);

  private ColumnEncoder getEncoder(int index) {
    return new ColumnEncoder(
        RowMapper.listColumns(table.mapping()).get(index), table.columns().get(index));
  }

  /** Returns a condition for existing rows of the document, or for all of them. */
  String matchRows(MysqlConnection connection, DocumentId id, List<RowChange> changes)
      throws IOException {
    return table.isHeader() || changes.getFirst().isDeleteAll()
        ? table.matchIds(IdList.of(id))
        : matchKeys(connection, id, Lists.transform(changes, RowChange::getKey));
  }

  /** A key that the column cannot hold matches nothing. */
  private String matchKeys(MysqlConnection connection, DocumentId id, List<Object> itemKeys)
      throws IOException {
    String document = table.matchIds(IdList.of(id));
    if (table.isHeader()) {
      return document;
    }
    ColumnEncoder encoder = getEncoder(1);
    StringJoiner literals =
        new StringJoiner(", ", encoder.column().getSqlName() + " IN (", ")").setEmptyValue("FALSE");
    for (Object key : itemKeys) {
      try {
        literals.add(encoder.column().convertLiteral(encoder.formatLiteral(connection, key)));
      } catch (DocfedException _) {
        // Writing such a row fails with the same error.
      }
    }
    return document + " AND " + literals;
  }

  /**
   * Adds the selected rows of the source's view to rows, and the others to hiddenKeys. Locks them,
   * or fails at once.
   */
  void lockRows(
      MysqlConnection connection,
      RowSelection selection,
      SortedMap<RowKey, Row> rows,
      Set<RowKey> hiddenKeys)
      throws IOException {
    List<Object> itemKeys = selection.listItemKeys(table.getFragmentIndex());
    if (!selection.isWholeDocument()
        && (table.isHeader()
            ? !selection.contains(RowKey.ofHeader(selection.id()))
            : itemKeys.isEmpty())) {
      return;
    }
    String condition =
        selection.isWholeDocument()
            ? table.matchIds(IdList.of(selection.id()))
            : matchKeys(connection, selection.id(), itemKeys);
    List<ResultRow> found =
        connection.queryRows(
            "%s WHERE %s LIMIT %d FOR UPDATE NOWAIT"
                .formatted(table.formatSelect(), condition, RowSelection.MAX_ROW_COUNT + 1));
    if (found.size() > RowSelection.MAX_ROW_COUNT) {
      throw RowSelection.createLimitError();
    }
    for (ResultRow result : found) {
      table.deliverSelectedRow(
          result.cells(),
          (key, row) -> {
            // A collation may match further keys, such as those in another letter case.
            if (selection.id().equals(key.id())
                && selection.contains(key)
                && row.mayMatch(table.mapping().view().selection())) {
              rows.put(key, requireValid(row));
            } else if (selection.isWholeDocument()) {
              hiddenKeys.add(key);
            }
          });
    }
  }

  private static Row requireValid(CapturedRow row) {
    if (!row.problemsByField().isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR, Collections.min(row.problemsByField().values()));
    }
    return row.values();
  }

  /**
   * Names only the columns that the change sets, so the others keep their values or take their
   * defaults.
   */
  String formatWrite(MysqlConnection connection, DocumentId id, RowChange change)
      throws IOException {
    Row after = change.after();
    boolean isInsert = change.before() == null && after != null;
    String condition = isInsert ? "" : matchRows(connection, id, List.of(change));
    if (after == null) {
      checkNoCascade(deleteCascade);
      return "DELETE FROM %s WHERE %s".formatted(table.definition().name(), condition);
    }
    String assignments =
        formatLiterals(connection, id, change).entrySet().stream()
            .map(entry -> entry.getKey() + " = " + entry.getValue())
            .collect(Collectors.joining(", "));
    return isInsert
        ? "INSERT INTO %s SET %s".formatted(table.definition().name(), assignments)
        : "UPDATE %s SET %s WHERE %s".formatted(table.definition().name(), assignments, condition);
  }

  /** Returns whether the change may advance the table's counter, which no rollback resets. */
  boolean mayAdvanceCounter(MysqlConnection connection, DocumentChange change) throws IOException {
    Column column =
        table.columns().stream().filter(Column::isAutoIncrement).findFirst().orElse(null);
    if (column == null) {
      return false;
    }
    BigDecimal largestValue = BigDecimal.ZERO;
    for (RowChange row : change.rows()) {
      String literal =
          row.fragmentIndex() == table.getFragmentIndex() && row.after() != null
              ? formatLiterals(connection, change.id(), row).get(column.getSqlName())
              : null;
      if (literal != null) {
        largestValue = largestValue.max(new BigDecimal(literal));
      }
    }
    return largestValue.signum() > 0 && largestValue.compareTo(readCounter(connection)) >= 0;
  }

  /** MySQL's information_schema caches the counter. The definition omits a counter of 1. */
  private BigDecimal readCounter(MysqlConnection connection) throws IOException {
    Matcher counter =
        COUNTER.matcher(
            connection
                .queryRows("SHOW CREATE TABLE " + table.definition().name())
                .getFirst()
                .getText(1));
    return counter.find() ? new BigDecimal(counter.group(1)) : BigDecimal.ONE;
  }

  /** Returns the literals that an insert or an update sets, by the SQL names of their columns. */
  private Map<String, String> formatLiterals(
      MysqlConnection connection, DocumentId id, RowChange change) throws IOException {
    Row after = Objects.requireNonNull(change.after());
    boolean isInsert = change.before() == null;
    table.mapping().checkConstants(after);
    Map<String, String> literalsByName = new LinkedHashMap<>();
    if (isInsert) {
      literalsByName.put(
          table.columns().getFirst().getSqlName(),
          getEncoder(0)
              .formatLiteral(connection, table.mapping().toExternalId(id).getStoredValue()));
    }
    for (int index = 1; index < table.columns().size(); index++) {
      ColumnEncoder encoder = getEncoder(index);
      FieldMapping field = encoder.mapping();
      Column column = encoder.column();
      Object value = after.get(field.getField());
      boolean takesDefault =
          isInsert && value == null && (field.isComputed() || column.isGenerated());
      if (takesDefault || !change.setsField(field.getField())) {
        continue;
      }
      if (column.isGenerated() && !isInsert) {
        throw field.createWriteError(value, "the database generates its column");
      }
      checkNoCascade(isInsert ? null : updateCascades.get(column.index()));
      if (!column.isGenerated()) {
        literalsByName.putIfAbsent(column.getSqlName(), encoder.formatLiteral(connection, value));
      }
    }
    return literalsByName;
  }

  /** Returns the names of the columns that an update changes. */
  Set<String> listChangedColumns(RowChange update) {
    List<FieldMapping> fields = RowMapper.listColumns(table.mapping());
    return IntStream.range(1, fields.size())
        .filter(index -> update.setsField(fields.get(index).getField()))
        .mapToObj(index -> table.columns().get(index).name())
        .collect(Collectors.toSet());
  }

  private void checkNoCascade(@Nullable String foreignKeyName) {
    if (foreignKeyName != null) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the database refuses the change of %s: the binary log omits what the foreign key %s would do to mapped rows"
              .formatted(table.definition().name(), foreignKeyName));
    }
  }
}
