package io.docfed.mediator.live;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import java.time.Duration;

/** Decides as a query does whether a row filter admits a document, even one with invalid rows. */
public interface DocumentLookup {
  /** For a federation without live sources, and for users without a row filter. */
  DocumentLookup NONE =
      new DocumentLookup() {
        @Override
        public boolean hasInvalidRows() {
          return false;
        }

        @Override
        public boolean isVisible(DocumentId id, AccessPolicy policy) {
          return true;
        }
      };

  /** Returns whether any mirror lacks a row. */
  boolean hasInvalidRows();

  /** Throws what a read of the document would, except NOT_FOUND. */
  boolean isVisible(DocumentId id, AccessPolicy policy);

  static DocumentLookup create(LiveSources live, QueryService queries) {
    Duration timeout = Duration.ofSeconds(10);
    return new DocumentLookup() {
      @Override
      public boolean hasInvalidRows() {
        return live.getSources().stream()
            .map(
                source ->
                    live.getCondition(
                        source,
                        live.getKnownHeads().getHead(source.name()),
                        Deadline.after(timeout)))
            .anyMatch(condition -> !condition.invalidRows().isEmpty());
      }

      @Override
      public boolean isVisible(DocumentId id, AccessPolicy policy) {
        Principal user = new Principal("", Role.OFFICER, policy);
        try {
          var _ =
              queries.getDocument(
                  id, null, user, QueryContext.createUnlimited(Deadline.after(timeout)));
          return true;
        } catch (DocfedException e) {
          if (e.getCode() != ErrorCode.NOT_FOUND) {
            throw e;
          }
          return false;
        }
      }
    };
  }
}
