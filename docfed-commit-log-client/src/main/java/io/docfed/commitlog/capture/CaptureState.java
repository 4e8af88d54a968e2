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
 * @param resetCommit the last commit that {@link #isReset emptied} the mirror, or 0
 */
public record CaptureState(
    long sequence,
    long requestId,
    long holderId,
    byte[] checkpoint,
    CaptureStatus status,
    MirrorHead head,
    String uploadId,
    long resetCommit) {
  public static final String RESET_PREFIX = "reset-";

  public static final CaptureState INITIAL =
      new CaptureState(0, 0, 0, new byte[0], CaptureStatus.INITIAL, MirrorHead.NOT_LOADED, "", 0);

  /**
   * Returns whether an import empties its shards. It has no documents, and a replica skips all
   * commits up to it.
   */
  public static boolean isReset(String importId) {
    return importId.startsWith(RESET_PREFIX);
  }

  /** Also advances the sequence number, so that no request restores the earlier freshness. */
  public CaptureState withHead(MirrorHead newHead) {
    return new CaptureState(
        sequence + 1, 0, holderId, checkpoint, status, newHead, uploadId, resetCommit);
  }

  public CaptureState withCheckpoint(byte[] newCheckpoint) {
    return new CaptureState(
        sequence, requestId, holderId, newCheckpoint, status, head, uploadId, resetCommit);
  }

  public CaptureState withUploadId(String newUploadId) {
    return new CaptureState(
        sequence, requestId, holderId, checkpoint, status, head, newUploadId, resetCommit);
  }

  public void write(ByteWriter output) {
    output.writeVarLong(sequence);
    output.writeSignedVarLong(requestId);
    output.writeSignedVarLong(holderId);
    output.writeByteArray(checkpoint);
    status.write(output);
    head.write(output);
    output.writeString(uploadId);
    output.writeVarLong(resetCommit);
  }

  public static CaptureState read(ByteReader input) {
    return new CaptureState(
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readByteArray(),
        CaptureStatus.read(input),
        MirrorHead.read(input),
        input.readString(),
        input.readVarLong());
  }
}
