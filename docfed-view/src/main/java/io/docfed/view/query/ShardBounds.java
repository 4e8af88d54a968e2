package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.Scan;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.ViewDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The smallest and largest value of header fields in each shard of a view, with which a range
 * filter on a field that grows with the identity asks few shards. Thread-safe.
 *
 * <p>Bounds are read at one snapshot. They hold at another only if no commit between the two
 * changed the shard's ids, so a shard that is skipped certainly has no match. Outdated bounds are
 * read again in the background, and less often while the shard changes too fast for that to save
 * calls.
 */
final class ShardBounds {
  private static final Logger LOG = LoggerFactory.getLogger(ShardBounds.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Reading bounds takes this many calls, which they must save. */
  private static final int READ_CALL_COUNT = 2;

  private final ViewPlanner planner;
  private final Set<Field> declaredFields;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  private record Key(MaterializedView view, IdRange range, Field field) {}

  /**
   * The values at every snapshot from lastCommit to snapshot.
   *
   * @param values empty if the shard has no document
   */
  private record Bounds(
      long fingerprint, long lastCommit, long snapshot, FieldFilter.Range values) {}

  ShardBounds(ViewPlanner planner, Schema schema) {
    this.planner = planner;
    declaredFields = Set.copyOf(schema.getHeader().getDeclaredFields());
  }

  /** Returns true only if no document of the shard satisfies the filters at the snapshot. */
  boolean excludes(
      MaterializedView view,
      ViewDirectory.ViewShard shard,
      List<FieldFilter> headerFilters,
      Snapshot snapshot) {
    for (FieldFilter filter : headerFilters) {
      if (filter instanceof FieldFilter.Range
          && isBounded(filter.field())
          && entries
              .computeIfAbsent(new Key(view, shard.range(), filter.field()), Entry::new)
              .excludes(filter, shard, snapshot)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A view's stored counts and sums do not follow the identity, and most have no zone map, so
   * reading their bounds would scan the whole shard for nothing.
   */
  private boolean isBounded(Field field) {
    return SliceSearch.isRangeOrder(field) && declaredFields.contains(field);
  }

  private final class Entry {
    private final Key key;
    private volatile @Nullable Bounds bounds;
    private boolean isReading;
    private int savedCallCount = READ_CALL_COUNT;
    private long backoffNanos;
    private long nextReadNanos = System.nanoTime();

    Entry(Key key) {
      this.key = key;
    }

    boolean excludes(FieldFilter filter, ViewDirectory.ViewShard shard, Snapshot snapshot) {
      Bounds known = bounds;
      if (known != null && !known.values().excludes(filter)) {
        return false;
      }
      if (known != null
          && known.fingerprint() == getFingerprint()
          && known.lastCommit() <= snapshot.number()
          && snapshot.getLastCommit(key.range()) <= known.snapshot()) {
        recordSavedCall();
        return true;
      }
      if ((known == null || known.snapshot() <= snapshot.number())
          && shard.isServed()
          && tryBeginRead()) {
        Thread.startVirtualThread(() -> refresh(shard, snapshot));
      }
      return false;
    }

    private long getFingerprint() {
      return planner.getDirectory().getFingerprint(key.view().name());
    }

    private synchronized void recordSavedCall() {
      savedCallCount = Math.min(READ_CALL_COUNT, savedCallCount + 1);
    }

    private synchronized boolean tryBeginRead() {
      if (isReading
          || (savedCallCount < READ_CALL_COUNT && System.nanoTime() - nextReadNanos < 0)) {
        return false;
      }
      backoffNanos =
          savedCallCount < READ_CALL_COUNT
              ? Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS)
              : backoffNanos / 2;
      nextReadNanos = System.nanoTime() + backoffNanos;
      savedCallCount = 0;
      isReading = true;
      return true;
    }

    private synchronized void endRead() {
      isReading = false;
    }

    private void refresh(ViewDirectory.ViewShard shard, Snapshot snapshot) {
      try {
        long fingerprint = getFingerprint();
        ViewClient client =
            new ViewClient(
                planner,
                snapshot,
                QueryContext.createUnlimited(Deadline.after(READ_TIMEOUT)),
                null);
        Supplier<@Nullable Long> pendingMin = startReadingExtreme(client, shard, false);
        Long max = startReadingExtreme(client, shard, true).get();
        Long min = pendingMin.get();
        if (min != null && max != null && fingerprint == getFingerprint()) {
          bounds =
              new Bounds(
                  fingerprint,
                  snapshot.getLastCommit(key.range()),
                  snapshot.number(),
                  new FieldFilter.Range(key.field(), min, max));
        }
      } catch (DocfedException e) {
        LOG.debug("No bounds of {}", key, e);
      } finally {
        endRead();
      }
    }

    /** The supplier returns null unless the view covers the whole shard. */
    private Supplier<@Nullable Long> startReadingExtreme(
        ViewClient client, ViewDirectory.ViewShard shard, boolean isMax) {
      ViewOperation.Find find =
          new ViewOperation.Find(
              Condition.All.TRUE, ViewRowFilter.NONE, new Order(key.field(), isMax), null, 1);
      Supplier<List<ViewResponse<List<Scan.Position>>>> responses =
          client.startCalls(key.view(), List.of(shard), _ -> find);
      return () -> {
        ViewResponse<List<Scan.Position>> response = responses.get().getFirst();
        if (!response.uncoveredRanges().isEmpty() || !response.uncoveredIds().isEmpty()) {
          return null;
        }
        if (response.result().isEmpty()) {
          return isMax ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return (Long) response.result().getFirst().sortValue();
      };
    }
  }
}
