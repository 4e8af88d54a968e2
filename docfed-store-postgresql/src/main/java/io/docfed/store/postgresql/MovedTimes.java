package io.docfed.store.postgresql;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the computed times of a row that moves here, which a trigger would replace with the present
 * one. An update after the insert sets them again, so one that updates set too still advances.
 */
public final class MovedTimes {
  private MovedTimes() {}

  /** Returns the updates that must follow the changes. Only a moved row arrives with such times. */
  public static List<RowChange> listUpdates(
      Connection connection, List<MappedTable> tables, List<RowChange> changes)
      throws SQLException {
    List<RowChange> updates = new ArrayList<>();
    for (MappedTable table : tables) {
      int fragmentIndex = table.getMapping().getFragment().index();
      List<Row> insertedRows =
          changes.stream()
              .filter(change -> change.fragmentIndex() == fragmentIndex && change.before() == null)
              .flatMap(change -> Stream.ofNullable(change.after()))
              .toList();
      List<Field> fields = listReplacedFields(connection, table, insertedRows);
      for (Row row : insertedRows) {
        Row withoutTimes = row;
        for (Field field : fields) {
          withoutTimes = row.get(field) == null ? withoutTimes : withoutTimes.with(field, null);
        }
        if (!withoutTimes.equals(row)) {
          updates.add(new RowChange(fragmentIndex, withoutTimes, row));
        }
      }
    }
    return updates;
  }

  private static List<Field> listReplacedFields(
      Connection connection, MappedTable table, List<Row> insertedRows) throws SQLException {
    List<FieldMapping> times =
        table.listColumns().stream()
            .map(MappedColumn::getMapping)
            .filter(mapping -> mapping.isComputed() && isTime(mapping.getField().type()))
            .filter(
                mapping ->
                    insertedRows.stream().anyMatch(row -> row.get(mapping.getField()) != null))
            .toList();
    if (times.isEmpty()) {
      return List.of();
    }
    List<String> replacedNames =
        TriggerAssignment.listAll(connection, table.getCatalog()).stream()
            .filter(TriggerAssignment::isUnpredictable)
            .map(TriggerAssignment::columnName)
            .toList();
    return times.stream()
        .filter(mapping -> replacedNames.contains(mapping.getName()))
        .map(FieldMapping::getField)
        .toList();
  }

  private static boolean isTime(DataType type) {
    return type.isTimestamp() || type.equals(DataType.DATE);
  }
}
