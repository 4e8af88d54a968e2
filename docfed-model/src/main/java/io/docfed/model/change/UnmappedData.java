package io.docfed.model.change;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Data of an external database that no field maps, and that a change would delete or update.
 *
 * @param table the name of a table, or of a MongoDB collection
 * @param column the name of a column or property, or null for whole rows
 */
public record UnmappedData(String table, @Nullable String column, Action action, long rowCount) {
  /** What the change does to the data. */
  public enum Action {
    DELETE,

    /** A foreign key's action replaces a reference to a deleted row with NULL or a default. */
    UNLINK,

    /** A trigger or a cascading key updates the rows. */
    UPDATE
  }

  /** Returns whether the change destroys the data. An update of a total or a log does not. */
  public boolean isLost() {
    return action != Action.UPDATE;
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
  }

  public static UnmappedData read(ByteReader input) {
    return new UnmappedData(
        input.readString(),
        input.readBoolean() ? input.readString() : null,
        Action.valueOf(input.readString()),
        input.readVarLong());
  }
}
