package io.docfed.source.node;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.change.DocumentChange;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Consecutive small amendments of one shard, which a replay applies in one store transaction. */
record ReplayBatch(SortedMap<Long, DocumentChange> changesByNumber, LogPosition end) {
  /** A batch ends with the commit that reaches this many rows. */
  private static final int MAX_ROW_COUNT = 256;

  /** Returns the batch that the commits begin with, or null if it would have fewer than two. */
  static @Nullable ReplayBatch tryCollect(List<Commit> commits) {
    SortedMap<Long, DocumentChange> changes = new TreeMap<>();
    int rowCount = 0;
    for (Commit commit : commits) {
      if (rowCount >= MAX_ROW_COUNT
          || !(commit instanceof Commit.Amendment amendment)
          || amendment.chunked()
          || Iterables.size(amendment.changes()) != 1) {
        break;
      }
      DocumentChange change = Iterables.getOnlyElement(amendment.changes()).change();
      changes.put(commit.number(), change);
      rowCount += change.rows().size();
    }
    return changes.size() < 2
        ? null
        : new ReplayBatch(changes, commits.get(changes.size() - 1).position());
  }

  void applyTo(ShardData data) {
    List<String> intentKeys = new ArrayList<>();
    changesByNumber.forEach(
        (number, change) -> intentKeys.addAll(data.intents.removeSettled(change.id(), number)));
    data.versions.applyBatch(changesByNumber, ShardData.advanceTo(end, intentKeys));
  }
}
