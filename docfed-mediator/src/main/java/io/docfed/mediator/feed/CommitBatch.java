package io.docfed.mediator.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.ImportedIds;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commits in (startNumber, endNumber]. Either all of them list their row changes, or there is
 * only one.
 */
public record CommitBatch(long startNumber, long endNumber, List<Commit> commits, boolean hasMore) {
  /** Reads as {@link CommitLog#readCommits} does. */
  public static CommitBatch read(CommitLog log, long afterNumber, Deadline deadline) {
    CommitPage page = log.readCommits(null, LogPosition.createUnverified(afterNumber), deadline);
    CommitBatch batch =
        new CommitBatch(
            afterNumber,
            page.position().number(),
            page.commits(),
            page.position().number() < page.headNumber());
    int index = Iterables.indexOf(page.commits(), CommitBatch::lacksRowChanges);
    return index < 0 ? batch : batch.takeFirst(Math.max(1, index));
  }

  private static boolean lacksRowChanges(Commit commit) {
    return commit instanceof Commit.Baseline || commit.changesUnlistedIds(_ -> true);
  }

  /** Returns the import, the baseline or the bulk capture that this batch consists of, or null. */
  public @Nullable Commit findBulkCommit() {
    return !commits.isEmpty() && lacksRowChanges(commits.getFirst()) ? commits.getFirst() : null;
  }

  /** Returns the first commits that together change documentCount documents, or all. */
  public CommitBatch limitDocuments(int documentCount) {
    int remainingCount = documentCount;
    for (int index = 0; index < commits.size(); index++) {
      remainingCount -= commits.get(index).amendments().size();
      if (remainingCount <= 0) {
        return takeFirst(index + 1);
      }
    }
    return this;
  }

  private CommitBatch takeFirst(int count) {
    return new CommitBatch(
        startNumber,
        commits.get(count - 1).getNumber(),
        commits.subList(0, count),
        hasMore || count < commits.size());
  }

  public List<Commit.Amendment> listAmendments() {
    return commits.stream().flatMap(commit -> commit.amendments().stream()).toList();
  }

  /** Returns the snapshot before one of the commits. A restore leaves a gap in the numbers. */
  long getNumberBefore(long number) {
    int index = Collections.binarySearch(Lists.transform(commits, Commit::getNumber), number);
    return index == 0 ? startNumber : commits.get(index - 1).getNumber();
  }

  /** Returns the ids of the bulk commit, or null if the log lacks them or they exceed maxCount. */
  public @Nullable List<DocumentId> listBulkIds(CommitLog log, int maxCount, Deadline deadline) {
    Set<DocumentId> ids = new TreeSet<>();
    switch (requireNonNull(findBulkCommit())) {
      case Commit.Import imported -> {
        if (!ImportedIds.tryReadIds(
            log,
            imported,
            deadline,
            part -> part.limit(Math.max(0, maxCount + 1 - ids.size()), false).forEach(ids::add))) {
          return null;
        }
      }
      case Commit.BulkCapture capture -> {
        for (Iterator<ShardChange> parts = capture.changes().iterator();
            ids.size() <= maxCount && parts.hasNext(); ) {
          deadline.check();
          ids.add(parts.next().change().id());
        }
      }
      default -> {
        return null;
      }
    }
    return ids.size() > maxCount ? null : List.copyOf(ids);
  }
}
