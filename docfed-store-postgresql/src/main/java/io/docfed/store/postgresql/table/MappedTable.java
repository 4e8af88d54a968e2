package io.docfed.store.postgresql.table;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.Suggestions;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.IdLength;
import io.docfed.source.mapping.StoredValueException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table of one fragment, with a {@link SqlField} for each field of the view. Immutable. */
public final class MappedTable {
  private final FragmentMapping mapping;
  private final CatalogTable catalog;
  private final @Nullable HeaderJoin join;
  private final MappedColumn identity;
  private final DocumentId smallestId;
  private final boolean isFiltered;
  private final Sql unfilteredRelation;
  private final Sql relation;
  private final Sql selectedRelation;
  private final Map<Field, SqlField> fields = new HashMap<>();
  private final List<MappedColumn> columns = new ArrayList<>();

  /** The indexes of the fields that the view's selection filters. */
  private final BitSet restrictedFields = new BitSet();

  /**
   * Binds each field to its column, or throws SOURCE_ERROR.
   *
   * @param documentTable the side table of versions, or null in read-only mode
   * @param header the source's header, if this is one of its collections
   */
  public MappedTable(
      FragmentMapping mapping,
      CatalogTable catalog,
      @Nullable String documentTable,
      @Nullable MappedTable header) {
    this.mapping = mapping;
    this.catalog = catalog;
    smallestId = mapping.ids().toGlobalId(getSmallestExternalId());
    mapping.view().selection().forEach(filter -> restrictedFields.set(filter.field().index()));
    join =
        mapping.join().isEmpty()
            ? null
            : new HeaderJoin(mapping, catalog, Objects.requireNonNull(header));
    identity =
        join == null
            ? bindColumn(mapping, catalog, mapping.identity(), documentTable != null)
            : join.bindIdentity();
    for (FieldMapping field : mapping.fields()) {
      if (!field.isConstant()) {
        columns.add(bindColumn(mapping, catalog, field, documentTable != null));
      }
      fields.put(
          field.getField(),
          field.isConstant() ? new ComputedField.Constant(field.getConstant()) : columns.getLast());
    }
    fields.put(
        Schema.VERSION_FIELD,
        documentTable == null
            ? new ComputedField.Constant(0L)
            : new ComputedField.Version(identity, documentTable));
    unfilteredRelation =
        join == null ? Sql.of("{}", getSqlName()) : join.selectRows(columns, Sql.of(""));
    Sql view = Sql.and(matchFilters("t", mapping.view().selection()), matchHeader(header));
    // Managed mode checks once that every row passes the filters, and the guard keeps that true.
    isFiltered = documentTable == null && !view.equals(Sql.TRUE);
    relation = selectRows(isFiltered ? view : Sql.TRUE);
    selectedRelation = documentTable == null ? relation : selectRows(matchHeader(header));
  }

  private Sql selectRows(Sql condition) {
    return condition.equals(Sql.TRUE)
        ? unfilteredRelation
        : Sql.of(
            "(SELECT {} FROM {} t WHERE {})",
            joinNames(listColumns()),
            unfilteredRelation,
            condition);
  }

  /** The header's selection also decides which documents' items the source holds. */
  private Sql matchHeader(@Nullable MappedTable header) {
    return header == null || header.mapping.view().selection().isEmpty()
        ? Sql.TRUE
        : Sql.of(
            "EXISTS (SELECT FROM {} h WHERE {})",
            header.relation,
            header.identity.matchValue("h", identity, identity.getValue("t")));
  }

  /** Throws SOURCE_ERROR if the table has no column that can hold the field. */
  @CanIgnoreReturnValue
  public static MappedColumn bindColumn(
      FragmentMapping mapping, CatalogTable catalog, FieldMapping field, boolean isWritten) {
    CatalogColumn column = catalog.columns().get(field.getName());
    if (column == null) {
      throw field.createError(
          "table %s has no column \"%s\"%s"
              .formatted(
                  mapping.name(),
                  field.getName(),
                  Suggestions.suggestName(field.getName(), catalog.columns().keySet())));
    }
    MappedColumn mapped = MappedColumn.create(field, column);
    if (isWritten && !mapped.isWritable()) {
      throw field.createError(
          "column %s has the type %s, which is text only in a read-only source"
              .formatted(column.name(), column.sqlType()));
    }
    return mapped;
  }

  /** Binds the field of mapped to another column. Returns null if that is absent or unsuitable. */
  public @Nullable MappedColumn tryRebindColumn(MappedColumn mapped, String columnName) {
    CatalogColumn column = catalog.columns().get(columnName);
    try {
      return column == null ? null : MappedColumn.create(mapped.getMapping(), column);
    } catch (DocfedException _) {
      return null;
    }
  }

  public FragmentMapping getMapping() {
    return mapping;
  }

  public CatalogTable getCatalog() {
    return catalog;
  }

  public String getSqlName() {
    return catalog.sqlName();
  }

  /** Returns null if the table has the identity as a column. */
  public @Nullable HeaderJoin getJoin() {
    return join;
  }

  /** Returns the item of a FROM clause that also has the rows outside the view. */
  public Sql getUnfilteredRelation() {
    return unfilteredRelation;
  }

  /** Like {@link #getSelectedRelation}, but has all rows of a managed table. */
  public Sql getRelation() {
    return relation;
  }

  /** Returns the item of a FROM clause that has the view's rows. */
  public Sql getSelectedRelation() {
    return selectedRelation;
  }

  /** Like {@link #getSelectedRelation}, for a statement that joins it to the selected headers. */
  public Sql getRelationUnderHeader() {
    return selectRows(isFiltered ? matchFilters("t", mapping.view().selection()) : Sql.TRUE);
  }

  /**
   * Returns whether each document at the source has a row in this table. A document may lack a
   * header part that is neither the root nor a partition, and still have items there.
   */
  public boolean listsAllDocuments() {
    return mapping.view().listsAllDocuments();
  }

  /** Returns whether the view omits rows of the table. */
  public boolean isFiltered() {
    return isFiltered;
  }

  /**
   * Returns what follows FROM to read a percentage of {@link #getRelation}, as the rows {@code t}.
   */
  public Sql selectSample(Sql percent) {
    if (!catalog.isTable() || isFiltered) {
      return Sql.of("{} t WHERE 100 * random() < {}", relation, percent);
    }
    Sql sampling = Sql.of("TABLESAMPLE SYSTEM ({})", percent);
    return join == null
        ? Sql.of("{} t {}", relation, sampling)
        : Sql.of("{} t", join.selectRows(columns, sampling));
  }

  public boolean isHeader() {
    return mapping.getFragment().isHeader();
  }

  public MappedColumn getIdentity() {
    return identity;
  }

  public SqlField getField(Field field) {
    return Objects.requireNonNull(fields.get(field), field.name());
  }

  /** Returns the identity's column, then those of the fields. A collection's key is the second. */
  public List<MappedColumn> listColumns() {
    return Stream.concat(Stream.of(identity), columns.stream()).toList();
  }

  /** Returns the mapped columns that the database computes, which no statement may write. */
  public List<MappedColumn> listGeneratedColumns() {
    return listColumns().stream().filter(MappedColumn::isGenerated).toList();
  }

  /** Returns the columns that identify a row. */
  public List<MappedColumn> listKeyColumns() {
    return listColumns().subList(0, isHeader() ? 1 : 2);
  }

  /**
   * Returns how many leading columns an insert of the row names. The columns that the row predates
   * take their defaults, except the nullable ones of emptyFields that directly follow its values.
   */
  public int countWrittenColumns(Row row, Set<Field> emptyFields) {
    List<MappedColumn> all = listColumns();
    int count =
        (int) all.stream().filter(column -> row.hasField(column.getMapping().getField())).count();
    while (count < all.size()
        && !all.get(count).column.isDeclaredNotNull()
        && emptyFields.contains(all.get(count).getMapping().getField())) {
      count++;
    }
    return count;
  }

  public static String joinNames(List<MappedColumn> columns) {
    return columns.stream()
        .map(MappedColumn::getSqlName)
        .distinct()
        .collect(Collectors.joining(", "));
  }

  /**
   * Returns the literals of a row, aligned with {@link #listColumns}, or throws INVALID_REQUEST.
   */
  public List<@Nullable String> formatRow(DocumentId id, Row row) {
    List<@Nullable String> literals = new ArrayList<>(columns.size() + 1);
    literals.add(identity.formatValue(mapping.toExternalId(id).getStoredValue()));
    for (FieldMapping field : mapping.fields()) {
      Object value = row.get(field.getField());
      if (getField(field.getField()) instanceof MappedColumn column) {
        literals.add(column.formatValue(value));
      } else if (row.hasField(field.getField()) && !Objects.equals(value, field.getConstant())) {
        throw field.createWriteError(value, "the field is constant there");
      }
    }
    return literals;
  }

  /** Returns the literals of a row that are aligned with {@link #listKeyColumns}. */
  public List<@Nullable String> formatKey(DocumentId id, Row row) {
    List<@Nullable String> literals = new ArrayList<>(2);
    literals.add(identity.formatValue(mapping.toExternalId(id).getStoredValue()));
    if (!isHeader()) {
      literals.add(columns.getFirst().formatValue(row.getKey()));
    }
    return literals;
  }

  public Sql matchFilters(String alias, List<FieldFilter> filters) {
    return Sql.and(
        Lists.transform(filters, filter -> getField(filter.field()).matchFilter(alias, filter)));
  }

  /** Matches the rows whose global id is in the range. */
  public Sql matchRange(String alias, IdRange range) {
    IdRange externalRange = mapping.ids().findExternalRange(range);
    return externalRange == null ? Sql.FALSE : matchExternalRange(alias, externalRange);
  }

  private Sql matchExternalRange(String alias, IdRange range) {
    DocumentId start = range.start();
    DocumentId end = range.end();
    return range.isAll()
        ? Sql.TRUE
        : identity.matchRange(
            alias,
            start == null ? null : start.getStoredValue(),
            end == null ? null : end.getStoredValue());
  }

  /** Matches the rows with one of the global ids. */
  public Sql matchIds(String alias, IdList ids) {
    return identity.matchIds(alias, mapping.ids().toExternalIds(ids));
  }

  /** Matches the rows of a document. The alias names the table itself, instead of its relation. */
  public Sql matchDocument(String alias, DocumentId id) {
    return join == null ? matchIds(alias, IdList.of(id)) : join.matchDocument(alias, id);
  }

  public DocumentId readId(ResultSet row, int index) throws SQLException {
    return mapping.toDocumentId(identity.readExternalValue(row, index));
  }

  /** Appends the selected fields of a result's row in the encoding of {@link RowCodec}. */
  public void encodeRow(List<Field> selected, ResultSet row, int firstIndex, ByteWriter output)
      throws SQLException {
    int index = firstIndex;
    for (Field field : selected) {
      if (restrictedFields.get(field.index())) {
        RowCodec.writeValue(output, field, readValue(field, row, index++));
      } else {
        getField(field).encodeValue(row, index++, field, output);
      }
    }
  }

  /** Returns the stored value. Throws SOURCE_ERROR if it does not fit the field or the view. */
  public @Nullable Object readValue(Field field, ResultSet row, int index) throws SQLException {
    Object value = getField(field).readValue(row, index);
    for (FieldFilter filter : mapping.view().selection()) {
      if (filter.field().equals(field) && !filter.matches(value)) {
        throw mapping
            .getField(field)
            .createValueError(
                String.valueOf(field.type().toSqlValue(value)),
                "is outside the view, which selects " + filter);
      }
    }
    return value;
  }

  /** Returns the select list that {@link #readRow} converts. */
  public String selectFields(String alias, List<Field> selected) {
    return selected.stream()
        .map(this::getField)
        .map(field -> field.formatResult(field.getValue(alias)))
        .collect(Collectors.joining(", "));
  }

  /** Like {@link #selectFields}, with the values that a live source's mirror has. */
  public String selectCapturedFields(String alias, List<Field> selected) {
    return selected.stream()
        .map(this::getField)
        .map(
            field ->
                field.formatResult(
                    field instanceof MappedColumn column
                        ? column.getCapturedValue(alias)
                        : field.getValue(alias)))
        .collect(Collectors.joining(", "));
  }

  public Row readRow(List<Field> selected, ResultSet row, int firstIndex) throws SQLException {
    @Nullable Object[] values = new Object[mapping.getFragment().rowWidth()];
    int index = firstIndex;
    for (Field field : selected) {
      values[field.index()] = readValue(field, row, index++);
    }
    return new Row(values);
  }

  /** Scans the table, and throws SOURCE_ERROR for a row that does not fit the view. */
  public void checkValues(Connection connection) throws SQLException {
    List<Sql> conditions = new ArrayList<>();
    conditions.add(Sql.of("({}) IS NOT TRUE", matchFilters("t", mapping.view().selection())));
    conditions.add(matchIdBelowSmallest("t"));
    for (MappedColumn column : listColumns()) {
      conditions.add(
          Sql.of(
              "CASE WHEN {} IS NULL THEN {} ELSE {} END",
              column.getReference("t"),
              !column.mapping.getField().nullable(),
              column.matchInvalidValue("t")));
    }
    checkNoRow(
        connection,
        relation,
        Sql.or(conditions),
        Lists.transform(mapping.fields(), FieldMapping::getField));
    checkKeys(connection, Sql.TRUE);
  }

  /** Scans the table, and throws SOURCE_ERROR for an id that is too long for an amendment. */
  public void checkIdLengths(Connection connection) throws SQLException {
    if (mapping.identity().getField().type().isText()) {
      Sql.of(
              "SELECT {} FROM {} t WHERE octet_length(({})::text) > {} LIMIT 1",
              identity.getValue("t"),
              getSqlName(),
              identity.getValue("t"),
              IdLength.getMaxExternalBytes(mapping))
          .queryRows(connection, row -> readId(row, 1))
          .forEach(id -> IdLength.checkId(mapping, id));
    }
  }

  /** Returns the smallest valid global id. */
  public DocumentId getSmallestId() {
    return smallestId;
  }

  private DocumentId getSmallestExternalId() {
    return mapping.identity().getField().type().isText()
        ? Objects.requireNonNull(new DocumentId.Text("").getSuccessor())
        : DocumentId.of(0);
  }

  /** Matches a negative or empty identity. */
  public Sql matchIdBelowSmallest(String alias) {
    return identity.matchRange(alias, null, getSmallestExternalId().getStoredValue());
  }

  /**
   * Throws SOURCE_ERROR if a row {@code t} of the relation satisfies the condition. The error names
   * the row's identity, or the first of the suspect fields whose value does not fit.
   */
  public void checkNoRow(
      Connection connection, Sql checkedRelation, Sql condition, List<Field> fieldsToCheck)
      throws SQLException {
    List<DocumentId> unexplained =
        Sql.of(
                "SELECT {}{}{} FROM {} t WHERE {} LIMIT 1",
                identity.getValue("t"),
                fieldsToCheck.isEmpty() ? "" : ", ",
                selectFields("t", fieldsToCheck),
                checkedRelation,
                condition)
            .queryRows(connection, false, row -> checkRow(fieldsToCheck, row));
    if (!unexplained.isEmpty()) {
      throw mapping
          .identity()
          .createValueError(unexplained.getFirst(), "is in a row that does not fit the view");
    }
  }

  private DocumentId checkRow(List<Field> selected, ResultSet row) throws SQLException {
    DocumentId id = readId(row, 1);
    try {
      var _ = readRow(selected, row, 2);
      return id;
    } catch (StoredValueException e) {
      throw e.appendDetail(" (in document " + id + ")");
    }
  }

  /** Returns whether an index guarantees that no two rows have the same identity and key. */
  public boolean hasUniqueKey() {
    List<String> keyNames = listKeyNames();
    return !catalog.hasChildTables()
        && (join == null || join.getHeader().hasUniqueKey())
        && catalog.indexes().stream()
            .anyMatch(
                index ->
                    index.isUnique()
                        && !index.isPartial()
                        && keyNames.containsAll(index.columnNames()));
  }

  /** Returns the names of the table's own columns that identify a row. */
  public List<String> listKeyNames() {
    List<String> names = Lists.transform(listKeyColumns(), column -> column.column.name());
    return join == null
        ? names
        : Stream.concat(mapping.join().keySet().stream(), Stream.of(names.getLast())).toList();
  }

  /** Throws SOURCE_ERROR if two rows {@code t} that satisfy the condition have one key. */
  public void checkKeys(Connection connection, Sql condition) throws SQLException {
    if (hasUniqueKey()) {
      return;
    }
    List<String> ids =
        Sql.of(
                "SELECT min({}::text) FROM {} t WHERE {} GROUP BY {} HAVING count(*) > 1 LIMIT 1",
                identity.getValue("t"),
                relation,
                condition,
                Sql.join(", ", Lists.transform(listKeyColumns(), column -> column.getSortKey("t"))))
            .queryStrings(connection);
    if (!ids.isEmpty()) {
      throw createDuplicateError(ids.getFirst());
    }
  }

  public DocfedException createDuplicateError(Object id) {
    return listKeyColumns()
        .getLast()
        .mapping
        .createDocumentError("table %s has two rows with one key".formatted(mapping.name()), id);
  }
}
