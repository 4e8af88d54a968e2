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
 * The amendments by which a shard's position advances in one step: consecutive small ones, which
 * share a store transaction, or a single large one, which needs a transaction for each change
 * unless {@link DocumentStaging} can commit it.
 *
 * @param changesByNumber empty for a large amendment
 */
public record ReplayBatch(
    List<Commit.Amendment> amendments, SortedMap<Long, DocumentChange> changesByNumber) {
  /** A batch ends with the commit that reaches this many rows. */
  private static final int MAX_ROW_COUNT = 256;

  /** Returns the batch that commits begins with. Its first element must be an amendment. */
  public static ReplayBatch collectPrefix(List<Commit> commits) {
    List<Commit.Amendment> amendments = new ArrayList<>();
    SortedMap<Long, DocumentChange> changes = new TreeMap<>();
    int rowCount = 0;
    for (Commit commit : commits) {
      if (rowCount >= MAX_ROW_COUNT || !(commit instanceof Commit.Amendment amendment)) {
        break;
      }
      DocumentChange change = decodeOnlyChange(amendment);
      if (change == null) {
        break;
      }
      amendments.add(amendment);
      changes.put(amendment.getNumber(), change);
      rowCount += change.rows().size();
    }
    if (amendments.isEmpty()) {
      amendments.add((Commit.Amendment) commits.getFirst());
    }
    return new ReplayBatch(amendments, changes);
  }

  /** Returns null unless the amendment consists of one inline change. */
  private static @Nullable DocumentChange decodeOnlyChange(Commit.Amendment amendment) {
    Iterator<ShardChange> changes = amendment.changes().iterator();
    if (amendment.isChunked() || !changes.hasNext()) {
      return null;
    }
    DocumentChange first = changes.next().change();
    return changes.hasNext() ? null : first;
  }

  public void applyTo(ShardData data) {
    // Triggers and deferred constraints would judge a shared transaction differently from the
    // dry runs.
    if (amendments.size() > 1 && data.store.getChangeDependence() != ChangeDependence.VALUES) {
      amendments.forEach(amendment -> collectPrefix(List.of(amendment)).applyTo(data));
      return;
    }
    List<String> intentKeys = new ArrayList<>();
    for (Commit.Amendment amendment : amendments) {
      intentKeys.addAll(data.intents.removeDecided(amendment.documentId(), amendment.getNumber()));
    }
    Commit.Amendment last = amendments.getLast();
    JournalUpdate update = ShardData.advanceTo(last.position(), intentKeys);
    if (last.isChunked() && data.documents.tryCommit(last, update)) {
      return;
    }
    if (changesByNumber.isEmpty()) {
      data.versions.apply(
          last.getNumber(), Iterables.transform(last.changes(), ShardChange::change), update);
    } else {
      data.versions.applyBatch(changesByNumber, update);
    }
  }
}
