package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A reading of the clocks of the log's leader.
 *
 * @param clockId identifies the process. Only readings of one process can be compared
 * @param wallMillis for display
 */
public record LeaderTime(long clockId, long monotonicMillis, long wallMillis) {
  /** Is not comparable to any reading. */
  public static final LeaderTime UNKNOWN = new LeaderTime(0, 0, 0);

  private static final long PROCESS_CLOCK_ID = ThreadLocalRandom.current().nextLong() | 1;

  public static LeaderTime readClocks() {
    return new LeaderTime(
        PROCESS_CLOCK_ID,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        System.currentTimeMillis());
  }

  public boolean isComparableTo(LeaderTime other) {
    return clockId != 0 && clockId == other.clockId;
  }

  /** Returns the milliseconds since {@code earlier}, or Long.MAX_VALUE if they are unknown. */
  public long getMillisSince(LeaderTime earlier) {
    return isComparableTo(earlier) ? monotonicMillis - earlier.monotonicMillis : Long.MAX_VALUE;
  }

  public void write(ByteWriter output) {
    output.writeSignedVarLong(clockId);
    output.writeSignedVarLong(monotonicMillis);
    output.writeVarLong(wallMillis);
  }

  public static LeaderTime read(ByteReader input) {
    return new LeaderTime(
        input.readSignedVarLong(), input.readSignedVarLong(), input.readVarLong());
  }
}
