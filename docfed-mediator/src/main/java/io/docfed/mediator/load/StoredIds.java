package io.docfed.mediator.load;

import com.google.common.collect.Lists;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Looks ids up in the sources that decide which documents exist. */
record StoredIds(Federation federation, SourceClient sources, CommitLog log, Deadline deadline) {
  /** Returns a stored id in the range, or null if there is none. */
  @Nullable DocumentId findAny(IdRange range) {
    return findFirst(_ -> List.of(new Selection(range, null, List.of())));
  }

  /** Returns one of the ids that is stored, or null if none is. */
  @Nullable DocumentId findAny(IdList ids) {
    if (ids.isEmpty() || findAny(ids.getRange()) == null) {
      return null;
    }
    return findFirst(
        shard ->
            Lists.transform(
                shard.selectIds(ids).partition(shard.source().capabilities().maxBoundIds()),
                Selection.of()::withIds));
  }

  private @Nullable DocumentId findFirst(Function<Shard, List<Selection>> selections) {
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(log.readSnapshot(deadline), deadline, true, 0);
    Map<Shard, Iterator<Selection>> pending = new HashMap<>();
    for (Source source : federation.getRootGroup().sources()) {
      federation
          .getShards(source)
          .forEach(shard -> pending.put(shard, selections.apply(shard).iterator()));
    }
    while (true) {
      // One subquery to each shard at a time.
      var responses =
          pending.entrySet().stream()
              .filter(entry -> entry.getValue().hasNext())
              .map(
                  entry ->
                      sources.send(
                          entry.getKey(),
                          new Subquery.Find(
                              entry.getValue().next(), Order.IDENTITY_ASCENDING, 1, List.of()),
                          options))
              .toList();
      if (responses.isEmpty()) {
        return null;
      }
      IdList found =
          IdList.unionAll(
              responses.stream().map(response -> deadline.await(response).result().ids()).toList());
      if (!found.isEmpty()) {
        return found.getFirst();
      }
    }
  }
}
