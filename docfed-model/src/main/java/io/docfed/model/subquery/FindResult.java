package io.docfed.model.subquery;

import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ids in ascending order, whatever order chose them, and one aligned column for each output. */
public record FindResult(IdList ids, List<Column> columns) {
  public static final FindResult EMPTY = new FindResult(IdList.EMPTY, List.of());

  /**
   * Returns the row at index as a header row, if the columns are the values of the given fields.
   */
  public Row getHeaderRow(int index, List<Field> fields, Fragment header) {
    @Nullable Object[] values = new Object[header.rowWidth()];
    for (int column = 0; column < fields.size(); column++) {
      values[fields.get(column).index()] = columns.get(column).get(index);
    }
    return new Row(values);
  }

  public void write(ByteWriter output) {
    ids.write(output);
    output.writeVarLong(columns.size());
    columns.forEach(column -> column.write(output));
  }

  public static FindResult read(ByteReader input) {
    IdList ids = IdList.read(input);
    List<Column> columns = new ArrayList<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      columns.add(Column.read(input));
    }
    return new FindResult(ids, columns);
  }
}
