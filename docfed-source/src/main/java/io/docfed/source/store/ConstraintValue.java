package io.docfed.source.store;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * A value that a change needs in a constraint of an external system, such as a unique index. Two
 * values conflict if they differ only in their holder.
 *
 * @param hash equal for any two values that the constraint treats as equal
 * @param holder identifies, within the constraint's table, the row that gets the value. For a
 *     foreign key it is the side: referencing or referenced
 */
public record ConstraintValue(String constraintName, long hash, String holder) {
  public void write(ByteWriter output) {
    output.writeString(constraintName);
    output.writeSignedVarLong(hash);
    output.writeString(holder);
  }

  public static ConstraintValue read(ByteReader input) {
    return new ConstraintValue(input.readString(), input.readSignedVarLong(), input.readString());
  }
}
