package io.docfed.mediator.amendment;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.source.client.ShardWriter;
import org.jspecify.annotations.Nullable;

/** The collaborators that all attempts of one coordinator share. */
record CoordinatorContext(
    Federation federation,
    ShardWriter shards,
    CommitLog log,
    ChangeRouter router,
    SourceReader reader,
    UnusedIds unusedIds,
    LargeWritePermits uploadPermits,
    AmendmentObserver observer) {
  DocumentDraft readDraft(DocumentId id, Snapshot snapshot) {
    return createDraft(id, snapshot, reader.readHeader(id, snapshot));
  }

  DocumentDraft createDraft(DocumentId id, Snapshot snapshot, @Nullable StoredHeader header) {
    return new DocumentDraft(federation.schema(), router, reader, id, snapshot, header);
  }

  /** A hidden id needs other sources than an absent one, so an outage must fail both alike. */
  DocumentDraft readDraft(DocumentId id, Snapshot snapshot, PolicyGuard guard) {
    boolean isVisible = false;
    try {
      DocumentDraft draft = readDraft(id, snapshot);
      isVisible = draft.isVisible(guard);
      return draft;
    } finally {
      if (!isVisible && guard.hasRowFilter()) {
        reader.checkHeaderSources(id, snapshot);
      }
    }
  }
}
