package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * What the lease holder last reported, for operators. No answer depends on it.
 *
 * @param detail the reason for the phase, or ""
 * @param retainedBytes the change log that the owner's database keeps for the stream
 */
public record CaptureStatus(String nodeName, Phase phase, String detail, long retainedBytes) {
  public static final CaptureStatus INITIAL = new CaptureStatus("", Phase.CONNECTING, "", 0);

  /** The ordinals are a stored format. */
  public enum Phase {
    CONNECTING,
    LOADING,
    STREAMING,
    RESYNCHRONIZING,
    /** The database and the log disagree about an amendment, and an operator must decide. */
    DIVERGED
  }

  void write(ByteWriter output) {
    output.writeString(nodeName);
    output.writeByte(phase.ordinal());
    output.writeString(detail);
    output.writeVarLong(retainedBytes);
  }

  static CaptureStatus read(ByteReader input) {
    return new CaptureStatus(
        input.readString(),
        Phase.values()[input.readByte()],
        input.readString(),
        input.readVarLong());
  }
}
