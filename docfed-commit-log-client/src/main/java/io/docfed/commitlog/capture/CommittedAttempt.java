package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/** A batch of amendments that has changed a live source. Its commit numbers are consecutive. */
public record CommittedAttempt(String attemptId, long firstNumber, int amendmentCount) {
  public void write(ByteWriter output) {
    output.writeString(attemptId);
    output.writeVarLong(firstNumber);
    output.writeVarLong(amendmentCount);
  }

  public static CommittedAttempt read(ByteReader input) {
    return new CommittedAttempt(input.readString(), input.readVarLong(), input.readVarInt());
  }
}
