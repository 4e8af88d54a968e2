package io.docfed.model.change;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Data of an external database that no field maps, and that a change would delete or update.
 *
 * @param table the name of a table, or of a MongoDB collection
 * @param column the name of a column or property, or null for whole rows
 * @param columnDefault the column's default, if all the rows have it
 */
public record UnmappedData(
    String table,
    @Nullable String column,
    Action action,
    long rowCount,
    @Nullable ColumnDefault columnDefault) {
  /** What the change does to the data. */
  public enum Action {
    DELETE,

    /** A foreign key's action replaces a reference to a deleted row with NULL or a default. */
    UNLINK,

    /** A trigger or a cascading key updates the rows. */
    UPDATE
  }

  /**
   * The default of an unmapped column. A row that has it loses nothing by moving to a table with an
   * equal one.
   */
  public record ColumnDefault(int fragmentIndex, String column, String value) {}

  public UnmappedData(String table, @Nullable String column, Action action, long rowCount) {
    this(table, column, action, rowCount, null);
  }

  /** Returns the data's location, for a message. */
  public String describeLocation() {
    return column == null ? "rows of " + table : table + "." + column;
  }

  public void write(ByteWriter output) {
    output.writeString(table);
    output.writeBoolean(column != null);
    if (column != null) {
      output.writeString(column);
    }
    output.writeString(action.name());
    output.writeVarLong(rowCount);
    output.writeBoolean(columnDefault != null);
    if (columnDefault != null) {
      output.writeVarLong(columnDefault.fragmentIndex());
      output.writeString(columnDefault.column());
      output.writeString(columnDefault.value());
    }
  }

  public static UnmappedData read(ByteReader input) {
    return new UnmappedData(
        input.readString(),
        input.readBoolean() ? input.readString() : null,
        Action.valueOf(input.readString()),
        input.readVarLong(),
        input.readBoolean()
            ? new ColumnDefault(input.readVarInt(), input.readString(), input.readString())
            : null);
  }
}
