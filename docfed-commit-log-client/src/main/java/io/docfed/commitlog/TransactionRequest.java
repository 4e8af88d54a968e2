package io.docfed.commitlog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * Changes to distinct documents that commit under one number and one amendment id.
 *
 * @param readSnapshot the snapshot at which the documents were read
 * @param epoch the {@link LogHead#epoch} that the request read first
 * @param checksVersion whether an update also conflicts with a captured change that neither inserts
 *     nor deletes the header. A create and a drop always do
 */
public record TransactionRequest(
    long readSnapshot, long epoch, boolean checksVersion, List<DocumentWrite> writes) {
  public TransactionRequest(long readSnapshot, long epoch, List<DocumentWrite> writes) {
    this(readSnapshot, epoch, true, writes);
  }

  public TransactionRequest {
    checkArgument(
        writes.stream().map(write -> write.info().amendmentId()).distinct().count() == 1,
        "the %s writes of a transaction must have exactly one amendment id",
        writes.size());
    DocumentWrite.checkDistinctDocuments(writes);
  }

  public String getAmendmentId() {
    return writes.getFirst().info().amendmentId();
  }
}
