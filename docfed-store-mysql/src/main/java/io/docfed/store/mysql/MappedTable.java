package io.docfed.store.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.mysql.catalog.CharacterSets;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnDecoder;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The table of one fragment.
 *
 * @param columns in the order of {@link RowMapper#listColumns}. With a join, the first refers to
 *     the header, and the mapper expects the header's identity in its place
 * @param collatedJoin for items whose identity the database also joins to a header that is spelled
 *     otherwise
 */
public record MappedTable(
    FragmentMapping mapping,
    Table definition,
    List<Column> columns,
    RowMapper<byte[]> mapper,
    @Nullable HeaderJoin join,
    @Nullable HeaderJoin collatedJoin) {

  /** Returns null after it has added each field that the table cannot hold to problems. */
  public static @Nullable MappedTable bind(
      MysqlDatabase database,
      FragmentMapping mapping,
      Table definition,
      @Nullable HeaderJoin join,
      CharacterSets characterSets,
      List<String> problems)
      throws IOException {
    List<FieldMapping> fields = RowMapper.listColumns(mapping);
    List<Column> columns = new ArrayList<>();
    Map<FieldMapping, ColumnDecoder> decoders = new HashMap<>();
    for (FieldMapping field : fields) {
      try {
        Column column =
            join != null && field.equals(mapping.identity())
                ? join.header().columns().getFirst()
                : definition.findColumn(field.getName());
        if (column == null) {
          throw field.createError(
              "%s has no column %s".formatted(definition.name(), field.getName()));
        }
        decoders.put(
            field,
            ColumnDecoder.create(field, column, characterSets, database.readsZeroDatesAsNull()));
        columns.add(join != null && field.equals(mapping.identity()) ? join.reference() : column);
      } catch (DocfedException e) {
        problems.add(e.getMessage());
      }
    }
    return columns.size() < fields.size()
        ? null
        : new MappedTable(
            mapping,
            definition,
            columns,
            new RowMapper<>(
                mapping,
                field -> Objects.requireNonNull(decoders.get(field)),
                cell -> new String(cell, ISO_8859_1)),
            join,
            null);
  }

  /** Returns these items with a collatedJoin, if the identity's collation requires one. */
  public MappedTable joinByCollation(MappedTable header) {
    Column reference = columns.getFirst();
    Column target = header.columns().getFirst();
    return join == null
            && reference.type().isText()
            && reference.collation().equals(target.collation())
            && !reference.collation().matches(".*_(0900|nopad)_bin")
            && !definition.name().equals(header.definition().name())
        ? new MappedTable(
            mapping, definition, columns, mapper, null, new HeaderJoin(header, reference, target))
        : this;
  }

  public int getFragmentIndex() {
    return mapping.getFragment().index();
  }

  public boolean isHeader() {
    return mapping.getFragment().isHeader();
  }

  public List<Column> listKeyColumns() {
    return columns.subList(0, isHeader() ? 1 : 2);
  }

  /** Returns a unique index of key columns, if possible one that starts with the identity. */
  public Optional<Table.Index> findScanIndex() {
    List<String> keyNames = Lists.transform(listKeyColumns(), Column::name);
    return definition.indexes().stream()
        .filter(
            index ->
                index.isUnique() && index.isOrdered() && keyNames.containsAll(index.columnNames()))
        .min(
            Comparator.comparing(
                index -> !index.columnNames().getFirst().equals(keyNames.getFirst())));
  }

  /** Returns the query for the cells of all rows. With a join, the identity follows them. */
  public String formatSelect() {
    HeaderJoin lookup = join == null ? collatedJoin : join;
    String identity = lookup == null ? "" : ", " + lookup.selectIdentity(definition.name());
    return columns.stream()
        .map(Column::formatSelection)
        .collect(Collectors.joining(", ", "SELECT ", identity + " FROM " + definition.name()));
  }

  /** Passes a row of {@link #formatSelect} to the consumer, unless its join finds no header. */
  public void deliverSelectedRow(byte[][] cells, BiConsumer<RowKey, CapturedRow> consumer) {
    if (join == null && collatedJoin == null) {
      mapper.deliverRow(cells, consumer);
      return;
    }
    byte[][] row = Arrays.copyOf(cells, columns.size());
    if (cells[columns.size()] != null) {
      row[0] = cells[columns.size()];
    } else if (join != null) {
      return;
    }
    mapper.deliverRow(row, consumer);
  }

  /**
   * Returns a condition that holds for the documents' rows. A collation may make it hold for others
   * too.
   */
  public String matchIds(IdList ids) {
    if (join != null) {
      return join.matchIds(ids);
    }
    Column column = columns.getFirst();
    StringJoiner literals =
        new StringJoiner(", ", column.getSqlName() + " IN (", ")").setEmptyValue("FALSE");
    for (DocumentId id : mapping.ids().toExternalIds(ids)) {
      String text = id.getStoredValue().toString();
      if (column.type().isText()) {
        literals.add(column.convertLiteral(SqlText.quoteText(text)));
      } else if (text.matches("-?[0-9]+(\\.[0-9]+)?")) {
        literals.add(text);
      }
    }
    return literals.toString();
  }
}
