package io.docfed.mediator.amendment;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.mediator.live.InvalidRowException;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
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
    EarlierFederations earlierFederations,
    PastVisibility pastVisibility,
    DocumentLookup lookup) {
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
        earlierFederations,
        pastVisibility,
        lookup);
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
        Math.max(
            reader.getLoggedVersion(), VersionFloor.find(log, log.getKnownPosition().number())));
  }

  /** An invalid row of a live source fails a hidden id only if it also fails an absent one. */
  DocumentDraft readDraft(SourceReader reader, PolicyGuard guard) {
    DocumentDraft draft;
    try {
      draft = readDraftUniformly(reader, guard);
    } catch (InvalidRowException e) {
      if (!guard.hasRowFilter() || lookup.isVisible(reader.getId(), guard.getPolicy())) {
        throw e;
      }
      return createDraft(reader, null).markHiddenAndInvalid(guard);
    }
    if (guard.hasRowFilter() && !draft.isVisible(guard) && lookup.hasInvalidRows()) {
      var _ = lookup.isVisible(reader.getId(), guard.getPolicy());
    }
    return draft;
  }

  /** Refuses a hidden document as a preview does, before its queue can affect the latency. */
  void checkVisible(AmendmentRequest request, PolicyGuard guard, SourceReader reader) {
    if (guard.hasRowFilter()
        && !(request.operation() instanceof AmendmentRequest.Create)
        && !readDraft(reader, guard).isVisible(guard)) {
      throw Refusals.createNotFound(federation.getSchema(), request.id());
    }
  }

  /**
   * Returns the refusal of an amendment whose header could not be read. Under a row filter, an
   * invalid row refuses a create as any hidden document does.
   */
  DocfedException createRefusal(
      PendingAmendment amendment, SourceReader reader, DocfedException readError) {
    if (readError instanceof InvalidRowException
        && amendment.guard.hasRowFilter()
        && amendment.request.operation() instanceof AmendmentRequest.Create) {
      try {
        createDraft(reader, null)
            .markHiddenAndInvalid(amendment.guard)
            .apply(amendment.request, amendment.guard, (_, _) -> {});
      } catch (DocfedException refusal) {
        return refusal;
      }
    }
    return readError;
  }

  /** A hidden id needs other sources than an absent one, so an outage must fail both alike. */
  private DocumentDraft readDraftUniformly(SourceReader reader, PolicyGuard guard) {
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
