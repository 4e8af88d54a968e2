package io.docfed.commitlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * How far the log holds a live source's change stream.
 *
 * @param captureId that of the last accepted request
 * @param lastCommit the number of the source's last {@link Commit.Capture}, or 0
 */
public record CaptureState(StreamPosition position, long captureId, long lastCommit) {
  public static final CaptureState NONE = new CaptureState(StreamPosition.NONE, 0, 0);

  public void write(ByteWriter output) {
    position.write(output);
    output.writeSignedVarLong(captureId);
    output.writeVarLong(lastCommit);
  }

  public static CaptureState read(ByteReader input) {
    return new CaptureState(
        StreamPosition.read(input), input.readSignedVarLong(), input.readVarLong());
  }
}
