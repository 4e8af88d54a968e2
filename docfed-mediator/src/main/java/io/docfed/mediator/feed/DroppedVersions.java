package io.docfed.mediator.feed;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the last headers of dropped documents in the log, with one read for each large commit.
 *
 * @param fields those that a header must have
 */
record DroppedVersions(
    FeedContext feed,
    Set<Field> fields,
    Deadline deadline,
    BiConsumer<DocumentId, DocumentState> visitor) {
  /** Other owners may delete their rows of a document after its header. */
  private static final int MAX_COMMITS_AFTER_DROP = 16;

  /** The log decodes the whole commit for each document's history. */
  private static final int MAX_HISTORY_READS_PER_COMMIT = 8;

  /** Returns the ids for which the log has no such header up to the snapshot. */
  List<DocumentId> visitAll(List<DocumentId> ids, long snapshot) {
    Set<DocumentId> visitedIds = new HashSet<>();
    visitDrops(IdList.copyOf(ids), snapshot, MAX_COMMITS_AFTER_DROP, visitedIds);
    return ids.stream().filter(id -> !visitedIds.contains(id)).toList();
  }

  private void visitDrops(
      IdList ids, long snapshot, int maxCommitCount, Set<DocumentId> visitedIds) {
    if (ids.isEmpty() || maxCommitCount == 0) {
      return;
    }
    long[] versions = feed.log().readVersions(ids, snapshot, deadline);
    ListMultimap<Long, DocumentId> idsByVersion =
        MultimapBuilder.treeKeys().arrayListValues().build();
    int index = 0;
    for (DocumentId id : ids.toList()) {
      idsByVersion.put(versions[index++], id);
    }
    idsByVersion.removeAll(0L);
    for (long version : idsByVersion.keySet()) {
      List<DocumentId> undecidedIds = new ArrayList<>();
      for (Commit.Amendment commit : readAmendments(idsByVersion.get(version), version)) {
        PastDocument header = PastDocument.readHeader(feed.federation(), commit, false);
        if (commit.info().kind() != AmendmentInfo.Kind.DROP) {
          if (!header.hasOverlaidFields(List.of(Schema.VERSION_FIELD))) {
            undecidedIds.add(commit.documentId());
          }
        } else if (!Rewinder.isCapturedDrop(commit) || header.hasOverlaidFields(fields)) {
          // An owner's delete holds only that source's part of the header.
          visitedIds.add(commit.documentId());
          visitor.accept(commit.documentId(), header);
        }
      }
      visitDrops(IdList.copyOf(undecidedIds), version - 1, maxCommitCount - 1, visitedIds);
    }
  }

  private List<Commit.Amendment> readAmendments(List<DocumentId> ids, long number) {
    if (ids.size() > MAX_HISTORY_READS_PER_COMMIT) {
      Set<DocumentId> selectedIds = new HashSet<>(ids);
      try {
        return CommitBatch.read(feed.log(), number - 1, deadline).listAmendments().stream()
            .filter(
                commit -> commit.getNumber() == number && selectedIds.contains(commit.documentId()))
            .toList();
      } catch (CommitsExpiredException | LogDivergedException _) {
        // The commit follows expired ones, or the numbers that a restore has skipped.
      }
    }
    return ids.stream()
        .flatMap(id -> feed.log().readHistory(id, number + 1, 1, deadline).stream())
        .toList();
  }
}
