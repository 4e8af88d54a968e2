package io.docfed.store.postgresql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.MovedHeader;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lets the items' triggers compute a {@link MovedHeader}'s values anew, as for a new document. */
public final class DerivedValues {
  private static final int STATEMENTS_PER_ROUND_TRIP = 256;

  private DerivedValues() {}

  /**
   * Returns the changes without the header's values that its items' triggers change. It finds those
   * by a write that it rolls back, if the changes have a {@link MovedHeader}.
   *
   * @param firstTable that of the source's first view
   */
  public static List<RowChange> resetValues(
      Connection connection,
      MappedTable firstTable,
      DocumentId id,
      List<RowChange> changes,
      Function<List<RowChange>, List<Sql>> statementWriter)
      throws SQLException {
    MovedHeader moved = MovedHeader.find(firstTable.getMapping(), changes);
    if (moved == null) {
      return changes;
    }
    Sql.of("SAVEPOINT derived_values").execute(connection);
    ManagedWrites.executeAll(connection, statementWriter.apply(List.of(moved.header())));
    Row beforeItems = readHeader(connection, firstTable, id, moved);
    for (List<Sql> part :
        Lists.partition(statementWriter.apply(moved.items()), STATEMENTS_PER_ROUND_TRIP)) {
      ManagedWrites.executeAll(connection, part);
    }
    Sql.of("SET CONSTRAINTS ALL IMMEDIATE").execute(connection);
    Row afterItems = readHeader(connection, firstTable, id, moved);
    Sql.of("ROLLBACK TO derived_values").execute(connection);
    return moved.resetFields(moved.listDerivedFields(beforeItems, afterItems));
  }

  private static @Nullable Row readHeader(
      Connection connection, MappedTable table, DocumentId id, MovedHeader moved)
      throws SQLException {
    return Iterables.getFirst(
        Sql.of(
                "SELECT {} FROM {} t WHERE {}",
                table.selectFields("t", moved.fields()),
                table.getSqlName(),
                table.matchDocument("t", id))
            .queryRows(connection, row -> table.readRow(moved.fields(), row, 1)),
        null);
  }
}
