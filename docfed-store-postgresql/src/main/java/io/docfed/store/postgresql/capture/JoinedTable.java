package io.docfed.store.postgresql.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.JoinResolver;
import io.docfed.source.capture.StreamEntry.ItemChange;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.Sql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A captured collection whose rows refer to their header by a surrogate key. */
record JoinedTable(
    CapturedTable items, CapturedTable header, HeaderJoin join, ControlConnection control)
    implements JoinResolver.Table {
  private static final int REFERENCES_PER_STATEMENT = 5000;

  /** Returns whether the join has one column, whose values are equal only if their texts are. */
  static boolean supportsJoin(HeaderJoin join) {
    CatalogColumn item = join.listPairs().getFirst().itemColumn();
    CatalogColumn target = join.listPairs().getFirst().headerColumn();
    return join.listPairs().size() == 1
        && item.isInteger() == target.isInteger()
        && hasCanonicalText(item)
        && hasCanonicalText(target);
  }

  private static boolean hasCanonicalText(CatalogColumn column) {
    return column.isInteger()
        || (column.hasType("uuid", "text", "varchar") && column.isDeterministic())
        || (column.hasType("numeric") && column.modifier() >= 0 && column.getScale() == 0);
  }

  /** Returns the names of the header's surrogate key and identity. */
  List<String> listLinkNames() {
    return List.of(
        join.listPairs().getFirst().headerColumn().name(), header.listKeyNames().getFirst());
  }

  @Override
  public Map<String, String> readIdentities(Set<String> references) {
    Map<String, String> identities = new HashMap<>();
    readRows(
        header,
        listLinkNames(),
        references,
        row -> identities.put(requireNonNull(row[0]), requireNonNull(row[1])));
    return identities;
  }

  @Override
  public void readItems(Set<String> references, Consumer<@Nullable String[]> consumer) {
    readRows(items, items.listColumnNames(), references, consumer);
  }

  /** Reads the rows whose first named column has one of the references. */
  private void readRows(
      CapturedTable table,
      List<String> columnNames,
      Set<String> references,
      Consumer<@Nullable String[]> consumer) {
    CatalogColumn column = table.getColumn(columnNames.getFirst());
    for (List<String> part : Iterables.partition(references, REFERENCES_PER_STATEMENT)) {
      control.readTexts(
          Sql.of(
              "SELECT {} FROM {} WHERE {} = ANY({})",
              String.join(", ", Lists.transform(columnNames, Sql::quoteName)),
              table.getQualifiedName(),
              Sql.quoteName(column.name()),
              Sql.bindArray(part, column.isInteger() ? "bigint" : column.sqlType())),
          consumer);
    }
  }

  @Override
  public List<ChangeEvent> convertChange(String identity, ItemChange change) {
    @Nullable String[] texts = change.texts().clone();
    texts[0] = identity;
    return items.convertChange(change.kind(), texts, change.omittedIndexes());
  }

  @Override
  public ChangeEvent deleteItems(String identity) {
    try {
      return new ChangeEvent.DeleteItems(
          items.getMapper().decodeId(identity), items.getFragmentIndex());
    } catch (StoredValueException _) {
      throw new ContinuityException(
          "a header with an invalid identity has lost its items in " + items.getQualifiedName());
    }
  }
}
