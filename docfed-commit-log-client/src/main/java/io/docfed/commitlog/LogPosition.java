package io.docfed.commitlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * A commit number, and a checksum over all commits up to it. A follower stores it with its data, to
 * detect a log that has lost or replaced commits.
 */
public record LogPosition(long number, long checksum) {
  private static final long NO_CHECKSUM = 0;

  /** The position before the first commit. */
  public static final LogPosition START = createUnverified(0);

  /** Returns a position that matches any log that has this commit number. */
  public static LogPosition createUnverified(long number) {
    return new LogPosition(number, NO_CHECKSUM);
  }

  public boolean matchesChecksum(long actualChecksum) {
    return checksum == NO_CHECKSUM || checksum == actualChecksum;
  }

  public void write(ByteWriter output) {
    output.writeVarLong(number);
    output.writeVarLong(checksum);
  }

  public static LogPosition read(ByteReader input) {
    return new LogPosition(input.readVarLong(), input.readVarLong());
  }
}
