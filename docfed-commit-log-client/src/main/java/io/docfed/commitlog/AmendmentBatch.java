package io.docfed.commitlog;

import io.docfed.model.id.DocumentId;
import java.util.List;

/**
 * Amendments to one document, each computed on the result of the one before it.
 *
 * @param readSnapshot the snapshot at which the document was read
 */
public record AmendmentBatch(
    DocumentId documentId, long readSnapshot, List<Member> members, boolean checksVersion) {
  public AmendmentBatch(DocumentId documentId, long readSnapshot, List<Member> members) {
    this(documentId, readSnapshot, members, true);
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
}
