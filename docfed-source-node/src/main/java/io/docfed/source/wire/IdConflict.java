package io.docfed.source.wire;

import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Ids in a read-only shard's result that belong to one other partition or shard.
 *
 * @param message names the sources, but no id
 */
public record IdConflict(String message, IdList ids) {
  /** Returns the encoded response, followed by the conflicts. */
  public static byte[] appendAll(byte[] response, List<IdConflict> conflicts) {
    if (conflicts.isEmpty()) {
      return response;
    }
    ByteWriter output = new ByteWriter();
    output.writeBytes(response, 0, response.length);
    for (IdConflict conflict : conflicts) {
      output.writeString(conflict.message());
      conflict.ids().write(output);
    }
    return output.toByteArray();
  }

  /** Reads what {@link #appendAll} appended, up to the end of the input. */
  public static List<IdConflict> readAll(ByteReader input) {
    List<IdConflict> conflicts = new ArrayList<>(0);
    while (input.getRemaining() > 0) {
      conflicts.add(new IdConflict(input.readString(), IdList.read(input)));
    }
    return conflicts;
  }
}
