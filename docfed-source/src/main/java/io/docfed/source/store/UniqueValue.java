package io.docfed.source.store;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * A value that a change needs in a constraint of an external system, such as a unique index. Two
 * values conflict if they differ only in their row.
 *
 * @param hash equal for any two values that the index calls equal
 * @param row identifies, within the index's table, the row that gets the value. For a foreign key
 *     it is the side: referencing or referenced
 */
public record UniqueValue(String indexName, long hash, String row) {
  public void write(ByteWriter output) {
    output.writeString(indexName);
    output.writeSignedVarLong(hash);
    output.writeString(row);
  }

  public static UniqueValue read(ByteReader input) {
    return new UniqueValue(input.readString(), input.readSignedVarLong(), input.readString());
  }
}
