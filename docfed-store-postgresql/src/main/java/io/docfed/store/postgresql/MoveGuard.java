package io.docfed.store.postgresql;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Fails the write of a move that would destroy unmapped data, which the owner has added since the
 * move was checked. It observes the deletes themselves, so no insert can come in between.
 */
public final class MoveGuard {
  /** Runs statements in the observed transaction. */
  public interface Write {
    void run() throws SQLException;
  }

  private record ItemId(DocumentId id, int fragmentIndex, Object key) {}

  private record FragmentId(DocumentId id, int fragmentIndex) {}

  private final PostgresSettings settings;
  private final Set<FragmentId> movedFragments = new HashSet<>();
  private final Set<ItemId> movedItems = new HashSet<>();

  MoveGuard(PostgresSettings settings, List<DocumentChange> removals) {
    this.settings = settings;
    for (DocumentChange removal : removals) {
      for (RowChange row : removal.rows()) {
        if (row.isDeleteAll()) {
          movedFragments.add(new FragmentId(removal.id(), row.fragmentIndex()));
        } else {
          movedItems.add(new ItemId(removal.id(), row.fragmentIndex(), row.getKey()));
        }
      }
    }
  }

  boolean isEmpty() {
    return movedFragments.isEmpty() && movedItems.isEmpty();
  }

  /** Deletes the change's moved rows from a managed database, and returns the other rows. */
  DocumentChange deleteMovedRows(
      Connection connection,
      List<MappedTable> tables,
      DocumentChange change,
      Function<DocumentChange, List<Sql>> statementWriter)
      throws SQLException {
    return deleteMovedRows(
        connection,
        tables,
        change,
        moved -> () -> Sql.join("; ", statementWriter.apply(moved)).execute(connection),
        message ->
            () ->
                Sql.of(
                        "SELECT {}({})",
                        settings.getSideTable(SideTables.RAISE_FUNCTION),
                        Sql.bind(message, "text"))
                    .execute(connection));
  }

  /**
   * Deletes the change's moved rows, and returns the other rows.
   *
   * @param failureFactory returns a write that throws an error with the message
   */
  public DocumentChange deleteMovedRows(
      Connection connection,
      List<MappedTable> tables,
      DocumentChange change,
      Function<DocumentChange, Write> deleteFactory,
      Function<String, Write> failureFactory)
      throws SQLException {
    if (isEmpty()) {
      return change;
    }
    DocumentId id = change.id();
    Map<Boolean, List<RowChange>> rowsByIsMoved =
        change.rows().stream().collect(Collectors.partitioningBy(row -> isMoved(id, row)));
    DocumentChange moved = new DocumentChange(id, rowsByIsMoved.getOrDefault(true, List.of()));
    if (moved.rows().isEmpty()) {
      return change;
    }
    String locations =
        new AffectedDataFinder(settings, connection, tables)
            .deleteRows(moved, deleteFactory.apply(moved)).stream()
                .filter(data -> data.columnDefault() == null)
                .map(UnmappedData::describeLocation)
                .distinct()
                .collect(Collectors.joining(", "));
    if (!locations.isEmpty()) {
      failureFactory
          .apply(
              "document %s moves to another source, which would destroy data that was added after the move was checked: %s; save that data, and remove it"
                  .formatted(id, locations))
          .run();
    }
    return new DocumentChange(id, rowsByIsMoved.getOrDefault(false, List.of()));
  }

  private boolean isMoved(DocumentId id, RowChange row) {
    return row.after() == null
        && (movedFragments.contains(new FragmentId(id, row.fragmentIndex()))
            || (row.fragmentIndex() != Schema.HEADER_INDEX
                && movedItems.contains(new ItemId(id, row.fragmentIndex(), row.getKey()))));
  }
}
