package io.docfed.commitlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * A position in the change stream of a live source's database.
 *
 * @param generation grows each time that the stream starts anew
 * @param offset opaque to the log, which only compares it for equality
 */
public record StreamPosition(long generation, String offset) {
  /** The position of a source before its first capture. */
  public static final StreamPosition NONE = new StreamPosition(0, "");

  public void write(ByteWriter output) {
    output.writeVarLong(generation);
    output.writeString(offset);
  }

  public static StreamPosition read(ByteReader input) {
    return new StreamPosition(input.readVarLong(), input.readString());
  }
}
