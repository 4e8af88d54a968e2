package io.docfed.source.node.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import io.docfed.commitlog.Commit;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.node.read.SubqueryIds;
import io.docfed.source.version.PendingChange;
import io.docfed.source.version.PendingChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The shard's commits that follow the applied one, without a gap, as far as {@link LogPrefetcher}
 * or {@link RefusedCommits} has read them. Thread-safe.
 */
public final class PendingCommits implements AutoCloseable {
  private static final int MAX_COMMIT_COUNT = 8192;

  /** Limits the rows that commits hold inline. Their encoding is smaller than this estimate. */
  static final long MAX_INLINE_BYTES = HeapShare.PENDING_COMMITS.getMaxBytes();

  /** Prepares wait beyond this share of either limit, because reads need the rest. */
  private static final double MAX_PREPARE_SHARE = 0.25;

  private final Source source;
  private final Runnable loadListener;
  private final Deque<Commit> commits = new ArrayDeque<>();
  private final Table<Long, DocumentId, PendingAmendment> amendmentsByNumber =
      HashBasedTable.create();
  private final Map<Long, Long> inlineBytesByNumber = new HashMap<>();

  /** Has the import that is being attached. Of the others, only the bounds are known. */
  private final Map<Long, IdList> importedIdsByNumber = new HashMap<>();

  private long inlineBytes;
  private long appliedCommit;

  /** The changes that one read needs. Their memory stays reserved until the first close. */
  public static final class RetainedChanges implements AutoCloseable {
    public static final RetainedChanges NONE = new RetainedChanges(PendingChanges.NONE, List.of());

    public final PendingChanges changes;
    private final List<PendingAmendment> amendments;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private RetainedChanges(PendingChanges changes, List<PendingAmendment> amendments) {
      this.changes = changes;
      this.amendments = amendments;
      amendments.forEach(PendingAmendment::retain);
    }

    @Override
    public void close() {
      if (!amendments.isEmpty() && !isClosed.getAndSet(true)) {
        amendments.forEach(PendingAmendment::release);
      }
    }
  }

  /** The listener runs when {@link #findChanges} may succeed for a read for which it has failed. */
  PendingCommits(Source source, long appliedCommit, Runnable loadListener) {
    this.source = source;
    this.appliedCommit = appliedCommit;
    this.loadListener = loadListener;
  }

  /**
   * Adds the shard's next commit. Returns false if there are too many or too large ones, or if it
   * can change any document. No later commit may then be added.
   */
  boolean tryAdd(Commit commit) {
    // The estimate decodes the rows, so it runs without the lock.
    return tryAdd(commit, estimateInlineBytes(commit));
  }

  private synchronized boolean tryAdd(Commit commit, long commitBytes) {
    if (commits.size() >= MAX_COMMIT_COUNT
        || inlineBytes + commitBytes > MAX_INLINE_BYTES
        || commit instanceof Commit.Baseline
        || commit instanceof Commit.DefinitionChange) {
      return false;
    }
    if (commit.getNumber() > appliedCommit) {
      commits.addLast(commit);
      inlineBytesByNumber.put(commit.getNumber(), commitBytes);
      inlineBytes += commitBytes;
    }
    return true;
  }

  private static long estimateInlineBytes(Commit commit) {
    return commit.amendments().stream()
        .filter(amendment -> !amendment.isChunked())
        .flatMap(amendment -> Streams.stream(amendment.changes()))
        .flatMap(part -> part.change().rows().stream())
        .mapToLong(RowChange::estimateBytes)
        .sum();
  }

  /** Lets the other ids within the bounds of a pending import be read and prepared. */
  synchronized void setImportedIds(long number, IdList ids) {
    importedIdsByNumber.put(number, ids);
  }

  public synchronized boolean reachesCommit(long number) {
    return !commits.isEmpty() && commits.getLast().getNumber() >= number;
  }

  /**
   * Returns the document's pending changes up to lastCommit, after which a prepare must try its
   * own. Returns null if it must wait, as when a pending large commit can change the document.
   */
  public synchronized @Nullable List<DocumentChange> findEarlierChanges(
      DocumentId id, long lastCommit) {
    if (inlineBytes > MAX_PREPARE_SHARE * MAX_INLINE_BYTES
        || commits.size() > MAX_PREPARE_SHARE * MAX_COMMIT_COUNT
        || !reachesCommit(lastCommit)) {
      return null;
    }
    List<DocumentChange> changes = new ArrayList<>();
    for (Commit commit : commits) {
      IdList importedIds = importedIdsByNumber.get(commit.getNumber());
      if (importedIds == null
          ? commit.changesUnlistedIds(range -> range.contains(id))
          : importedIds.contains(id)) {
        return null;
      }
      for (Commit.Amendment amendment : commit.amendments()) {
        if (!amendment.documentId().equals(id)) {
          continue;
        }
        if (amendment.isChunked()) {
          return null;
        }
        if (amendment.getNumber() <= lastCommit) {
          amendment.changes().forEach(part -> changes.add(part.change()));
        }
      }
    }
    return changes;
  }

  public synchronized boolean isEmpty() {
    return commits.isEmpty();
  }

  /** Removes the commits up to {@code number}, which the store has applied. */
  synchronized void removeApplied(long number) {
    appliedCommit = number;
    importedIdsByNumber.keySet().removeIf(importNumber -> importNumber <= number);
    while (!commits.isEmpty() && commits.getFirst().getNumber() <= number) {
      long removedNumber = commits.removeFirst().getNumber();
      inlineBytes -= requireNonNull(inlineBytesByNumber.remove(removedNumber));
      Map<DocumentId, PendingAmendment> removed = amendmentsByNumber.row(removedNumber);
      removed.values().forEach(PendingAmendment::close);
      removed.clear();
    }
  }

  /**
   * Returns the changes with which the store can answer the subquery before it has applied {@code
   * lastCommit}, or null if the subquery must wait. Does not block.
   */
  public synchronized @Nullable RetainedChanges findChanges(
      Subquery<?> subquery, long snapshot, long lastCommit, boolean includesHiddenRows) {
    if (!reachesCommit(lastCommit)) {
      return null;
    }
    SubqueryIds ids = SubqueryIds.of(subquery);
    Map<DocumentId, List<PendingChange>> changesById = new HashMap<>();
    List<PendingAmendment> amendments = new ArrayList<>();
    boolean isComplete = true;
    for (Commit commit : commits) {
      if (commit.getNumber() > Math.min(snapshot, lastCommit)) {
        break;
      }
      IdList importedIds = importedIdsByNumber.get(commit.getNumber());
      if (importedIds == null
          ? commit.changesUnlistedIds(ids::overlapsRange)
          : ids.containsAnyId(importedIds)) {
        return null;
      }
      for (Commit.Amendment amendment : commit.amendments()) {
        if (!ids.containsId(amendment.documentId())) {
          continue;
        }
        amendments.add(getAmendment(amendment));
        PendingChange change = amendments.getLast().requestChange();
        List<PendingChange> changes =
            changesById.computeIfAbsent(amendment.documentId(), _ -> new ArrayList<>());
        // A drop says nothing about hidden rows, which a later change could make visible.
        if (change == null
            || (change == PendingChange.DROP && includesHiddenRows)
            || (!changes.isEmpty() && changes.getLast() == PendingChange.DROP)) {
          isComplete = false;
        } else {
          changes.add(change);
        }
      }
    }
    return isComplete
        ? new RetainedChanges(new PendingChanges(appliedCommit, changesById), amendments)
        : null;
  }

  /** Starts to load the rows of the amendments that are not chunked, before a read needs them. */
  synchronized void requestSmallChanges() {
    commits.stream()
        .flatMap(commit -> commit.amendments().stream())
        .filter(amendment -> !amendment.isChunked())
        .forEach(amendment -> getAmendment(amendment).requestChange());
  }

  private PendingAmendment getAmendment(Commit.Amendment commit) {
    return amendmentsByNumber
        .row(commit.getNumber())
        .computeIfAbsent(
            commit.documentId(), _ -> new PendingAmendment(source, commit, loadListener));
  }

  /** Removes all commits, and ignores those that are added later. */
  @Override
  public void close() {
    removeApplied(Long.MAX_VALUE);
  }
}
