package io.docfed.commitlog.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Row;
import java.util.Set;

/**
 * An owner's row that the mirror lacks, because it does not fit the global schema.
 *
 * @param values null for the fields with unknownFields' indexes
 * @param problem quotes no data
 * @param hasSharedId whether the row is a header whose id another partition holds
 */
public record InvalidRow(
    RowKey key, Row values, Set<Integer> unknownFields, String problem, boolean hasSharedId) {
  /** Returns another row with the same problem. */
  InvalidRow withRow(RowKey otherKey, Row otherValues) {
    return new InvalidRow(otherKey, otherValues, unknownFields, problem, hasSharedId);
  }

  void write(ByteWriter output) {
    key.write(output);
    values.write(output);
    Codecs.writeList(output, unknownFields, (index, _) -> output.writeSignedVarLong(index));
    output.writeString(problem);
    output.writeBoolean(hasSharedId);
  }

  static InvalidRow read(ByteReader input) {
    return new InvalidRow(
        RowKey.read(input),
        Row.read(input),
        Set.copyOf(Codecs.readList(input, _ -> (int) input.readSignedVarLong())),
        input.readString(),
        input.readBoolean());
  }
}
