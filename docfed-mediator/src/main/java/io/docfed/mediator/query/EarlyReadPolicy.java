package io.docfed.mediator.query;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads snapshots, and starts an {@link EarlyRead} where it pays: the commit log is a network's
 * round trip away, the last snapshot is recent, and few early results have been discarded.
 * Thread-safe.
 */
public final class EarlyReadPolicy implements SnapshotProvider {
  private static final long MIN_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_SNAPSHOT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The round trip is the fastest of all reads, and of at least this many. A recent minimum would
   * rise on saturated processors, where the validation only adds load.
   */
  private static final int MIN_READ_COUNT = 512;

  /** At most one query in this many runs twice. */
  private static final int QUERIES_PER_DISCARD = 20;

  private static final int MAX_CREDIT = 10 * QUERIES_PER_DISCARD;

  /** The setting {@code early_reads}. */
  public enum Mode {
    AUTO,
    /** For every query that can use one, also where it only costs CPU time. For tests. */
    ALWAYS,
    NEVER
  }

  private final SnapshotProvider snapshots;
  private final Mode mode;
  private @Nullable Snapshot lastSnapshot;
  private long lastReadNanos;
  private long roundTripNanos = Long.MAX_VALUE;
  private long readCount;
  private int credit;

  private EarlyReadPolicy(SnapshotProvider snapshots, Mode mode) {
    this.snapshots = snapshots;
    this.mode = mode;
  }

  /** Returns snapshots itself unless the commit log names every document that changes. */
  public static SnapshotProvider wrap(
      SnapshotProvider snapshots, Federation federation, Mode mode) {
    return mode == Mode.NEVER
            || federation.hasReadOnlySource()
            || !federation.listLiveSources().isEmpty()
        ? snapshots
        : new EarlyReadPolicy(snapshots, mode);
  }

  @Override
  public Snapshot readSnapshot(@Nullable Long number, Deadline deadline) {
    long startNanos = System.nanoTime();
    Snapshot snapshot = snapshots.readSnapshot(number, deadline);
    if (number == null) {
      recordRead(snapshot, startNanos);
    }
    return snapshot;
  }

  private synchronized void recordRead(Snapshot snapshot, long startNanos) {
    lastReadNanos = System.nanoTime();
    if (lastSnapshot == null || snapshot.number() > lastSnapshot.number()) {
      lastSnapshot = snapshot;
    }
    credit = Math.min(MAX_CREDIT, credit + 1);
    roundTripNanos = Math.min(roundTripNanos, lastReadNanos - startNanos);
    readCount++;
  }

  @Override
  public @Nullable EarlyRead tryStartEarlyRead(Deadline deadline) {
    Snapshot early = findEarlySnapshot();
    return early == null
        ? null
        : new EarlyRead(early, () -> readSnapshot(null, deadline), deadline, this::recordOutcome);
  }

  private synchronized @Nullable Snapshot findEarlySnapshot() {
    return mode == Mode.ALWAYS
            || (readCount >= MIN_READ_COUNT
                && roundTripNanos >= MIN_ROUND_TRIP_NANOS
                && credit > 0
                && System.nanoTime() - lastReadNanos < MAX_SNAPSHOT_AGE_NANOS)
        ? lastSnapshot
        : null;
  }

  private synchronized void recordOutcome(boolean isValid) {
    credit -= isValid ? 0 : QUERIES_PER_DISCARD;
  }

  @Override
  public LogPosition getKnownPosition() {
    return snapshots.getKnownPosition();
  }

  @Override
  public boolean containsPosition(LogPosition position, Deadline deadline) {
    return snapshots.containsPosition(position, deadline);
  }
}
