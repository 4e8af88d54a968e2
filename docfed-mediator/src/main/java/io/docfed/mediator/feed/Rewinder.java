package io.docfed.mediator.feed;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportedIds;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes documents from one snapshot back to an earlier one, by undoing their histories. */
final class Rewinder {
  private static final int HISTORY_PAGE_SIZE = 1000;

  private final FeedContext feed;
  private final CommitLog log;
  private final long targetNumber;
  private final long readNumber;
  private final Set<Field> fields;

  private final Deadline deadline;

  /** The id ranges in which a source's rows have changed without listing the changes. */
  private final Map<Source, IdRange> replacedRanges = new HashMap<>();

  /** Why no document can be rewound, or null. */
  private final @Nullable String obstacle;

  Rewinder(
      FeedContext feed, long targetNumber, long readNumber, Set<Field> fields, Deadline deadline) {
    this.feed = feed;
    log = feed.log();
    this.targetNumber = targetNumber;
    this.readNumber = readNumber;
    this.fields = fields;
    this.deadline = deadline;
    obstacle = findObstacle();
    if (obstacle == null) {
      feed.live()
          .findUnloadedSources(targetNumber, deadline)
          .forEach(source -> replacedRanges.put(source, IdRange.ALL));
      for (List<Commit.Baseline> page = log.getIndex().listBaselines(targetNumber, deadline);
          !page.isEmpty();
          page = log.getIndex().listBaselines(page.getLast().getNumber(), deadline)) {
        page.forEach(this::addBaseline);
      }
    }
  }

  private void addBaseline(Commit.Baseline baseline) {
    Source source = feed.federation().findSourceOfShard(baseline.shardName());
    if (source != null && baseline.getNumber() <= readNumber && !baseline.idBounds().isEmpty()) {
      replacedRanges.merge(source, baseline.idBounds(), IdRange::span);
    }
  }

  private @Nullable String findObstacle() {
    if (!log.containsPosition(LogPosition.createUnverified(targetNumber), deadline)) {
      return "the cluster was restored from a backup that precedes it";
    }
    Federation earlier = feed.earlierFederations().findAt(targetNumber);
    if (earlier != null && FeedContext.lacksSourceOf(feed.federation(), earlier)) {
      return "a source has been removed since";
    }
    long expiredNumber = log.getExpiry().readProgress(Duration.ZERO, deadline).expiredNumber();
    return targetNumber < expiredNumber
        ? "the changes of live sources have expired up to commit " + expiredNumber
        : null;
  }

  boolean hasObstacle() {
    return obstacle != null;
  }

  /** Takes the document's state at the read snapshot, which it modifies. */
  DocumentState rewindDocument(DocumentId id, DocumentState readState) {
    if (obstacle != null) {
      return DocumentState.Unknown.createExpired(obstacle);
    }
    DocumentState state = readState;
    Source replaced = findReplacedSource(id, state);
    long undoneNumber = readNumber + 1;
    Commit.Amendment previous = null;
    List<Commit.Amendment> page;
    do {
      page = log.readHistory(id, undoneNumber, HISTORY_PAGE_SIZE, deadline);
      for (Commit.Amendment commit : page) {
        if (commit.getNumber() <= targetNumber) {
          previous = commit;
          break;
        }
        state = undoCommit(feed.federation(), state, commit, fields);
        undoneNumber = commit.getNumber();
      }
    } while (previous == null && !page.isEmpty());
    // The changes may have expired while they were read.
    if (!feed.federation().listLiveSources().isEmpty()
        && log.getExpiry().readExpiredVersion(id, deadline) > targetNumber) {
      return DocumentState.Unknown.createExpired("its owner's later changes have expired");
    }
    replaced = replaced != null ? replaced : findReplacedSource(id, state);
    if (replaced != null) {
      return DocumentState.Unknown.createExpired(
          "the rows of source " + replaced + " have been loaded or rebaselined since");
    }
    if (!(state instanceof PastDocument document)) {
      return state;
    }

    return previous != null && previous.info().kind() != AmendmentInfo.Kind.DROP
        ? document
        : undoImport(document, undoneNumber);
  }

  /** A source that has lost the document is indistinguishable from one that never had it. */
  private @Nullable Source findReplacedSource(DocumentId id, DocumentState state) {
    return replacedRanges.entrySet().stream()
        .filter(entry -> entry.getValue().contains(id))
        .map(Map.Entry::getKey)
        .filter(
            source -> !(state instanceof PastDocument document) || document.isSelectedBy(source))
        .findFirst()
        .orElse(null);
  }

  /** No history lists an import, so this looks for one between the target and beforeNumber. */
  private DocumentState undoImport(PastDocument document, long beforeNumber) {
    DocumentId id = document.id();
    boolean hasUnlistedImport = false;
    for (List<Commit.Import> page = log.getIndex().listImports(id, targetNumber, deadline);
        !page.isEmpty() && page.getFirst().getNumber() < beforeNumber;
        page = log.getIndex().listImports(id, page.getLast().getNumber(), deadline)) {
      for (Commit.Import imported : page) {
        if (imported.getNumber() < beforeNumber && mayHaveRootOf(imported, document)) {
          Set<Boolean> findings = new HashSet<>();
          hasUnlistedImport |=
              !ImportedIds.tryReadIds(
                  log, imported, deadline, ids -> findings.add(ids.contains(id)));
          if (findings.contains(true)) {
            return DocumentState.ABSENT;
          }
        }
      }
    }
    return hasUnlistedImport
        ? DocumentState.Unknown.createExpired("a later import may have added it")
        : document;
  }

  /** The first load of a live source is an import too, of which only its own shards are part. */
  private boolean mayHaveRootOf(Commit.Import imported, PastDocument document) {
    return imported.manifestsByShard().keySet().stream()
        .map(feed.federation()::findSourceOfShard)
        .anyMatch(source -> source != null && document.isSelectedBy(source));
  }

  /** Returns the state before the commit, and may modify the state after it. */
  static DocumentState undoCommit(
      Federation federation, DocumentState after, Commit.Amendment commit, Set<Field> fields) {
    return switch (commit.info().kind()) {
      case UPDATE -> after instanceof PastDocument document ? document.undoCommit(commit) : after;
      // Another live source may have held the id until the commit that left the state unknown.
      case CREATE ->
          isCaptured(commit) && after instanceof DocumentState.Unknown
              ? after
              : DocumentState.ABSENT;
      case DROP ->
          isCaptured(commit)
                  && !(after instanceof DocumentState.Absent
                      && federation.getRootGroup().fields().containsAll(fields))
              ? DocumentState.Unknown.createExpired(
                  "its owner has deleted its header since, and the log lacks its other rows")
              : new PastDocument(federation, commit.documentId(), null).undoCommit(commit);
    };
  }

  static boolean isCapturedDrop(Commit.Amendment commit) {
    return isCaptured(commit) && commit.info().kind() == AmendmentInfo.Kind.DROP;
  }

  private static boolean isCaptured(Commit.Amendment commit) {
    return commit.info().amendmentId().isEmpty();
  }
}
