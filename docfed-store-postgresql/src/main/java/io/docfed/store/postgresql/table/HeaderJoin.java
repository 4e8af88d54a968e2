package io.docfed.store.postgresql.table;

import io.docfed.model.Suggestions;
import io.docfed.model.id.DocumentId;
import io.docfed.source.mapping.FragmentMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Gives the rows of a collection the identity of the header that they refer to. Immutable. */
public final class HeaderJoin {
  /** A column of the collection, and the header's column that it refers to. */
  public record ColumnPair(CatalogColumn itemColumn, CatalogColumn headerColumn) {}

  private final FragmentMapping mapping;
  private final CatalogTable catalog;
  private final MappedTable header;
  private final List<ColumnPair> pairs = new ArrayList<>();

  /** Throws SOURCE_ERROR if a column of the mapping's join is absent, or of another type. */
  HeaderJoin(FragmentMapping mapping, CatalogTable catalog, MappedTable header) {
    this.mapping = mapping;
    this.catalog = catalog;
    this.header = header;
    mapping.join().forEach((itemName, headerName) -> pairs.add(bindPair(itemName, headerName)));
  }

  private ColumnPair bindPair(String itemName, String headerName) {
    CatalogColumn item = getColumn(catalog, itemName);
    CatalogColumn target = getColumn(header.getCatalog(), headerName);
    if (!hasSameEquality(item, target)) {
      throw mapping
          .identity()
          .createError(
              "join compares %s (%s) with %s (%s), whose types or collations differ"
                  .formatted(itemName, item.sqlType(), headerName, target.sqlType()));
    }
    return new ColumnPair(item, target);
  }

  private CatalogColumn getColumn(CatalogTable table, String name) {
    CatalogColumn column = table.columns().get(name);
    if (column == null) {
      throw mapping
          .identity()
          .createError(
              "table %s has no column \"%s\" for join%s"
                  .formatted(
                      table.sqlName(),
                      name,
                      Suggestions.suggestName(name, table.columns().keySet())));
    }
    return column;
  }

  /** Otherwise one header could match two values that a unique index of the items distinguishes. */
  private static boolean hasSameEquality(CatalogColumn first, CatalogColumn second) {
    return (isExactNumber(first) && isExactNumber(second))
        || ((first.sqlType().equals(second.sqlType())
                || (first.hasType("text", "varchar") && second.hasType("text", "varchar")))
            && (Objects.equals(first.collation(), second.collation())
                || (first.isDeterministic() && second.isDeterministic())));
  }

  private static boolean isExactNumber(CatalogColumn column) {
    return column.isInteger() || column.hasType("numeric");
  }

  public MappedTable getHeader() {
    return header;
  }

  public List<ColumnPair> listPairs() {
    return List.copyOf(pairs);
  }

  /** Returns the identity as a column of {@link #selectRows}. */
  MappedColumn bindIdentity() {
    return MappedColumn.create(
        mapping.identity(), header.getIdentity().column.withName(mapping.identity().getName()));
  }

  /** Matches an item and its header. Both aliases name the tables themselves. */
  public Sql matchHeader(String itemAlias, String headerAlias) {
    return Sql.and(
        pairs.stream()
            .map(
                pair ->
                    Sql.of(
                        "{}.{}{} = {}.{}",
                        itemAlias,
                        Sql.quoteName(pair.itemColumn.name()),
                        // Two declared collations conflict, and the index is that of the items.
                        Objects.equals(pair.itemColumn.collation(), pair.headerColumn.collation())
                            ? ""
                            : " COLLATE " + pair.itemColumn.collation(),
                        headerAlias,
                        Sql.quoteName(pair.headerColumn.name())))
            .toList());
  }

  /** Returns the value that the items of a document have in the first column of the join. */
  public Sql selectReference(DocumentId id) {
    return Sql.of(
        "(SELECT h.{} FROM {} h WHERE {})",
        Sql.quoteName(pairs.getFirst().headerColumn.name()),
        header.getSqlName(),
        header.matchDocument("h", id));
  }

  /** Matches the items of a document. The alias names their table itself. */
  Sql matchDocument(String alias, DocumentId id) {
    return Sql.of(
        "EXISTS (SELECT FROM {} h WHERE {})",
        header.getSqlName(),
        Sql.and(header.matchDocument("h", id), matchHeader(alias, "h")));
  }

  /**
   * Returns the item of a FROM clause with the identity and the columns of the items that have a
   * header.
   *
   * @param sampling a TABLESAMPLE clause for the items, or empty
   */
  Sql selectRows(List<MappedColumn> columns, Sql sampling) {
    return Sql.of(
        "(SELECT {} AS {}{} FROM {} t {} JOIN {} h ON {})",
        header.getIdentity().getReference("h"),
        Sql.quoteName(mapping.identity().getName()),
        columns.stream()
            .map(column -> ", " + column.getReference("t"))
            .distinct()
            .collect(Collectors.joining()),
        catalog.sqlName(),
        sampling,
        header.getSqlName(),
        matchHeader("t", "h"));
  }
}
