package io.docfed.commitlog.state;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * The leader's clocks when it proposed an entry.
 *
 * @param logMillis the log's own clock, which each leader continues with its monotonic clock. It
 *     never runs faster than real time, so a wrong wall clock cannot expire a snapshot early
 * @param wallMillis epoch milliseconds, for display and for the first commit number after a restore
 * @param appliedNumber the last commit that the leader had applied. Entries before this one may
 *     commit much later than their time, so only this number says what was superseded by then
 */
public record EntryTime(long logMillis, long wallMillis, long appliedNumber) {
  public void write(ByteWriter output) {
    output.writeVarLong(logMillis);
    output.writeVarLong(wallMillis);
    output.writeVarLong(appliedNumber);
  }

  public static EntryTime read(ByteReader input) {
    return new EntryTime(input.readVarLong(), input.readVarLong(), input.readVarLong());
  }
}
