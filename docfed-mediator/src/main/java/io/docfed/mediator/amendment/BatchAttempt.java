package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Decision;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One pass of read, prepare and commit for the amendments that wait for one document. It completes
 * those whose result it learns, and leaves the others for the next pass.
 */
final class BatchAttempt implements AutoCloseable {
  /** Lets a mirror catch up, and the owner's waiting transactions run. */
  private static final Duration LIVE_RETRY_DELAY = Duration.ofMillis(10);

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final Deadline lease = Deadline.createUnlimited();
  private final LiveAttempt live;

  /** The shortcuts without a read or from a predicted header take no locks. */
  private final boolean allowsShortcuts;

  /** The uploaded chunks, except those of a batch that has or may have committed. */
  private final Set<ChangePart> unusedChunks = new HashSet<>();

  private record PreparedBatch(AmendmentBatch batch, DocumentDraft draft) {}

  /** The snapshot must not be older than the start of any amendment given to {@link #run}. */
  BatchAttempt(CoordinatorContext context, DocumentId id, Snapshot snapshot) {
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
    live = new LiveAttempt(context, id);
    allowsShortcuts =
        context.federation().listLiveSources().stream().noneMatch(Source::hasPreparedWrites);
  }

  /** Returns whether the commit lost against another mediator or an import. */
  boolean run(List<PendingAmendment> waiting) {
    SourceReader reader = waiting.getFirst().takeEarlyReader();
    boolean isLiveDrop =
        waiting.size() == 1
            && waiting.getFirst().request.operation() instanceof AmendmentRequest.Drop
            && !context.federation().listLiveSources().isEmpty();
    if (reader == null || !reader.isValidAt(snapshot) || isLiveDrop) {
      reader =
          new SourceReader(
              isLiveDrop ? context.forDrop() : context,
              id,
              snapshot,
              Lists.transform(waiting, amendment -> amendment.request));
    }
    DocumentDraft draft;
    try {
      PreparedBatch prepared =
          waiting.size() == 1 && allowsShortcuts
              ? tryPrepareEarly(waiting.getFirst(), reader)
              : null;
      if (prepared != null) {
        return commitBatch(prepared.batch(), waiting, prepared.draft());
      }
      draft = context.readDraft(reader);
    } catch (DocfedException e) {
      for (PendingAmendment amendment : waiting) {
        refuseUnlessExpired(amendment, context.createRefusal(amendment, reader, e));
      }
      return false;
    }
    List<PendingAmendment> selected = selectAmendments(waiting, draft);
    if (!selected.isEmpty() && !allowsShortcuts) {
      live.assignId(selected.getFirst().request.info().amendmentId());
    }
    List<PendingAmendment> members = new ArrayList<>();
    AmendmentBatch batch;
    try {
      BatchWriter writer = new BatchWriter(context, id, snapshot, unusedChunks::add);
      draft.lockLiveRows(live, selected);
      Row header = draft.getHeader();
      draft.readItems(Lists.transform(selected, amendment -> amendment.request));
      for (PendingAmendment amendment : selected) {
        if (!writer.isFull() && tryAddMember(amendment, draft, writer, members.isEmpty())) {
          members.add(amendment);
        }
      }
      if (members.isEmpty()) {
        return false;
      }
      batch = createBatch(members, writer, header);
      // Only a batch of one amendment can have other values than it was computed with.
      PendingAmendment first = members.getFirst();
      draft.checkLiveResults(
          first.request, first.guard, draft.getHeader(), writer.getLiveResults());
    } catch (LiveAttempt.ConflictException e) {
      return handleLiveConflict(selected, e);
    } catch (DocfedException e) {
      handleFailure(selected, draft, e);
      return false;
    }
    return commitBatch(batch, members, draft);
  }

  /**
   * Prepares an update from a view's copy of the header, while the header's source answers. Returns
   * a batch, or throws the prepare's failure, only if the two headers are equal: a view saves a
   * round trip here, but decides nothing.
   */
  private @Nullable PreparedBatch tryPrepareEarly(PendingAmendment amendment, SourceReader reader) {
    StoredHeader predicted = amendment.maxBatchSize == 1 ? null : reader.awaitPredictedHeader();
    DocumentDraft draft = context.createDraft(reader, predicted);
    if (!draft.isInPlace(amendment.request)) {
      return null;
    }
    BatchWriter writer = new BatchWriter(context, id, snapshot, unusedChunks::add);
    try {
      draft.readItems(List.of(amendment.request));
      addMember(amendment, draft, writer);
    } catch (DocfedException _) {
      return null;
    }
    AmendmentBatch batch;
    try {
      batch = createBatch(List.of(amendment), writer, draft.getHeader());
    } catch (DocfedException e) {
      if (reader.confirmsPrediction(predicted)) {
        throw e;
      }
      return null;
    }
    return reader.confirmsPrediction(predicted) ? new PreparedBatch(batch, draft) : null;
  }

  /**
   * An owner's change of other rows commutes with an amendment, unless that expects a version, or
   * depends on all rows of the document and has not locked them. Then the log must also have all of
   * the owners' earlier commits.
   *
   * @param header before the batch
   */
  private AmendmentBatch createBatch(
      List<PendingAmendment> members, BatchWriter writer, @Nullable Row header) {
    List<Source> liveSources = context.federation().listLiveSources();
    boolean expectsVersion =
        members.stream().anyMatch(member -> member.request.expectedVersion() != null);
    List<Source> checkedSources =
        switch (members.getFirst().request.operation()) {
          case AmendmentRequest.Create _ ->
              liveSources.stream()
                  .filter(context.federation().getRootGroup().sources()::contains)
                  .toList();
          case AmendmentRequest.Update _ when !expectsVersion -> List.of();
          default ->
              liveSources.stream()
                  .filter(source -> ChangeRouter.holdsDocument(source, requireNonNull(header)))
                  .toList();
        };
    List<AmendmentBatch.Member> prepared = writer.prepare(lease, live, checkedSources);
    boolean checksVersion =
        expectsVersion || header == null || !checkedSources.stream().allMatch(live::hasLocks);
    return new AmendmentBatch(id, snapshot.number(), prepared, checksVersion, live.getPreparedId());
  }

  /**
   * Returns whether another mediator may be the cause. A lock on one row must not refuse a whole
   * batch.
   */
  private boolean handleLiveConflict(List<PendingAmendment> selected, DocfedException conflict) {
    live.close();
    for (PendingAmendment amendment : selected) {
      if (selected.size() > 1) {
        amendment.maxBatchSize = Math.max(1, selected.size() / 2);
      }
      amendment.recordLiveConflict(conflict, selected.size() == 1);
    }
    LockSupport.parkNanos(LIVE_RETRY_DELAY.toNanos());
    return conflict.getCode() == ErrorCode.OVERLOADED;
  }

  private static void addMember(
      PendingAmendment amendment, DocumentDraft draft, BatchWriter writer) {
    writer.addMember(
        amendment.request.info(),
        amendment.epoch,
        sink -> draft.apply(amendment.request, amendment.guard, sink),
        () -> draft.listTargets(amendment.request));
  }

  /**
   * Commits a small create without reading anything, if {@link UnusedIds} knows its id. The id may
   * have been taken since, so only {@link #run} can determine why the create must be refused.
   */
  void tryCreateWithoutReading(PendingAmendment amendment) {
    AmendmentRequest request = amendment.request;
    if (!(request.operation() instanceof AmendmentRequest.Create)
        || !allowsShortcuts
        || amendment.maxBatchSize == 1
        || amendment.guard.hasRowFilter()) {
      return;
    }
    OptionalLong readSnapshot = context.unusedIds().findSnapshotWithout(id);
    context.unusedIds().recordCreate(snapshot);
    if (readSnapshot.isEmpty()) {
      return;
    }
    DocumentDraft draft = context.createDraft(context.createReader(id, snapshot), null);
    AmendmentBatch batch;
    try {
      BatchWriter writer = new BatchWriter(context, id, snapshot, unusedChunks::add);
      addMember(amendment, draft, writer);
      batch =
          new AmendmentBatch(id, readSnapshot.getAsLong(), writer.prepare(lease, live, List.of()));
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.SOURCE_UNREACHABLE) {
        amendment.refuse(e);
      }
      return;
    }
    if (commitBatch(batch, List.of(amendment), draft)) {
      context.unusedIds().invalidate();
    }
  }

  /**
   * Refuses the amendments that the failure concerns, and leaves the others to be batched again. If
   * that is unknown, the next passes bisect the batch.
   */
  private static void handleFailure(
      List<PendingAmendment> selected, DocumentDraft draft, DocfedException error) {
    List<PendingAmendment> failed =
        selected.stream()
            .filter(
                amendment ->
                    selected.size() == 1
                        || draft.needsAnySource(amendment.request, error.getUnreachableSources()))
            .toList();
    failed.forEach(amendment -> refuseUnlessExpired(amendment, error));
    if (failed.isEmpty()) {
      selected.forEach(amendment -> amendment.maxBatchSize = selected.size() / 2);
    }
  }

  /** Refuses what the header excludes, and returns the next amendments that can share a batch. */
  private static List<PendingAmendment> selectAmendments(
      List<PendingAmendment> waiting, DocumentDraft draft) {
    List<PendingAmendment> selected = new ArrayList<>();
    Set<String> amendmentIds = new HashSet<>();
    int maxBatchSize = Integer.MAX_VALUE;
    for (PendingAmendment amendment : waiting) {
      try {
        draft.checkPreconditions(amendment.request, amendment.guard);
      } catch (DocfedException e) {
        amendment.refuse(e);
        continue;
      }
      maxBatchSize = Math.min(maxBatchSize, amendment.maxBatchSize);
      if (selected.size() >= maxBatchSize || !draft.isInPlace(amendment.request)) {
        return selected.isEmpty() ? List.of(amendment) : selected;
      }
      if (amendmentIds.add(amendment.request.info().amendmentId())) {
        selected.add(amendment);
      }
    }
    return selected;
  }

  /**
   * A refusal counts only against committed data. After an earlier member, which may yet fail, the
   * amendment waits for the next pass instead.
   */
  private static boolean tryAddMember(
      PendingAmendment amendment, DocumentDraft draft, BatchWriter writer, boolean isFirst) {
    AmendmentRequest request = amendment.request;
    if (!isFirst && !draft.isInPlace(request)) {
      return false;
    }
    try {
      addMember(amendment, draft, writer);
      return true;
    } catch (DocfedException e) {
      if (isFirst) {
        refuseUnlessExpired(amendment, e);
      }
      return false;
    }
  }

  private boolean commitBatch(
      AmendmentBatch batch, List<PendingAmendment> members, DocumentDraft draft) {
    // Also serves the retry after a conflict.
    if (draft.getHeader() != null) {
      context.locator().recordHolders(id, draft.getHeader());
    }
    Decision decision;
    try {
      decision = context.writer().commitAmendments(batch);
    } catch (DocfedException e) {
      keepChunks(batch);
      for (PendingAmendment member : members) {
        member.result.complete(
            e.getCode() == ErrorCode.LIMIT_EXCEEDED
                ? new PendingAmendment.Refused(e)
                : new PendingAmendment.Unknown());
      }
      return false;
    }
    switch (decision) {
      case Decision.Accepted(long firstNumber) -> {
        live.recordCommit();
        keepChunks(batch);
        for (int i = 0; i < members.size(); i++) {
          members.get(i).result.complete(new PendingAmendment.Accepted(firstNumber + i));
        }
      }
      case Decision.Duplicate duplicate ->
          members.get(duplicate.memberIndex()).result.complete(new PendingAmendment.Duplicate());
      case Decision.Aborted(int memberIndex) ->
          members.get(memberIndex).result.complete(new PendingAmendment.Fenced());
      case Decision.Conflict() -> {
        return true;
      }
    }
    return false;
  }

  private void keepChunks(AmendmentBatch batch) {
    batch.members().forEach(member -> member.parts().forEach(unusedChunks::remove));
  }

  /** An expired snapshot is this attempt's problem, and the next one reads a fresh snapshot. */
  private static void refuseUnlessExpired(PendingAmendment amendment, DocfedException error) {
    if (error.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
      amendment.refuse(error);
    }
  }

  /** Lets the sources fence a large amendment that has not committed, and deletes its chunks. */
  @Override
  public void close() {
    lease.cancel();
    live.close();
    if (!unusedChunks.isEmpty()) {
      try {
        context.writer().discardChunks(List.copyOf(unusedChunks));
      } catch (DocfedException _) {
        // The log deletes them itself when their snapshot expires.
      }
    }
  }
}
