package io.docfed.mediator.feed;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.planner.sql.DocumentAccess;
import org.jspecify.annotations.Nullable;

/** One document at one snapshot. */
public sealed interface DocumentState
    permits PastDocument, DocumentState.Absent, DocumentState.Unknown {
  DocumentState ABSENT = new Absent();

  /** Returns the document if it existed and certainly passes the row filter, and otherwise null. */
  static @Nullable PastDocument findVisible(DocumentState state, DocumentAccess access) {
    return state instanceof PastDocument document && access.permits(document) ? document : null;
  }

  /** The document certainly did not exist. */
  record Absent() implements DocumentState {}

  /** Neither the sources nor the log can tell, and a retry will not help. */
  record Unknown(DocfedException cause) implements DocumentState {
    static Unknown createExpired(String reason) {
      return new Unknown(new DocfedException(ErrorCode.SNAPSHOT_EXPIRED, reason));
    }
  }
}
