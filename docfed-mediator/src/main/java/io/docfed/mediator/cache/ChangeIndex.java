package io.docfed.mediator.cache;

import io.docfed.model.change.RecentChanges;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An upper bound of each document's last commit, from the changes that snapshots carry. A commit
 * whose ids are unknown counts as a change of all. Thread-safe.
 */
public final class ChangeIndex {
  private final AtomicLongArray lastCommitsByHash;
  private volatile long lastWideCommit;

  /** Written last, so that a reader who sees it sees every change up to it. */
  private volatile long indexedCommit = -1;

  /** Documents that share one of the slots appear to change together. */
  public ChangeIndex(int slotCount) {
    lastCommitsByHash = new AtomicLongArray(slotCount);
  }

  /** Returns whether the index now has all commits up to the snapshot. */
  public boolean tryAdvance(Snapshot snapshot) {
    if (snapshot.recentChanges().getLastNumber() > indexedCommit) {
      addChanges(snapshot.recentChanges());
    }
    return snapshot.number() <= indexedCommit;
  }

  private synchronized void addChanges(RecentChanges changes) {
    for (long number = changes.getLastNumber(); number > indexedCommit; number--) {
      IdList ids = changes.findChangedIds(number);
      if (ids == null) {
        lastWideCommit = number;
        break;
      }
      for (DocumentId id : ids) {
        lastCommitsByHash.accumulateAndGet(getSlotIndex(id), number, Math::max);
      }
    }
    indexedCommit = Math.max(indexedCommit, changes.getLastNumber());
  }

  /**
   * Returns true only if the document is the same at both snapshots, each of which {@link
   * #tryAdvance} has accepted.
   */
  public boolean isUnchanged(DocumentId id, long snapshot, long otherSnapshot) {
    return Math.max(lastWideCommit, lastCommitsByHash.get(getSlotIndex(id)))
        <= Math.min(snapshot, otherSnapshot);
  }

  private int getSlotIndex(DocumentId id) {
    return Math.floorMod(id.hashCode(), lastCommitsByHash.length());
  }
}
