package io.docfed.source.node.apply;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.change.DocumentChange;
import io.docfed.source.node.prepare.DocumentStaging;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.version.JournalUpdate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commits by which a shard's position advances in one step: consecutive small ones, which share
 * a store transaction, or a single large one, which needs a transaction for each change unless
 * {@link DocumentStaging} can commit it.
 *
 * @param changesByNumber empty for a large commit
 */
public record ReplayBatch(
    List<Commit.DocumentChanges> commits, SortedMap<Long, List<DocumentChange>> changesByNumber) {
  /** A batch ends with the commit that reaches this many rows. */
  private static final int MAX_ROW_COUNT = 256;

  /** Returns the batch that pending begins with. Its first element must list its changes. */
  public static ReplayBatch collectPrefix(List<Commit> pending) {
    List<Commit.DocumentChanges> commits = new ArrayList<>();
    SortedMap<Long, List<DocumentChange>> changesByNumber = new TreeMap<>();
    int rowCount = 0;
    for (Commit commit : pending) {
      if (rowCount >= MAX_ROW_COUNT || !(commit instanceof Commit.DocumentChanges next)) {
        break;
      }
      List<DocumentChange> changes = decodeSmallCommit(next);
      if (changes == null) {
        break;
      }
      commits.add(next);
      changesByNumber.put(next.getNumber(), changes);
      rowCount += changes.stream().mapToInt(change -> change.rows().size()).sum();
    }
    if (commits.isEmpty()) {
      commits.add((Commit.DocumentChanges) pending.getFirst());
    }
    return new ReplayBatch(commits, changesByNumber);
  }

  /** Returns null unless the commit has exactly one inline change for each document. */
  private static @Nullable List<DocumentChange> decodeSmallCommit(Commit.DocumentChanges commit) {
    if (commit instanceof Commit.BulkCapture) {
      return null;
    }
    List<DocumentChange> decoded = new ArrayList<>();
    for (Commit.Amendment amendment : commit.amendments()) {
      Iterator<ShardChange> changes = amendment.changes().iterator();
      if (amendment.isChunked() || !changes.hasNext()) {
        return null;
      }
      decoded.add(changes.next().change());
      if (changes.hasNext()) {
        return null;
      }
    }
    return decoded;
  }

  public void applyTo(ShardData data) {
    // Triggers and deferred constraints would judge a shared transaction differently from the
    // dry runs.
    if (commits.size() > 1 && data.store.getChangeDependence() != ChangeDependence.VALUES) {
      commits.forEach(commit -> collectPrefix(List.of(commit)).applyTo(data));
      return;
    }
    data.moves.runWithMovedRows(commits, () -> writeTo(data));
  }

  private void writeTo(ShardData data) {
    List<String> intentKeys = new ArrayList<>();
    for (Commit.DocumentChanges commit : commits) {
      for (Commit.Amendment amendment : commit.amendments()) {
        intentKeys.addAll(data.intents.removeDecided(amendment.documentId(), commit.getNumber()));
      }
    }
    Commit.DocumentChanges last = commits.getLast();
    JournalUpdate update =
        data.sharedCommits.addRecords(ShardData.advanceTo(last.position(), intentKeys), commits);
    if (last.isChunked()
        && last.amendments().size() == 1
        && data.documents.tryCommit(last.amendments().getFirst(), update)) {
      return;
    }
    if (changesByNumber.isEmpty()) {
      Iterable<ShardChange> changes =
          last instanceof Commit.BulkCapture capture
              ? capture.changes()
              : Iterables.concat(Iterables.transform(last.amendments(), Commit.Amendment::changes));
      data.versions.apply(
          last.getNumber(), Iterables.transform(changes, ShardChange::change), update);
    } else {
      data.versions.applyBatch(changesByNumber, update);
    }
  }
}
