package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.view.ViewDirectory;
import io.docfed.view.summary.HeaderBounds;
import io.docfed.view.summary.HeaderWrites;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mediator's {@link HeaderBounds} of each remote view shard, with which a range or an order of a
 * field that grows with the identity asks few shards. Thread-safe.
 *
 * <p>Bounds are read in the background at one snapshot, from a view of all documents if one holds
 * the field. Together with the {@link HeaderWrites} since, those hold at later snapshots, and for
 * the other views too. The bounds of a filtered view hold only until a commit changes its shard,
 * because a document may enter it without a change to the field.
 */
final class ShardBounds {
  private static final Logger LOG = LoggerFactory.getLogger(ShardBounds.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ViewPlanner planner;
  private final List<MaterializedView> views;
  private final Set<Field> boundedFields;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  /**
   * The values of one field in one shard.
   *
   * @param isProven false if the follower has yet to show that the bounds hold at the snapshot
   */
  record Values(HeaderBounds bounds, boolean isProven) {
    static final Values UNKNOWN = new Values(HeaderBounds.UNBOUNDED, true);
  }

  private record Key(MaterializedView view, IdRange range) {}

  /** The values at every snapshot from lastCommit to snapshot. */
  private record Reading(long fingerprint, long lastCommit, long snapshot, HeaderBounds bounds) {}

  ShardBounds(ViewPlanner planner, Federation federation) {
    this.planner = planner;
    views = federation.getMaterializedViews();
    boundedFields =
        federation.getSchema().getHeader().getDeclaredFields().stream()
            .filter(HeaderBounds::canBound)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** A view's stored counts and sums have no bounds here, because commits do not list them. */
  boolean isBounded(Field field) {
    return boundedFields.contains(field);
  }

  /** The field must be {@linkplain #isBounded bounded}, and the shard's range whole. */
  Values getValues(
      MaterializedView view, ViewDirectory.ViewShard shard, Field field, Snapshot snapshot) {
    if (shard.isLocal()) {
      return Values.UNKNOWN;
    }
    for (MaterializedView other : views) {
      if (other.filter() == null && other.placement() == view.placement() && other.holds(field)) {
        Values values = getEntry(other, shard).getValues(snapshot);
        if (!values.equals(Values.UNKNOWN) || view.filter() == null) {
          return values;
        }
      }
    }
    return getEntry(view, shard).getValues(snapshot);
  }

  private Entry getEntry(MaterializedView view, ViewDirectory.ViewShard shard) {
    return entries.computeIfAbsent(new Key(view, shard.range()), Entry::new);
  }

  private final class Entry {
    private final MaterializedView view;
    private final IdRange range;
    private final AtomicBoolean isReading = new AtomicBoolean();
    private volatile @Nullable Reading reading;
    private volatile long nextReadNanos = System.nanoTime();

    Entry(Key key) {
      view = key.view();
      range = key.range();
    }

    Values getValues(Snapshot snapshot) {
      HeaderWrites writes =
          view.filter() == null
              ? planner.getDirectory().getHeaderWrites(range)
              : HeaderWrites.UNKNOWN;
      Reading known = reading;
      if (known != null && known.fingerprint() == getFingerprint()) {
        if (snapshot.number() < known.lastCommit()) {
          return Values.UNKNOWN;
        }
        if (writes.afterNumber() <= known.snapshot()) {
          return new Values(
              known.bounds().span(writes.bounds()),
              isUnchangedAfter(Math.max(known.snapshot(), writes.throughNumber()), snapshot));
        }
        if (isUnchangedAfter(known.snapshot(), snapshot)) {
          return new Values(known.bounds(), true);
        }
      }
      if (System.nanoTime() - nextReadNanos >= 0 && isReading.compareAndSet(false, true)) {
        Thread.startVirtualThread(() -> refresh(snapshot));
      }
      return Values.UNKNOWN;
    }

    private boolean isUnchangedAfter(long number, Snapshot snapshot) {
      return snapshot.number() <= number || snapshot.isUnchangedSince(number, range);
    }

    private long getFingerprint() {
      return planner.getDirectory().getFingerprint(view.name());
    }

    private void refresh(Snapshot snapshot) {
      try {
        for (ViewDirectory.ViewShard shard : planner.getDirectory().listShards(view.name())) {
          if (shard.range().equals(range) && shard.isServed()) {
            readBounds(shard, snapshot);
          }
        }
      } catch (DocfedException e) {
        LOG.debug("No bounds of view {} for ids {}", view, range, e);
      } finally {
        nextReadNanos = System.nanoTime() + MIN_READ_INTERVAL_NANOS;
        isReading.set(false);
      }
    }

    private void readBounds(ViewDirectory.ViewShard shard, Snapshot snapshot) {
      long fingerprint = getFingerprint();
      QueryContext context = QueryContext.createUnlimited(Deadline.after(READ_TIMEOUT));
      ViewResponse<HeaderBounds> response =
          new ViewClient(planner, snapshot, context, null)
              .call(view, List.of(shard), _ -> new ViewOperation.ReadBounds())
              .getFirst();
      if (response.uncoveredRanges().isEmpty()
          && response.uncoveredIds().isEmpty()
          && fingerprint == getFingerprint()) {
        reading =
            new Reading(
                fingerprint, snapshot.getLastCommit(range), snapshot.number(), response.result());
      }
    }
  }
}
