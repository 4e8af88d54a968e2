package io.docfed.commitlog.capture;

import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set of a {@link CaptureState}. Without a change, it takes or renews the lease, or
 * advances the checkpoint.
 *
 * @param sequence the {@link CaptureState#sequence} that it replaces
 * @param requestId random, so that a repeated copy is recognized
 * @param holderId random for each acquisition of the lease
 * @param definitionVersion the {@link LogHead#definitionVersion} under which the holder runs
 */
public record CaptureRequest(
    String sourceName,
    long sequence,
    long requestId,
    long holderId,
    long definitionVersion,
    byte[] checkpoint,
    CaptureStatus status,
    LeaderTime freshAsOf,
    @Nullable Change change) {
  /**
   * The commit that a request makes.
   *
   * @param body a capture, a bulk capture, the import of a first load, or a fence if only the
   *     condition changes
   * @param checkedSnapshot a snapshot at which no other partition held a header that the body
   *     inserts, or {@link #UNCHECKED}
   * @param condition null if it stays the same
   */
  public record Change(
      CommitRecord.Body body, long checkedSnapshot, @Nullable MirrorCondition condition) {}

  /** The checked snapshot of a change that depends on no other source. */
  public static final long UNCHECKED = Long.MAX_VALUE;

  public CaptureRequest withDefinitionVersion(long version) {
    return new CaptureRequest(
        sourceName, sequence, requestId, holderId, version, checkpoint, status, freshAsOf, change);
  }

  public void write(ByteWriter output) {
    output.writeString(sourceName);
    output.writeVarLong(sequence);
    output.writeSignedVarLong(requestId);
    output.writeSignedVarLong(holderId);
    output.writeVarLong(definitionVersion);
    output.writeByteArray(checkpoint);
    status.write(output);
    freshAsOf.write(output);
    output.writeBoolean(change != null);
    if (change != null) {
      output.writeVarLong(change.checkedSnapshot);
      output.writeBoolean(change.condition != null);
      if (change.condition != null) {
        change.condition.write(output);
      }
      change.body.write(output);
    }
  }

  public static CaptureRequest read(ByteReader input) {
    return new CaptureRequest(
        input.readString(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readVarLong(),
        input.readByteArray(),
        CaptureStatus.read(input),
        LeaderTime.read(input),
        input.readBoolean() ? readChange(input) : null);
  }

  private static Change readChange(ByteReader input) {
    long checkedSnapshot = input.readVarLong();
    MirrorCondition condition = input.readBoolean() ? MirrorCondition.read(input) : null;
    return new Change(CommitRecord.readBody(input), checkedSnapshot, condition);
  }
}
