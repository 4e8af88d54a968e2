package io.docfed.commitlog.state;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * Distinguishes the histories of different clusters, and those before and after a restore.
 *
 * @param id a random number that the history's first leader commits, or 0 before that
 * @param origin the same for all members that were restored from one backup, or 0 without a restore
 */
public record LogIdentity(long id, long origin) {
  public void write(ByteWriter output) {
    output.writeVarLong(id);
    output.writeVarLong(origin);
  }

  public static LogIdentity read(ByteReader input) {
    return new LogIdentity(input.readVarLong(), input.readVarLong());
  }
}
