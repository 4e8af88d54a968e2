package io.docfed.mediator.amendment;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.source.client.VersionFloor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The collaborators that all attempts of one coordinator share. */
record CoordinatorContext(
    Federation federation,
    AmendmentWriter writer,
    CommitLog log,
    ChangeRouter router,
    PageFetcher fetcher,
    PageFetcher dropFetcher,
    HeaderLocator locator,
    UnusedIds unusedIds,
    LargeWritePermits uploadPermits,
    TemporaryDiskBudget diskBudget,
    EarlierFederations earlierFederations) {
  /** A drop is how an officer gives up an id that a live partition has inserted too. */
  CoordinatorContext forDrop() {
    return new CoordinatorContext(
        federation,
        writer,
        log,
        router,
        dropFetcher,
        dropFetcher,
        locator,
        unusedIds,
        uploadPermits,
        diskBudget,
        earlierFederations);
  }

  /** Returns a reader that prefetches nothing. */
  SourceReader createReader(DocumentId id, Snapshot snapshot) {
    return new SourceReader(this, id, snapshot, List.of());
  }

  /** Call this after reading the commits, which may then lack none above the result. */
  long readExpiredVersion(DocumentId id) {
    return federation.listLiveSources().isEmpty()
        ? 0
        : log.getExpiry().readExpiredVersion(id, Deadline.createUnlimited());
  }

  DocumentDraft readDraft(SourceReader reader) {
    return createDraft(reader, reader.readHeader());
  }

  DocumentDraft createDraft(SourceReader reader, @Nullable StoredHeader header) {
    return new DocumentDraft(
        federation.getSchema(),
        router,
        reader,
        header,
        VersionFloor.find(log, log.getKnownPosition().number()));
  }

  /** A hidden id needs other sources than an absent one, so an outage must fail both alike. */
  DocumentDraft readDraft(SourceReader reader, PolicyGuard guard) {
    boolean isVisible = false;
    try {
      DocumentDraft draft = readDraft(reader);
      isVisible = draft.isVisible(guard);
      return draft;
    } finally {
      if (!isVisible && guard.hasRowFilter()) {
        reader.checkHeaderSources();
      }
    }
  }
}
