package io.docfed.mediator.amendment;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves a create from asking every partition whether its id is free. It caches the largest id at a
 * recent snapshot, so any larger one was unused then. A create commits with that snapshot as the
 * one it read, and the log rejects it if the id has been created, or anything imported, since.
 * Thread-safe.
 */
final class UnusedIds {
  /** Also bounds how long a change that makes no commit can stay undetected. */
  private static final Duration BOUND_LIFETIME = Duration.ofSeconds(10);

  /** A refresh precedes the expiry, so that frequent creates always find a bound. */
  private static final Duration REFRESH_INTERVAL = BOUND_LIFETIME.dividedBy(2);

  /** A refresh costs what a create's own check does, so it saves calls only if creates recur. */
  private static final int MIN_CREATES_PER_REFRESH = 2;

  /** The largest id is null if there was no document. */
  private record Bound(long snapshot, @Nullable DocumentId largestId, Deadline expiry) {}

  private final SourceClient client;
  private final List<Shard> rootShards;
  private final boolean isEnabled;
  private volatile @Nullable Bound bound;
  private int createCount;
  private Deadline nextRefresh = Deadline.afterMillis(0);

  UnusedIds(Federation federation, SourceClient client) {
    this.client = client;
    List<Source> roots = federation.getRootGroup().sources();
    rootShards = roots.stream().flatMap(root -> federation.getShards(root).stream()).toList();
    // The owner of a read-only source adds ids without a commit.
    isEnabled = roots.size() > 1 && roots.stream().allMatch(Source::isManaged);
  }

  /** Returns a snapshot at which no document had the id, if one is known. */
  OptionalLong findSnapshotWithout(DocumentId id) {
    Bound known = bound;
    return known != null
            && !known.expiry().isExpired()
            && (known.largestId() == null || id.compareTo(known.largestId()) > 0)
            && rootShards.stream().allMatch(client::isReachable)
        ? OptionalLong.of(known.snapshot())
        : OptionalLong.empty();
  }

  /** Counts a create, and refreshes the bound at {@code snapshot} if that is due. */
  void recordCreate(Snapshot snapshot) {
    synchronized (this) {
      if (!isEnabled || ++createCount < MIN_CREATES_PER_REFRESH || !nextRefresh.isExpired()) {
        return;
      }
      createCount = 0;
      nextRefresh = Deadline.after(REFRESH_INTERVAL);
    }
    refreshBound(snapshot);
  }

  /** Invalidates the bound, after the log has rejected a create that relied on it. */
  synchronized void invalidate() {
    bound = null;
    nextRefresh = Deadline.afterMillis(0);
  }

  /** Does not wait. A failure leaves the bound unknown. */
  private void refreshBound(Snapshot snapshot) {
    Deadline expiry = Deadline.after(BOUND_LIFETIME);
    Subquery.Find findLargest =
        new Subquery.Find(Selection.of(), Order.IDENTITY_DESCENDING, 1, List.of());
    SourceClient.CallOptions options = new SourceClient.CallOptions(snapshot, expiry, false, 0);
    CompletableFuture<IdList> largestIds = CompletableFuture.completedFuture(IdList.EMPTY);
    for (Shard shard : rootShards) {
      largestIds =
          largestIds.thenCombine(
              client.send(shard, findLargest, options),
              (ids, response) -> ids.union(response.result().ids()));
    }
    CompletableFuture<Void> _ =
        largestIds.thenAccept(
            ids ->
                bound = new Bound(snapshot.number(), ids.isEmpty() ? null : ids.getLast(), expiry));
  }
}
