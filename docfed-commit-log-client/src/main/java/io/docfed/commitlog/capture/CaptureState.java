package io.docfed.commitlog.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * The log's record of one live source.
 *
 * @param sequence counts the accepted {@link CaptureRequest}s
 * @param requestId that of the last one
 * @param holderId that of the last one
 * @param checkpoint where capture continues. Empty at first, and opaque to the log
 * @param uploadId the holder's upload that has not committed, or ""
 */
public record CaptureState(
    long sequence,
    long requestId,
    long holderId,
    byte[] checkpoint,
    CaptureStatus status,
    MirrorHead head,
    String uploadId) {
  public static final CaptureState INITIAL =
      new CaptureState(0, 0, 0, new byte[0], CaptureStatus.INITIAL, MirrorHead.NOT_LOADED, "");

  /** Also advances the sequence number, so that no request restores the earlier freshness. */
  public CaptureState withHead(MirrorHead newHead) {
    return new CaptureState(sequence + 1, 0, holderId, checkpoint, status, newHead, uploadId);
  }

  public CaptureState withCheckpoint(byte[] newCheckpoint) {
    return new CaptureState(sequence, requestId, holderId, newCheckpoint, status, head, uploadId);
  }

  public CaptureState withUploadId(String newUploadId) {
    return new CaptureState(sequence, requestId, holderId, checkpoint, status, head, newUploadId);
  }

  public void write(ByteWriter output) {
    output.writeVarLong(sequence);
    output.writeSignedVarLong(requestId);
    output.writeSignedVarLong(holderId);
    output.writeByteArray(checkpoint);
    status.write(output);
    head.write(output);
    output.writeString(uploadId);
  }

  public static CaptureState read(ByteReader input) {
    return new CaptureState(
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readByteArray(),
        CaptureStatus.read(input),
        MirrorHead.read(input),
        input.readString());
  }
}
