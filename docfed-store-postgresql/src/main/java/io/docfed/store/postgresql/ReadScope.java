package io.docfed.store.postgresql;

import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.source.store.ReadOptions;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one read, and the documents that it may see.
 *
 * @param importTable the side table of import positions, or null if every import is visible
 * @param precondition part of every statement, which it may fail
 */
record ReadScope(
    List<MappedTable> tables, ReadOptions options, @Nullable String importTable, Sql precondition) {
  MappedTable getTable(Fragment fragment) {
    for (MappedTable table : tables) {
      if (table.getMapping().getFragment().equals(fragment)) {
        return table;
      }
    }
    throw new IllegalArgumentException("the source does not hold " + fragment);
  }

  /** Returns the item of a FROM clause that has the table's rows for this read. */
  Sql getRelation(MappedTable table) {
    return options.includesHiddenRows() ? table.getRelation() : table.getSelectedRelation();
  }

  /** Returns the conditions on an id expression that do not depend on the subquery. */
  Sql matchVisible(String id) {
    return importTable == null
        ? precondition
        : Sql.of(
            "{} AND NOT EXISTS (SELECT FROM {} v WHERE v.id = {} AND v.import_position > {})",
            precondition,
            importTable,
            tables.getFirst().getIdentity().toSideTableId(id),
            Sql.bindLong(options.maxImportPosition()));
  }

  /**
   * Returns a FROM and a WHERE clause for the rows {@code r} of one document that match the atom.
   */
  Sql selectRows(Atom atom, String id) {
    MappedTable table = getTable(atom.fragment());
    return Sql.of(
        "FROM {} r WHERE {}",
        getRelation(table),
        Sql.and(
            table.getIdentity().matchExpression("r", id), table.matchFilters("r", atom.filters())));
  }
}
