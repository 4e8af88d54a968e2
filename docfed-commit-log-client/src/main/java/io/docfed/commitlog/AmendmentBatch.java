package io.docfed.commitlog;

import io.docfed.model.id.DocumentId;
import java.util.List;

/**
 * Amendments to one document, each computed on the result of the one before it.
 *
 * @param readSnapshot the snapshot at which the document was read
 * @param checksVersion see {@link TransactionRequest}. With an attemptId, it decides for a create
 *     and a drop too
 * @param attemptId names the batch's prepared transactions in live sources, or is ""
 */
public record AmendmentBatch(
    DocumentId documentId,
    long readSnapshot,
    List<Member> members,
    boolean checksVersion,
    String attemptId) {
  public AmendmentBatch(
      DocumentId documentId, long readSnapshot, List<Member> members, boolean checksVersion) {
    this(documentId, readSnapshot, members, checksVersion, "");
  }

  public AmendmentBatch(DocumentId documentId, long readSnapshot, List<Member> members) {
    this(documentId, readSnapshot, members, true);
  }

  /**
   * Returns the id under which {@link CommitLog#abortUnlessCommitted} decides an attempt. The batch
   * of an aborted attempt is a Conflict.
   */
  public static String formatAttemptKey(String attemptId) {
    return "attempt:" + attemptId;
  }

  /** One amendment, with the {@link LogHead#epoch} that its request read first. */
  public record Member(AmendmentInfo info, long epoch, List<ChangePart> parts) {}

  /** Returns one transaction for each member. */
  public List<TransactionRequest> listTransactions() {
    return members.stream()
        .map(
            member ->
                new TransactionRequest(
                    readSnapshot,
                    member.epoch(),
                    checksVersion,
                    List.of(new DocumentWrite(documentId, member.info(), member.parts()))))
        .toList();
  }

  public AmendmentBatch withMembers(List<Member> otherMembers) {
    return new AmendmentBatch(documentId, readSnapshot, otherMembers, checksVersion, attemptId);
  }
}
