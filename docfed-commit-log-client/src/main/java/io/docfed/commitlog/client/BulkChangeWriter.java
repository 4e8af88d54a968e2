package io.docfed.commitlog.client;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.ImportedIds;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Uploads and commits imports, baselines and fences. */
record BulkChangeWriter(CommitLog log, LogConnection connection) {
  private static final Duration UPLOAD_RETRY_TIMEOUT = Duration.ofMinutes(2);

  /** After a conflict, checks the later commits against the change and proposes it again. */
  long commitBulkChange(
      CommitRecord.BulkChange change,
      long checkedSnapshot,
      Predicate<DocumentId> isImported,
      Consumer<Map<String, byte[]>> checkMetadata,
      Deadline deadline) {
    LogPosition checked = LogPosition.createUnverified(checkedSnapshot);
    while (true) {
      Command command = new Command.CommitBulkChange(checked.number(), change);
      Decision decision = connection.propose(command, deadline);
      if (decision instanceof Decision.Accepted(long number)) {
        return number;
      }
      if (decision instanceof Decision.Duplicate duplicate) {
        return duplicate.number();
      }
      if (decision instanceof Decision.Aborted) {
        throw createAbandonedError(change.id());
      }
      boolean hasFence = false;
      CommitPage page;
      do {
        page = log.readCommits(null, checked, deadline);
        for (Commit commit : page.commits()) {
          switch (commit) {
            case Commit.Import other when other.importId().equals(change.id()) -> {
              return other.getNumber();
            }
            case Commit.Baseline other when other.baselineId().equals(change.id()) -> {
              return other.getNumber();
            }
            case Commit.Import other
                when change instanceof CommitRecord.Import own
                    && ImportedIds.isListed(other)
                    && ImportedIds.proveDisjoint(
                        log, other, own.idBounds(), isImported, deadline) -> {}
            case Commit.Import _, Commit.Baseline _ ->
                throw new DocfedException(
                    ErrorCode.VERSION_CONFLICT,
                    "another import committed during this one, or a source was attached, as snapshot "
                        + commit.getNumber());
            case Commit.Fence _, Commit.DefinitionChange _ -> hasFence = true;
            case Commit.BulkCapture capture -> checkNotCreated(capture, isImported);
            case Commit.DocumentChanges changes -> {
              for (Commit.Amendment amendment : changes.amendments()) {
                checkNotCreated(amendment, isImported);
                checkShardUnchanged(amendment, change);
              }
            }
          }
        }
        checked = page.position();
      } while (checked.number() < page.headNumber());
      if (hasFence) {
        checkMetadata.accept(log.readMetadata(deadline));
      }
    }
  }

  private static void checkNotCreated(
      Commit.BulkCapture capture, Predicate<DocumentId> isImported) {
    for (ShardChange change : capture.changes()) {
      RowChange first = change.change().rows().getFirst();
      if (first.fragmentIndex() == Schema.HEADER_INDEX
          && first.before() == null
          && isImported.test(change.change().id())) {
        throw new DocfedException(
            ErrorCode.ALREADY_EXISTS,
            "source %s has added the document %s during the import"
                .formatted(capture.sourceName(), change.change().id()));
      }
    }
  }

  private static void checkShardUnchanged(
      Commit.Amendment amendment, CommitRecord.BulkChange change) {
    if (change instanceof CommitRecord.Baseline baseline
        && Iterables.any(
            amendment.changes(), part -> part.shardName().equals(baseline.shardName()))) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "commit %d has changed shard %s since its rows were checked"
              .formatted(amendment.getNumber(), baseline.shardName()));
    }
  }

  private static DocfedException createAbandonedError(String importId) {
    return new DocfedException(
        ErrorCode.VERSION_CONFLICT,
        "import " + importId + " was inactive for too long, and has been abandoned: run it again");
  }

  private static void checkNotCreated(
      Commit.Amendment amendment, Predicate<DocumentId> isImported) {
    if (amendment.info().kind() == AmendmentInfo.Kind.CREATE
        && isImported.test(amendment.documentId())) {
      throw new DocfedException(
          ErrorCode.ALREADY_EXISTS,
          "document " + amendment.documentId() + " was created during the import");
    }
  }

  void uploadImportChunk(ImportChunkId id, byte[] bytes, Deadline deadline) {
    Deadline retryDeadline = Deadline.after(UPLOAD_RETRY_TIMEOUT);
    while (true) {
      try {
        if (connection.propose(new Command.UploadImport(id, bytes), deadline)
            instanceof Decision.Aborted) {
          throw createAbandonedError(id.importId());
        }
        return;
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.COMMIT_LOG_UNAVAILABLE
            || e instanceof LogDivergedException
            || retryDeadline.isExpired()) {
          throw e;
        }
      }
    }
  }
}
